package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.Conflict;
import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.ShareDeletedException;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.client.view.View;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.Problem;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What has held one call up, and so the reason that it is given if it was not applied. The methods that only word a refusal
 * may be called on any thread.
 */
final class Diagnosis {
    /** An attempt that loses, a turn, and a second attempt. */
    private static final int ROUND_TRIPS_FOR_A_RERUN = 3;

    private final Calls calls;
    private final Call call;

    /** What other transactions last did to hold it up, if they have done anything. */
    private @Nullable AbortReason obstacle;

    private @Nullable ShareKey contested;
    private boolean hasLost;
    private long firstLossMicros = Long.MAX_VALUE;

    Diagnosis(Calls calls, Call call) {
        this.calls = calls;
        this.call = call;
    }

    /** Returns the key that the call last lost on or waited for. */
    @Nullable
    ShareKey contested() {
        return contested;
    }

    /** Tells whether the view has that key in doubt. */
    boolean isContestedInDoubt() {
        ShareCopy copy = contested == null ? null : calls.views.latest().find(contested.share.name());
        return contested != null && copy != null && copy.firstInDoubt(contested.key) != null;
    }

    /** Returns how long ago the commit began that has that key in doubt, or 0 if the view shows none. */
    long doubtsAgeMicros() {
        View view = calls.views.latest();
        ShareKey key = contested;
        ShareCopy copy = key == null ? null : view.find(key.share.name());
        if (key == null || copy == null) {
            return 0;
        }
        return copy.doubts().stream()
                .filter(doubt -> doubt.spans().stream().anyMatch(span -> span.contains(key.key)))
                .mapToLong(doubt -> view.time() - doubt.id().birth())
                .max()
                .orElse(0);
    }

    /** Returns for how long the call has been trying to get its keys. A wait for a change or a doubt starts that anew. */
    long sinceFirstLossMicros(long nowMicros) {
        return nowMicros - Math.min(firstLossMicros, nowMicros);
    }

    void onLoss(@Nullable ShareKey target, boolean toRival) {
        hasLost = true;
        firstLossMicros = Math.min(firstLossMicros, calls.loop.nowMicros());
        obstacle = toRival ? AbortReason.CONFLICT : obstacle;
        contested = target != null ? target : contested;
    }

    /** Notes that the call was denied for a deleted share, which is the key's if there is one. */
    void onDeletion(@Nullable ShareKey target) {
        contested = target;
    }

    void onLongWait(AbortReason reason, @Nullable ShareKey target) {
        firstLossMicros = Long.MAX_VALUE;
        obstacle = reason;
        contested = target;
    }

    Ending refused(RefusalReason reason, String advice) {
        return reason == RefusalReason.OVERLOADED
                ? refusedFor(calls.admission.entrance.retryAfterMicros, reason, advice)
                : Ending.of(new Outcome.Refused<>(call.publicId, reason, advice));
    }

    /** Takes what a body threw, or why its run could not be sent. */
    Ending failed(Throwable thrown) {
        return thrown instanceof Submission.Unsendable unsendable
                ? refused(unsendable.reason, unsendable.advice)
                : Ending.threw(thrown);
    }

    Ending refused(Problem problem) {
        return refused(Problems.toRefusal(problem), problem.text());
    }

    /** Refuses a call that cannot get through the process's queue in time. */
    Ending refusedByAdmission() {
        return calls.admission.viewStandsStill() ? staleView() : refused(RefusalReason.OVERLOADED, Admission.TOO_FAST);
    }

    /** Refuses a call that cannot get through its line in time. */
    Ending refusedByLine(long retryAfterMicros) {
        if (calls.admission.viewStandsStill() || contested == null) {
            return refusedByAdmission();
        }
        return refusedFor(
                retryAfterMicros,
                RefusalReason.OVERLOADED,
                "Transactions on %s in share '%s' are started faster than they can take turns. %s"
                        .formatted(CollectionKey.describe(contested.key), contested.share.name(), Conflict.ADVICE));
    }

    /** Refuses a call that needs a longer turn than it may have. */
    Ending tooSlow(long neededMicros, long limitMicros) {
        String cure = call.options.longRunning() == null
                ? "Make the body quicker, or say that it is long with TransactionOptions.longRunning."
                : "Make the body quicker, or ask the operator to raise gateway.long-turn-millis. A process that may only "
                        + "read one of the shares gets no long turn.";
        return refused(
                RefusalReason.TOO_SLOW,
                "It needs a turn of %,d ms, and may keep other writers waiting for only %,d ms. %s"
                        .formatted(neededMicros / 1_000, limitMicros / 1_000, cure));
    }

