package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.AskTurn;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.TurnGranted;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.Ranks;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.gateway.lane.UsedShare;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToLane.TurnReady;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The turns of one lane. Turns are only advice, so one that cannot be queued for is granted at once and holds nothing:
 * the process then tries its luck, and hears what is wrong when its attempt is refused.
 */
public final class Turns {
    private static final int MAX_TURNS = 16_384;
    private static final int MAX_TURNS_PER_SESSION = 4_096;

    /** A leader keeps each claim of a turn in up to three tables. */
    private static final int HELD_BYTES_PER_CLAIM = 256;

    private static final int MAX_LABEL_CHARS = 200;
    private static final long MAX_PATIENCE_MICROS = Micros.ofSeconds(365L * 24 * 3600);

    private final GatewaySettings settings;
    private final Routes routes;
    private final TimeRounds rounds;
    private final Counts counts;
    private final Budget budget;
    private final SeniorReaders seniorReaders;
    private final Map<TxId, Turn> turns = new LinkedHashMap<>();
    private final KnownQueues queues = new KnownQueues();
    private long keepsAtMicros = Long.MIN_VALUE;

    public Turns(
            GatewaySettings settings,
            Routes routes,
            TimeRounds rounds,
            Counts counts,
            MemoryBudget memory,
            SeniorReaders seniorReaders) {
        this.seniorReaders = seniorReaders;
        this.settings = settings;
        this.budget = new Budget(MAX_TURNS, MAX_TURNS_PER_SESSION, memory);
        this.routes = routes;
        this.rounds = rounds;
        this.counts = counts;
    }

    public TurnTaker newTaker(Caller caller, boolean isShortcut) {
        return new TurnTaker(caller, budget.newAccount(caller.identity()), isShortcut);
    }

    public int count() {
        return turns.size();
    }

    /** Takes a request that came in so many bytes. */
    public void ask(TurnTaker taker, AskTurn ask, int bytes) {
        long now = routes.clock().now();
        long rank = Ranks.admit(ask.rank(), now);
        boolean asReader = ask.claims().stream()
                .map(claim -> taker.caller.share(claim.share()))
                .anyMatch(share -> share != null && !share.writable());
        long limitMicros = limitFor(ask, asReader);
        if (!taker.caller.identity().owns(ask.id())
                || ask.longMicros() > limitMicros
                || !queue(taker, ask, bytes, rank, asReader)) {
            taker.caller.send(new TurnGranted(ask.id(), ask.turn(), rank, limitMicros));
        }
    }

    public void askIfDenied(TurnTaker taker, ToGateway.AskTurnIfDenied ask) {
        taker.askIfDenied = ask;
    }

    /** Returns the turn that the session has asked for in case this attempt loses, or null. */
    public @Nullable TurnIfDenied ifDenied(TurnTaker taker, ToGateway.Submit submit, int bytes) {
        ToGateway.AskTurnIfDenied ask = taker.askIfDenied;
        if (ask == null || !ask.id().equals(submit.attempt().id())) {
            return null;
        }
        taker.askIfDenied = null;
        return new TurnIfDenied(this, taker, ask, submit, bytes);
    }

    /** The right to read must not be a way to keep writers out, so a reader gets half a turn, whatever it says. */
    private long limitFor(AskTurn ask, boolean asReader) {
        if (asReader) {
            return settings.turnMicros() / 2;
        }
        return ask.longMicros() > 0 ? settings.longTurnMicros() : settings.turnMicros();
    }

    private boolean queue(TurnTaker taker, AskTurn ask, int bytes, long rank, boolean asReader) {
        Turn earlier = turns.get(ask.id());
        if (earlier != null && earlier.taker == taker) {
            earlier.leave();
        } else if (earlier != null) {
            // Two processes have one id, and the one that is put out would otherwise wait until its deadline.
            earlier.forfeit();
        }
        Map<Integer, List<Claim>> claimsByGroup = new TreeMap<>();
        for (Claim claim : Claim.withoutOverlaps(ask.claims())) {
            UsedShare share = taker.caller.share(claim.share());
            if (share == null || (!share.writable() && claim.mode() != Claim.Mode.READ)) {
                return false;
            }
            claimsByGroup
                    .computeIfAbsent(share.group(), unused -> new ArrayList<>())
                    .add(claim);
        }
        int heldBytes = bytes + HELD_BYTES_PER_CLAIM * ask.claims().size();
        if (claimsByGroup.isEmpty()
                || (asReader && !taker.mayTakeReaderTurn(routes.loop().nowMicros()))
                || !taker.account.tryTake(heldBytes)) {
            return false;
        }
        long limitMicros = limitFor(ask, asReader);
        long leaseMicros = Math.min(ask.leaseMicros(), limitMicros);
        long untilMicros = routes.loop().nowMicros() + Math.min(ask.patienceMicros(), MAX_PATIENCE_MICROS);
        String label = ask.label().substring(0, Math.min(ask.label().length(), MAX_LABEL_CHARS));
        SeniorReaders.Pass pass = seniorReaders.new Pass(taker.caller.identity().owner(), taker);
        long firstRank;
        BooleanSupplier mayDraw;
        if (asReader) {
            long juniorRank = Ranks.ofReader(rank, routes.clock().now());
            // Such a turn mostly cannot keep its place, so it draws as often as its identity may go first.
            mayDraw = () -> pass.tryTakeLate(routes.loop().nowMicros());
            firstRank = rank < juniorRank && pass.tryTake(routes.loop().nowMicros()) ? rank : juniorRank;
        } else {
            boolean isFirst = !taker.isShortcut && taker.lots.isFirst(ask.claims());
            mayDraw = () -> isFirst;
            firstRank = taker.ranks.admit(ask.rank(), routes.clock().now());
        }
        var terms = new Turn.Terms(
                firstRank, leaseMicros, limitMicros, untilMicros, mayDraw, label, bytes, heldBytes, asReader);
        var turn = new Turn(routes, counts, queues, taker, ask, terms, claimsByGroup, ended -> {
            turns.remove(ended.id);
            pass.giveBack(ended.mostCostMicros(), routes.loop().nowMicros());
            if (!asReader && ended.isWaiting()) {
                taker.ranks.onUnserved(firstRank, routes.clock().now());
            }
        });
        turns.put(ask.id(), turn);
        turn.queue(rounds);
        return true;
    }

