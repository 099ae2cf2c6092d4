package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Caller;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A session that submits attempts, with its part of the lane's room for them. */
public final class Committer {
    /** Those that have been sent an attempt that writes since the session's last {@code Acknowledge}. */
    final BitSet groupsUsed = new BitSet();

    final LargeAttempts large;

    /** Its attempts that wait for room in a window. */
    final Map<TxId, InFlight> heldBack = new HashMap<>();

    private final Caller caller;
    private final Budget.Account account;

    private long askedAtMicros = Long.MIN_VALUE;

    Committer(Caller caller, Budget.Account account, LargeAttempts large) {
        this.large = large;
        this.caller = caller;
        this.account = account;
    }

    /** Asks the process to send less, unless it was asked within the pause. */
    void askToHoldBack(long nowMicros, long pauseMicros) {
        if (nowMicros - pauseMicros >= askedAtMicros) {
            askedAtMicros = nowMicros;
            caller.send(new ToProcess.HoldBack());
        }
    }

    void stopHolding(InFlight flight) {
        if (!heldBack.isEmpty()) {
            heldBack.remove(flight.id.id(), flight);
        }
    }

    public Caller caller() {
        return caller;
    }

    public Budget.Account account() {
        return account;
    }
}
