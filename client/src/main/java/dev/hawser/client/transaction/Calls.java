package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.ShareNotOpenException;
import dev.hawser.client.connection.Alarm;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.client.view.View;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls in progress, on the loop. {@link Call.Stage} lists what each can be waiting for.
 *
 * <p>Nothing here is done for every call in progress, except by one coarse sweep, which stands in for a timer each.
 */
public final class Calls {
    private static final long SWEEP_MICROS = Micros.ofMillis(50);
    private static final long LEAST_SWEEP_GAP_MICROS = Micros.ofMillis(5);

    /** How long a rerun may keep the process's other calls waiting in line. */
    private static final long SLOW_RUN_MICROS = Micros.ofMillis(250);

    final Door door = new Door();

    private final Loop loop;
    private final Connection connection;
    private final Views views;
    private final TransactionIds ids;
    private final Alarm sweeper;
    private final Sender sender;
    private final Lines lines = new Lines(this::onAtFrontOfLine);
    private final Crowds crowds = new Crowds(door);
    private final Doom doom = new Doom();
    private final ViewWaits viewWaits = new ViewWaits();

    /** In order of arrival, and so of {@link Call#earliestTime}. */
    private final Map<TxId, Call> byId = new LinkedHashMap<>();

    public Calls(Loop loop, Connection connection, Views views, TransactionIds ids) {
        this.loop = loop;
        this.connection = connection;
        this.views = views;
        this.ids = ids;
        sweeper = new Alarm(loop, this::sweep);
        sender = new Sender(connection, views, door);
    }

    void onRun(Call call, Run run) {
        if (call.stage == Stage.DONE) {
            return;
        }
        long now = loop.nowMicros();
        call.runMicros = Math.max(call.runMicros, now - call.stageSinceMicros);
        if (byId.putIfAbsent(call.id, call) == null) {
            call.earliestTime = views.latest().time();
            sweeper.ringBy(Math.min(call.deadlineMicros, now + SWEEP_MICROS));
        }
        if (run instanceof Run.Ready ready) {
            onReady(call, ready);
        } else if (run instanceof Run.Stopped stopped) {
            onStopped(call, stopped.draft());
        } else if (run instanceof Run.Settled settled) {
            end(call, settled.ending());
        } else {
            enter(call, Stage.UNSENT);
        }
        sendUnsent();
    }

    public void onCommitted(ToProcess.Committed committed) {
        ids.onLoggedTime(committed.time());
        Call call = answered(committed.id(), committed.attempt());
        if (call == null) {
            return;
        }
        enter(call, Stage.COMMITTED);
        call.commitTime = committed.time();
        doom.onCommitted(call);
        call.tellDurable();
        if (ViewWaits.holds(views.latest(), call)) {
            end(call, call.committed(true));
        } else {
            // Its lines stay held until the view has the commit, or the next in line would read the old values.
            viewWaits.awaitCommit(call);
            if (!call.options.awaitsView()) {
                call.report(call.committed(false));
            }
        }
        sendUnsent();
    }

    public void onDenied(ToProcess.Denied denied) {
        Call call = answered(denied.id(), denied.attempt());
        if (call == null) {
            return;
        }
        enter(call, Stage.RUNNING);
        call.rank = call.rank == 0 ? denied.rank() : call.rank;
        Denial.Reason reason = denied.denial().reason();
        Spot spot = call.submission().spotOf(denied.denial());
        if (!reason.isWorthRetrying()) {
            call.contested = spot;
            end(call, call.denied(reason));
        } else if (reason == Denial.Reason.IN_DOUBT) {
            awaitSettling(call, spot);
        } else {
            onLoss(call, spot);
        }
        sendUnsent();
    }

    public void onRefused(ToProcess.Refused refused) {
        Call call = answered(refused.id(), refused.attempt());
        if (call == null) {
            return;
        }
        if (call.copiesSent == 1 || call.submission().attempt.writesNothing()) {
            end(call, call.refused(refused.problem()));
            sendUnsent();
        } else {
            // An earlier copy may have got through.
            sender.resendSoon(call, loop.nowMicros());
        }
    }

    public void onTurnGranted(ToProcess.TurnGranted granted) {
        Call call = byId.get(granted.id());
        if (call != null
                && call.stage == Stage.AWAITING_TURN
                && call.turn != null
                && call.turn.onGranted(granted.request())) {
            call.rank = granted.rank();
            if (views.isHeldBack()) {
                enter(call, Stage.HELD_BACK);
            } else {
                runAgain(call);
            }
        }
    }

