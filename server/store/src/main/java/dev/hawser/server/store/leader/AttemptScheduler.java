package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Tally;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.Obstacle;
import dev.hawser.server.store.safety.Effort;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Moves;
import dev.hawser.server.store.safety.Validator;
import dev.hawser.server.store.safety.Voter;
import dev.hawser.server.store.turns.Admitted;
import dev.hawser.server.store.turns.HotKeys;
import dev.hawser.server.store.turns.HotObjects;
import dev.hawser.server.store.turns.Turns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes attempts from gateways to the log and their votes back, giving way to older turns and waiting out marks. */
final class AttemptScheduler implements Bundles.Host {

    private final GroupContext context;
    private final GroupState state;
    private final Validator validator;
    private final Effort effort;
    private final Voter voter;
    private final Batcher batcher;
    private final Turns turns;
    private final VoteExchange exchange;
    private final Departures departures;
    private final MoveOrders moveOrders;
    private final WaitingReads reads;
    private final HotKeys hotKeys;
    private final HotObjects hotObjects;
    private final VoteRoutes voteRoutes;
    private final Runnable recheckSoon;
    private final RecentNoes recentNoes = new RecentNoes();

    /** It is sparse, so that a look-up seldom passes another request, which has long left the cache. */
    private final Map<AttemptId, Request> unanswered = new HashMap<>(16, 0.25f);

    private final Map<Check, Attempt> unchecked = new HashMap<>();
    private final Map<AttemptId, Request> votingLast = new LinkedHashMap<>();
    private List<Request> waiting = new ArrayList<>();

    AttemptScheduler(
            GroupContext context,
            GroupState state,
            Voter voter,
            Batcher batcher,
            Turns turns,
            VoteExchange exchange,
            Departures departures,
            MoveOrders moveOrders,
            WaitingReads reads,
            HotKeys hotKeys,
            HotObjects hotObjects,
            VoteRoutes voteRoutes,
            Runnable recheckSoon) {
        this.recheckSoon = recheckSoon;
        this.voteRoutes = voteRoutes;
        this.hotKeys = hotKeys;
        this.context = context;
        this.state = state;
        this.voter = voter;
        this.batcher = batcher;
        this.turns = turns;
        this.exchange = exchange;
        this.departures = departures;
        this.moveOrders = moveOrders;
        this.reads = reads;
        this.hotObjects = hotObjects;
        validator = new Validator(state);
        effort = new Effort(state);
    }

    @Override
    public boolean admits(ToGroup.Bundle bundle) {
        return bundle.storeSet() >= oldestStoreSet() && !moveOrders.mayTurnAway(bundle.movedIn());
    }

    @Override
    public boolean admits(PlainAttempts attempts, int attempt) {
        return !turns.concern(attempts, attempt) && !departures.holdsAnyShareOf(attempts, attempt);
    }

    @Override
    public Runnable onForeseen(Mailbox lane, Slice commits) {
        VoteRoutes.Ahead ahead =
                voteRoutes.sendAhead(lane, new ToLane.Commits(context.group(), oldestStoreSet(), commits));
        return () -> voteRoutes.send(lane, new ToLane.Commits(context.group(), oldestStoreSet(), commits), ahead);
    }

    @Override
    public void onUnbundled(Mailbox lane, ToGroup.Validate message) {
        onValidate(lane, message);
    }

    @Override
    public void onLost(Mailbox lane, AttemptId attempt, Author author, Vote.No no) {
        turns.onDenial(lane, no.denial());
        voteRoutes.send(lane, voted(attempt, no));
        hotObjects.lost(no.denial(), author.label());
    }

    void onValidate(Mailbox lane, ToGroup.Validate message) {
        take(lane, message, null);
    }

    /** The task runs once the lane has been told that the attempt has lost to a rival. */
    void onValidate(Mailbox lane, ToGroup.Validate message, Runnable onLoss) {
        take(lane, message, onLoss);
    }

