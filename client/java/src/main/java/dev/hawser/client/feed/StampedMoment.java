package dev.hawser.client.feed;

import dev.hawser.kernel.runtime.Micros;

/**
 * Works out what a time of day means for some commits, from their stamps alone. It ends with the last one that was stamped by then. Where
 * stamps do not rise, that takes in later ones. It is ambiguous if one of those was stamped much later than a commit that takes it in.
 * Nothing in a history shows which of the two clocks was right.
 */
public final class StampedMoment {
    /** Clocks that differ by no more are not taken to contradict each other. */
    private static final long SKEW_MICROS = Micros.ofSeconds(10);

    private final long momentMicros;
    private long last;

    /** The lowest stamp of the commits that have the time {@link #last}. */
    private long lastMicros = Long.MAX_VALUE;

    private long firstLater = Long.MAX_VALUE;
    private long highestLaterMicros;
    private boolean isAmbiguous;

    /** Takes the time of day, and a cluster time up to which no commit was stamped later. */
    public StampedMoment(long momentMicros, long start) {
        this.momentMicros = momentMicros;
        last = start;
    }

    /** Takes the commits in the order of their cluster times. */
    public void take(long time, long stampMicros) {
        if (stampMicros > momentMicros) {
            firstLater = Math.min(firstLater, time);
            highestLaterMicros = Math.max(highestLaterMicros, stampMicros);
        } else if (time >= last) {
            lastMicros = time == last ? Math.min(lastMicros, stampMicros) : stampMicros;
            last = time;
        }
        isAmbiguous |= time == last && firstLater <= last && highestLaterMicros - SKEW_MICROS > lastMicros;
    }

    public boolean isAmbiguous() {
        return isAmbiguous;
    }

    /** Returns the cluster time that has all commits that were stamped by then. */
    public long withAll() {
        return last;
    }

    /** Returns the last cluster time that has no commit that was stamped later. */
    public long withNoLater() {
        return firstLater - 1;
    }
}
