package dev.hawser.client.transaction;

import java.util.Arrays;

/**
 * Remembers how long the process's last runs have waited for a thread. Where processors are short, one run's wait is chance. A lease
 * that rested on it alone would often be too short, and leaders would take its call for quicker than its equals and let it pass them.
 */
final class ThreadWaits {
    private final long[] recentMicros = new long[8];
    private int oldest;

    void add(long micros) {
        recentMicros[oldest] = micros;
        oldest = (oldest + 1) % recentMicros.length;
    }

    /** Returns the wait to allow for. It is the median, since a short spell of stalls must not buy a long lease, which a whole queue would wait out. */
    long expectedMicros() {
        long[] sorted = recentMicros.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length / 2 - 1];
    }
}
