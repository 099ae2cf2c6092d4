package dev.hawser.server.host.warmup;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.World;
import dev.hawser.server.admin.Usage;
import java.util.Map;

/** One toy server's world. All its loops are the same one, and the receivers are those of the whole toy cluster. */
record ToyWorld(int self, ManualLoop loop, Disk disk, Map<Mailbox, Mesh.Receiver> receivers) implements World, Mesh {
    private static final long LATENCY_MICROS = 200;

    @Override
    public Loop loop(String name) {
        return loop;
    }

    @Override
    public Mesh mesh() {
        return this;
    }

    @Override
    public void joinCluster(long cluster) {}

    @Override
    public void locate(int server, String address) {}

    @Override
    public Usage usage() {
        return new Usage(0, 0);
    }

    @Override
    public void send(Mailbox to, byte[] message) {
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
