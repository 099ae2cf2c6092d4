package dev.hawser.server.peers;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import org.jspecify.annotations.Nullable;

/** The mesh of a server's replicas. It is the direct one, and offers {@link Paths} to a replica that asks for a way round. */
public record ReplicasMesh(Mesh direct, Paths paths) implements Mesh {
    @Override
    public @Nullable Mesh wayRoundTo(int server) {
        return paths.hasWayRoundTo(server) ? paths : null;
    }

    @Override
    public int self() {
        return direct.self();
    }

    @Override
    public void send(Mailbox to, byte[] message) {
        direct.send(to, message);
    }

    @Override
    public void sendAtOnce(Mailbox to, byte[] head, byte[] tail) {
        direct.sendAtOnce(to, head, tail);
    }

    @Override
    public void sendAhead(Mailbox to, byte[] message) {
        direct.sendAhead(to, message);
    }

    @Override
    public boolean isCarrying(Mailbox to) {
        return direct.isCarrying(to);
    }

    @Override
    public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
        direct.open(kind, number, loop, receiver);
    }

    @Override
    public void close(Mailbox.Kind kind, int number) {
        direct.close(kind, number);
    }
}
