package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * One run of a transaction's body. It reads one snapshot together with its own writes, which stay private until the
 * commit. It belongs to the thread that runs the body, and is void once the body returns. If another thread uses it, as
 * in a parallel stream, the call fails with {@link IllegalStateException} and commits nothing, whatever the body catches.
 *
 * <p>The library ends a run early by throwing through the body: when it touches a share that was opened after its
 * snapshot, or reads an object that is in doubt, for which it then waits. A body must not catch {@link Error}.
 */
public interface Transaction extends ReadContext {
    /** Returns the id under which this run would commit. One that the application gave is the same in every run. One that the library made is
     * replaced if a pause or a wait of over a minute has aged it, and the outcome has the last. */
    TransactionId id();

    /** Returns which run of the body this is, counting from 1. */
    int attempt();

    /** Returns the time of the snapshot that this run reads. */
    long snapshotTime();

    /**
     * Returns this run's snapshot, without its writes, for reads that the commit is not checked against. Use it to look for a candidate, such
     * as an empty slot, and then read that through the transaction. A write that rests on these reads alone can overwrite another's update.
     */
    ReadContext unchecked();

    /**
     * Tells whether this process has seen a commit overwrite something that this run has read. The run then cannot commit, so a long
     * body may as well return at once, with any value: its writes and its value are dropped, and it runs again under a turn. False is
     * no promise that it will commit. The cost grows with what has been read.
     */
    boolean hasLost();

    /**
     * Drops this run's writes, and runs the body again once something that it has read changes. If nothing does by the
     * deadline, the transaction is aborted as {@link AbortReason#NOTHING_CHANGED}, or refused as {@link RefusalReason#STALE_VIEW}
     * if what it read could not be confirmed as current. A body that has read a share which is not open runs again about three times a
     * second, to look for a change. This call never returns; its type allows {@code return tx.awaitChange()}.
     */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    <T extends @Nullable Object> T awaitChange();
}
