package dev.hawser.checker;

/** A broken promise, and the evidence. */
public record Anomaly(Kind kind, String explanation) {
    /** The ways in which a history can be wrong. */
    public enum Kind {
        /** No serial order explains the committed transactions and respects real time. */
        CYCLE,
        /** Two reads of a list disagree on the order of its values. */
        DIVERGENT_READ,
        /** A value was read that nobody appended. */
        GARBAGE_READ,
        /** A value was read from an attempt that did not commit. */
        ABORTED_READ,
        REFUSED_BUT_APPLIED,
        LOST_COMMIT,
        DOUBLED_COMMIT,
        /** Two answers about one transaction contradict each other. */
        DISAGREEING_OUTCOMES,
        /** The commit times are not a serial order. */
        MISORDERED_TIMES,
        /** A local view is not exactly the commits up to its time. */
        TORN_VIEW,
        /** What an attempt read, whether or not it committed, is not exactly the commits up to its snapshot's time. */
        INCONSISTENT_SNAPSHOT,
        BACKWARD_VIEW,
        UNDERSTATED_AGE,
        WATCHER_MISSED_COMMIT,
        WATCHER_SPLIT_COMMIT,
        /** A watcher was told of a commit twice, out of order, or before its snapshot held it. */
        WATCHER_REORDERED_COMMIT
    }

    @Override
    public String toString() {
        return kind + ": " + explanation;
    }
}
