package dev.hawser.replication.harness;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/** Carries messages between simulated servers, as badly as it is told to. */
public final class Network {
    private final Scheduler scheduler;
    private final Map<Mailbox, Opened> mailboxes = new HashMap<>();
    private final List<Predicate<Packet>> filters = new ArrayList<>();
    private final Map<Mailbox, Opened> twinMailboxes = new HashMap<>();
    private double troubleShare;
    private int twin;
    private Set<Integer> twinsPeers = Set.of();
    private final Map<Integer, Mesh> meshes = new HashMap<>();

    private record Opened(Loop loop, Mesh.Receiver receiver) {}

    /** A message on its way. */
    public record Packet(int from, Mailbox mailbox, byte[] bytes) {
        public int to() {
            return mailbox.server();
        }

        public Message message() {
            return Envelope.decode(bytes).message();
        }

        @Override
        public String toString() {
            return from + " to " + to() + " in group " + mailbox.number() + ": " + Envelope.decode(bytes);
        }

        public boolean touches(int server) {
            return from == server || to() == server;
        }
    }

    Network(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Loses this share of the messages, doubles as many, and holds as many for up to seconds. */
    public void setTrouble(double share) {
        troubleShare = share;
    }

    public void drop(Predicate<Packet> filter) {
        filters.add(filter);
    }

    public void isolate(int server) {
        drop(packet -> packet.touches(server));
    }

    /** Takes the matching messages off the network, and returns the list that they go to. */
    public List<Packet> capture(Predicate<Packet> filter) {
        List<Packet> captured = new ArrayList<>();
        drop(packet -> filter.test(packet) && captured.add(packet));
        return captured;
    }

    /** Returns a list that gets every message that is sent and not dropped before. */
    public List<Packet> watch() {
        List<Packet> seen = new ArrayList<>();
        drop(packet -> !seen.add(packet));
        return seen;
    }

    public void heal() {
        filters.clear();
    }

    /** Makes these servers hear, and send to, the twin instead of its stand-in. The others keep to the stand-in. */
    public void leadToTwin(Set<Integer> peers) {
        twinsPeers = peers;
    }

    /** Takes a running server's id away from it. Only one server can have a twin. */
    void makeTwinOf(int server) {
        twin = server;
        twinsPeers = Set.of();
        twinMailboxes.clear();
        twinMailboxes.putAll(mailboxes);
    }

    private boolean isBetweenTwinAndPeer(int server, int peer) {
        return server == twin && twinsPeers.contains(peer);
    }

    public void deliver(Packet packet) {
        Opened opened =
                (isBetweenTwinAndPeer(packet.to(), packet.from()) ? twinMailboxes : mailboxes).get(packet.mailbox());
        if (opened != null) {
            opened.loop().execute(() -> opened.receiver().receive(packet.from(), packet.bytes()));
        }
    }

    private void carry(Packet packet) {
        Random random = scheduler.random();
        if (filters.stream().anyMatch(filter -> filter.test(packet)) || random.nextDouble() < troubleShare) {
            return;
        }
        do {
            long delayMicros =
                    random.nextDouble() < troubleShare ? random.nextLong(1L << (10 + random.nextInt(13))) : 0;
            scheduler.after(500 + delayMicros, () -> deliver(packet));
        } while (random.nextDouble() < troubleShare);
    }

    Mesh meshOf(int server) {
        var mesh = new Mesh() {
            private boolean isTwin() {
                return !equals(meshes.get(server));
            }

            @Override
            public int self() {
                return server;
            }

            @Override
            public void send(Mailbox to, byte[] message) {
                if (isTwin() == isBetweenTwinAndPeer(server, to.server())) {
                    carry(new Packet(server, to, message));
                }
            }

            @Override
            public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
                mailboxes.put(new Mailbox(server, kind, number), new Opened(loop, receiver));
            }

            @Override
            public void close(Mailbox.Kind kind, int number) {
                (isTwin() ? twinMailboxes : mailboxes).remove(new Mailbox(server, kind, number));
            }
        };
        meshes.put(server, mesh);
        return mesh;
    }
}
