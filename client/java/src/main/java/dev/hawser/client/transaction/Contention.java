package dev.hawser.client.transaction;

import dev.hawser.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One call's dealings with its rivals: the {@link Lines} that it holds or waits in, its {@link Turn}, and its {@link LocalRetries}. It says
 * whether an attempt would lose, and what a loser should do. The {@link Call} changes its stage accordingly.
 *
 * <p>Most calls never lose, and then have neither a turn nor retries. It belongs to the loop.
 */
final class Contention {
    /** What a loser does next. */
    enum Cure {
        RUN_AGAIN,
        WAIT_IN_LINE,
        AWAIT_TURN
    }

    /** What a run has lost to. */
    enum Cause {
        /** A commit has overwritten what it read. */
        OVERWRITTEN,
        /** Another transaction holds the key, or is about to. */
        RIVAL,
        /** Nobody is to blame. */
        OTHER
    }

    /** The loss of an attempt that has not been sent. */
    record Foreseen(ShareKey key, Cause cause) {}

    final Lines.Member lines;

    private final Calls calls;
    private final Call call;
    private @Nullable Turn turn;
    private @Nullable LocalRetries retries;

    Contention(Calls calls, Call call) {
        this.calls = calls;
        this.call = call;
        lines = calls.lines.new Member(call);
    }

    /** Is for a call that has lost. */
    Turn turn() {
        turn = turn == null ? new Turn(calls, call) : turn;
        return turn;
    }

    private LocalRetries retries() {
        retries = retries == null ? new LocalRetries(calls.tuning, calls.reruns) : retries;
        return retries;
    }

    boolean holdsTurn() {
        return turn != null && turn.isHeld();
    }

    long rank() {
        return turn == null ? 0 : turn.rank();
    }

    private boolean hasQueued() {
        return turn != null && turn.hasQueued();
    }

    /** Learns from a finished run. Returns the key that needs a turn after all, as the hope of other keys has failed, or null. */
    @Nullable
    ShareKey onRun(Submission attempt) {
        return retries == null ? null : retries.onRun(attempt);
    }

    /** Returns how the attempt is seen to lose, or null: to a call of this process, to what the view shows, or on a key that is hot or has a queue. */
    @Nullable
    Foreseen foreseeLoss(Draft run, Submission attempt) {
        ShareKey busy = lines.obstacleOf(attempt);
        if (busy != null) {
            return new Foreseen(busy, Cause.RIVAL);
        }
        ShareKey overwritten = calls.overwrittenKeyOf(run, attempt);
        if (overwritten != null) {
            return new Foreseen(overwritten, Cause.OVERWRITTEN);
        }
        if (hasQueued()) {
            return null;
        }
        ShareKey hot = calls.hotKeyOf(attempt);
        ShareKey wanted = hot != null ? hot : calls.keyWithQueueOf(attempt);
        return wanted == null ? null : new Foreseen(wanted, Cause.RIVAL);
    }

    /** Tells whether the rival may be this process's own commit, against which a turn would be wasted. */
    boolean allowsRerunAfter(Foreseen loss, Submission attempt) {
        return loss.cause == Cause.OVERWRITTEN
                && calls.count() > 1
                && retries().allowsRerun(attempt, loss.key, call.timing.bodyMicros());
    }

    /** A loser waits among the process's own calls if it has lost to one of them, or else at the leader, unless another run is likely to win. */
    Cure cureFor(Submission lost, @Nullable ShareKey target, Cause cause) {
        retries().onLoss(cause == Cause.OTHER ? null : target);
        if (target == null || turn().isLong()) {
            return Cure.AWAIT_TURN;
        } else if (lines.isHeldByAnother(target) && retries().allowsWait(lost, target)) {
            return Cure.WAIT_IN_LINE;
        } else if (cause == Cause.OTHER || calls.hotKeyOf(lost) != null) {
            return Cure.AWAIT_TURN;
        } else if (!hasQueued()
                && retries().allowsOtherKeys(call.timing.bodyMicros(), calls.lines.awaitingTurnsIn(target.share))) {
            lines.leave();
            return Cure.RUN_AGAIN;
        }
        return cause == Cause.OVERWRITTEN && turn().triesWithout(lost) ? Cure.RUN_AGAIN : Cure.AWAIT_TURN;
    }

    void joinLine(ShareKey target, Submission lost) {
        retries().joinLine(lines, target, lost);
    }

    void onSent(Submission attempt) {
        if (turn != null) {
            turn.onSubmit();
        }
        lines.holdWritten(attempt);
    }

    /** Hears that the call waits for something else than its rivals, after which its tries count anew. */
    void onLongWait() {
        if (retries != null) {
            retries.restore();
        }
    }

    void endTurn() {
        if (turn != null) {
            turn.end();
        }
    }

    /** Lets go of all that others could be waiting for. */
    void letGo() {
        lines.leave();
        endTurn();
    }

    void onSessionEnded() {
        if (turn != null) {
            turn.onSessionEnded();
        }
    }

    void onCallEnded(@Nullable Outcome<?> outcome) {
        if (turn != null) {
            turn.onCallEnded(outcome);
        }
        letGo();
    }
}
