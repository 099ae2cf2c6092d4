package dev.hawser.client.transaction;

import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.kernel.runtime.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the queues for contended objects short. They are apart from the queue for room, so an object that is wanted
 * faster than it can be had costs only its own transactions a refusal.
 */
final class Crowds {
    /** A key has one turn at a time, so a few hot keys do not shut out the other losers in their share. */
    private static final int LEAST_TURNS = 4;

    /** A key's rate falls steeply in a failover or on a starved machine, and what piles up then is soon worked off. */
    private static final long TOLERATED_MICROS = Micros.ofSeconds(4);

    private final Door door;

    /** By spot, of the calls in its line; and by share, of those in its lobby or that await turns there. */
    private final Map<Object, Backlog> backlogs = new HashMap<>();

    Crowds(Door door) {
        this.door = door;
    }

    /** Tells whether a call that has lost is refused the stage. One that has waited before is refused only a lobby. */
    boolean shutOut(Call call, Stage stage) {
        Object queue = call.crowd == null || stage == Stage.IN_LOBBY ? queueOf(call, stage) : null;
        Backlog backlog = queue == null ? null : backlogs.get(queue);
        return backlog != null && backlog.isFull();
    }

    void onStage(Call call, Stage next, long nowMicros) {
        if (call.crowd != null && isCrowd(call.stage)) {
            Backlog left = Objects.requireNonNull(backlogs.get(call.crowd));
            left.onLeft(call.stageSinceMicros, nowMicros);
            if (left.isEmpty()) {
                backlogs.remove(call.crowd);
            }
        }
        if (isCrowd(next)) {
            call.crowd = queueOf(call, next);
            if (call.crowd != null) {
                backlogs.computeIfAbsent(
                                call.crowd,
                                unused -> new Backlog(door, next == Stage.IN_LINE ? 1 : LEAST_TURNS, TOLERATED_MICROS))
                        .onJoined();
            }
        }
    }

    private static boolean isCrowd(Stage stage) {
        return stage == Stage.IN_LINE || stage == Stage.IN_LOBBY || stage == Stage.AWAITING_TURN;
    }

    private static @Nullable Object queueOf(Call call, Stage stage) {
        Spot spot = call.contested;
        return spot == null || stage == Stage.IN_LINE ? spot : spot.share;
    }
}