    public void onView(View view, boolean changed) {
        viewWaits.takeCommitsIn(view, call -> end(call, call.committed(true)));
        if (!views.isHeldBack()) {
            viewWaits.heldBack().forEach(this::runAgain);
        }
        if (changed) {
            viewWaits.changedIn(view).forEach(this::runAgain);
        }
        sendUnsent();
        ids.onHeardThrough(
                byId.isEmpty() ? view.time() : byId.values().iterator().next().earliestTime);
    }

    public void onWelcome() {
        for (Call call : byId.values()) {
            if (call.stage == Stage.SENT) {
                sender.transmit(call, loop.nowMicros());
            } else if (call.turn != null && call.turn.end() && call.stage == Stage.AWAITING_TURN) {
                connection.send(call.turn.ask(call, connection.probes().roundTripMicros()));
            }
        }
        sendUnsent();
    }

    /** Gives the calls that were waiting for room another try, oldest first. */
    public void sendUnsent() {
        for (Call call = sender.nextUnsentIfRoom(); call != null; call = sender.nextUnsentIfRoom()) {
            if (call.draft != null) {
                place(call, true);
            } else if (!sender.isTooLate(call, loop.nowMicros())) {
                runAgain(call);
            } else {
                giveUp(call);
            }
        }
    }

    public void close() {
        sweeper.cancel();
        List.copyOf(byId.values()).forEach(this::giveUp);
    }

    /** Ends a call now, with all that is known of it. */
    void giveUp(Call call) {
        if (call.stage == Stage.DONE) {
            return;
        }
        Ending ending = Setbacks.lastWord(call, connection);
        if (ending.outcome() instanceof Outcome.Unknown) {
            ids.onUnknown(call.id, loop.random());
        }
        end(call, ending);
    }

    /** Refuses a call that came too late for the loop. Any thread may call it. */
    Ending refusalAfterClose(Call call) {
        return Setbacks.unreachable(call, connection);
    }

    private void onReady(Call call, Run.Ready ready) {
        call.draft = ready.draft();
        call.value = ready.value();
        if (ready.submission().touchesNothing() && connection.state() != ConnectionState.CLOSED) {
            call.commitTime = ready.draft().snapshotTime();
            call.tellDurable();
            end(call, call.committed(true));
        } else if (sender.retain(call, ready.submission())) {
            place(call, false);
        } else {
            end(call, call.refused(RefusalReason.OVERLOADED, Sender.TOO_MANY_BYTES));
        }
    }

    /** Decides what to do with a call that has an attempt ready. */
    private void place(Call call, boolean hasWaitedForRoom) {
        Draft draft = Objects.requireNonNull(call.draft);
        if (endIfHopeless(call, draft)) {
            return;
        }
        // Under a turn the attempt is always sent, so that no guess made here can starve it.
        if (call.holdsTurn() && connection.isUp()) {
            send(call);
            return;
        }
        Spot busy = lines.obstacleOf(call);
        Spot lostOn = busy != null ? busy : doom.overwrittenRead(call, views.latest(), byId.size());
        if (lostOn != null && busy == null && mayHaveLostToOwnCommit(call, lostOn)) {
            call.contested = lostOn;
            runAgain(call);
        } else if (lostOn != null) {
            onLoss(call, lostOn);
        } else if (hasWaitedForRoom || sender.hasRoomFor(call)) {
            send(call);
        } else {
            enter(call, Stage.UNSENT);
        }
    }

    private boolean mayHaveLostToOwnCommit(Call call, Spot lostOn) {
        return byId.size() > 1 && call.patience.allowsRerun(call.submission(), lostOn, call.bodyMicros);
    }

    private boolean endIfHopeless(Call call, Draft draft) {
        ShareHandle closed = draft.closedShare();
        Ending refusal = Setbacks.refusalOf(call, connection);
        if (refusal != null) {
            end(call, refusal);
        } else if (closed != null && views.latest().holds(closed.name())) {
            runAgain(call);
        } else if (closed != null) {
            end(call, Ending.threw(new ShareNotOpenException(closed.name())));
        } else if (sender.isTooLate(call, loop.nowMicros())) {
            giveUp(call);
        } else {
            return false;
        }
        return true;
    }

    private void send(Call call) {
        enter(call, Stage.SENT);
        call.draft = null;
        call.nextAttempt++;
        call.copiesSent = 0;
        if (call.turn != null) {
            call.turn.onSubmit();
        }
        sender.transmit(call, call.stageSinceMicros);
        lines.holdWritten(call);
    }

