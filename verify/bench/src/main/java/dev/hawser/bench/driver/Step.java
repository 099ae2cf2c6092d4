package dev.hawser.bench.driver;

import org.jspecify.annotations.Nullable;

/** One step of a run, which a part tells its drivers to take. */
public record Step(
        Kind kind, long nanos, double factor, @Nullable FaultWatch watch) {
    /** What to do, and what the answer is. */
    public enum Kind {
        /** Connect and open the shares. */
        OPEN,
        /** Start sending at {@code nanos}. */
        START,
        /** Answer with the {@link Progress}. */
        REPORT_PROGRESS,
        /** Multiply the plan's rates by {@code factor} from now on. */
        CHANGE_RATE,
        /** Stop sending at {@code nanos}, which is sooner than planned. */
        END_EARLY,
        /** Count the calls that {@code watch} covers apart. */
        WATCH_FAULT,
        /** Break the connection of every console. */
        CUT_CONSOLES,
        /** Wait for all views to hold what was confirmed by {@code nanos}, and answer how many milliseconds later. */
        CATCH_UP,
        /** Wait until every outcome is known. */
        DRAIN,
        /** Check the copies, which nobody writes any more, and answer with the measurements. */
        FINISH
    }

    public static Step of(Kind kind) {
        return new Step(kind, 0, 1, null);
    }

    public static Step at(Kind kind, long nanos) {
        return new Step(kind, nanos, 1, null);
    }

    public static Step changeRate(double factor) {
        return new Step(Kind.CHANGE_RATE, 0, factor, null);
    }

    public static Step watch(FaultWatch watch) {
        return new Step(Kind.WATCH_FAULT, 0, 1, watch);
    }
}
