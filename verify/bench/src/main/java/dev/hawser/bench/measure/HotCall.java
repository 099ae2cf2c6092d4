package dev.hawser.bench.measure;

import java.util.function.LongUnaryOperator;

/**
 * The time for which one transaction waited for the hot object.
 *
 * @param untilNanos when the body ran that committed, or else when the transaction gave up
 */
public record HotCall(long startNanos, long untilNanos, boolean committed) {
    /** Returns the same call by another clock. */
    public HotCall by(LongUnaryOperator clock) {
        return new HotCall(clock.applyAsLong(startNanos), clock.applyAsLong(untilNanos), committed);
    }
}
