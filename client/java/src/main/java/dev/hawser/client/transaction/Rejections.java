package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.client.raw.OtherForms;
import dev.hawser.client.safety.Attempts;
import dev.hawser.client.transaction.Contention.Cause;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToProcess;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides what a call does about each reason for which its attempt is denied or refused. Only a call that meets one has this. */
final class Rejections {
    /** A writer that may not read the holder of a unique value is never told its key. */
    private static final int MOST_RERUNS_FOR_A_KEY = 2;

    private final Calls calls;
    private final Call call;
    private final Attempts attempts;
    private final Delivery delivery;
    private @Nullable Deletion deletion;
    private int rerunsForAKey;

    Rejections(Calls calls, Call call, Attempts attempts, Delivery delivery) {
        this.calls = calls;
        this.call = call;
        this.attempts = attempts;
        this.delivery = delivery;
    }

    void onDenied(Denial denial) {
        Denial.Reason reason = denial.reason();
        ShareKey target = call.submission().keyOf(denial);
        if (call.remotes.onDenied(call.submission(), reason, target)) {
            call.runAfresh();
        } else if (reason == Denial.Reason.SHARE_DELETED) {
            deletion().awaitNotice(target);
        } else if (reason == Denial.Reason.GUARD_FAILED) {
            onGuardDenied(target, denial);
        } else if (reason == Denial.Reason.DUPLICATE) {
            abort(denial, () -> call.diagnosis.duplicate(denial));
        } else if (reason == Denial.Reason.QUOTA) {
            abort(denial, () -> call.diagnosis.beyondQuota(denial));
        } else if (reason == Denial.Reason.OUT_OF_BOUNDS) {
            abort(denial, () -> denied(reason, target));
        } else if (!reason.isWorthRetrying()) {
            call.end(call.diagnosis.denied(reason, call.submission(), target));
        } else if (reason == Denial.Reason.IN_DOUBT) {
            call.standAside(Stage.IN_DOUBT, AbortReason.IN_DOUBT, target);
        } else {
            if (reason.isRival()) {
                calls.admission.onLossToRival();
            }
            Cause other = reason.isRival() ? Cause.RIVAL : Cause.OTHER;
            call.onLoss(target, reason == Denial.Reason.CONFLICT ? Cause.OVERWRITTEN : other);
        }
    }

    /** A shortcut's reason for a refusal need not hold at the main gateway. */
    void onRefused(ToProcess.Refused refusal, boolean byShortcut) {
        ShareHandle deleted = call.submission().deletedShare();
        if (byShortcut) {
            delivery.resend();
        } else if (deleted != null) {
            deletion().onRefused(refusal, deleted);
        } else if (attempts.isOutcomeUnknown() || mayFindRoomLater(refusal.problem())) {
            delivery.resendSoon();
        } else if (refusal.problem().code() == Problem.Code.NO_SUCH_SHARE
                && call.remotes.forgetSharesOf(call.submission())) {
            attempts.abandon();
            call.runAfresh();
        } else {
            call.end(call.diagnosis.refused(refusal.problem()));
        }
    }

    /** A gateway that only lacks room for the moment asks the process to hold back before it refuses. */
    private boolean mayFindRoomLater(Problem problem) {
        return problem.code() == Problem.Code.OVERLOADED
                && calls.admission.isHeldBack()
                && call.timing.hasTimeForABusyGatewayAfter(calls.tuning.resendAfterRefusalMicros());
    }

    Deletion deletion() {
        deletion = deletion == null ? new Deletion(calls, call, attempts, delivery) : deletion;
        return deletion;
    }

    /** A no that is repeated from the ledger names no key. It is final for its attempt, so a new one may ask again, if there is ample time. */
    private void abort(Denial denial, Supplier<Ending> ending) {
        if (denial.share() == 0 && call.timing.hasMostOfItsTime() && rerunsForAKey++ < MOST_RERUNS_FOR_A_KEY) {
            call.runAfresh();
        } else {
            call.end(ending.get());
        }
    }

    private Ending denied(Denial.Reason reason, @Nullable ShareKey target) {
        Submission attempt = call.submission();
        return call.diagnosis.denied(reason, attempt, target != null ? target : attempt.soleKeyThatMayFail());
    }

    private void onGuardDenied(@Nullable ShareKey target, Denial denial) {
        OtherForms next = call.submission().formsToTryAfter(call.otherForms, target, denial.found());
        if (next == null) {
            abort(denial, () -> denied(Denial.Reason.GUARD_FAILED, target));
        } else {
            call.otherForms = next;
            call.runAfresh();
        }
    }
}
