package dev.hawser.bench.plan;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives a process only a part of the time, as a host does that withholds cores.
 *
 * @param withheld the part of the time for which it is stopped
 */
public record Stutter(double withheld) {
    private static final long SHORTEST_NANOS = 5_000_000;
    private static final long LONGEST_NANOS = 45_000_000;

    /** Stops and continues the process at random until then, and leaves it running. */
    public void cause(long untilNanos, Runnable stop, Runnable proceed) {
        var random = ThreadLocalRandom.current();
        double meanRunNanos = (SHORTEST_NANOS + LONGEST_NANOS) / 2.0 * (1 - withheld) / withheld;
        // Each moment follows from the last, and not from the present, so the time that a signal takes does not add up.
        long stopNanos = System.nanoTime();
        while (stopNanos < untilNanos) {
            long proceedNanos = stopNanos + random.nextLong(SHORTEST_NANOS, LONGEST_NANOS);
            Waits.until(stopNanos);
            stop.run();
            Waits.until(proceedNanos);
            proceed.run();
            stopNanos = proceedNanos + (long) (random.nextExponential() * meanRunNanos);
        }
    }
}
