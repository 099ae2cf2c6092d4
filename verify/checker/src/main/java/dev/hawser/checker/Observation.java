package dev.hawser.checker;

import org.jspecify.annotations.Nullable;

/**
 * A look at one snapshot, by an attempt, a local read or a watcher.
 *
 * @param askedNanos the snapshot was the process's newest at this instant or later
 * @param ageNanos its stated age, or {@link #NO_AGE}
 * @param transaction the transaction, if this was one of its attempts
 */
record Observation(
        String process,
        long askedNanos,
        long atNanos,
        long time,
        long ageNanos,
        Seen[] reads,
        @Nullable Transaction transaction) {
    static final long NO_AGE = -1;

    Anomaly.Kind kindWhenTorn() {
        return transaction == null ? Anomaly.Kind.TORN_VIEW : Anomaly.Kind.INCONSISTENT_SNAPSHOT;
    }

    @Override
    public String toString() {
        String who = transaction == null ? "the view of " + process : "an attempt of " + transaction;
        return who + " at time " + time;
    }
}
