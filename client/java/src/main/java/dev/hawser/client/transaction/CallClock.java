package dev.hawser.client.transaction;

import dev.hawser.client.connection.Moment;
import dev.hawser.kernel.runtime.Loop;

/**
 * The loop's clock, which can be held while one event takes calls through several stages. Each real reading waits for all the loads
 * before it, and a call would make nine. It belongs to the loop.
 */
final class CallClock {
    /** The wall clock only reveals a machine's sleep, so a reading may serve for this long. */
    private static final long WALL_GAP_MICROS = 200;

    private final Loop loop;
    private boolean isHeld;
    private long heldMicros;
    private Moment lastRead;

    CallClock(Loop loop) {
        this.loop = loop;
        lastRead = Moment.now(loop);
    }

    /** Reads the clock, and stays at that time until it is released. */
    long hold() {
        isHeld = true;
        heldMicros = loop.nowMicros();
        return heldMicros;
    }

    void release() {
        isHeld = false;
    }

    long nowMicros() {
        return isHeld ? heldMicros : loop.nowMicros();
    }

    Moment now(boolean amongMany) {
        if (!amongMany || nowMicros() - lastRead.monotonicMicros() > WALL_GAP_MICROS) {
            lastRead = Moment.now(loop);
        }
        return lastRead;
    }
}
