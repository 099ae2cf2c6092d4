package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Caller;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A session that submits attempts, with its part of the lane's room for them. */
public final class Committer {
    /** What has piled up in a stall finds room sooner, once that has ended. */
    private static final int EXCESS_TICKS = 5;

    private static final int MOST_HELD_IN_EXCESS = 256;

    /** Those that have been sent an attempt that writes since the session's last {@code Acknowledge}. */
    final BitSet groupsUsed = new BitSet();

    final LargeAttempts large;
    final UnsentLinks links;

    /** Its attempts that wait for room in a window. */
    final Map<TxId, InFlight> heldBack = new HashMap<>();

    private final Caller caller;
    private final Budget.Account account;

    private long askedAtMicros = Long.MIN_VALUE;

    /** When it last found no room, and since when it has kept finding none although its attempts were being let through. */
    private long noRoomAtMicros = Long.MIN_VALUE;

    private long noRoomSinceMicros;
    private long letThroughAtMicros = Long.MIN_VALUE;

    Committer(Caller caller, Budget.Account account, LargeAttempts large, UnsentLinks links) {
        this.links = links;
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

    void onLetThrough(long nowMicros) {
        letThroughAtMicros = nowMicros;
    }

    boolean tryTakeRoom(int bytes, boolean mayBeExcess, long nowMicros, Silence silence) {
        if (!(mayBeExcess && isInExcess(nowMicros, silence)) && account.tryTake(bytes)) {
            return true;
        }
        if (!hasLackedRoom(nowMicros, silence) || letThroughAtMicros < nowMicros - silence.microsOf(1)) {
            noRoomSinceMicros = nowMicros;
        }
        noRoomAtMicros = nowMicros;
        return false;
    }

    /** Tells whether it sends more than is served, though it has been asked not to, and has as much waiting as such a session may. */
    private boolean isInExcess(long nowMicros, Silence silence) {
        return heldBack.size() >= MOST_HELD_IN_EXCESS
                && hasLackedRoom(nowMicros, silence)
                && noRoomAtMicros - noRoomSinceMicros >= silence.microsOf(EXCESS_TICKS);
    }

    private boolean hasLackedRoom(long nowMicros, Silence silence) {
        return noRoomAtMicros > nowMicros - silence.microsOf(EXCESS_TICKS);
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
