package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import org.jspecify.annotations.Nullable;

/**
 * Decides for how long a call tries to win inside its process before it asks for a turn.
 *
 * <p>A turn holds off the process's own attempts as well, and those then ask for turns too. So where a process is its
 * own rival, turns are the last resort. They remain the cure for keys that a call only reads, which no line protects.
 */
final class LocalRetries {
    /** Once may be chance. */
    private static final int STEADY_WAITS = 2;

    private final ClientTuning tuning;
    private int triesForWrittenKeys;
    private int triesForReadKeys;
    private @Nullable ShareKey lastWaitedFor;
    private int steadyWaits;
    private boolean takesAnyKey;

    LocalRetries(ClientTuning tuning) {
        this.tuning = tuning;
    }

    boolean allowsWait(Submission run, ShareKey obstacle) {
        boolean steady = lastWaitedFor != null && run.readAndWritten.contains(lastWaitedFor);
        takesAnyKey = lastWaitedFor != null && !steady && !run.onlyRead.contains(lastWaitedFor);
        steadyWaits = steady ? steadyWaits + 1 : 0;
        lastWaitedFor = obstacle;
        return allowsTry(run, obstacle);
    }

    boolean allowsRerun(Submission run, ShareKey overwritten, long bodyMicros) {
        return bodyMicros < tuning.cheapBodyMicros() && allowsTry(run, overwritten);
    }

    /**
     * Tells whether the call needs the same keys run after run, and so must wait for all at once or be passed for ever.
     * If every waiting call held all its keys, a busy share would soon have no free ones.
     */
    private boolean keepsItsKeys() {
        return steadyWaits >= STEADY_WAITS;
    }

    /** Tells whether the last run had no use for the key that the call had waited for, as when it picks any free slot. */
    private boolean takesAnyKey() {
        return takesAnyKey;
    }

    void restore() {
        triesForWrittenKeys = 0;
        triesForReadKeys = 0;
    }

    private boolean allowsTry(Submission run, ShareKey target) {
        return run.readAndWritten.contains(target)
                ? triesForWrittenKeys++ < tuning.triesInProcess()
                : triesForReadKeys++ < tuning.fewTries();
    }

    /** Has a call that lost on the key wait in the line that suits what its reruns have done so far. */
    void joinLine(Lines.Member lines, ShareKey target, Submission attempt) {
        if (takesAnyKey()) {
            lines.awaitShare(target.share);
        } else if (keepsItsKeys()) {
            lines.awaitAllKeys(target, attempt);
        } else {
            lines.awaitKey(target);
        }
    }
}
