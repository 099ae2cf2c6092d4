package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the process has just woken from a pause. What it knows of the gateways is then from before the pause, and
 * no reason to refuse a commit.
 */
final class Waking {
    /** Four ticks. A shorter pause leaves what is known as fresh as the gaps between redials do. */
    private static final long PAUSE_MICROS = Micros.ofSeconds(1);

    private final int graceTicks;
    private @Nullable Moment tickedAt;
    private int ticksLeft;

    /** After a pause, the process has so many ticks to find out how things stand. */
    Waking(int graceTicks) {
        this.graceTicks = graceTicks;
    }

    /** Counts a tick, and tells whether it is the first after a pause. */
    boolean tickAndWasPaused(Moment now) {
        boolean wasPaused = isTickOverdue(now);
        ticksLeft = wasPaused ? graceTicks : Math.max(0, ticksLeft - 1);
        tickedAt = now;
        return wasPaused;
    }

    /** A call can reach the loop ahead of the first tick, so an overdue tick counts too. */
    boolean isRecent(Moment now) {
        return ticksLeft > 0 || isTickOverdue(now);
    }

    private boolean isTickOverdue(Moment now) {
        return tickedAt != null && tickedAt.microsUntil(now) > PAUSE_MICROS;
    }
}
