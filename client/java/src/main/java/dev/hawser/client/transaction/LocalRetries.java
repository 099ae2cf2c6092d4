package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import org.jspecify.annotations.Nullable;

/**
 * Decides for how long a call tries to win inside its process before it asks for a turn.
 *
 * <p>A turn holds off the process's own attempts as well, and those then ask for turns too. So where a process is its
 * own rival, turns are the last resort. They remain the cure for keys that a call only reads, which no line protects.
 * Nor does a turn help a call whose {@link Reruns} pick other keys, whoever its rival is.
 */
final class LocalRetries {
    /** Once may be chance. */
    private static final int STEADY_WAITS = 2;

    private final ClientTuning tuning;
    private final Reruns reruns;
    private int triesForWrittenKeys;
    private int triesForReadKeys;
    private @Nullable ShareKey lastWaitedFor;
    private int steadyWaits;
    private boolean takesAnyKey;

    /** The key on which the last run lost, until the next run shows whether it is still needed. */
    private @Nullable ShareKey lostOn;

    private boolean hopesForOtherKeys;
    private int triesForOtherKeys;

    LocalRetries(ClientTuning tuning, Reruns reruns) {
        this.tuning = tuning;
        this.reruns = reruns;
    }

    void onLoss(@Nullable ShareKey target) {
        lostOn = target;
        hopesForOtherKeys = false;
    }

    /** Tells whether a loser should run again at once, in the hope of other keys, while so many of the process's calls await turns in that share. */
    boolean allowsOtherKeys(long bodyMicros, int awaitingTurns) {
        // The requests for turns may be why it loses, and then one more would keep the convoy alive.
        int mostTries = awaitingTurns < tuning.leastInFlight() ? 2 * tuning.fewTries() : tuning.triesInProcess();
        hopesForOtherKeys =
                reruns.pickOtherKeys() && bodyMicros < tuning.cheapBodyMicros() && triesForOtherKeys++ < mostTries;
        return hopesForOtherKeys;
    }

    /** Learns from a finished run. Returns the key that needs a turn after all, as the hope of other keys has failed, or null. */
    @Nullable
    ShareKey onRun(Submission run) {
        ShareKey target = lostOn;
        if (target == null) {
            return null;
        }
        lostOn = null;
        boolean isUsedAgain = run.uses(target);
        reruns.onRerun(isUsedAgain);
        return isUsedAgain && hopesForOtherKeys ? target : null;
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
