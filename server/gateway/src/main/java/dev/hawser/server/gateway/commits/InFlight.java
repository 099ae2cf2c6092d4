package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.gateway.lane.Encoded;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.safety.Tally;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An attempt that has been admitted and has no verdict yet. */
final class InFlight {

    /** A large attempt is given the time that it would take at this many bytes in a microsecond. */
    private static final int SLOWEST_BYTES_PER_MICRO = 8;

    final AttemptId id;
    final boolean writes;
    final long rank;
    final int bytes;
    final Committer from;
    final Tally tally = new Tally();
    final List<Integer> groups;
    final List<Request> requests;

    /** What to do about the attempt's turn once there is a verdict. */
    final Runnable afterVerdict;

    long takenAtMicros;

    /** Whether any group has been sent it. Until then it can still be refused. */
    boolean sent;

    /** When to stop waiting for a better reason for its denial. */
    long denyAtMicros = Long.MAX_VALUE;

    /** The most telling no so far. Any no is final; only the reason that is given may still change. */
    @Nullable
    Denial denial;

    InFlight(Attempt attempt, long rank, int bytes, Committer from, List<Request> requests, Runnable afterVerdict) {
        this.id = AttemptId.of(attempt);
        this.writes = !attempt.writesNothing();
        this.rank = rank;
        this.bytes = bytes;
        this.from = from;
        this.requests = requests;
        this.afterVerdict = afterVerdict;
        this.groups = requests.stream().map(request -> request.group).toList();
    }

    /** Returns the request to the group, if its vote is still awaited. */
    @Nullable
    Request awaiting(int group) {
        for (Request request : requests) {
            if (request.group == group && request.awaited) {
                return request;
            }
        }
        return null;
    }

    boolean awaitsAnyOf(IntPredicate someGroups) {
        return requests.stream().anyMatch(request -> request.awaited && someGroups.test(request.group));
    }

    void noteDenial(Denial another) {
        if (denial == null || weight(another.reason()) > weight(denial.reason())) {
            denial = another;
        }
    }

    /** Tells whether some group that has not voted could give a better reason for the denial. */
    boolean mayGetBetterReason() {
        return denial != null
                && weight(denial.reason()) < weight(Denial.Reason.CONFLICT)
                && requests.stream().anyMatch(request -> request.awaited);
    }

    /**
     * A guard may have failed only because the body went by a stale read in another group, and then it should run
     * again. And a group that gave up says nothing of what the trouble was.
     */
    private static int weight(Denial.Reason reason) {
        return switch (reason) {
            case ABANDONED -> 0;
            case GUARD_FAILED, OBJECT_TOO_LARGE, TOO_MUCH_WORK, CLUSTER_FULL -> 1;
            default -> 2;
        };
    }

    /** What one group is asked. */
    static final class Request {
        final int group;
        final GroupLoad load;
        private final List<Bookmark> bookmarks;
        private final Encoded message;
        boolean awaited;
        private int sendings;
        private long askedAtMicros;
        private long sentAtMicros;
        private long repeatMicros;

        Request(int group, GroupLoad load, List<Bookmark> bookmarks, Encoded message) {
            this.group = group;
            this.load = load;
            this.bookmarks = bookmarks;
            this.message = message;
        }

        /** Sends it to a leader that has not had it. */
        void ask(Routes routes, long nowMicros) {
            if (!awaited) {
                awaited = true;
                load.asked();
            }
            askedAtMicros = nowMicros;
            repeatMicros = routes.silence().resendMicros();
            send(routes, nowMicros);
        }

        void repeatIfDue(Routes routes, long nowMicros) {
            long mostMicros = routes.silence().unreachableMicros();
            // Once a later attempt has got through, the way is open again and there is no cause to back off.
            long backOffMicros =
                    load.hasAnsweredSince(sentAtMicros) ? routes.silence().resendMicros() : repeatMicros;
            // Repeating what merely waits in a busy leader's queue would add to the load that made it wait.
            long patienceMicros = Math.max(backOffMicros, Math.min(3 * load.usualMicros(), mostMicros));
            long transferMicros = (long) sendings * message.bytes().length() / SLOWEST_BYTES_PER_MICRO;
            if (awaited && nowMicros - sentAtMicros >= patienceMicros + transferMicros) {
                repeatMicros = Math.min(2 * repeatMicros, mostMicros);
                send(routes, nowMicros);
            }
        }

        private void send(Routes routes, long nowMicros) {
            sendings++;
            sentAtMicros = nowMicros;
            routes.send(group, ToGroup.Given.of(bookmarks, message));
        }

        boolean wasRepeated() {
            return sendings > 1;
        }

        void voted(long nowMicros) {
            awaited = false;
            load.voted(askedAtMicros, nowMicros);
        }

        void abandon() {
            if (awaited) {
                awaited = false;
                load.abandoned();
            }
        }
    }
}
