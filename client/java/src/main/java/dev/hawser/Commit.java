package dev.hawser;

/** One transaction's changes to the shares that this process has open. */
public interface Commit extends ChangeSet {
    /** Returns the id of the transaction. */
    TransactionId id();

    /** Returns its cluster time, the one that its outcome and {@link Hawser#resolve} give. Unrelated commits may share one. */
    long time();

    /**
     * Returns the time from which this process's snapshots show it. Watchers get commits in this order. It is the
     * commit's own time, unless the commit {@linkplain #isLate is late}.
     */
    long visibleFrom();

    /**
     * Tells whether an outage held it in doubt while snapshots moved on. Commits that followed from it, through a share that
     * is not open or was unavailable, may so have come before it. Those snapshots could not read the objects that it writes, and
     * watchers had been told that these were {@linkplain EntryChange#isInDoubt in doubt}.
     */
    default boolean isLate() {
        return visibleFrom() > time();
    }
}
