package dev.hawser.server.placement;

/** Measures how long work waits for a replica's loop, by how late its ticks are. Any thread may read the result. */
final class LoopDelay {
    /** The average is of about so many ticks. */
    private static final int AVERAGED_TICKS = 16;

    private final long tickMicros;
    private long tickedAtMicros;
    private int ticks;
    private volatile long averageMicros;

    LoopDelay(long tickMicros) {
        this.tickMicros = tickMicros;
    }

    /** A tick counts for a quarter of its period at most, so that one pause says little. On a coarse clock it may seem early. */
    void onTick(long nowMicros) {
        if (ticks > 0) {
            long lateMicros = nowMicros - tickedAtMicros - tickMicros;
            long before = averageMicros;
            averageMicros = before + (Math.max(-tickMicros / 4, Math.min(lateMicros, tickMicros / 4)) - before) / ticks;
        }
        ticks = Math.min(ticks + 1, AVERAGED_TICKS);
        tickedAtMicros = nowMicros;
    }

    int micros() {
        return (int) Math.max(0, averageMicros);
    }
}
