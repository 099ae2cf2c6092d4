package dev.hawser.client.transaction;

import dev.hawser.kernel.runtime.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Decides for how long a call tries to win inside its process before it asks for a turn.
 *
 * <p>A turn holds off the process's own attempts as well, and those then ask for turns too. So where a process is its
 * own rival, turns are the last resort. They remain the cure for keys that a call only reads, which no line protects.
 */
final class Patience {
    private static final int TRIES_FOR_WRITTEN_KEYS = 64;
    private static final int TRIES_FOR_READ_KEYS = 4;
    private static final int STEADY_WAITS = 2;

    /** A slow body is too likely to lose again, and too dear to run on the chance. */
    private static final long CHEAP_BODY_MICROS = Micros.ofMillis(20);

    private int triesForWrittenKeys;
    private int triesForReadKeys;
    private @Nullable Spot lastWaitedFor;
    private int steadyWaits;
    private boolean seeking;

    boolean allowsWait(Submission run, Spot obstacle) {
        boolean steady = lastWaitedFor != null && run.readAndWritten.contains(lastWaitedFor);
        seeking = lastWaitedFor != null && !steady && !run.onlyRead.contains(lastWaitedFor);
        steadyWaits = steady ? steadyWaits + 1 : 0;
        lastWaitedFor = obstacle;
        return allowsTry(run, obstacle);
    }

    boolean allowsRerun(Submission run, Spot overwritten, long bodyMicros) {
        return bodyMicros < CHEAP_BODY_MICROS && allowsTry(run, overwritten);
    }

    /**
     * Tells whether the call needs the same keys run after run, and so must wait for all at once or be passed for ever.
     * If every waiting call held all its keys, a busy share would soon have no free ones.
     */
    boolean keepsItsKeys() {
        return steadyWaits >= STEADY_WAITS;
    }

    /** Tells whether the last run had no use for the key that the call had waited for. */
    boolean isSeeking() {
        return seeking;
    }

    void restore() {
        triesForWrittenKeys = 0;
        triesForReadKeys = 0;
    }

    private boolean allowsTry(Submission run, Spot spot) {
        return run.readAndWritten.contains(spot)
                ? triesForWrittenKeys++ < TRIES_FOR_WRITTEN_KEYS
                : triesForReadKeys++ < TRIES_FOR_READ_KEYS;
    }
}
