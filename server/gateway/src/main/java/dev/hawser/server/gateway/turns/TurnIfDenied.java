package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.ToGateway;
import java.util.Comparator;
import java.util.List;

/** The turn that a process has asked for in case one attempt loses. */
public final class TurnIfDenied {

    private final Turns turns;
    private final TurnTaker taker;
    private final ToGateway.AskTurnIfDenied ask;
    private final ToGateway.Submit submit;
    private final int bytes;

    TurnIfDenied(Turns turns, TurnTaker taker, ToGateway.AskTurnIfDenied ask, ToGateway.Submit submit, int bytes) {
        this.turns = turns;
        this.taker = taker;
        this.ask = ask;
        this.submit = submit;
        this.bytes = bytes;
    }

    /** Hears that the process has been told of a denial, so long after the attempt came. */
    public void onDenied(Denial denial, long rank, long tookMicros) {
        if (!denial.reason().isRival() || taker.caller.isClosed()) {
            return;
        }
        // A request names first the key on which it has lost.
        List<Claim> claims = !isSmall()
                ? List.of()
                : Claim.of(submit.attempt()).stream()
                        .sorted(Comparator.comparing(claim ->
                                claim.share() != denial.share() || !claim.span().contains(denial.key())))
                        .toList();
        long patienceMicros = Math.max(0, ask.patienceMicros() - tookMicros);
        var turn = new ToGateway.AskTurn(
                ask.id(), ask.turn(), rank, ask.leaseMicros(), 0, patienceMicros, submit.label(), claims);
        turns.ask(taker, turn, bytes);
    }

    private boolean isSmall() {
        return bytes <= ToGateway.AskTurnIfDenied.MAX_SUBMIT_BYTES;
    }
}
