package dev.hawser.simulation.cluster;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Reads the messages that go by, for traces and for scenarios that strike at an exact step. */
public final class Wiretap {
    private Wiretap() {}

    /** Writes every message but those of Raft and of the directory to the trace. */
    public static void traceMessages(SimulatedCluster cluster) {
        Timeline timeline = cluster.timeline();
        cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : unpack(to, parcel)) {
                timeline.note(() -> "  server%d > server%d %s %d: %s"
                        .formatted(from, to.server(), to.kind(), to.number(), message));
            }
            return true;
        });
        cluster.links().setTap((from, to, fromProcess, bytes) -> {
            for (Message message : unpack(fromProcess, bytes)) {
                timeline.note(() -> "  %s > %s: %s".formatted(from, to, message));
            }
        });
    }

    /** Loses each parcel between servers that holds such a message. Running the result ends that. */
    public static Runnable lose(SimulatedCluster cluster, BiPredicate<Mailbox, Message> lost) {
        return cluster.meshes()
                .tap((from, to, parcel) -> unpack(to, parcel).stream().noneMatch(message -> lost.test(to, message)));
    }

    /**
     * Keeps each parcel between servers that holds such a message, without losing it.
     *
     * @return a growing list, each of whose elements delivers one of the parcels again
     */
    public static List<Runnable> keep(SimulatedCluster cluster, BiPredicate<Mailbox, Message> kept) {
        List<Runnable> deliveries = new ArrayList<>();
        cluster.meshes().tap((from, to, parcel) -> {
            if (unpack(to, parcel).stream().anyMatch(message -> kept.test(to, message))) {
                deliveries.add(() -> cluster.meshes().deliverLate(from, to, parcel));
            }
            return true;
        });
        return deliveries;
    }

    /** Has the server's copy of the directory stand still, while all else works. Running the result ends that. */
    public static Runnable starveOfDirectory(SimulatedCluster cluster, int server) {
        return cluster.meshes()
                .tap((from, to, parcel) -> to.server() != server
                        || (to.kind() == Mailbox.Kind.RAFT ? to.number() != 0 : !bringsDirectory(to, parcel)));
    }

    /** Tells whether the parcel has a version of the directory for a server's copy. */
    public static boolean bringsDirectory(Mailbox to, byte[] parcel) {
        return to.kind() == Mailbox.Kind.SERVER
                && readParcel(parcel, ToServer::read).stream()
                        .anyMatch(message ->
                                message instanceof ToServer.DirectoryUpdate || message instanceof ToServer.Decided);
    }

    /** Tells whether it carries a part or a vote. */
    public static boolean isStepOfACommit(Message message) {
        return message instanceof ToGroup.Validate
                || message instanceof ToGroup.Ballot
                || message instanceof ToLane.Voted;
    }

    /** Returns the messages in a parcel for a store's group, a hub or a lane, and none for any other. */
    public static List<Message> unpack(Mailbox to, byte[] parcel) {
        return switch (to.kind()) {
            case GROUP ->
                to.number() == 0 ? List.of() : unbundled(to, readParcel(parcel, Wiretap::readWithoutBookmarks));
            case HUB -> readParcel(parcel, ToHub::read);
            case LANE -> unbundled(to, readParcel(parcel, ToLane::read));
            case HISTORY -> readParcel(parcel, ToHistory::read);
            case RAFT, SERVER -> List.of();
        };
    }

    /** Returns the messages in a parcel for a server as a whole, and none for any other. */
    public static List<Message> unpackForServer(Mailbox to, byte[] parcel) {
        return to.kind() == Mailbox.Kind.SERVER ? readParcel(parcel, ToServer::read) : List.of();
    }

    /** Returns the messages in what was sent on a link. */
    public static List<Message> unpack(boolean fromProcess, byte[] bytes) {
        return readAll(new ByteReader(bytes), fromProcess ? ToGateway::read : ToProcess::read);
    }

    private static List<Message> unbundled(Mailbox to, List<Message> messages) {
        List<Message> single = new ArrayList<>();
        for (Message message : messages) {
            if (message instanceof ToGroup.Bundle bundle) {
                single.addAll(bundle.unpack(to.number()));
            } else if (message instanceof ToLane.Commits commits) {
                commits.forEach(single::add);
            } else {
                single.add(message);
            }
        }
        return single;
    }

    private static Message readWithoutBookmarks(ByteReader in) {
        ToGroup message = ToGroup.read(in);
        return message instanceof ToGroup.Given given ? given.message() : message;
    }

    private static List<Message> readParcel(byte[] parcel, Function<ByteReader, Message> decoder) {
        var in = new ByteReader(parcel);
        // The sender's time, which in a parcel that was passed on follows its id.
        if (in.readLong() < 0) {
            in.skip(Long.BYTES);
        }
        return readAll(in, decoder);
    }

    private static List<Message> readAll(ByteReader in, Function<ByteReader, Message> decoder) {
        List<Message> messages = new ArrayList<>();
        while (in.hasMore()) {
            messages.add(decoder.apply(in));
        }
        return messages;
    }
}