    Ending overtaken() {
        return refused(
                RefusalReason.TOO_SLOW,
                "A later call of its thread had written the same entry by the time that this one came to it. "
                        + "Await a slow call before you start the next.");
    }

    Ending unreachable() {
        Problem trouble = calls.connection.trouble();
        if (calls.connection.state() == ConnectionState.CLOSED) {
            return refused(RefusalReason.CLOSED, trouble.text());
        }
        boolean denied = Problems.toRefusal(trouble) == RefusalReason.DENIED;
        return refused(denied ? RefusalReason.DENIED : RefusalReason.UNAVAILABLE, trouble.text());
    }

    /** Returns the refusal for a call that cannot be sent as things stand, or null if it can. */
    @Nullable
    Ending refusalIfUnreachable(@Nullable Submission attempt) {
        Connection connection = calls.connection;
        if (!connection.takesCommits()) {
            return unreachable();
        }
        if (attempt == null || !connection.hasUnavailableShares()) {
            return null;
        }
        for (ShareHandle share : attempt.shares) {
            if (connection.isUnavailable(share.id())) {
                return refusedForLackOf(share.name());
            }
        }
        return null;
    }

    /** Nobody is left to see this ending. */
    Ending cancelled() {
        return refused(RefusalReason.CLOSED, "Its caller has left.");
    }

    Ending refusedForLackOf(String share) {
        return refused(
                RefusalReason.UNAVAILABLE,
                "Share '" + share + "' is unavailable: its group has no majority, or is cut off from "
                        + "this gateway. The cluster's status tells which.");
    }

    /** The holder may be in a share that this process has never used. */
    Ending duplicate(Denial denial) {
        byte[] share = denial.found() == null ? null : denial.found().object();
        Conflict holder = share == null
                ? null
                : new Conflict(
                        Values.text(Slice.of(share)), CollectionKey.describe(denial.key()), call.options.label());
        return Ending.of(new Outcome.Aborted<>(call.publicId, AbortReason.DUPLICATE, call.runs(), holder));
    }

    Ending beyondQuota(Denial denial) {
        byte[] quota = denial.found() == null ? null : denial.found().object();
        return refused(
                RefusalReason.QUOTA,
                "It would grow a share beyond " + (quota == null ? "its quota" : Values.text(Slice.of(quota)))
                        + ". Delete some of the share's data, or ask the operator for more room.");
    }

    /** Words a denial that no rerun would cure. */
    Ending denied(Denial.Reason reason, Submission attempt, @Nullable ShareKey target) {
        contested = target;
        return switch (reason) {
            case GUARD_FAILED -> aborted(AbortReason.GUARD_FAILED);
            case OUT_OF_BOUNDS -> aborted(AbortReason.OUT_OF_BOUNDS);
            // A vote that is repeated from the ledger names no share.
            case SHARE_DELETED ->
                Ending.threw(new ShareDeletedException(
                        target != null
                                ? target.share.name()
                                : attempt.shares.stream()
                                        .map(ShareHandle::name)
                                        .collect(Collectors.joining("' or '"))));
            case FENCED -> aborted(AbortReason.FENCED);
            case OBJECT_TOO_LARGE ->
                refused(
                        RefusalReason.TOO_LARGE,
                        "An update would take %s past the limit of %,d bytes. Split it into several objects."
                                .formatted(
                                        target == null ? "an object" : CollectionKey.describe(target.key),
                                        Fields.MAX_OBJECT_BYTES));
            case TOO_MUCH_WORK ->
                refused(
                        RefusalReason.TOO_LARGE,
                        "Its moves in lists, its updates or its guards go through too much data at once. Split it into several transactions.");
            case CLUSTER_FULL ->
                refused(
                        RefusalReason.CLUSTER_FULL,
                        "It would grow the data, and a server's memory is full. Delete some data, or ask the operator for more room.");
            case READ_ONLY ->
                refused(
                        RefusalReason.READ_ONLY,
                        "An operator has made the cluster read-only, or is archiving a share that it writes. Run it again once the cluster takes writes, or on its successor.");
            case ID_UNUSABLE ->
                refused(RefusalReason.INVALID, "Its id has been used before, or is too old. Run it with a new id.");
            default ->
                refused(
                        RefusalReason.INVALID,
                        "Its id or snapshot is from a time that this cluster has not reached. Run it with a new id.");
        };
    }

