package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Micros;

/**
 * Tells whether the process has just woken from a pause. What it knows of the gateways is then from before the pause, and
 * no reason to refuse a commit.
 */
final class Waking {
    /** Four ticks. A shorter pause leaves what is known as fresh as the gaps between redials do. */
    private static final long PAUSE_MICROS = Micros.ofSeconds(1);

    private final int graceTicks;
    private long tickedAtMicros = Long.MAX_VALUE;
    private int ticksLeft;

    /** After a pause, the process has so many ticks to find out how things stand. */
    Waking(int graceTicks) {
        this.graceTicks = graceTicks;
    }

    /** Counts a tick, and tells whether it is the first after a pause. */
    boolean tickAndWasPaused(long nowMicros) {
        boolean wasPaused = isTickOverdue(nowMicros);
        ticksLeft = wasPaused ? graceTicks : Math.max(0, ticksLeft - 1);
        tickedAtMicros = nowMicros;
        return wasPaused;
    }

    /** A call can reach the loop ahead of the first tick, so an overdue tick counts too. */
    boolean isRecent(long nowMicros) {
        return ticksLeft > 0 || isTickOverdue(nowMicros);
    }

    private boolean isTickOverdue(long nowMicros) {
        return nowMicros - PAUSE_MICROS > tickedAtMicros;
    }
}
