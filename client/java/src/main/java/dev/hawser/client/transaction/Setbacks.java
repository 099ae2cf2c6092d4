package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.client.view.View;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import org.jspecify.annotations.Nullable;

/** What a call is told when the cluster does not settle it. */
final class Setbacks {
    /** A healthy view is vouched for four times a second. */
    private static final long STALE_VIEW_MICROS = Micros.ofSeconds(1);

    /** An attempt that loses, a turn, and a second attempt. */
    private static final int ROUND_TRIPS_FOR_A_RERUN = 3;

    private Setbacks() {}

    /** Returns the refusal for a call that cannot be sent as things stand, or null if it can. */
    static @Nullable Ending refusalOf(Call call, Connection connection) {
        if (!connection.takesCommits()) {
            return unreachable(call, connection);
        }
        if (call.submission == null || !connection.hasUnavailableShares()) {
            return null;
        }
        for (ShareHandle share : call.submission.shares) {
            if (connection.isUnavailable(share.id())) {
                return call.refused(
                        RefusalReason.UNAVAILABLE,
                        "Share '" + share.name() + "' is unavailable: its group has no majority, or is cut off from "
                                + "this gateway. The cluster's status tells which.");
            }
        }
        return null;
    }

    /** Returns all that is known of a call that can wait no longer. */
    static Ending lastWord(Call call, Connection connection, View view, long overdueCommitTime, long nowMicros) {
        if (call.stage == Stage.COMMITTED) {
            return call.committed(Outcome.Visibility.OVERDUE);
        } else if (call.stage == Stage.SENT && !call.submission().attempt.writesNothing()) {
            return Ending.of(new Outcome.Unknown<>(call.publicId));
        } else if (connection.state() == ConnectionState.CLOSED) {
            return unreachable(call, connection);
        } else if (call.adoption != null) {
            return call.refused(
                    RefusalReason.UNAVAILABLE,
                    "Its id is from another connection, which takes an answer from every group. "
                            + call.adoption.obstacle());
        } else if (call.stage == Stage.SENT || (call.stage == Stage.UNSENT && !connection.isUp())) {
            return call.refused(RefusalReason.UNAVAILABLE, "The cluster did not answer by the deadline.");
        } else if (call.stage == Stage.AWAITING_TOKEN) {
            return call.refused(
                    RefusalReason.STALE_VIEW,
                    "This process's view, at %d, did not reach its token, %d. The view lags, or the token is not from this cluster."
                            .formatted(view.time(), call.options.afterTime()));
        }
        long allowedMicros = call.deadlineMicros - call.startMicros;
        long bodyMicros = call.bodyMicrosAt(nowMicros);
        if (bodyMicros > allowedMicros / 2) {
            return call.refused(
                    RefusalReason.TOO_LATE,
                    "Its body took %,d ms, and its deadline is %,d ms. Make the body quicker, or allow it more time."
                            .formatted(bodyMicros / 1_000, allowedMicros / 1_000));
        }
        boolean inFirstRun = call.stage == Stage.RUNNING && call.runs <= 1 && call.contested == null;
        if (inFirstRun && !call.waitedForRoom) {
            return call.refused(
                    RefusalReason.TOO_LATE, "Its deadline passed before it could be sent. Allow it more time.");
        } else if (call.stage == Stage.UNSENT || inFirstRun) {
            return call.refused(RefusalReason.OVERLOADED, "It waited too long to be sent. Slow down, and try again.");
        } else if (call.obstacle == AbortReason.IN_DOUBT) {
            return call.aborted(AbortReason.IN_DOUBT);
        }
        long roundTripMicros = connection.probes().roundTripMicros();
        long ageMicros = Micros.of(view.age());
        if (call.obstacle != AbortReason.NOTHING_CHANGED && ROUND_TRIPS_FOR_A_RERUN * roundTripMicros > allowedMicros) {
            return call.refused(
                    RefusalReason.SLOW_LINK,
                    "A round trip to the gateway takes %,d ms, and its deadline is %,d ms. Allow it more time."
                            .formatted(roundTripMicros / 1_000, allowedMicros / 1_000));
        } else if (ageMicros > STALE_VIEW_MICROS + 2 * roundTripMicros || view.time() < overdueCommitTime) {
            return call.refused(
                    RefusalReason.STALE_VIEW,
                    "This process's view is %,d ms old. The group of some open share may be down, or the link may not carry all changes."
                            .formatted(ageMicros / 1_000));
        }
        return call.obstacle != null
                ? call.aborted(call.obstacle)
                : call.refused(RefusalReason.UNAVAILABLE, "Its attempts did not reach all their groups in time.");
    }

    static Ending crowdedOut(Call call, Spot spot) {
        return call.refused(
                RefusalReason.OVERLOADED,
                "Transactions on %s in share '%s' are started faster than they can take turns. Slow down, and try again."
                        .formatted(CollectionKey.describe(spot.key), spot.share.name()));
    }

    static Ending unreachable(Call call, Connection connection) {
        Problem trouble = connection.trouble();
        if (connection.state() == ConnectionState.CLOSED) {
            return call.refused(RefusalReason.CLOSED, trouble.text());
        }
        boolean denied = Problems.toRefusal(trouble) == RefusalReason.DENIED;
        return call.refused(denied ? RefusalReason.DENIED : RefusalReason.UNAVAILABLE, trouble.text());
    }
}