    /** Says where the time went. Other transactions are blamed only if the body, the link, the view and an overload are not. */
    Ending outOfTime(Stage stage) {
        long allowedMicros = call.timing.allowedMicros;
        long bodyMicros = call.timing.bodyMicros() + call.inBodyMicros(calls.loop.nowMicros());
        Connection connection = calls.connection;
        View view = calls.views.latest();
        long roundTripMicros = connection.probes().roundTripMicros();
        if (stage == Stage.SENT || (stage == Stage.QUEUED && !connection.isUp())) {
            return refused(RefusalReason.UNAVAILABLE, "The cluster did not answer by the deadline.");
        } else if (stage == Stage.QUEUED && call.timing.hasWaitedForSession() && !calls.admission.viewStandsStill()) {
            return refused(RefusalReason.UNAVAILABLE, "It waited for a gateway, and then had no time for an answer.");
        } else if (stage == Stage.FETCHING && (obstacle == null || isFetchStuck(roundTripMicros))) {
            return refused(
                    RefusalReason.UNAVAILABLE,
                    "It was still fetching from a share that is not open. Its group may be down, or a commit in doubt. Or the body reads too much, or other keys in each run.");
        } else if (call.timing.wasBehindBacklog(stage) && !calls.hasOutage()) {
            return refusedByLine(calls.tuning.staleViewMicros());
        } else if (stage == Stage.IN_ORDER && obstacle == null) {
            return refused(
                    RefusalReason.UNAVAILABLE,
                    "It waited for earlier calls of this connection that write the same entry.");
        } else if (stage == Stage.AWAITING_TOKEN) {
            return refused(
                    RefusalReason.STALE_VIEW,
                    "This process's view, at %d, did not reach its token, %d. The view lags, or the token is not from this cluster."
                            .formatted(view.time(), call.options.afterTime()));
        } else if (bodyMicros > allowedMicros / 2) {
            return refused(
                    RefusalReason.TOO_LATE,
                    ("Its body took %,d ms, and its deadline is %,d ms. Make the body quicker, or allow it more time. "
                                    + "If it ran in vain, TransactionOptions.longRunning spares it that.")
                            .formatted(bodyMicros / 1_000, allowedMicros / 1_000));
        } else if (stage == Stage.QUEUED || (obstacle == null && !hasLost)) {
            return call.pass.hasQueued
                    ? refusedByAdmission()
                    : refused(
                            RefusalReason.TOO_LATE, "Its deadline passed before it could be sent. Allow it more time.");
        } else if (obstacle == AbortReason.IN_DOUBT) {
            return aborted(AbortReason.IN_DOUBT);
        } else if (obstacle != AbortReason.NOTHING_CHANGED
                && ROUND_TRIPS_FOR_A_RERUN * roundTripMicros > allowedMicros) {
            return refused(
                    RefusalReason.SLOW_LINK,
                    "A round trip to the gateway takes %,d ms, and its deadline is %,d ms. Allow it more time."
                            .formatted(roundTripMicros / 1_000, allowedMicros / 1_000));
        } else if (calls.isLongWithoutNews(Micros.of(view.age()))
                || calls.viewLacksAnOverdueCommit()
                || (obstacle == AbortReason.NOTHING_CHANGED && !call.waitCheck().isConfirmed())) {
            return staleView();
        } else if (obstacle == AbortReason.CONFLICT && calls.admission.wasCongestedFor(call.pass)) {
            return refusedByAdmission();
        }
        return obstacle != null
                ? aborted(obstacle)
                : refused(RefusalReason.UNAVAILABLE, "Its attempts did not reach all their groups in time.");
    }

    /** No rival's turn holds a fetch up, so an earlier loss is not to blame for a long wait. */
    private boolean isFetchStuck(long roundTripMicros) {
        return call.timing.inStageMicros(calls.loop.nowMicros()) > calls.tuning.slowRunMicros() + 2 * roundTripMicros;
    }

    private Ending staleView() {
        return refusedFor(
                calls.tuning.staleViewMicros(),
                RefusalReason.STALE_VIEW,
                "This process's view is " + calls.views.latest().age().toMillis()
                        + " ms old. The group of some open share may be down, or the link may not carry all changes.");
    }

    private Ending refusedFor(long micros, RefusalReason reason, String cause) {
        if (reason == RefusalReason.OVERLOADED) {
            calls.connection.reportOverload();
        }
        var retryAfter = Duration.of(micros, ChronoUnit.MICROS);
        String advice = cause + (cause.endsWith(".") ? "" : ".") + " Try again in " + retryAfter.toMillis() + " ms.";
        return Ending.of(new Outcome.Refused<>(call.publicId, reason, advice, retryAfter));
    }

    private Ending aborted(AbortReason reason) {
        Conflict conflict = contested == null
                ? null
                : new Conflict(contested.share.name(), CollectionKey.describe(contested.key), call.options.label());
        return Ending.of(new Outcome.Aborted<>(call.publicId, reason, call.runs(), conflict));
    }
}