    private void take(Mailbox lane, ToGroup.Validate message, @Nullable Runnable onLoss) {
        var request =
                new Request(lane, message, turns.requestOf(message.attempt().id()), context.nowMicros());
        request.onLoss = onLoss;
        Request known = unanswered.get(request.id);
        if (known != null) {
            known.addLane(lane);
        } else if (message.storeSet() < oldestStoreSet()) {
            // Its round may have missed a commit. The vote names the version, so the lane catches up before the rerun.
            turns.leave(request.id.id(), request.turnRequest);
            turnBack(lane, request.id, Denial.Reason.ABANDONED);
        } else if (tryHold(request.attempt, request.heldBytes)) {
            unanswered.put(request.id, request);
            context.trace().enter(request.id.id(), Trace.Stage.LEADER_ADMISSION);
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
        request.othersVotes = votes;
        if (votes.isDenied()) {
            votingLast.remove(id);
            batcher.log(
                    new Command.Deny(request.attempt, Denial.of(Denial.Reason.ABANDONED)),
                    Haste.LINGER,
                    answering(request));
        } else if (votes.proposalOfAllBut(context.group(), request.groups) > 0) {
            stopAwaitingVotes(request);
        }
    }

    private void stopAwaitingVotes(Request request) {
        votingLast.remove(request.id);
        request.waitingSinceMicros = context.nowMicros();
        admit(request);
    }

    /** Answers with the group's vote on an attempt, and has a no logged if there is none. */
    void onWithdraw(Mailbox lane, AttemptId id) {
        turnBack(lane, id, Denial.Reason.MOVED);
    }

    /** See {@link LeaderRounds#oldestStoreSet(GroupContext, GroupState)}. */
    int oldestStoreSet() {
        return voteRoutes.oldestStoreSet();
    }

    private ToLane.Voted voted(AttemptId id, Vote vote) {
        return new ToLane.Voted(id, context.group(), recentNoes.completed(id, vote), oldestStoreSet());
    }

    private void turnBack(Mailbox lane, AttemptId id, Denial.Reason reason) {
        Batcher.Callback answer = vote -> context.courier().send(lane, voted(id, Objects.requireNonNull(vote)));
        Vote earlier = state.voteOn(id);
        if (earlier != null) {
            answer.onApplied(earlier);
        } else if (!batcher.isFull()) {
            batcher.log(new Command.Deny(id, Denial.of(reason)), Haste.NEXT, answer);
        }
    }

    void onCheck(Mailbox lane, ToGroup.Check message) {
        Attempt attempt = message.attempt();
        int turnRequest = turns.requestOf(attempt.id());
        var id = AttemptId.of(attempt);
        Consumer<Vote> answer = vote -> {
            ToLane.Voted voted = voted(id, vote);
            // A time beyond the log is a snapshot's, which the lane must judge, as a process may have made it up.
            if (voted.votedTime() > state.last()) {
                context.courier().send(lane, voted);
            } else {
                voteRoutes.sendDirectly(lane, voted);
            }
            turns.leave(attempt.id(), turnRequest);
        };
        ToGroup.Check.Order order = message.order();
        if (order.storeSet() < oldestStoreSet()) {
            answer.accept(Voter.onReadOnlyOfOldRound());
            return;
        }
        long time = Math.max(order.time(), order.isAlone() ? batcher.lastDecidedTime() + 1 : 0);
        check(new Check(lane, id, 0), attempt, message.movedIn(), time, answer);
    }

    void onRecheck(Mailbox lane, ToGroup.Recheck message) {
        int denier = message.denier();
        var id = AttemptId.of(message.attempt());
        check(
                new Check(lane, id, denier),
                message.attempt(),
                message.movedIn(),
                /* time= */ 0,
                vote -> context.courier().send(lane, new ToLane.Rechecked(id, denier, context.group(), vote)));
    }

    private void check(Check check, Attempt attempt, List<Integer> movedIn, long time, Consumer<Vote> answer) {
        if (unchecked.containsKey(check) || !tryHold(attempt, attempt.heldBytes())) {
            return;
        }
        unchecked.put(check, attempt);
        long indexAtArrival = state.index();
        batcher.stampFrom(time);
        batcher.log(null, Haste.NEXT, unused -> {
            unchecked.remove(check);
            release(attempt);
            answer.accept(
                    moveOrders.turnsAway(attempt, movedIn)
                            ? Voter.onReadOnlyOfAbsentShare()
                            : voter.onReadOnly(attempt, indexAtArrival, time));
        });
    }

    /** Gives each waiting attempt another try, oldest first. */
    void retryWaiting() {
        while (!votingLast.isEmpty()) {
            Request oldest = votingLast.values().iterator().next();
            // After this the group votes like any other, so that a silent partner is dealt with as usual.
            long waitedMicros = context.nowMicros() - oldest.waitingSinceMicros;
            if (waitedMicros < 2 * context.settings().askForVotesMicros()
                    || (waitedMicros < context.settings().parkAfterMicros()
                            && exchange.areVotesComing(oldest.id, oldest.groups))) {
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
            if (waitsForMove(request)) {
                waiting.add(request);
                continue;
            } else if (request.givesWay) {
                admit(request);
                continue;
            }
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

    void releaseMemory() {
        unanswered.values().forEach(this::release);
        unchecked.values().forEach(this::release);
    }

    /** Takes memory for the attempt, if there is any. One that finds none is dropped, and its lane repeats it. */
    private boolean tryHold(Attempt attempt, int heldBytes) {
        return !batcher.isFull()
                && context.memory().tryTakeAdmitted(attempt.id().owner(), heldBytes);
    }

    private void release(Attempt attempt) {
        context.memory().giveBack(attempt.id().owner(), attempt.heldBytes());
    }

    private void release(Request request) {
        context.memory().giveBack(request.id.id().owner(), request.heldBytes);
    }

    private void admit(Request request) {
        admit(request, null);
    }

    /** A rider comes with the haste that puts it right behind its holder. */
    private void admit(Request request, @Nullable Haste asRider) {
        request.mayRide = false;
        // Parts are repeated when the group is slow, so logging one again would add to what made it slow.
        Vote earlier = state.voteOn(request.id);
        if (earlier != null) {
            request.isRepeat = true;
            answer(request, earlier);
            return;
        }
        if (waitsForMove(request)) {
            waiting.add(request);
            return;
        }
        Obstacle absence = moveOrders.turnsAway(request.attempt, request.movedIn)
                ? Moves.MOVED
                : state.moves().absenceIn(request.attempt);
        Obstacle hopeless = absence != null ? absence : effort.excessOf(request.attempt);
        if (hopeless != null) {
            batcher.log(new Command.Deny(request.attempt, hopeless.denial()), Haste.NEXT, answering(request));
            return;
        }
        Command.Validate command = voter.validation(
                request.groups, request.attempt, request.author, mayWait(request), request.othersVotes);
        request.isHot = false;
        request.givesWay = command.leavesMarks() && reads.holdBack(request.attempt, request.waitingSinceMicros);
        if (request.givesWay) {
            waiting.add(request);
            return;
        }
        List<Request> riders = List.of();
        if (request.onLoss != null || request.hasTurn() || turns.concern(request.attempt)) {
            if (turnedAway(request, command.leavesMarks(), asRider != null)) {
                return;
            }
            riders = request.hasTurn() && !command.leavesMarks() ? takeRidersOf(request) : riders;
            request.isHot = hotKeys.areWrittenBy(request.attempt, context.nowMicros());
            turns.spend(request.id.id(), request.turnRequest);
        }
        context.trace().enter(request.id.id(), Trace.Stage.LEADER_BATCH);
        batcher.orderAfter(request.after, command);
        Haste haste = asRider != null ? asRider : request.ownHaste();
        Haste ofRiders = riders.isEmpty() ? null : batcher.behind(haste);
        request.admitted = turns.onAdmitted(command);
        batcher.log(command, haste, request);
        for (Request rider : riders) {
            admit(rider, ofRiders);
        }
    }

    /** Takes the attempts that {@linkplain Turns#mayRideBehind may ride} from those that wait, in the order in which they came. */
    private List<Request> takeRidersOf(Request holder) {
        if (waiting.isEmpty()) {
            return List.of();
        }
        Map<Boolean, List<Request>> byRiding = waiting.stream()
                .collect(Collectors.partitioningBy(
                        request -> request.mayRide && turns.mayRideBehind(holder.id.id(), request.attempt),
                        Collectors.toCollection(ArrayList::new)));
        waiting = Objects.requireNonNull(byRiding.get(false));
        return Objects.requireNonNull(byRiding.get(true));
    }

    private boolean waitsForMove(Request request) {
        return departures.holdsBack(request.attempt, context.nowMicros() - request.waitingSinceMicros);
    }

    private void onDecided(Request request, @Nullable Vote vote) {
        turns.release(Objects.requireNonNull(request.admitted));
        if (request.isHot && vote != null && waiting.isEmpty()) {
            // A whole queue waits for the next grant, and only one process for this vote. An attempt that waits may be
            // older, though.
            turns.grantReady();
        }
        if (vote == null) {
            context.trace().enter(request.id.id(), Trace.Stage.LEADER_ADMISSION);
            waiting.add(request);
        } else {
            answer(request, vote);
        }
    }

    /** Deals with an attempt on a contended share that should not enter the log now. */
    private boolean turnedAway(Request request, boolean leavesMarks, boolean rides) {
        Vote.No stale = voter.unloggedNo(request.attempt);
        if (stale != null) {
            answer(request, stale);
            if (request.hasPartners()) {
                // A partner that misses this no would otherwise hold its views until the attempt was given up as lost.
                batcher.log(new Command.Deny(request.attempt, stale.denial()), Haste.LINGER, Batcher.Callback.NONE);
            }
            return true;
        }
        Obstacle olderTurn = rides && !leavesMarks
                ? turns.holdOffRider(request.attempt)
                : turns.holdOff(request.attempt, leavesMarks);
        if (olderTurn == null) {
            return false;
        }
        if (olderTurn.passing() && mayWait(request)) {
            request.givesWay = true;
            request.mayRide = !leavesMarks;
            waiting.add(request);
        } else {
            batcher.log(new Command.Deny(request.attempt, olderTurn.denial()), Haste.LINGER, answering(request));
        }
        return true;
    }

    private Batcher.Callback answering(Request request) {
        return vote -> answer(request, Objects.requireNonNull(vote));
    }

    /** An attempt on several groups gets less time, as it holds views back meanwhile, and two of them could wait for each other. */
    private boolean mayWait(Request request) {
        long limitMicros = context.settings().waitForMarkMicros() / (request.hasPartners() ? 5 : 1);
        return context.nowMicros() - request.waitingSinceMicros < limitMicros;
    }

    private void answer(Request request, Vote vote) {
        context.trace().leave(request.id.id());
        unanswered.remove(request.id);
        release(request);
        if (request.hasPartners()) {
            exchange.onOwnVote(request.id, request.groups, vote);
        }
        ToLane.Voted voted = voted(request.id, vote);
        for (Mailbox lane : request.lanes) {
            if (vote instanceof Vote.No no) {
                turns.onDenial(lane, no.denial());
            }
            if (request.isRepeat) {
                voteRoutes.sendDirectly(lane, voted);
            } else {
                voteRoutes.send(lane, voted, request.ahead);
            }
        }
        if (vote instanceof Vote.No no) {
            recentNoes.note(request.id, no);
            hotObjects.lost(no.denial(), request.author.label());
            if (request.onLoss != null && no.denial().reason().isRival()) {
                request.onLoss.run();
            }
        }
    }

    /** An attempt that writes nothing, as one lane has asked about it. Only a recheck has a denier. */
    private record Check(Mailbox lane, AttemptId id, int denier) {}

    private final class Request implements Batcher.Callback {
        final AttemptId id;
        final List<Integer> groups;
        final Attempt attempt;
        final int heldBytes;
        final Author author;
        final List<Integer> movedIn;
        /** It must get a later time than this. */
        final long after;

        /** The request for a turn that it came under. A later one is its rerun's, after another group has denied it. */
        final int turnRequest;

        /** All that have asked. The last to ask may be one that the process has left. */
        List<Mailbox> lanes;

        long waitingSinceMicros;

        /** Whether it had its vote already. That may have been lost at a follower, so this one goes directly. */
        boolean isRepeat;

        /** Whether it waits for an older turn or a starved read, so that validating it again would show nothing. */
        boolean givesWay;

        /** Whether it waits for nothing but turns, and would leave no marks. */
        boolean mayRide;

        /** Whether it writes a hot key. */
        boolean isHot;

        /** The other groups' votes, if this one votes last. */
        @Nullable
        Tally othersVotes;

        @Nullable
        Runnable onLoss;

        Admitted.@Nullable Entry admitted;

        VoteRoutes.@Nullable Ahead ahead;

        Request(Mailbox lane, ToGroup.Validate message, int turnRequest, long arrivedAtMicros) {
            this.turnRequest = turnRequest;
            lanes = List.of(lane);
            this.groups = message.groups();
            this.attempt = message.attempt();
            this.author = message.author();
            this.movedIn = message.movedIn();
            this.after = message.after();
            waitingSinceMicros = arrivedAtMicros;
            id = AttemptId.of(attempt);
            heldBytes = attempt.heldBytes();
        }

        @Override
        public void onApplied(@Nullable Vote vote) {
            onDecided(this, vote);
        }

        /** A no that brings a request for a turn waits for the leader, which must queue the loser before its rerun comes. */
        @Override
        public void onForeseen(Vote vote) {
            if ((vote instanceof Vote.Committed || (vote instanceof Vote.No && onLoss == null)) && !hasPartners()) {
                ahead = voteRoutes.sendAhead(lanes.get(0), voted(id, vote));
            } else if (hasPartners() && !(vote instanceof Vote.No)) {
                voteRoutes.foresee(voted(id, vote));
            }
            boolean leavesNoMarks = vote instanceof Vote.Committed || vote instanceof Vote.No;
            boolean endsRace = isHot && vote instanceof Vote.Committed && turns.onWon(attempt);
            if ((leavesNoMarks && turns.release(Objects.requireNonNull(admitted))) || endsRace) {
                recheckSoon.run();
            }
        }

        @Override
        public long prefetch() {
            return id.id().birth()
                    + groups.size()
                    + lanes.get(0).server()
                    + (admitted == null || admitted.isReleased() ? 0 : 1);
        }

        void addLane(Mailbox lane) {
            if (!lanes.contains(lane)) {
                lanes = new ArrayList<>(lanes);
                lanes.add(lane);
            }
        }

        Haste ownHaste() {
            return isHot ? Haste.OVERTAKE : hasTurn() ? Haste.PASS : Haste.PACED;
        }

        boolean hasTurn() {
            return turnRequest >= 0;
        }

        boolean hasPartners() {
            return groups.size() > 1;
        }
    }
}
