package dev.hawser.client.transaction;

import dev.hawser.client.connection.Moment;
import dev.hawser.client.view.View;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.objects.TxId;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a call that waits for a change had reason to. Its copy may lack a commit that was confirmed before the call began, and
 * it may be told that nothing changed only if its reads were current at some moment since. A fresh view shows that within a few probes.
 * A call that has less time sends its reads, as a read-only attempt under an id of its own.
 */
final class WaitCheck {
    private final Calls calls;
    private final Moment began;
    private @Nullable TxId sent;
    private boolean confirmed;

    WaitCheck(Calls calls) {
        this.calls = calls;
        began = Moment.now(calls.loop);
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /** Takes a run that has begun to wait, and has so long left. */
    void onWait(Draft run, long leftMicros) {
        end();
        if (confirmed || leftMicros > 2 * calls.tuning.staleViewMicros() || !calls.canSend()) {
            return;
        }
        try {
            TxId id = calls.ids.mint();
            var reads = new Submission(run, true, false, false, "", id, 1, 0, Acknowledgement.NONE, false);
            if (reads.touchesNothing()) {
                confirmed = true;
            } else if (!calls.isTooLargeNow(reads)) {
                sent = id;
                calls.waitChecks.put(id, this);
                calls.connection.send(reads.message);
            }
        } catch (Submission.Unsendable tooMany) {
            // Only a fresh view can tell, then.
        }
    }

    /** Takes a view in which all that the waiting run has read is unchanged. */
    void onUnchangedIn(View view, Draft run) {
        // What it has fetched is known to hold only in its own snapshot.
        confirmed = confirmed
                || (run.hasReadRemotely()
                        ? run.isSnapshotFreshAfter(began)
                        : view.isFreshAfter(began) && !run.isInDoubtIn(view));
    }

    void onReadsCommitted() {
        confirmed = true;
    }

    void end() {
        if (sent != null) {
            calls.waitChecks.remove(sent);
            sent = null;
        }
    }
}