    /** Returns what {@link TimeRounds#learn} has found while the session's turn for the id waited, or null. */
    public TimeRounds.@Nullable Learned learnedFor(Caller caller, TxId id) {
        Turn turn = turns.isEmpty() ? null : turns.get(id);
        return turn != null && turn.taker.caller.equals(caller) ? turn.learned() : null;
    }

    /** Ends the id's turn, if the session has one. */
    public void end(Caller caller, TxId id) {
        spend(caller, id, List.of()).run();
    }

    /**
     * Ends the id's turn, if the session has one, because its attempt is on its way to some groups.
     *
     * @return what must be run at the verdict, in case a repeat of the request was overtaken by the attempt
     */
    public Runnable spend(Caller caller, TxId id, List<Integer> groups) {
        Turn turn = turns.isEmpty() ? null : turns.get(id);
        return turn != null && turn.taker.caller.equals(caller) ? turn.spend(groups) : () -> {};
    }

    /** Ends the turns of a session that has closed. */
    public void endAll(TurnTaker taker) {
        forfeit(taker, turn -> true);
    }

    /** Ends the turns of a session that has fallen silent, but for long ones that have begun: in JavaScript a body silences its process. */
    public void onSilence(TurnTaker taker) {
        forfeit(taker, turn -> !turn.isLongAndGranted());
    }

    public boolean holdsLongTurn(TurnTaker taker) {
        return !taker.account.isEmpty()
                && turns.values().stream().anyMatch(turn -> turn.taker == taker && turn.isLongAndGranted());
    }

    private void forfeit(TurnTaker taker, Predicate<Turn> which) {
        if (!taker.account.isEmpty()) {
            turns.values().stream()
                    .filter(turn -> turn.taker == taker && which.test(turn))
                    .toList()
                    .forEach(Turn::forfeit);
        }
    }

    /** Passes a leader's hint on to the session that has asked for the id's turn. */
    public void onHotKey(TxId id, ToProcess.HotKey hint, boolean isLedHere) {
        Turn turn = turns.get(id);
        if (turn != null) {
            turn.taker.caller.hint(hint, isLedHere);
            turn.markHot(hint);
        }
    }

    public void take(ToLane.Queues news) {
        queues.take(news);
    }

    /** Hears that the session is about to be told of a denial. */
    public void onDenial(TurnTaker taker, Denial denial) {
        if (denial.reason().isRival()) {
            queues.tell(taker, denial.share());
        }
    }

    public void take(ToLane.TurnIsNext next) {
        Turn turn = turns.get(next.id());
        if (turn != null) {
            turn.onNext(next);
        }
    }

    public void take(ToLane.TurnIsNear near) {
        Turn turn = turns.get(near.id());
        if (turn != null) {
            turn.onNear();
        }
    }

    public void take(TurnTaker taker, ToGateway.Waited waited) {
        Turn turn = turns.get(waited.id());
        if (turn != null && turn.taker == taker) {
            turn.reportWait(waited.micros());
        }
    }

    public void take(TurnReady ready) {
        onNews(ready.id(), ready.request(), ready.group(), turn -> turn.ready(ready.group(), ready.time()));
    }

    public void take(ToLane.TurnPutOff putOff) {
        onNews(putOff.id(), putOff.request(), putOff.group(), turn -> turn.putOff(putOff.group()));
    }

    public void take(ToLane.TurnOver over) {
        onNews(over.id(), over.request(), over.group(), Turn::over);
    }

    public void take(ToLane.TurnQueued queued) {
        onNews(queued.id(), queued.request(), queued.group(), turn -> turn.queued(queued));
    }

    public void take(ToLane.TurnsKept kept) {
        turns.values().forEach(turn -> turn.kept(kept));
    }

    /** A leader that speaks of a turn which has ended may have missed its end, and would keep it for as long as the lane has any. */
    private void onNews(TxId id, int request, int group, Consumer<Turn> action) {
        Turn turn = turns.get(id);
        if (turn != null && turn.request == request && turn.queuesIn(group)) {
            action.accept(turn);
        } else {
            routes.send(group, new ToGroup.LeaveTurn(id, request));
        }
    }

    public void leaderChanged(int group) {
        turns.values().forEach(turn -> turn.leaderChanged(group));
    }

    public void tick() {
        long nowMicros = routes.loop().nowMicros();
        seniorReaders.forgetRested(nowMicros);
        queues.tick();
        List.copyOf(turns.values()).forEach(turn -> turn.tick(nowMicros));
        if (nowMicros >= keepsAtMicros) {
            keepsAtMicros = nowMicros + routes.silence().resendMicros();
            turns.values().stream()
                    .flatMap(turn -> turn.groupsToKeep().stream())
                    .distinct()
                    .forEach(group -> routes.send(group, new ToGroup.KeepTurns(routes.lane())));
        }
    }
}
