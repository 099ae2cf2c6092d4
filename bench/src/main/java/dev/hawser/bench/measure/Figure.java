package dev.hawser.bench.measure;

import java.util.function.DoubleBinaryOperator;

/** The single numbers of a run, each with the way in which two of them merge. */
public enum Figure {
    DRIVER_JVMS(Double::sum),
    MOST_PROCESSES_PER_JVM(Math::max),
    DRIVER_CORES(Double::sum),
    SERVER_CORES(Double::sum),
    SERVER_START_BYTES(Double::sum),
    SERVER_END_BYTES(Double::sum),
    MAX_WAIT_MILLIS(Math::max),
    COMMIT_STALL_MILLIS(Math::max),
    VIEW_STALL_MILLIS(Math::max),
    SAMPLED_VIEWS(Double::sum),
    COMPARED_COPIES(Double::sum),
    RESOLVED_UNKNOWNS(Double::sum),
    FAULT_START_SECONDS(Math::min),
    FAULT_END_SECONDS(Math::max),
    /** When the system is expected to start recovering, which for some faults is before they end. */
    RECOVERY_FROM_SECONDS(Math::max),
    CURRENT_AGAIN_MILLIS(Math::max),
    CAPACITY_PER_SECOND(Double::sum),
    OFFERED_PER_SECOND(Double::sum),
    GOODPUT_PER_SECOND(Double::sum);

    private final DoubleBinaryOperator merger;

    Figure(DoubleBinaryOperator merger) {
        this.merger = merger;
    }

    double merge(double one, double other) {
        return merger.applyAsDouble(one, other);
    }
}
