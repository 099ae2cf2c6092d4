package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.Effort;
import dev.hawser.server.store.state.GroupState;
import dev.hawser.server.store.state.Obstacle;
import dev.hawser.server.store.state.Validator;
import dev.hawser.server.store.turns.HotObjects;
import dev.hawser.server.store.turns.Turns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes attempts from gateways to the log and their votes back, giving way to older turns and waiting out marks. */
final class Admission {
    private static final long WAIT_MICROS = Micros.ofMillis(50);

    /** An attempt on several groups holds views back while it waits, and two of them could wait for each other. */
    private static final long WAIT_WITH_MARKS_MICROS = Micros.ofMillis(10);

    /** After this, a group that was to vote last votes like any other, so that a silent partner is dealt with as usual. */
    private static final long WAIT_FOR_VOTES_MICROS = Micros.ofMillis(200);

    /** A no for the sake of a turn rides with the holder's attempt. A batch of its own would get in the holder's way. */
    private static final long WAIT_FOR_HOLDER_MICROS = Micros.ofMillis(10);

    private final GroupContext context;
    private final GroupState state;
    private final Validator validator;
    private final Effort effort;
    private final Batcher batcher;
    private final Turns turns;
    private final VoteExchange exchange;
    private final HotObjects hotObjects;
    private final Map<AttemptId, Request> unanswered = new HashMap<>();
    private final Map<AttemptId, Request> votingLast = new LinkedHashMap<>();
    private List<Request> waiting = new ArrayList<>();

