package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.ToGateway.AskForms;
import dev.hawser.server.gateway.lane.Budget;
import java.util.List;

/** The one {@link AskForms} of a session that is being answered. Unlike ranges, it takes room only until its frame has left. */
public final class FormQuestions {
    private static final int BYTES_PER_FORM = 2 << 10;

    /** Each part of a form takes a byte on the wire, and a reference here. */
    private static final int BYTES_PER_WIRE_BYTE = 8;

    /** A view waits for the answer, so a few forms pass however full the gateway is. */
    private static final int FREE_BYTES = 20 << 10;

    private final Budget.Account account;
    private List<AskForms.Sought> waiting = List.of();
    private boolean isInFrame;
    private int takenBytes;

    public FormQuestions(Budget.Account account) {
        this.account = account;
    }

    /** Takes a message that came in so many bytes, or drops it. The process asks until it is answered. */
    public void take(AskForms ask, int bytes) {
        long heldBytes = (long) BYTES_PER_WIRE_BYTE * bytes
                + (long) BYTES_PER_FORM * ask.forms().size();
        int dueBytes = (int) Math.min(Integer.MAX_VALUE, Math.max(0, heldBytes - FREE_BYTES));
        if (!isInFrame && waiting.isEmpty() && (dueBytes == 0 || account.tryTake(dueBytes))) {
            waiting = ask.forms();
            takenBytes = dueBytes;
        }
    }

    boolean areAbout(int share) {
        return !waiting.isEmpty() && waiting.stream().anyMatch(sought -> sought.share() == share);
    }

    /** Returns what a new frame must answer. The last one has left by then. */
    List<AskForms.Sought> forNextFrame() {
        if (isInFrame) {
            giveBack();
        }
        List<AskForms.Sought> due = waiting;
        waiting = List.of();
        isInFrame = !due.isEmpty();
        return due;
    }

    public void giveBack() {
        if (takenBytes > 0) {
            account.giveBack(takenBytes);
            takenBytes = 0;
        }
    }
}
