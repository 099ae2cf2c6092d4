package dev.hawser.bench.measure;

/** The single numbers of a run, each with the way in which two of them merge. */
public enum Figure {
    DRIVER_JVMS(Merge.SUM),
    MOST_PROCESSES_PER_JVM(Merge.MAX),
    DRIVER_CORES(Merge.SUM),
    SERVER_CORES(Merge.SUM),
    SERVER_START_BYTES(Merge.SUM),
    SERVER_END_BYTES(Merge.SUM),
    HOT_LEADER(Merge.MAX),
    MAX_WAIT_MILLIS(Merge.MAX),
    /** The longest time from a commit's confirmation until another process had it. */
    MAX_BEHIND_MILLIS(Merge.MAX),
    COMMIT_STALL_MILLIS(Merge.MAX),
    VIEW_STALL_MILLIS(Merge.MAX),
    SAMPLED_VIEWS(Merge.SUM),
    COMPARED_COPIES(Merge.SUM),
    RESOLVED_UNKNOWNS(Merge.SUM),
    MEASURED_FROM_EPOCH_MILLIS(Merge.MIN),
    MACHINES_EXPECTED(Merge.MAX),
    MACHINES_SEATED(Merge.MAX),
    /** Those that ended their load because they could not hear the chair. */
    MACHINES_STOPPED_EARLY(Merge.SUM),
    PROCESSES_NOT_STARTED(Merge.SUM),
    /** Those that were started, and of which there is no record. */
    PROCESSES_LOST(Merge.SUM),
    FAULT_START_SECONDS(Merge.MIN),
    FAULT_END_SECONDS(Merge.MAX),
    /** When the system is expected to start recovering, which for some faults is before they end. */
    RECOVERY_FROM_SECONDS(Merge.MAX),
    /** For how long the calls during a fault were counted apart. */
    WATCHED_SECONDS(Merge.MAX),
    CURRENT_AGAIN_MILLIS(Merge.MAX),
    CAPACITY_PER_SECOND(Merge.SUM),
    OFFERED_PER_SECOND(Merge.SUM),
    GOODPUT_PER_SECOND(Merge.SUM);

    private enum Merge {
        SUM,
        MIN,
        MAX
    }

    private final Merge merge;

    Figure(Merge merge) {
        this.merge = merge;
    }

    double merge(double one, double other) {
        return switch (merge) {
            case SUM -> one + other;
            case MIN -> Math.min(one, other);
            case MAX -> Math.max(one, other);
        };
    }
}
