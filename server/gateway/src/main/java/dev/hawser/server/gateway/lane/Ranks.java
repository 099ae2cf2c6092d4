package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.runtime.Micros;

/** Gives transactions their places in the queues for turns. */
public final class Ranks {
    private static final long OLDEST_MICROS = Micros.ofSeconds(300);
    private static final long OLDEST_EARNED_MICROS = Micros.ofSeconds(24 * 3_600);
    private static final long OLDEST_OF_READERS_MICROS = Micros.ofMillis(100);

    private Ranks() {}

    /** Returns the rank to use for one that a process claims, which is 0 if it has none yet. */
    public static long admit(long claimed, long now) {
        return claimed == 0 || claimed > now ? now : Math.max(claimed, now - OLDEST_MICROS);
    }

    /** Returns the rank for one that was earned by waiting or by lot. A process can make itself wait, so those too have a limit. */
    public static long earned(long rank, long now) {
        return Math.max(rank, now - OLDEST_EARNED_MICROS);
    }

    /** Returns the rank for work on a share that its identity may only read. It cannot pass a writer who has waited a while. */
    public static long ofReader(long rank, long now) {
        return Math.max(rank, now - OLDEST_OF_READERS_MICROS);
    }
}
