package dev.hawser.client.transaction;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.shortcut.Shortcuts;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls in progress. Each change of a call's {@link Stage} is made here, so that every queue hears of it. */
final class Stages {
    private static final int MANY_CALLS = 64;

    final Sender sender;
    final TurnRequests turnRequests;
    final Lines lines = new Lines(this::onAtFrontOfLine);
    final Lobbies lobbies = new Lobbies(this::onAtFrontOfLine);
    final Crowds crowds;
    final KeptPlaces places = new KeptPlaces();
    final ViewWaits viewWaits = new ViewWaits();

    private final Loop loop;
    private final Connection connection;
    private final Views views;
    private final TransactionIds ids;

    /** The latest commit for which a call has waited in vain to see it in the view. */
    private long overdueCommitTime;

    /** In order of arrival, and so of {@link Call#earliestTime}. */
    private final Map<TxId, Call> byId = new LinkedHashMap<>();

    Stages(Loop loop, Connection connection, Shortcuts shortcuts, Views views, TransactionIds ids, Door door) {
        this.loop = loop;
        this.connection = connection;
        this.views = views;
        this.ids = ids;
        sender = new Sender(connection, shortcuts, views, door);
        turnRequests = new TurnRequests(loop, sender, connection, shortcuts);
        crowds = new Crowds(door);
    }

    /** Counts the call as in progress, and tells whether it is new. */
    boolean add(Call call) {
        return byId.putIfAbsent(call.id, call) == null;
    }

    int count() {
        return byId.size();
    }

    /** Returns the calls, oldest first, in a list that their ending leaves alone. */
    List<Call> all() {
        return List.copyOf(byId.values());
    }

    @Nullable
    Call oldest() {
        return byId.isEmpty() ? null : byId.values().iterator().next();
    }

    @Nullable
    Call find(TxId id) {
        return byId.get(id);
    }

    /** Returns the call that is waiting for an answer to this attempt, if any is. */
    @Nullable
    Call answered(TxId id, int attempt) {
        Call call = byId.get(id);
        return call != null && call.stage == Stage.SENT && call.nextAttempt - 1 == attempt ? call : null;
    }

    void enter(Call call, Stage next) {
        long now = loop.nowMicros();
        sender.onStage(call, next, now);
        crowds.onStage(call, next, now);
        viewWaits.onStage(call, next);
        call.stage = next;
        call.stageSinceMicros = now;
        lobbies.afterStage(call);
    }

    void awaitFirstRun(Call call) {
        enter(call, ViewWaits.hasReachedToken(views.latest(), call) ? Stage.UNSENT : Stage.AWAITING_TOKEN);
    }

    void runAgain(Call call) {
        enter(call, Stage.RUNNING);
        call.draft = null;
        call.runsBefore = call.runs;
        if (count() < MANY_CALLS || call.holdsTurn()) {
            call.caller.runAgain();
        } else {
            call.caller.runAgainWithOthers();
        }
    }

    boolean endIfRefused(Call call) {
        Ending refusal = Setbacks.refusalOf(call, connection);
        if (refusal != null) {
            end(call, refusal);
        }
        return refusal != null;
    }

    /** Ends a call now, with all that is known of it. */
    void giveUp(Call call) {
        if (call.stage == Stage.DONE) {
            return;
        }
        if (call.stage == Stage.COMMITTED) {
            overdueCommitTime = Math.max(overdueCommitTime, call.commitTime);
        }
        Ending ending = Setbacks.lastWord(call, connection, views.latest(), overdueCommitTime, loop.nowMicros());
        if (ending.outcome() instanceof Outcome.Unknown) {
            ids.onUnknown(call.id, loop.random());
        }
        end(call, ending);
    }

    void end(Call call, Ending ending) {
        enter(call, Stage.DONE);
        byId.remove(call.id);
        places.onEnded(call, ending);
        release(call);
        sender.release(call);
        call.report(ending);
    }

    /** Lets go of the lines, the turn and the request that the call holds. */
    void release(Call call) {
        lines.leave(call);
        turnRequests.end(call);
        if (call.adoption != null) {
            call.adoption.cancel();
            call.adoption = null;
        }
    }

    /** Its old rank would put it ahead of other processes, which have waited at the leader while this one had its turn. */
    private void onAtFrontOfLine(Call call) {
        call.rank = 0;
        if (connection.state() != ConnectionState.CLOSED) {
            runAgain(call);
        }
    }
}
