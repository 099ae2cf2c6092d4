package dev.hawser.client.transaction;

import dev.hawser.client.threads.SharedCount;

/**
 * What a new call sees of the {@link Admission} on its own thread, so that refusing it costs the loop nothing. Any thread may use it.
 * Only the admission sets its fields, and leaves them alone while no call waits.
 */
final class Entrance {
    /** It bounds the process's memory, and is part of its contract. */
    private static final int MAX_CALLS = 100_000;

    volatile boolean hasQueue;
    volatile boolean viewStandsStill;

    /** So many calls wait for a thread, for the loop or for the view that no further body should run. */
    volatile boolean isFlooded;

    /** A new call with a shorter deadline is refused. */
    volatile long shortestDeadlineMicros;

    /** When a call that is refused now should be tried again. */
    volatile long retryAfterMicros;

    private volatile long longestRefusedMicros;
    private final SharedCount inProgress = new SharedCount();

    /** Counts a call in, and tells whether there is memory for it. Either way it must be counted out. */
    boolean countIn() {
        return inProgress.add(1) <= MAX_CALLS;
    }

    void countOut() {
        inProgress.add(-1);
    }

    int inProgress() {
        return inProgress.get();
    }

    /** Tells whether a new call with such a deadline is refused. */
    boolean refuses(long allowedMicros) {
        boolean refuses = defersBodies() && allowedMicros < shortestDeadlineMicros;
        if (refuses && allowedMicros > longestRefusedMicros) {
            longestRefusedMicros = allowedMicros;
        }
        return refuses;
    }

    /** Returns the longest deadline that it has refused since the last call, or 0. A race may lose one refusal of many. */
    long takeLongestRefusedMicros() {
        long longest = longestRefusedMicros;
        if (longest != 0) {
            longestRefusedMicros = 0;
        }
        return longest;
    }

    /**
     * Tells whether a new call must wait before its body runs. On a view that stands still it runs all the same, as it may not need
     * a fresh one, or may need a share that is known to be down.
     */
    boolean defersBodies() {
        return isFlooded || (hasQueue && !viewStandsStill);
    }
}
