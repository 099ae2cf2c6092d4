package dev.hawser.checker.history;

import java.util.List;

/**
 * One thing that a process did or saw.
 *
 * <p>Fields in nanoseconds are read from the recorder's clock, which all processes share: on one Linux machine, {@link
 * System#nanoTime}. Fields called <i>time</i> are the cluster's own. A restarted process takes a new name.
 */
public sealed interface Event {
    /** A transaction is about to be started. */
    record Began(String process, long atNanos, String id) implements Event {}

    /**
     * One run of a transaction's body. It is recorded before the body returns, so that nothing is sent unrecorded.
     *
     * @param appends at most one for each list
     */
    record Attempted(String process, long atNanos, String id, long snapshotTime, List<Read> reads, List<Append> appends)
            implements Event {}

    /**
     * A transaction's outcome was reported. If it committed, that is its last attempt.
     *
     * @param time the commit's time, if it committed
     * @param inView whether the process's view was said to hold the commit
     */
    record Ended(String process, long atNanos, String id, Fate fate, long time, boolean inView) implements Event {}

    /** A process asked what became of a transaction that writes, and got this answer. */
    record Resolved(String process, long atNanos, String id, Fate fate, long time) implements Event {}

    /**
     * A local read.
     *
     * @param askedNanos just before the snapshot was taken, which for a held snapshot is long ago
     * @param atNanos after the snapshot was taken, and just before its age was read
     */
    record Viewed(String process, long askedNanos, long atNanos, long time, long ageNanos, List<Read> reads)
            implements Event {}

    /**
     * A call to a watcher.
     *
     * @param watcher tells the process's watchers apart
     * @param shares those that the snapshot holds
     * @param commits the commits that it was told of, in order; those not in the history are passed over
     * @param reads any lists of the snapshot: the more, the more is checked
     */
    record Delivered(
            String process,
            long atNanos,
            int watcher,
            long time,
            boolean catchUp,
            List<String> shares,
            List<DeliveredCommit> commits,
            List<Read> reads)
            implements Event {}

    /** One commit as a watcher was told of it, with the lists that it was said to have changed. */
    record DeliveredCommit(String id, List<ListId> lists) {}

    /** The latest state of some lists, read after everything has ended or been resolved. */
    record Settled(List<Read> reads) implements Event {}
}
