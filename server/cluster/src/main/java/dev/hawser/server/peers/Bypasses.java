package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A mesh that goes round a broken path by way of a third server. So a gateway reaches every leader that any of its
 * neighbours does, and a group that it still cannot reach is very likely without a majority.
 *
 * <p>Each heartbeat says whom its sender misses. While nobody is missed, a message costs one look at an empty map. Raft's
 * messages do not come through here: a group needs only a majority, and elects a leader that has one.
 *
 * <p>Any loop may send. All else belongs to the control loop. See {@code journal/cut-off-gateways.md}.
 */
public final class Bypasses implements Mesh {
    /** Silence is counted in this server's own beats, so that after a pause it does not blame the paths. */
    private static final int MISSED_BEATS = 3;

    private static final int HEADER_BYTES = 32;

    private final Mesh direct;
    private final NavigableMap<Integer, Peer> peers = new TreeMap<>();
    private volatile Map<Integer, Integer> viaByServer = Map.of();

    private static final class Peer {
        int silentBeats;
        ToServer.@Nullable Gaps gaps;

        boolean isUnheard() {
            return silentBeats > MISSED_BEATS;
        }

        boolean misses(int server) {
            return gaps != null && gaps.unheard().contains(server);
        }

        boolean connects(int one, int other) {
            return !isUnheard()
                    && gaps != null
                    && !misses(one)
                    && !misses(other)
                    && !gaps.unheardBy().contains(other);
        }
    }

    public Bypasses(Mesh direct) {
        this.direct = direct;
    }

    /** Chooses the way to each of the other servers anew, and returns what to tell them. */
    public ToServer.Gaps onBeat(Set<Integer> others) {
        peers.keySet().retainAll(others);
        for (int server : others) {
            Peer peer = peers.computeIfAbsent(server, unused -> new Peer());
            peer.silentBeats = Math.min(peer.silentBeats + 1, MISSED_BEATS + 1);
        }
        var gaps = new ToServer.Gaps(peersThat(Peer::isUnheard), peersThat(peer -> peer.misses(self())));
        Map<Integer, Integer> ways = new HashMap<>();
        // One that is not heard cannot say whether it hears, so that way is not trusted either.
        for (int server : peersThat(peer -> peer.isUnheard() || peer.misses(self()))) {
            List<Integer> neighbours = peersThat(peer -> peer.connects(self(), server));
            if (!neighbours.isEmpty()) {
                ways.put(server, neighbours.get(Math.floorMod(self() + server, neighbours.size())));
            }
        }
        viaByServer = ways;
        return gaps;
    }

    public void onGaps(int from, ToServer.Gaps gaps) {
        Peer peer = peers.get(from);
        if (peer != null) {
            peer.silentBeats = 0;
            peer.gaps = gaps;
        }
    }

    /** Passes a parcel on directly, so none goes round in circles. */
    public void onForward(int from, ToServer.Forward forward) {
        Slice parcel = forward.parcel();
        var out = new ByteWriter(Long.BYTES + parcel.length()).writeLong(-from);
        direct.send(
                forward.to(),
                out.writeRaw(parcel.array(), parcel.offset(), parcel.length()).toArray());
    }

    @Override
    public void send(Mailbox to, byte[] message) {
        Map<Integer, Integer> ways = viaByServer;
        Integer via = ways.isEmpty() ? null : ways.get(to.server());
        if (via == null) {
            direct.send(to, message);
            return;
        }
        // The parcel inside has the time, and the outer one needs none.
        var out = new ByteWriter(HEADER_BYTES + message.length).writeLong(0);
        new ToServer.Forward(to, Slice.of(message)).write(out);
        direct.send(Mailbox.ofServer(via), out.toArray());
    }

    @Override
    public int self() {
        return direct.self();
    }

    @Override
    public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
        direct.open(kind, number, loop, receiver);
    }

    @Override
    public void close(Mailbox.Kind kind, int number) {
        direct.close(kind, number);
    }

    private List<Integer> peersThat(Predicate<Peer> test) {
        return peers.entrySet().stream()
                .filter(entry -> test.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
