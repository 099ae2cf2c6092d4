package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import java.util.ArrayList;
import java.util.List;

/** Copies all that a leader is sent about attempts, turns and feeds for a moment, for the follower that has asked. */
final class TrafficSampler {
    /** In so long a leader has found out that it is crowded, and has heard from every hub. */
    private static final int LONGEST_TICKS = 3;

    /** The mesh would ask for a receipt for a piece of twice this size. */
    private static final int PIECE_BYTES = Mesh.LARGE_MESSAGE_BYTES / 2;

    private final GroupContext context;
    private final List<ToGroup.Traffic.Heard> piece = new ArrayList<>();
    private final ByteWriter room = new ByteWriter();
    private int follower;
    private int bytesLeft;
    private int pieceBytes;
    private Timer end = Timer.NONE;

    TrafficSampler(GroupContext context) {
        this.context = context;
    }

    /** It serves one follower at a time. Another asks again later. */
    void onAsk(int server, ToGroup.AskTraffic ask) {
        if (follower == 0) {
            follower = server;
            bytesLeft = ask.bytes();
            end = context.loop().schedule(context.paths().silence().microsOf(LONGEST_TICKS), this::finish);
        }
    }

    void offer(int server, ToGroup message) {
        if (follower != 0 && isUsual(message)) {
            add(server, message);
        }
    }

    private void add(int server, ToGroup message) {
        message.write(room);
        byte[] encoded = room.takeArray();
        if (encoded.length > 2 * PIECE_BYTES) {
            return;
        }
        if (pieceBytes + encoded.length > PIECE_BYTES) {
            send(false);
        }
        piece.add(new ToGroup.Traffic.Heard(server, context.clock().running(), Slice.of(encoded)));
        pieceBytes += encoded.length;
        bytesLeft -= encoded.length;
        if (bytesLeft <= 0) {
            end.cancel();
            finish();
        }
    }

    private static boolean isUsual(Message message) {
        if (message instanceof ToGroup.Given given) {
            return isUsual(given.message());
        } else if (message instanceof ToGroup.AboutAttempt about) {
            return about.attempt().heldBytes() <= PIECE_BYTES;
        }
        return message instanceof ToGroup.Bundle
                || message instanceof ToGroup.QueueForTurn
                || message instanceof ToGroup.KeepTurns
                || message instanceof ToGroup.LeaveTurn
                || message instanceof ToGroup.Ballot
                || message instanceof ToGroup.Want
                || message instanceof ToGroup.Follow
                || message instanceof ToGroup.FedBy
                || message instanceof ToGroup.AskLatest
                || message instanceof ToGroup.Acknowledge;
    }

    private void finish() {
        send(true);
        follower = 0;
    }

    private void send(boolean isLast) {
        var to = new Mailbox(follower, Mailbox.Kind.GROUP, context.group());
        context.courier().sendUnhurried(to, new ToGroup.Traffic(List.copyOf(piece), isLast));
        piece.clear();
        pieceBytes = 0;
    }
}
