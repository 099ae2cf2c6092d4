package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Caller;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A session that asks for turns, with its part of the lane's room for them. */
public final class TurnTaker {
    /** How much longer than its last turn a reader's pause is. */
    private static final int REST_FACTOR = 4;

    final Caller caller;
    final Budget.Account account;
    final OwedRanks ranks = new OwedRanks();
    final Lots lots = new Lots();

    /** A process has a shortcut only because it has queued before. So it is no newcomer there, and draws no lot. */
    final boolean isShortcut;

    /** The request that goes with the session's next attempt. */
    ToGateway.@Nullable AskTurnIfDenied askIfDenied;

    /** Its turns that have said that they are next, since the process last sent anything. */
    final Set<Turn> awaitingAnswer = new LinkedHashSet<>(0);

    /** See {@link KnownQueues}. */
    long lastQueueNews;

    boolean hasMissedOldRank;
    private boolean readerTurnTaken;
    private long restsUntilMicros = Long.MIN_VALUE;

    TurnTaker(Caller caller, Budget.Account account, boolean isShortcut) {
        this.caller = caller;
        this.account = account;
        this.isShortcut = isShortcut;
    }

    /** Hears that the process has sent something. */
    public void onHeard() {
        while (!awaitingAnswer.isEmpty()) {
            Turn turn = awaitingAnswer.iterator().next();
            awaitingAnswer.remove(turn);
            turn.onAnswer();
        }
    }

    /**
     * Tells whether it may queue on shares that it can only read. It gets one such turn at a time, with a pause after
     * each, so that the right to read is never a way to keep writers out.
     */
    boolean mayTakeReaderTurn(long nowMicros) {
        return !readerTurnTaken && nowMicros >= restsUntilMicros;
    }

    void readerTurnBegan() {
        readerTurnTaken = true;
    }

    void readerTurnEnded(long heldMicros, long nowMicros) {
        readerTurnTaken = false;
        restsUntilMicros = nowMicros + REST_FACTOR * heldMicros;
    }
}
