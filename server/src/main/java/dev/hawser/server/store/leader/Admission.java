package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.GroupState;
import dev.hawser.server.store.state.Obstacle;
import dev.hawser.server.store.state.Validator;
import dev.hawser.server.store.turns.HotObjects;
import dev.hawser.server.store.turns.Turns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Takes attempts from gateways to the log and their votes back, giving way to older turns and waiting out marks. */
final class Admission {
    private static final long WAIT_MICROS = Micros.ofMillis(50);

    /** An attempt on several groups holds views back while it waits, and two of them could wait for each other. */
    private static final long WAIT_WITH_MARKS_MICROS = Micros.ofMillis(10);

    private final GroupContext context;
    private final GroupState state;
    private final Validator validator;
    private final Batcher batcher;
    private final Turns turns;
    private final VoteExchange exchange;
    private final HotObjects hotObjects;
    private final Map<AttemptId, Request> unanswered = new HashMap<>();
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
    }

    void onValidate(Mailbox lane, ToGroup.Validate message) {
        Request known = unanswered.get(AttemptId.of(message.attempt()));
        if (known != null) {
            known.lane = lane;
        } else if (!batcher.isFull()) {
            var request = new Request(lane, message.groups(), message.attempt(), context.nowMicros());
            unanswered.put(request.id, request);
            admit(request);
        }
    }

    void onCheck(Mailbox lane, Attempt attempt) {
        if (batcher.isFull()) {
            return;
        }
        batcher.afterNextBatch(() -> {
            Obstacle obstacle = validator.validateReadOnly(attempt);
            Vote vote = obstacle == null ? new Vote.Yes(attempt.snapshot()) : new Vote.No(obstacle.denial());
            context.courier().send(lane, new ToLane.Voted(AttemptId.of(attempt), context.group(), vote));
            turns.leave(attempt.id(), Integer.MAX_VALUE);
        });
    }

    /** Gives each waiting attempt another try, oldest first. */
    void retryWaiting() {
        if (waiting.isEmpty()) {
            return;
        }
        List<Request> retrying = waiting;
        waiting = new ArrayList<>();
        for (Request request : retrying) {
            Obstacle obstacle = validator.validate(request.attempt);
            if (obstacle != null && obstacle.passing() && mayWait(request)) {
                waiting.add(request);
            } else {
                admit(request);
            }
        }
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    private void admit(Request request) {
        if (turns.concern(request.attempt)) {
            if (turnedAway(request)) {
                return;
            }
            // From here on, the attempt's place in the log protects it as its turn did.
            turns.leave(request.id.id(), Integer.MAX_VALUE);
        }
        batcher.log(new Command.Validate(request.groups, request.attempt, mayWait(request)), vote -> {
            if (vote == null) {
                waiting.add(request);
            } else {
                answer(request, vote);
            }
        });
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
            return true;
        }
        Obstacle olderTurn = turns.holdOff(request.attempt, request.leavesMarks());
        if (olderTurn == null) {
            return false;
        }
        if (olderTurn.passing() && mayWait(request)) {
            waiting.add(request);
        } else {
            batcher.logSoon(
                    new Command.Deny(request.id, olderTurn.denial()),
                    vote -> answer(request, Objects.requireNonNull(vote)));
        }
        return true;
    }

    private boolean mayWait(Request request) {
        return context.nowMicros() - request.arrivedAtMicros
                < (request.leavesMarks() ? WAIT_WITH_MARKS_MICROS : WAIT_MICROS);
    }

    private void answer(Request request, Vote vote) {
        unanswered.remove(request.id);
        if (request.leavesMarks()) {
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
        final long arrivedAtMicros;
        Mailbox lane;

        Request(Mailbox lane, List<Integer> groups, Attempt attempt, long arrivedAtMicros) {
            this.lane = lane;
            this.groups = groups;
            this.attempt = attempt;
            this.arrivedAtMicros = arrivedAtMicros;
            id = AttemptId.of(attempt);
        }

        boolean leavesMarks() {
            return groups.size() > 1;
        }
    }
}
