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
     * Tells whether an outage held it in doubt while snapshots moved on. Those snapshots could not read the objects that
     * it writes, and nothing else could commit on them, so it is late only in relation to unrelated commits.
     */
    default boolean isLate() {
        return visibleFrom() > time();
    }
}
