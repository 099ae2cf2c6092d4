package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.UsedShare;
import dev.hawser.server.gateway.turns.TurnIfDenied;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An attempt that has been admitted and has no verdict yet. */
final class InFlight {

    /** A large attempt is given the time that it would take at this many bytes in a microsecond. */
    private static final int SLOWEST_BYTES_PER_MICRO = 8;

    private static final Request[] NO_REQUESTS = {};

    final AttemptId id;

    /** The parts of its id, and its links, for {@link Flights}. */
    final int digest;

    private final int number;
    private final long owner;
    private final long origin;
    private final long birth;

    @Nullable
    InFlight nextInBucket;

    @Nullable
    InFlight older;

    @Nullable
    InFlight newer;

    final boolean writes;
    final int bytes;
    final EncodedParts parts;
    final Committer from;
    final List<Integer> groups;

    /** Those of its groups, in the same order. */
    final GroupLoad[] loads;

    final UsedShare[] shares;

    /** What the groups are asked: for their votes, or later to recheck its reads. There is none while it waits for a time round. */
    Request[] requests = NO_REQUESTS;

    /** Most attempts end with their first vote, and never need one. */
    private @Nullable Tally tally;

    /** What to do about the attempt's turn once there is a verdict. */
    private Runnable afterVerdict;

    @Nullable
    TurnIfDenied ifDenied;

    /** Its wait for a time round: before it is sent, or before it is confirmed. */
    Timer timeWait = Timer.NONE;

    String label = "";
    long rank;
    long takenAtMicros;
    long snapshot;

    /** If it only reads, and in several groups, the time at which all of them are asked to find its reads current. */
    OptionalLong commonTime = OptionalLong.empty();

    /** Whether the groups are only asked for the votes that another copy may have got. */
    boolean withdrawn;

    /** Whether any group has been sent it. Until then it can still be refused. */
    boolean sent;

    /** How many copies of it have come in this session. Its process believes a refusal only if each of them gets one. */
    int copies = 1;

    /** When its process stops waiting for the verdict, if it has said so. */
    long deadlineMicros = Long.MAX_VALUE;

    /** When to stop waiting for a better reason for its denial. */
    long denyAtMicros = Long.MAX_VALUE;

    /** The most telling no so far. Any no is final; only the reason that is given may still change. */
    @Nullable
    Denial denial;

    /** The group that gave that no. */
    int denier;

    /** What its commit has returned. */
    Returned returned = Returned.NONE;

    boolean rechecking;

    /** How many votes have come with their leaders' word that their time is told. */
    int toldVotes;

    /** Whether it takes room in its groups' windows. */
    boolean isLetThrough;

    InFlight(
            AttemptId id,
            EncodedParts parts,
            UsedShare[] shares,
            Committer from,
            List<Integer> groups,
            GroupLoad[] loads,
            Runnable afterVerdict) {
        this.id = id;
        this.digest = id.digest();
        this.number = id.number();
        this.owner = id.id().owner();
        this.origin = id.id().origin();
        this.birth = id.id().birth();
        this.loads = loads;
        this.writes = !parts.writeNothing();
        this.bytes = parts.heldBytes();
        this.parts = parts;
        this.from = from;
        this.afterVerdict = afterVerdict;
        this.groups = groups;
        this.shares = shares;
    }

    boolean is(AttemptId other) {
        TxId otherId = other.id();
        return digest == other.digest()
                && birth == otherId.birth()
                && origin == otherId.origin()
                && owner == otherId.owner()
                && number == other.number();
    }

    Tally tally() {
        if (tally == null) {
            tally = new Tally();
        }
        return tally;
    }

    /** Tells whether it has counted no vote yet. */
    boolean hasNoTally() {
        return tally == null;
    }

    /** One that only reads may commit at its snapshot, a time that is the process's own and must go no further. */
    boolean isServersTime(long commitTime) {
        return writes || commitTime > snapshot;
    }

    /** A late yes to an earlier copy says nothing of the reads at this copy's time. */
    boolean isForAnotherTime(Vote vote) {
        return commonTime.isPresent() && vote instanceof Vote.Yes yes && yes.proposal() != commonTime.getAsLong();
    }

    /** The links of a chain all take one way to the leader, on which none passes another. So they are not gathered, bundled or unhurried. */
    boolean isLink() {
        return !parts.links().isEmpty();
    }

    boolean fitsABundle() {
        return writes && !isLink() && !withdrawn && loads.length == 1 && bytes <= ToGroup.Bundle.MAX_ATTEMPT_BYTES;
    }

    /** Notes that its turn, if it had one, is known to have ended at the leader. */
    void onTurnSpent() {
        afterVerdict = () -> {};
    }

    /** Stops asking the groups, and ends its turn. */
    void endRequests() {
        abandonRequests();
        Runnable once = afterVerdict;
        afterVerdict = () -> {};
        once.run();
    }

    void abandonRequests() {
        for (Request request : requests) {
            request.abandon();
        }
        requests = NO_REQUESTS;
    }

    boolean awaitsAny() {
        return awaitsAnyOf(group -> true);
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
        for (Request request : requests) {
            if (request.awaited && someGroups.test(request.group)) {
                return true;
            }
        }
        return false;
    }

    void noteDenial(int group, Denial given) {
        // A withdrawal has no reads to recheck, and its body must run again in any case.
        Denial another = withdrawn && given.reason().restsOnReads() ? Denial.of(Denial.Reason.MOVED) : given;
        if (denial == null || weight(another.reason()) > weight(denial.reason())) {
            denial = another;
            denier = group;
        }
    }

