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
import java.util.function.Predicate;

/** Carries messages between simulated servers, as badly as it is told to. */
public final class Network {
    private final Scheduler scheduler;
    private final Map<Mailbox, Opened> mailboxes = new HashMap<>();
    private final List<Predicate<Packet>> filters = new ArrayList<>();
    private double troubleShare;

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

    public void deliver(Packet packet) {
        Opened opened = mailboxes.get(packet.mailbox());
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
        return new Mesh() {
            @Override
            public int self() {
                return server;
            }

            @Override
            public void send(Mailbox to, byte[] message) {
                carry(new Packet(server, to, message));
            }

            @Override
            public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
                mailboxes.put(new Mailbox(server, kind, number), new Opened(loop, receiver));
            }

            @Override
            public void close(Mailbox.Kind kind, int number) {
                mailboxes.remove(new Mailbox(server, kind, number));
            }
        };
    }
}
