package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;

/**
 * A point in this process's time, on two clocks. The monotonic clock may stand still while the machine sleeps, and the
 * wall clock may be set back. The longer of their two answers is therefore the one that does not understate an age.
 */
public record Moment(long monotonicMicros, long wallMicros) {
    public static Moment now(Loop loop) {
        return new Moment(loop.nowMicros(), loop.wallMicros());
    }

    public long microsUntil(Moment later) {
        return Math.max(later.monotonicMicros - monotonicMicros, later.wallMicros - wallMicros);
    }

    public boolean isAfter(Moment other) {
        return monotonicMicros > other.monotonicMicros;
    }
}
