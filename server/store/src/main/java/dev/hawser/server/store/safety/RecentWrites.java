package dev.hawser.server.store.safety;

import java.util.Arrays;

/**
 * Shows with one look into memory that a key has not been written since some time. That is so for
 * nearly every one. Each slot has the latest time of all that hash to it, so it can only err towards a closer look.
 */
final class RecentWrites {
    private static final int MAX_SLOTS = 1 << 18;

    /** It has a slot for each write of this long. A snapshot is seldom a twentieth as old, so the writes since then leave most slots alone. */
    private static final long PERIOD_MICROS = 1_000_000;

    private long[] times = new long[64];
    private long unknownThrough;
    private long periodStart;
    private int writesInPeriod;

    static int hashOf(int share, int keyHash) {
        return keyHash + share * 0x9E3779B9;
    }

    /** Notes that any key may have been written up to the time. */
    void addAll(long time) {
        unknownThrough = Math.max(unknownThrough, time);
    }

    long timeOf(int hash) {
        return Math.max(unknownThrough, times[hash & (times.length - 1)]);
    }

    void add(int hash, long time) {
        times[hash & (times.length - 1)] = Math.max(timeOf(hash), time);
        writesInPeriod++;
    }

    /** Makes room for the rate of writes up to this time. A quiet group thus takes next to no memory. */
    void fitRate(long now) {
        if (now - periodStart >= PERIOD_MICROS) {
            periodStart = now;
            writesInPeriod = 0;
        } else if (times.length < Math.min(MAX_SLOTS, writesInPeriod)) {
            long[] doubled = Arrays.copyOf(times, 2 * times.length);
            System.arraycopy(times, 0, doubled, times.length, times.length);
            times = doubled;
        }
    }
}
