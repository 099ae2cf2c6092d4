package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.runtime.Micros;

/** Gives transactions their places in the queues for turns. */
public final class Ranks {
    private static final long OLDEST_MICROS = Micros.ofSeconds(300);

    private Ranks() {}

    /** Returns the rank to use for one that a process claims, which is 0 if it has none yet. */
    public static long admit(long claimed, long now) {
        return claimed == 0 || claimed > now ? now : Math.max(claimed, now - OLDEST_MICROS);
    }
}