    private void onLoss(Call call, @Nullable Spot spot) {
        call.draft = null;
        call.obstacle = AbortReason.CONFLICT;
        call.contested = spot != null ? spot : call.contested;
        boolean inLine =
                spot != null && lines.isHeldByAnother(spot, call) && call.patience.allowsWait(call.submission(), spot);
        if (spot != null && crowds.shutOut(call, inLine ? Stage.IN_LINE : Stage.AWAITING_TURN)) {
            end(call, Setbacks.crowdedOut(call, spot));
            return;
        }
        if (spot != null && inLine) {
            enter(call, Stage.IN_LINE);
            lines.join(call, spot, call.patience.keepsItsKeys());
            return;
        }
        enter(call, Stage.AWAITING_TURN);
        Turn turn = call.turn != null ? call.turn : new Turn();
        call.turn = turn;
        turn.onLoss(call.submission(), spot);
        connection.send(turn.ask(call, connection.probes().roundTripMicros()));
        lines.holdOnly(call, spot);
    }

    /** Its old rank would put it ahead of other processes, which have waited at the leader while this one had its turn. */
    private void onAtFrontOfLine(Call call) {
        call.rank = 0;
        if (connection.state() != ConnectionState.CLOSED) {
            runAgain(call);
        }
    }

    private void onStopped(Call call, Draft draft) {
        if (connection.state() == ConnectionState.CLOSED) {
            giveUp(call);
        } else if (draft.stop() == Draft.Stop.IN_DOUBT) {
            awaitSettling(call, draft.doubtful());
        } else {
            standAside(call, AbortReason.NOTHING_CHANGED, null);
            call.draft = draft;
            enter(call, Stage.AWAITING_CHANGE);
            if (ViewWaits.hasChanged(views.latest(), call)) {
                runAgain(call);
            }
        }
    }

    private void awaitSettling(Call call, @Nullable Spot doubtful) {
        standAside(call, AbortReason.IN_DOUBT, doubtful);
        enter(call, Stage.IN_DOUBT);
    }

    /** Lets go of all that others could be waiting for, before a wait that may be long. */
    private void standAside(Call call, AbortReason obstacle, @Nullable Spot spot) {
        call.obstacle = obstacle;
        call.contested = spot;
        call.rank = 0;
        call.patience.restore();
        release(call);
    }

    private void runAgain(Call call) {
        enter(call, Stage.RUNNING);
        call.draft = null;
        call.caller.runAgain();
    }

    private void sweep() {
        long now = loop.nowMicros();
        long next = now + SWEEP_MICROS;
        for (Call call : List.copyOf(byId.values())) {
            if (now >= call.deadlineMicros) {
                giveUp(call);
            } else {
                next = Math.min(next, call.deadlineMicros);
                tend(call, now);
            }
        }
        viewWaits.forgetEnded();
        sendUnsent();
        if (!byId.isEmpty()) {
            sweeper.ringBy(Math.max(next, now + LEAST_SWEEP_GAP_MICROS));
        }
    }

    private void tend(Call call, long now) {
        switch (call.stage) {
            case RUNNING -> {
                if (now - call.stageSinceMicros > SLOW_RUN_MICROS) {
                    lines.leave(call);
                    sender.setTakesRoom(call, false);
                }
            }
            case SENT -> {
                if (!(call.submission().attempt.writesNothing() && endIfRefused(call))) {
                    sender.resendIfDue(call, now);
                }
            }
            case UNSENT, IN_LINE, AWAITING_TURN, HELD_BACK -> endIfRefused(call);
            case IN_DOUBT -> {
                if (!ViewWaits.isInDoubt(views.latest(), call.contested)) {
                    runAgain(call);
                }
            }
            case COMMITTED -> {
                if (call.submission().shares.stream().allMatch(ShareHandle::isClosed)) {
                    giveUp(call);
                }
            }
            case AWAITING_CHANGE, DONE -> {}
        }
    }

    private boolean endIfRefused(Call call) {
        Ending refusal = Setbacks.refusalOf(call, connection);
        if (refusal != null) {
            end(call, refusal);
        }
        return refusal != null;
    }

    /** Returns the call that is waiting for an answer to this attempt, if any is. */
    private @Nullable Call answered(TxId id, int attempt) {
        Call call = byId.get(id);
        return call != null
                        && call.stage == Stage.SENT
                        && call.submission().attempt.number() == attempt
                ? call
                : null;
    }

    private void enter(Call call, Stage next) {
        long now = loop.nowMicros();
        sender.onStage(call, next, now);
        crowds.onStage(call, next, now);
        viewWaits.onStage(call, next);
        call.stage = next;
        call.stageSinceMicros = now;
    }

    private void end(Call call, Ending ending) {
        enter(call, Stage.DONE);
        byId.remove(call.id);
        release(call);
        sender.release(call);
        call.report(ending);
    }

    private void release(Call call) {
        lines.leave(call);
        if (call.turn != null && call.turn.end()) {
            connection.send(new ToGateway.EndTurn(call.id));
        }
    }
}
