package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.runtime.Loop;
import java.util.function.BooleanSupplier;

/** How long work waits before a lane gets round to it, as the lane's own tick shows. */
public final class Lateness {
    /** The average is of about so many ticks, and no tick counts for more than half of them, so one pause does not make a lane busy. */
    private static final int AVERAGED_TICKS = 16;

    private final Loop loop;
    private final long tickMicros;
    private long dueAtMicros = Long.MAX_VALUE;
    private long recentMicros;
    private long averageMicros;
    private boolean wasVeryLate;
    private boolean isOverworked;

    /** Makes the measure for a lane whose tick is due a period after the last. */
    public Lateness(Loop loop, long tickMicros) {
        this.loop = loop;
        this.tickMicros = tickMicros;
    }

    /** Must be called at the end of each tick. The views are looked at only while the lane has been short of processor time for a while. */
    public void onTick(BooleanSupplier areViewsBehind) {
        recentMicros = Math.max(overdueMicros(), recentMicros / 2);
        averageMicros += (Math.min(overdueMicros(), tickMicros * AVERAGED_TICKS / 2) - averageMicros) / AVERAGED_TICKS;
        boolean isVeryLate = overdueMicros() > 2 * tickMicros;
        isOverworked =
                (isVeryLate && wasVeryLate) || (averageMicros > tickMicros * 3 / 4 && areViewsBehind.getAsBoolean());
        wasVeryLate = isVeryLate;
        dueAtMicros = loop.nowMicros() + tickMicros;
    }

    /** Tells whether the lane's processes must hold back, as it has been very late twice running, or late enough to leave views behind. */
    public boolean isOverworked() {
        return isOverworked;
    }

    public boolean isOverATick() {
        return micros() > tickMicros;
    }

    /** Returns about the longest that a message which is read now may have waited for the lane. */
    long micros() {
        return Math.max(overdueMicros(), recentMicros);
    }

    private long overdueMicros() {
        long nowMicros = loop.nowMicros();
        return nowMicros > dueAtMicros ? nowMicros - dueAtMicros : 0;
    }
}
