package dev.hawser.client.transaction;

import dev.hawser.Outcome;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.shortcut.Shortcuts;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.View;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;

/**
 * The side of transactions that is on the loop. It takes what bodies, gateways and views have to say, and moves the calls
 * on. {@link Call.Stage} lists what each can be waiting for.
 *
 * <p>Only a new session and the {@link Sweeper} look at every call in progress.
 */
public final class Calls {

    final Door door = new Door();

    private final Loop loop;

    private final Connection connection;
    private final Shortcuts shortcuts;
    private final Views views;
    private final TransactionIds ids;
    private final Doom doom = new Doom();
    private final Stages stages;
    private final Dispatcher dispatcher;
    private final Adoptions adoptions;
    private final Sweeper sweeper;

    public Calls(
            Loop loop, Connection connection, Shortcuts shortcuts, Views views, TransactionIds ids, Requests requests) {
        this.loop = loop;
        this.connection = connection;
        this.shortcuts = shortcuts;
        this.views = views;
        this.ids = ids;
        stages = new Stages(loop, connection, shortcuts, views, ids, door);
        dispatcher = new Dispatcher(loop, connection, views, stages, doom);
        adoptions = new Adoptions(loop, requests, stages, dispatcher);
        sweeper = new Sweeper(loop, stages, dispatcher);
    }

    void onRun(Call call, Run run) {
        if (call.stage == Stage.DONE) {
            return;
        }
        long now = loop.nowMicros();
        call.onRunEnded(now);
        if (stages.add(call)) {
            call.earliestTime = views.latest().time();
            sweeper.onNewCall(call, now);
        }
        if (run instanceof Run.Ready ready) {
            dispatcher.onReady(call, ready);
        } else if (run instanceof Run.Stopped stopped) {
            dispatcher.onStopped(call, stopped.draft());
        } else if (run instanceof Run.Settled settled) {
            stages.end(call, settled.ending());
        } else if (run instanceof Run.Foreign) {
            adoptions.begin(call);
        } else {
            stages.awaitFirstRun(call);
        }
        dispatcher.sendUnsent();
    }

    public void onCommitted(ToProcess.Committed committed) {
        ids.onLoggedTime(committed.time());
        Call call = stages.answered(committed.id(), committed.attempt());
        if (call == null) {
            return;
        }
        stages.enter(call, Stage.COMMITTED);
        call.commitTime = committed.time();
        call.tellDurable();
        if (ViewWaits.holds(views.latest(), call)) {
            endInView(List.of(call));
        } else {
            // Its lines stay held until the view has the commit, or the next in line would read the old values.
            stages.viewWaits.awaitCommit(call);
            if (!call.options.awaitsView()) {
                call.report(call.committed(Outcome.Visibility.NOT_AWAITED));
            }
        }
        dispatcher.sendUnsent();
    }

    private void endInView(List<Call> committed) {
        for (Call call : committed) {
            doom.onInView(call);
        }
        for (Call call : committed) {
            stages.end(call, call.committed(Outcome.Visibility.IN_VIEW));
        }
    }

    public void onDenied(ToProcess.Denied denied) {
        Call call = stages.answered(denied.id(), denied.attempt());
        if (call == null) {
            return;
        }
        stages.enter(call, Stage.RUNNING);
        call.rank = call.rank == 0 ? denied.rank() : call.rank;
        Denial.Reason reason = denied.denial().reason();
        Spot spot = call.submission().spotOf(denied.denial());
        if (!reason.isWorthRetrying()) {
            call.contested = spot;
            stages.end(call, call.denied(reason));
        } else if (reason == Denial.Reason.IN_DOUBT) {
            dispatcher.awaitSettling(call, spot);
        } else {
            dispatcher.onLoss(call, spot, reason == Denial.Reason.CONFLICT || reason == Denial.Reason.BLOCKED);
        }
        dispatcher.sendUnsent();
    }

    public void onRefused(ToProcess.Refused refused) {
        Call call = stages.answered(refused.id(), refused.attempt());
        if (call == null) {
            return;
        }
        if (call.copiesSent == 1 || call.submission().attempt.writesNothing()) {
            stages.end(call, call.refused(refused.problem()));
            dispatcher.sendUnsent();
        } else {
            // An earlier copy may have got through.
            stages.sender.resendSoon(call, loop.nowMicros());
        }
    }

    public void onRefusedByShortcut(ToProcess.Refused refused) {
        Call call = stages.answered(refused.id(), refused.attempt());
        if (call != null) {
            call.copiesSent--;
            shortcuts.endErrand(call.id);
            stages.sender.transmit(call, loop.nowMicros());
        }
    }

    public void onErrandLost(TxId id) {
        Call call = stages.find(id);
        if (call != null) {
            resume(call);
        }
    }

    public void onTurnGranted(ToProcess.TurnGranted granted) {
        Call call = stages.find(granted.id());
        if (call == null || call.stage != Stage.AWAITING_TURN || call.turn == null) {
            return;
        }
        if (call.turn.onGranted(granted.request())) {
            call.rank = granted.rank();
            stages.turnRequests.onGranted(call);
            if (views.isHeldBack()) {
                stages.enter(call, Stage.HELD_BACK);
            } else {
                stages.runAgain(call);
            }
        }
    }

    public void onView(View view, boolean changed) {
        endInView(stages.viewWaits.takeCommitsIn(view));
        if (!views.isHeldBack()) {
            stages.viewWaits.heldBack().forEach(stages::runAgain);
        }
        stages.viewWaits.tokensReachedIn(view).forEach(stages::awaitFirstRun);
        if (changed) {
            stages.viewWaits.changedIn(view).forEach(stages::runAgain);
        }
        dispatcher.sendUnsent();
        Call oldest = stages.oldest();
        ids.onHeardThrough(oldest == null ? view.time() : oldest.earliestTime);
    }

    public void onWelcome() {
        stages.all().forEach(this::resume);
        dispatcher.sendUnsent();
    }

    /** Repeats in the main session what the call had under way in one that has ended. */
    private void resume(Call call) {
        if (call.stage == Stage.SENT) {
            stages.sender.transmit(call, loop.nowMicros());
        } else if (call.turn != null && call.turn.end() && call.stage == Stage.AWAITING_TURN) {
            call.rank = call.rank == 0 ? call.turn.standInRank() : call.rank;
            stages.turnRequests.ask(call, call.turn, null);
        }
    }

    public void onDrained() {
        dispatcher.sendUnsent();
    }

    public void close() {
        sweeper.stop();
        stages.all().forEach(stages::giveUp);
    }

    void giveUp(Call call) {
        stages.giveUp(call);
    }

    /** Refuses a call that came too late for the loop. Any thread may call it. */
    Ending refusalAfterClose(Call call) {
        return Setbacks.unreachable(call, connection);
    }
}