    Admission(
            GroupContext context,
            GroupState state,
            Batcher batcher,
            Turns turns,
            VoteExchange exchange,
            HotObjects hotObjects) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        this.turns = turns;
        this.exchange = exchange;
        this.hotObjects = hotObjects;
        validator = new Validator(state);
        effort = new Effort(state);
    }

    void onValidate(Mailbox lane, ToGroup.Validate message) {
        Request known = unanswered.get(AttemptId.of(message.attempt()));
        if (known != null) {
            known.lane = lane;
        } else if (!batcher.isFull()) {
            var request = new Request(lane, message, context.nowMicros());
            unanswered.put(request.id, request);
            if (message.votesLast() && state.voteOn(request.id) == null) {
                votingLast.put(request.id, request);
                onBallot(request.id);
            } else {
                admit(request);
            }
        }
    }

    /** Goes on with an attempt on which this group votes last, if the others have had their say. */
    void onBallot(AttemptId id) {
        Request request = votingLast.isEmpty() ? null : votingLast.get(id);
        Tally votes = request == null ? null : exchange.votesOn(id);
        if (request == null || votes == null) {
            return;
        }
        request.othersProposal = votes.proposalOfAllOthers(request.groups);
        if (votes.isDenied()) {
            votingLast.remove(id);
            batcher.logSoon(new Command.Deny(id, Denial.of(Denial.Reason.ABANDONED)), answering(request));
        } else if (request.othersProposal > 0) {
            stopAwaitingVotes(request);
        }
    }

    private void stopAwaitingVotes(Request request) {
        votingLast.remove(request.id);
        request.waitingSinceMicros = context.nowMicros();
        admit(request);
    }

    void onCheck(Mailbox lane, Attempt attempt) {
        if (batcher.isFull()) {
            return;
        }
        batcher.afterNextBatch(() -> {
            Obstacle obstacle = effort.spendOn(attempt);
            if (obstacle == null) {
                obstacle = validator.validateReadOnly(attempt);
            }
            Vote vote = obstacle == null ? new Vote.Yes(attempt.snapshot()) : new Vote.No(obstacle.denial());
            context.courier().send(lane, new ToLane.Voted(AttemptId.of(attempt), context.group(), vote));
            turns.leave(attempt.id(), Integer.MAX_VALUE);
        });
    }

    /** Gives each waiting attempt another try, oldest first. */
    void retryWaiting() {
        while (!votingLast.isEmpty()) {
            Request oldest = votingLast.values().iterator().next();
            if (context.nowMicros() - oldest.waitingSinceMicros < WAIT_FOR_VOTES_MICROS) {
                break;
            }
            stopAwaitingVotes(oldest);
        }
        if (waiting.isEmpty()) {
            return;
        }
        List<Request> retrying = waiting;
        waiting = new ArrayList<>();
        for (Request request : retrying) {
            Obstacle obstacle = effort.spendOn(request.attempt);
            if (obstacle == null) {
                obstacle = validator.validate(request.attempt);
            }
            if (obstacle != null && obstacle.passing() && mayWait(request)) {
                waiting.add(request);
            } else {
                admit(request);
            }
        }
    }

    boolean hasWaiting() {
        return !waiting.isEmpty() || !votingLast.isEmpty();
    }

    private void admit(Request request) {
        Obstacle excess = effort.excessOf(request.attempt);
        if (excess != null) {
            batcher.log(new Command.Deny(request.id, excess.denial()), answering(request));
            return;
        }
        boolean awaited = false;
        if (turns.concern(request.attempt)) {
            if (turnedAway(request)) {
                return;
            }
            awaited = turns.isAwaited(request.id.id());
            turns.handOn(request.id.id());
        }
        var command = new Command.Validate(request.groups, request.attempt, mayWait(request), request.othersProposal);
        if (awaited) {
            batcher.logAtOnce(command, vote -> onApplied(request, vote));
        } else {
            batcher.log(command, vote -> onApplied(request, vote));
        }
    }

    private void onApplied(Request request, @Nullable Vote vote) {
        if (vote == null) {
            waiting.add(request);
        } else {
            answer(request, vote);
        }
    }

    /** Deals with an attempt on a contended share that should not enter the log now. */
    private boolean turnedAway(Request request) {
        Vote earlier = state.voteOn(request.id);
        if (earlier != null) {
            answer(request, earlier);
            return true;
        }
        Obstacle stale = validator.staleRead(request.attempt);
        if (stale != null) {
            // The one no that needs no record: with no vote so far and a read overwritten, no copy can ever pass.
            answer(request, new Vote.No(stale.denial()));
            if (request.hasPartners()) {
                // A partner that misses this no would otherwise hold its views until the attempt was given up as lost.
                batcher.logWithin(WAIT_FOR_HOLDER_MICROS, new Command.Deny(request.id, stale.denial()), unused -> {});
            }
            return true;
        }
        Obstacle olderTurn = turns.holdOff(request.attempt, request.leavesMarks());
        if (olderTurn == null) {
            return false;
        }
        if (olderTurn.passing() && mayWait(request)) {
            waiting.add(request);
        } else {
            batcher.logWithin(
                    WAIT_FOR_HOLDER_MICROS, new Command.Deny(request.id, olderTurn.denial()), answering(request));
        }
        return true;
    }

    private Batcher.Callback answering(Request request) {
        return vote -> answer(request, Objects.requireNonNull(vote));
    }

    private boolean mayWait(Request request) {
        return context.nowMicros() - request.waitingSinceMicros
                < (request.hasPartners() ? WAIT_WITH_MARKS_MICROS : WAIT_MICROS);
    }

    private void answer(Request request, Vote vote) {
        unanswered.remove(request.id);
        if (request.hasPartners()) {
            exchange.onOwnVote(request.id, request.groups, vote);
        }
        context.courier().send(request.lane, new ToLane.Voted(request.id, context.group(), vote));
        if (vote instanceof Vote.No no) {
            hotObjects.lost(no.denial());
        }
    }

    private static final class Request {
        final AttemptId id;
        final List<Integer> groups;
        final Attempt attempt;

        Mailbox lane;
        long waitingSinceMicros;
        long othersProposal;

        Request(Mailbox lane, ToGroup.Validate message, long arrivedAtMicros) {
            this.lane = lane;
            this.groups = message.groups();
            this.attempt = message.attempt();
            waitingSinceMicros = arrivedAtMicros;
            id = AttemptId.of(attempt);
        }

        boolean hasPartners() {
            return groups.size() > 1;
        }

        boolean leavesMarks() {
            return hasPartners() && othersProposal == 0;
        }
    }
}