    /** Tells whether some group that has not voted could give a better reason for the denial. */
    boolean mayGetBetterReason() {
        return denial != null && weight(denial.reason()) < weight(Denial.Reason.CONFLICT) && awaitsAny();
    }

    /**
     * Returns what must be asked before the denial is believed, which may be nothing.
     *
     * <p>A no that rests on reads is true if they were all current at the moment when it was given. The denier has found its own so,
     * unless it would not even look. Another group's yes shows the same, as its marks then stay until the first no. But where a
     * second group has said no, or may have, only a check that begins after the denier's no can tell.
     */
    List<Request> rechecks(int lane) {
        Denial.Reason reason = Objects.requireNonNull(denial).reason();
        boolean othersAgree = groups.stream().allMatch(group -> group == denier || tally().hasYesFrom(group));
        List<Request> rechecks = new ArrayList<>();
        for (Request request : requests) {
            boolean known = request.group == denier ? reason != Denial.Reason.TOO_MUCH_WORK : othersAgree;
            ToGroup.Recheck reads = reason.restsOnReads() && !known ? request.recheck(lane, denier) : null;
            if (reads != null) {
                rechecks.add(new Request(request.group, request.load, null, request.bookmarks, reads));
            }
        }
        return rechecks;
    }

    /** A group that gave up says nothing of what the trouble was, and a stale read undoes a no that rests on reads. */
    private static int weight(Denial.Reason reason) {
        if (reason == Denial.Reason.ABANDONED) {
            return 0;
        }
        return reason.restsOnReads() ? 1 : 2;
    }

    /** What one group is asked. */
    static final class Request {
        final int group;
        final GroupLoad load;
        private final @Nullable Bundler bundler;
        private final List<Bookmark> bookmarks;
        private final ToGroup message;
        boolean awaited;
        private int sendings;
        private long placeInBundles;
        private long askedAtMicros;
        private long sentAtMicros;
        private long repeatMicros;

        /** The hub's last poll that may have reached the leader before the latest copy. */
        private long pollBeforeArrival;

        Request(int group, GroupLoad load, @Nullable Bundler bundler, List<Bookmark> bookmarks, ToGroup message) {
            this.bundler = bundler;
            this.group = group;
            this.load = load;
            this.bookmarks = bookmarks;
            this.message = message;
        }

        /** Returns the question about the attempt's reads in this group, or null if it has none. */
        private ToGroup.@Nullable Recheck recheck(int lane, int denier) {
            var asked = (ToGroup.AboutAttempt) message;
            Attempt whole = asked.attempt();
            List<Part> parts = whole.parts().stream()
                    .filter(part -> !part.reads().isEmpty())
                    .map(part -> new Part(part.share(), part.reads(), List.of(), List.of()))
                    .toList();
            if (parts.isEmpty()) {
                return null;
            }
            var reads = new Attempt(
                    whole.id(),
                    whole.number(),
                    whole.rank(),
                    whole.snapshot(),
                    Acknowledgement.NONE,
                    EncodedParts.of(parts),
                    whole.digest());
            return new ToGroup.Recheck(lane, denier, reads, asked.movedIn());
        }

        /** Sends it to a leader that has not had it. */
        void ask(Routes routes, long nowMicros) {
            if (!awaited) {
                awaited = true;
                load.asked();
            }
            askedAtMicros = nowMicros;
            placeInBundles = bundler == null ? 0 : bundler.nextPlace();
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
            int bytes = message instanceof ToGroup.AboutAttempt about
                            && about.attempt().parts() instanceof EncodedParts parts
                    ? parts.encoded().length()
                    : 0;
            if (routes.mayBeOnItsWay(group, bytes, nowMicros - sentAtMicros)) {
                pollBeforeArrival = routes.hub().poll();
                return;
            }
            long transferMicros = (long) sendings * bytes / SLOWEST_BYTES_PER_MICRO;
            if (awaited
                    && nowMicros - sentAtMicros >= patienceMicros + transferMicros
                    && (bundler == null || bundler.isWorthRepeating(placeInBundles))
                    && (bytes < Mesh.LARGE_MESSAGE_BYTES || isOvertaken(routes))) {
                repeatMicros = Math.min(2 * repeatMicros, mostMicros);
                send(routes, nowMicros);
            }
        }

        /** Polls are answered through the log. Until a later one is, the attempt may be what the group is replicating or feeding. */
        private boolean isOvertaken(Routes routes) {
            return routes.hub().progress(group).latestAfter(pollBeforeArrival) != GroupProgress.UNKNOWN;
        }

        private void send(Routes routes, long nowMicros) {
            pollBeforeArrival = routes.hub().poll();
            sendings++;
            sentAtMicros = nowMicros;
            if (bundler != null) {
                bundler.add(bookmarks.get(0), (ToGroup.Validate) message);
            } else if (message instanceof ToGroup.Validate validate
                    && validate.attempt().parts() instanceof EncodedParts parts
                    && !parts.links().isEmpty()) {
                routes.sendInOrder(group, ToGroup.Given.of(bookmarks, message));
            } else {
                routes.send(group, ToGroup.Given.of(bookmarks, message));
            }
        }

        boolean wasRepeated() {
            return sendings > 1;
        }

        void voted(long nowMicros) {
            end();
            load.voted(askedAtMicros, nowMicros);
        }

        void abandon() {
            if (awaited) {
                end();
                load.abandoned();
            }
        }

        private void end() {
            awaited = false;
            if (bundler != null) {
                bundler.onEnded(placeInBundles);
            }
        }
    }
}
