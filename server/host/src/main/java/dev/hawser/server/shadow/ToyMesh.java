package dev.hawser.server.shadow;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.Map;

/** One toy server's mesh. The receivers are those of the whole toy cluster. */
public record ToyMesh(int self, Loop loop, Map<Mailbox, Mesh.Receiver> receivers) implements Mesh {
    private static final long LATENCY_MICROS = 500;

    @Override
    public void send(Mailbox to, byte[] message) {
        if (!receivers.containsKey(to)) {
            return;
        }
        loop.schedule(LATENCY_MICROS, () -> {
            Receiver receiver = receivers.get(to);
            if (receiver != null) {
                receiver.receive(self, message);
            }
        });
    }

    @Override
    public void open(Mailbox.Kind kind, int number, Loop unused, Receiver receiver) {
        receivers.put(new Mailbox(self, kind, number), receiver);
    }

    @Override
    public void close(Mailbox.Kind kind, int number) {
        receivers.remove(new Mailbox(self, kind, number));
    }
}
