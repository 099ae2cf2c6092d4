package dev.hawser.server.host.mesh;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.net.NettyLoop;
import dev.hawser.replication.world.Mailbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes a loop's messages to gateways, from a thread and sockets of its own.
 *
 * <p>A leader writes to every gateway after every batch, and each write costs its thread tens of microseconds. With many
 * gateways that would be much of the thread's time, and the next batch would wait behind it. With a few, waking the porter
 * costs as much as it saves, so it is not used. It takes all of a mailbox's messages or none, so they stay in order.
 */
final class Porter {
    /** Porters are used where there are this many other servers. */
    static final int FEWEST_PEERS = 5;

    private record Letter(int server, int tag, byte[] message) {}

    private final NettyMesh mesh;
    private final Loop owner;
    private final NettyLoop loop;
    private final Sender sender;
    private final AtomicLong queuedBytes = new AtomicLong();
    private List<Letter> ofThisTurn = new ArrayList<>();

    Porter(NettyMesh mesh, Loop owner, NettyLoop loop) {
        this.mesh = mesh;
        this.owner = owner;
        this.loop = loop;
        sender = new Sender(mesh, loop);
    }

    /** Tells whether the mailbox is the porter's to serve. What replicas and other leaders wait for is not. */
    boolean serves(int tag) {
        return !Tags.isOfKind(tag, Mailbox.Kind.RAFT)
                && !Tags.isOfKind(tag, Mailbox.Kind.GROUP)
                && mesh.addressBook().listedCount() >= FEWEST_PEERS;
    }

    /** Takes a message on the owner's loop. One turn's are handed over together, so that they can share packets. */
    void send(int server, int tag, byte[] message) {
        if (queuedBytes.get() + message.length > NettyMesh.MAX_QUEUED_BYTES) {
            mesh.counters().dropped().increment();
            return;
        }
        queuedBytes.addAndGet(message.length);
        if (ofThisTurn.isEmpty()) {
            owner.execute(this::handOver);
        }
        ofThisTurn.add(new Letter(server, tag, message));
    }

    void keepOpen(int server, Map<Integer, Integer> loopsByTag) {
        loop.execute(() -> sender.keepOpen(server, loopsByTag));
    }

    private void handOver() {
        List<Letter> letters = ofThisTurn;
        ofThisTurn = new ArrayList<>(letters.size());
        loop.execute(() -> {
            for (Letter letter : letters) {
                queuedBytes.addAndGet(-letter.message().length);
                sender.send(letter.server(), letter.tag(), letter.message());
            }
        });
    }
}
