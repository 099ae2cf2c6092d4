package dev.hawser.server.placement;

import org.jspecify.annotations.Nullable;

/** Judges, from one look to the next, whether its load keeps a leader's thread near the limit. */
final class Strain {
    static final int BUSY_PERCENT = 90;
    private static final int EASY_PERCENT = 50;

    /** The commits may have become dearer, so a rate that was once easy is forgotten after so many looks. */
    private static final int EASY_RATE_LOOKS = 600;

    /**
     * Running totals of a replica.
     *
     * @param processorMicros what its thread has used. A thread that waits for a processor uses none, and a split would not help it
     */
    record Reading(long atMicros, long processorMicros, long commits) {}

    private @Nullable Reading last;
    private long commitsPerSecond;
    private long easyCommitsPerSecond;
    private int looksSinceEasyRate;

    /**
     * Some hosts count the time that they withhold as used. Then the thread seems busy at a rate that it has lately carried with ease, and
     * the cure is another leader.
     */
    boolean isBusyUntil(Reading reading) {
        Reading before = last;
        last = reading;
        if (before == null || reading.atMicros <= before.atMicros) {
            return false;
        }
        long elapsedMicros = reading.atMicros - before.atMicros;
        long percent = 100 * (reading.processorMicros - before.processorMicros) / elapsedMicros;
        commitsPerSecond = (reading.commits - before.commits) * 1_000_000 / elapsedMicros;
        if (percent <= EASY_PERCENT && commitsPerSecond >= easyCommitsPerSecond) {
            easyCommitsPerSecond = commitsPerSecond;
            looksSinceEasyRate = 0;
        } else if (++looksSinceEasyRate >= EASY_RATE_LOOKS) {
            easyCommitsPerSecond = 0;
        }
        return percent >= BUSY_PERCENT && commitsPerSecond > easyCommitsPerSecond;
    }

    long commitsPerSecond() {
        return commitsPerSecond;
    }
}
