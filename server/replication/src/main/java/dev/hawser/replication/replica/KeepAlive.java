package dev.hawser.replication.replica;

import dev.hawser.replication.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps a replica from seeming dead while its loop is busy with one long task, such as applying a huge commit. An
 * election would not help then, as the other replicas have the same work to do.
 *
 * <p>At each tick the replica leaves its signs of life here: a leader's beats, or a follower's answer to one. If its next
 * tick is late, another loop sends them. To their receivers they are messages that the network has delayed and repeated,
 * so safety does not rest on them. They stop after a while, so that a leader whose loop hangs is still replaced. A
 * server that is dead, paused or cut off sends none, and is replaced as soon as ever.
 */
final class KeepAlive {
    private record Signs(long leftAtMicros, List<Runnable> sends) {}

    private final Context context;
    private volatile Signs signs = new Signs(0, List.of());

    KeepAlive(Context context) {
        this.context = context;
    }

    /** Takes the message for each server, in place of the earlier ones. It runs on the replica's loop. */
    void leave(Map<Integer, Message> messages) {
        List<Runnable> sends = new ArrayList<>(messages.size());
        messages.forEach((server, message) -> {
            Consumer<Message> sender = context.sender(server);
            sends.add(() -> sender.accept(message));
        });
        signs = new Signs(context.loop.nowMicros(), sends);
    }

    /** Sends the messages if the replica is busy. It runs on another loop. */
    void sendIfBusy() {
        Signs latest = signs;
        long busyMicros = context.loop.nowMicros() - latest.leftAtMicros();
        if (busyMicros > context.settings.heartbeatMicros() && busyMicros <= context.settings.stuckMicros()) {
            latest.sends().forEach(Runnable::run);
        }
    }
}
