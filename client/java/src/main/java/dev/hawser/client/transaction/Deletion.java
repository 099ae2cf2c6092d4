package dev.hawser.client.transaction;

import dev.hawser.RefusalReason;
import dev.hawser.client.safety.Attempts;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sees a call through the deletion of a share that it used: finds the verdict that no gateway will now give, awaits the notice, and then
 * has it run again or end. Only a call that meets a deletion has one.
 */
final class Deletion {
    private final Calls calls;
    private final Call call;
    private final Attempts attempts;
    private final Delivery delivery;

    /** Whether the call has resolved its own id, under which nothing can commit then. */
    private boolean hasShutId;

    Deletion(Calls calls, Call call, Attempts attempts, Delivery delivery) {
        this.calls = calls;
        this.call = call;
        this.attempts = attempts;
        this.delivery = delivery;
    }

    /** A gateway refuses an attempt on a share once it has told the process of the deletion. */
    void onRefused(ToProcess.Refused refusal, ShareHandle deleted) {
        if (attempts.isOutcomeUnknown()) {
            hasShutId = true;
            delivery.resolve(resolved -> onResolved(resolved, refusal, deleted));
        } else {
            attempts.abandon();
            awaitNotice(new ShareKey(deleted, Key.EMPTY));
        }
    }

    /**
     * All earlier attempts were denied, and resolving shuts the id, so the answer is a verdict on the one that is open.
     * A commit of any other is that of a process which has adopted the id, or has broken the rules for ids.
     */
    private void onResolved(ToProcess.Resolved answer, ToProcess.Refused refusal, ShareHandle deleted) {
        switch (answer.resolution()) {
            case COMMITTED -> {
                if (answer.attempt() == refusal.attempt()) {
                    call.onCommitted(
                            new ToProcess.Committed(call.id, answer.attempt(), answer.time(), answer.returned()));
                } else if (attempts.onDenied(refusal.attempt())) {
                    call.end(call.diagnosis.denied(Denial.Reason.ID_UNUSABLE, call.submission(), null));
                }
            }
            case NOTHING_WRITTEN -> {
                if (attempts.onDenied(refusal.attempt())) {
                    awaitNotice(new ShareKey(deleted, Key.EMPTY));
                }
            }
            case EXPIRED -> call.giveUp();
        }
        calls.letQueuedCallsIn();
    }

    void awaitNotice(@Nullable ShareKey target) {
        call.diagnosis.onDeletion(target);
        call.awaitNews(Stage.AWAITING_DELETION);
    }

    /** A stale read of another share may have led the body to the deleted one. What its next run throws is checked like any exception. */
    void goOn() {
        if (!call.submission().readsAnOpenShare()) {
            endCall();
        } else if (!hasShutId) {
            call.runAgain();
        } else if (call.options.id() == null) {
            hasShutId = false;
            call.runAgainWithNewId();
        } else {
            call.end(call.diagnosis.denied(Denial.Reason.FENCED, call.submission(), null));
        }
    }

    boolean hasNotice() {
        ShareKey target = call.diagnosis.contested();
        return target != null
                ? target.share.isClosed() || target.share.isRemote()
                : call.submission().shares.stream().anyMatch(ShareHandle::isClosed);
    }

    /** If the notice has not come, the denial stands in for it. */
    void endCall() {
        ShareKey target = call.diagnosis.contested();
        calls.unwatchView(call);
        if (target != null && !target.share.isClosed()) {
            calls.views.onDeleted(List.of(target.share.id()), 0);
        }
        call.end(
                call.submission().readsAnOpenShare()
                        ? call.diagnosis.refused(
                                RefusalReason.TOO_LATE,
                                "A share that it used has been deleted, and it had no time to run again.")
                        : call.diagnosis.denied(Denial.Reason.SHARE_DELETED, call.submission(), target));
    }
}
