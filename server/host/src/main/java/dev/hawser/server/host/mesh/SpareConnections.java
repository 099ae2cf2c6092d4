package dev.hawser.server.host.mesh;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.net.NettyLoop;
import dev.hawser.replication.world.Mailbox;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps open the connections that a change of leader will need.
 *
 * <p>A follower talks to no gateway. If it dialled them on taking the lead, and they it, a hundred TLS handshakes would
 * queue for two threads while every view in the cluster waited. So servers tell each other which loops their mailboxes
 * are on, and each loop stays connected to those that it might talk to. That also finds the connections which a restart
 * has killed, before a commit is lost in one.
 *
 * <p>The list goes out every second for a while after it has changed, or a connection with the other server has been made or lost.
 * Otherwise it goes just often enough to keep the connections from being closed as idle.
 */
final class SpareConnections {
    private static final int ENTRY_BYTES = 2 * Integer.BYTES;
    private static final int ROUNDS_AFTER_A_CHANGE = 5;
    private static final int ROUNDS_AT_REST = 20;

    private record Log(NettyLoop loop, Sender sender) {}

    private final NettyMesh mesh;
    private final Map<Integer, Long> changedInRoundByServer = new ConcurrentHashMap<>();
    private final Map<Integer, byte[]> listsByServer = new ConcurrentHashMap<>();
    private volatile @Nullable Log log;
    private volatile long round;
    private Map<Integer, Integer> told = Map.of();
    private long changedInRound;

    SpareConnections(NettyMesh mesh) {
        this.mesh = mesh;
    }

    void start(NettyLoop firstLoop) {
        firstLoop.execute(() -> firstLoop.every(Silence.SHIPPED.redialMicros(), this::tellOfMailboxes));
    }

    void serveLog(NettyLoop loop, Sender sender) {
        log = new Log(loop, sender);
    }

    /** Any thread may call it. */
    void onChangeOfConnections(int server) {
        changedInRoundByServer.put(server, round);
    }

    private void tellOfMailboxes() {
        Map<Integer, Integer> loopsByTag = mesh.loopsByTag();
        long now = round + 1;
        round = now;
        if (!loopsByTag.equals(told)) {
            told = loopsByTag;
            changedInRound = now;
        }
        var out = ByteBuffer.allocate(loopsByTag.size() * ENTRY_BYTES);
        loopsByTag.forEach((tag, loopIndex) -> out.putInt(tag).putInt(loopIndex));
        for (int server : mesh.addressBook().reachable()) {
            long lastChange = Math.max(changedInRound, changedInRoundByServer.computeIfAbsent(server, unused -> now));
            boolean isUnsettled = now - lastChange <= ROUNDS_AFTER_A_CHANGE;
            if (isUnsettled || (now + server) % ROUNDS_AT_REST == 0) {
                mesh.senderOf(0).send(server, Tags.MAILBOXES, out.array());
            }
            // The other may have noticed no change, as when a mailbox has been opened here.
            byte[] theirs = listsByServer.get(server);
            if (isUnsettled && theirs != null) {
                keepOpen(server, theirs);
            }
        }
    }

    /** Takes another server's list of its mailboxes. */
    void onMailboxes(int server, byte[] list) {
        ByteReader.require(list.length % ENTRY_BYTES == 0, "a list of mailboxes is cut short");
        listsByServer.put(server, list);
        keepOpen(server, list);
    }

    private void keepOpen(int server, byte[] list) {
        kindsNeededByLoop().forEach((ownLoop, needed) -> {
            Map<Integer, Integer> partners = loopsByTag(list, needed);
            mesh.loops().get(ownLoop).execute(() -> mesh.senderOf(ownLoop).keepOpen(server, partners));
        });
        Log own = log;
        if (own != null) {
            Map<Integer, Integer> replicas = loopsByTag(list, EnumSet.of(Mailbox.Kind.RAFT));
            own.loop().execute(() -> own.sender().keepOpen(server, replicas));
        }
    }

    private static Map<Integer, Integer> loopsByTag(byte[] list, Set<Mailbox.Kind> kinds) {
        Map<Integer, Integer> loopsByTag = new TreeMap<>();
        for (var in = ByteBuffer.wrap(list); in.hasRemaining(); ) {
            int tag = in.getInt();
            int loopIndex = in.getInt();
            if (kinds.contains(Tags.kindOf(tag))) {
                loopsByTag.put(tag, loopIndex);
            }
        }
        return loopsByTag;
    }

    private Map<Integer, Set<Mailbox.Kind>> kindsNeededByLoop() {
        Map<Integer, Set<Mailbox.Kind>> needed = new TreeMap<>();
        mesh.loopsByTag().forEach((tag, loopIndex) -> {
            Mailbox.Kind kind = Tags.kindOf(tag);
            needed.computeIfAbsent(loopIndex, unused -> EnumSet.noneOf(Mailbox.Kind.class))
                    .addAll(partnersOf(kind));
        });
        return needed;
    }

    private static Set<Mailbox.Kind> partnersOf(Mailbox.Kind kind) {
        return switch (kind) {
            case GROUP -> EnumSet.of(Mailbox.Kind.GROUP, Mailbox.Kind.HUB, Mailbox.Kind.LANE, Mailbox.Kind.SERVER);
            case HUB, LANE -> EnumSet.of(Mailbox.Kind.GROUP);
            case RAFT, SERVER -> EnumSet.of(kind);
            case HISTORY -> EnumSet.noneOf(Mailbox.Kind.class);
        };
    }
}
