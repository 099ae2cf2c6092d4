package dev.hawser.client.transaction;

import dev.hawser.client.connection.Connection;
import dev.hawser.client.shortcut.Shortcuts;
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

    private static final long SILENCE_MICROS = Micros.ofSeconds(2);
    private static final long LEAST_ANSWER_MICROS = Micros.ofMillis(100);

    /** What a full queue took on before it knew better is refused after this long, to make way for fresh work. */
    private static final long STALE_MICROS = Micros.ofSeconds(2);

    private static final long AFTER_REFUSAL_MICROS = Micros.ofMillis(250);

    private static final long LONG_TURN_WAIT_MICROS = Micros.ofMillis(100);

    private final Connection connection;
    private final Shortcuts shortcuts;
    private final Views views;
    private final Set<Call> unsent = new LinkedHashSet<>();
    private final Window window = new Window();
    private final Door door;
    private int sentCount;
    private int roomTaken;
    private int awaitingTurns;
    private long turnWaitMicros;
    private long retainedBytes;

    Sender(Connection connection, Shortcuts shortcuts, Views views, Door door) {
        this.door = door;
        this.shortcuts = shortcuts;
        this.views = views;
        this.connection = connection;
    }

    /** Gives the call its next attempt, and tells whether there is memory for it. */
    boolean retain(Call call, Submission submission) {
        release(call);
        call.submission = submission;
        call.messageBytes = submission.message.length;
        retainedBytes += call.messageBytes;
        return retainedBytes <= MAX_RETAINED_BYTES;
    }

    void release(Call call) {
        if (call.submission != null) {
            retainedBytes -= call.messageBytes;
            call.submission = null;
        }
    }

    void onStage(Call call, Stage next, long nowMicros) {
        if (call.stage == Stage.COMMITTED) {
            // A large attempt is slow without any queue. It is allowed a microsecond for ten bytes.
            long transferMicros = call.messageBytes / 10;
            long sentMicros = Math.min(call.sentMicros + transferMicros, nowMicros);
            window.onBack(sentMicros - call.threadWaitMicros, nowMicros, roomTaken, awaitingTurns);
        }
        if (call.stage == Stage.SENT) {
            shortcuts.endErrand(call.id);
        }
        if (call.stage == Stage.AWAITING_TURN) {
            turnWaitMicros += (nowMicros - call.stageSinceMicros - turnWaitMicros) / 4;
        }
        sentCount += (next == Stage.SENT ? 1 : 0) - (call.stage == Stage.SENT ? 1 : 0);
        awaitingTurns += (next == Stage.AWAITING_TURN ? 1 : 0) - (call.stage == Stage.AWAITING_TURN ? 1 : 0);
        setTakesRoom(call, next == Stage.RUNNING || next == Stage.SENT || next == Stage.COMMITTED);
        call.admitted |= next != Stage.UNSENT && next != Stage.AWAITING_TOKEN;
        if (call.stage == Stage.UNSENT) {
            unsent.remove(call);
            door.backlog.onLeft(call.stageSinceMicros, nowMicros);
        }
        if (next == Stage.UNSENT) {
            call.waitedForRoom = true;
            unsent.add(call);
            door.backlog.onJoined();
        }
        door.setHasQueue(!unsent.isEmpty(), nowMicros);
    }

    void setTakesRoom(Call call, boolean takesRoom) {
        roomTaken += (takesRoom ? 1 : 0) - (call.takesRoom ? 1 : 0);
        call.takesRoom = takesRoom;
    }

    /** Tells whether the latest calls have waited long for their turns. */
    boolean turnsAreSlow() {
        return turnWaitMicros > LONG_TURN_WAIT_MICROS;
    }

    boolean hasRoomFor(Call call) {
        return canSend() && (call.admitted || (unsent.isEmpty() && window.hasRoom(roomTaken, awaitingTurns)));
    }

    /** Returns the call that has waited longest, if it can be sent now. It leaves the queue with its stage. */
    @Nullable
    Call nextUnsentIfRoom() {
        return !unsent.isEmpty() && window.hasRoom(roomTaken, awaitingTurns) && canSend()
                ? unsent.iterator().next()
                : null;
    }

    /** Tells whether the call is better given up. One sent at the last moment would turn a plain no into an unknown. */
    boolean isTooLate(Call call, long nowMicros) {
        if (call.stage == Stage.RUNNING && !call.admitted) {
            return nowMicros >= call.deadlineMicros;
        }
        if (call.stage == Stage.UNSENT && door.backlog.isFull() && nowMicros - call.stageSinceMicros > STALE_MICROS) {
            return true;
        }
        return nowMicros >= call.deadlineMicros - marginMicros(call);
    }

    /** Tells whether a call had better leave its queue for a key, which would else serve only those who are too late. */
    boolean isTooLateToWait(Call call, long nowMicros) {
        if (call.stage == Stage.AWAITING_TURN && call.turn != null) {
            return call.turn.isGivenUp(nowMicros);
        }
        return nowMicros >= call.deadlineMicros - 2 * marginMicros(call);
    }

    /** Returns how long before its deadline a call must be sent, for the answer to come in time. */
    long marginMicros(Call call) {
        long recentMicros = Math.max(window.recentMicros(), connection.probes().roundTripMicros());
        long answerMicros = Math.max(LEAST_ANSWER_MICROS, 3 * recentMicros);
        return Math.min(answerMicros, (call.deadlineMicros - call.startMicros) / 10);
    }

    void transmit(Call call, long nowMicros) {
        byte[] message = call.submission().message;
        call.sentMicros = call.copiesSent++ == 0 ? nowMicros : call.sentMicros;
        call.resendAtMicros = nowMicros + SILENCE_MICROS + message.length;
        if (call.copiesSent > 1) {
            // The first copy may have gone by a shortcut, and got no answer there.
            shortcuts.endErrand(call.id);
        }
        shortcuts.send(call.id, message);
    }

    void resendSoon(Call call, long nowMicros) {
        call.resendAtMicros = nowMicros + AFTER_REFUSAL_MICROS;
    }

    void resendIfDue(Call call, long nowMicros) {
        if (nowMicros >= call.resendAtMicros && connection.isUp() && !connection.isCongested()) {
            transmit(call, nowMicros);
        }
    }

    private boolean canSend() {
        return sentCount < Window.MAX_SIZE && views.areAllInSession() && connection.isUp() && !connection.isCongested();
    }
}
