package dev.hawser.client.transaction;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.wire.Problem;
import org.jspecify.annotations.Nullable;

/** What a call is told when the cluster does not settle it. */
final class Setbacks {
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
    static Ending lastWord(Call call, Connection connection) {
        if (call.stage == Stage.COMMITTED) {
            return call.committed(false);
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
        }
        boolean inFirstRun = call.stage == Stage.RUNNING && call.runs <= 1 && call.contested == null;
        if (inFirstRun && !call.waitedForRoom) {
            return call.refused(
                    RefusalReason.TOO_LATE, "Its deadline passed before it could be sent. Allow it more time.");
        } else if (call.stage == Stage.UNSENT || inFirstRun) {
            return call.refused(RefusalReason.OVERLOADED, "It waited too long to be sent. Slow down, and try again.");
        }
        return call.aborted(call.obstacle);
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
