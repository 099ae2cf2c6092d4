package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.ShareNotOpenException;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.runtime.Loop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides what a call does after a run or a loss: be sent, wait for something, run again, or end. */
final class Dispatcher {
    private final Loop loop;
    private final Connection connection;
    private final Views views;
    private final Stages stages;
    private final Sender sender;
    private final Lines lines;
    private final Doom doom;

    Dispatcher(Loop loop, Connection connection, Views views, Stages stages, Doom doom) {
        this.loop = loop;
        this.connection = connection;
        this.views = views;
        this.stages = stages;
        this.doom = doom;
        sender = stages.sender;
        lines = stages.lines;
    }

    void onReady(Call call, Run.Ready ready) {
        call.draft = ready.draft();
        call.value = ready.value();
        if (ready.submission().touchesNothing() && connection.state() != ConnectionState.CLOSED) {
            call.commitTime = ready.draft().snapshotTime();
            call.tellDurable();
            stages.end(call, call.committed(Outcome.Visibility.IN_VIEW));
        } else if (sender.retain(call, ready.submission())) {
            place(call, false);
        } else {
            stages.end(call, call.refused(RefusalReason.OVERLOADED, Sender.TOO_MANY_BYTES));
        }
    }

    void onStopped(Call call, Draft draft) {
        if (connection.state() == ConnectionState.CLOSED) {
            stages.giveUp(call);
        } else if (draft.stop() == Draft.Stop.IN_DOUBT) {
            awaitSettling(call, draft.doubtful());
        } else {
            standAside(call, AbortReason.NOTHING_CHANGED, null);
            call.rank = 0;
            call.place = null;
            call.draft = draft;
            stages.enter(call, Stage.AWAITING_CHANGE);
            if (ViewWaits.hasChanged(views.latest(), call)) {
                stages.runAgain(call);
            }
        }
    }

    void onLoss(Call call, @Nullable Spot spot, boolean toRival) {
        call.draft = null;
        call.obstacle = toRival ? AbortReason.CONFLICT : call.obstacle;
        call.contested = spot != null ? spot : call.contested;
        Stage next = queueFor(call, spot);
        if (spot != null && stages.crowds.shutOut(call, next)) {
            stages.end(call, Setbacks.crowdedOut(call, spot));
            return;
        }
        stages.enter(call, next);
        if (spot == null || next == Stage.AWAITING_TURN) {
            askForTurn(call, spot);
        } else if (next == Stage.IN_LINE) {
            lines.join(call, spot, call.patience.keepsItsKeys());
        } else {
            lines.leave(call);
            stages.lobbies.await(call, spot.share);
        }
    }

    /** Chooses where a loser waits: among the process's own calls if it has lost to one of them, or else at the leader. */
    private Stage queueFor(Call call, @Nullable Spot spot) {
        if (spot == null || !lines.isHeldByAnother(spot, call) || !call.patience.allowsWait(call.submission(), spot)) {
            return Stage.AWAITING_TURN;
        }
        return !call.patience.isSeeking() || stages.lobbies.maySeek(call, spot.share) ? Stage.IN_LINE : Stage.IN_LOBBY;
    }

    private void askForTurn(Call call, @Nullable Spot spot) {
        Turn turn = call.turn != null ? call.turn : new Turn();
        call.turn = turn;
        turn.onLoss(call.submission(), spot, views.latest().time(), sender.turnsAreSlow());
        stages.places.seat(call, turn);
        stages.turnRequests.ask(call, turn, spot);
        lines.holdOnly(call, spot);
    }

    void awaitSettling(Call call, @Nullable Spot doubtful) {
        standAside(call, AbortReason.IN_DOUBT, doubtful);
        stages.enter(call, Stage.IN_DOUBT);
    }

    /**
     * Lets a call in doubt go on if it can. One that has lost a turn to the doubt first asks a few times for another, in
     * its old place. Its view would else learn of the end only with a beat, while the rest of its queue passed it.
     */
    void reviewDoubt(Call call) {
        if (!ViewWaits.isInDoubt(views.latest(), call.contested)) {
            stages.runAgain(call);
        } else if (call.turn != null && connection.isUp() && call.turn.mayAskDespiteDoubt()) {
            stages.enter(call, Stage.AWAITING_TURN);
            stages.turnRequests.ask(call, call.turn, null);
        }
    }

    /** Gives the calls that were waiting for room another try, oldest first. */
    void sendUnsent() {
        for (Call call = sender.nextUnsentIfRoom(); call != null; call = sender.nextUnsentIfRoom()) {
            if (call.draft != null) {
                place(call, true);
            } else if (!sender.isTooLate(call, loop.nowMicros())) {
                stages.runAgain(call);
            } else {
                stages.giveUp(call);
            }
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
        Spot lostOn = busy != null ? busy : doom.overwrittenRead(call, views.latest(), stages.count());
        Spot hot = lostOn == null ? stages.turnRequests.hotKeyOf(call) : null;
        if (hot != null) {
            onLoss(call, hot, true);
        } else if (lostOn != null && busy == null && mayHaveLostToOwnCommit(call, lostOn)) {
            call.obstacle = AbortReason.CONFLICT;
            call.contested = lostOn;
            stages.runAgain(call);
        } else if (lostOn != null) {
            onLoss(call, lostOn, true);
        } else if (hasWaitedForRoom || sender.hasRoomFor(call)) {
            send(call);
        } else {
            stages.enter(call, Stage.UNSENT);
        }
    }

    private boolean mayHaveLostToOwnCommit(Call call, Spot lostOn) {
        return stages.count() > 1 && call.patience.allowsRerun(call.submission(), lostOn, call.bodyMicros);
    }

    private boolean endIfHopeless(Call call, Draft draft) {
        ShareHandle closed = draft.closedShare();
        Ending refusal = Setbacks.refusalOf(call, connection);
        if (refusal != null) {
            stages.end(call, refusal);
        } else if (closed != null && views.latest().holds(closed.name())) {
            stages.runAgain(call);
        } else if (closed != null) {
            stages.end(call, Ending.threw(new ShareNotOpenException(closed.name())));
        } else if (sender.isTooLate(call, loop.nowMicros())) {
            stages.giveUp(call);
        } else {
            return false;
        }
        return true;
    }

    private void send(Call call) {
        stages.enter(call, Stage.SENT);
        call.draft = null;
        call.nextAttempt++;
        call.copiesSent = 0;
        if (call.turn != null) {
            call.turn.onSubmit();
        }
        sender.transmit(call, call.stageSinceMicros);
        lines.holdWritten(call);
    }

    /** Lets go of all that others could be waiting for, before a wait that may be long. */
    private void standAside(Call call, AbortReason obstacle, @Nullable Spot spot) {
        call.obstacle = obstacle;
        call.contested = spot;
        call.patience.restore();
        stages.release(call);
    }
}
