package dev.hawser.client.transaction;

import dev.hawser.client.connection.Connection;
import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.runtime.Micros;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Limits how many attempts are on their way, queues the rest, and repeats those that get no answer. */
final class Sender {
    static final String TOO_MANY_BYTES =
            "This connection's transactions in progress hold over 256 MB. Wait for some to end before starting more.";

    private static final long MAX_RETAINED_BYTES = 256 << 20;

    /** Just under what a gateway takes from one session by default, so that a burst waits here and is not refused. */
    private static final int MAX_SENT = 8_000;

    private static final long SILENCE_MICROS = Micros.ofSeconds(2);
    private static final long AFTER_REFUSAL_MICROS = Micros.ofMillis(250);

    private final Connection connection;
    private final Views views;
    private final Set<Call> unsent = new LinkedHashSet<>();
    private int sentCount;
    private long retainedBytes;

    Sender(Connection connection, Views views) {
        this.views = views;
        this.connection = connection;
    }

    /** Gives the call its next attempt, and tells whether there is memory for it. */
    boolean retain(Call call, Submission submission) {
        release(call);
        call.submission = submission;
        retainedBytes += submission.message.length;
        return retainedBytes <= MAX_RETAINED_BYTES;
    }

    void release(Call call) {
        if (call.submission != null) {
            retainedBytes -= call.submission.message.length;
            call.submission = null;
        }
    }

    void onStage(Call call, Stage next) {
        sentCount += (next == Stage.SENT ? 1 : 0) - (call.stage == Stage.SENT ? 1 : 0);
        if (call.stage == Stage.UNSENT) {
            unsent.remove(call);
        }
        if (next == Stage.UNSENT) {
            unsent.add(call);
        }
    }

    boolean hasRoomForNewcomer() {
        return unsent.isEmpty() && hasRoom();
    }

    /** Returns the call that has waited longest, if it can be sent now. It leaves the queue with its stage. */
    @Nullable
    Call nextUnsentIfRoom() {
        return !unsent.isEmpty() && hasRoom() ? unsent.iterator().next() : null;
    }

    void transmit(Call call, long nowMicros) {
        byte[] message = call.submission().message;
        call.copiesSent++;
        call.resendAtMicros = nowMicros + SILENCE_MICROS + message.length;
        connection.send(message);
    }

    void resendSoon(Call call, long nowMicros) {
        call.resendAtMicros = nowMicros + AFTER_REFUSAL_MICROS;
    }

    void resendIfDue(Call call, long nowMicros) {
        if (nowMicros >= call.resendAtMicros && connection.isUp() && !connection.isCongested()) {
            transmit(call, nowMicros);
        }
    }

    private boolean hasRoom() {
        return sentCount < MAX_SENT && views.areAllInSession() && connection.isUp() && !connection.isCongested();
    }
}
