package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.shares.IdRanges;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What this server has heard of the other servers and of each group's leader, and what it concludes from their {@link Silence}. It is
 * only ever advice: a wrong conclusion costs time.
 *
 * <p>It is also the mesh that all but Raft's messages and heartbeats take, because it goes round a broken path by way of a third server.
 * So a gateway reaches every leader that any of its neighbours does, and a group that it still cannot reach is very likely without a
 * majority. Raft seldom needs such help, since a group elects a leader that has a majority. See {@code journal/silence.md}.
 *
 * <p>Any thread may ask and send. The control loop brings the news of servers and leaders, and the hub counts the groups' silence.
 */
public final class Paths implements Mesh {
    /** How long a server must have been up before work moves to it, so that one that keeps failing attracts none. */
    private static final int STEADY_TICKS = 50;
    /** How long a replica must have kept up before it is handed a lead that is in good hands. */
    private static final int PROVEN_TICKS = 20;
    /** Timers are late by about a millisecond on any machine. */
    private static final int NOTICEABLE_DELAY_MICROS = 2_000;

    private final Silence silence;
    private final Mesh direct;
    private final LongSupplier monotonicMicros;
    private final long startMicros;
    private final Map<Integer, Peer> peers = new ConcurrentSkipListMap<>();
    private final Map<Integer, Group> groups = new ConcurrentHashMap<>();
    private final List<IntConsumer> leaderListeners = new CopyOnWriteArrayList<>();

    /** The large parcels that this server is passing on for others. Only the control loop uses it. */
    private final Set<Relayed> relaying = new LinkedHashSet<>();

    /** Until when a third server is believed to be passing a large parcel on from here, by the mailbox that it is for. */
    private final Map<Mailbox, Long> forwardedUntilMicros = new ConcurrentHashMap<>();

    private volatile Map<Integer, Integer> viaByServer = Map.of();
    private volatile Map<Cut, Long> silenceMicrosByCut = Map.of();
    private volatile List<Integer> inTouch = List.of();
    private volatile IdRanges retired = IdRanges.NONE;

    /**
     * A group's leader as last heard from.
     *
     * @param settled every attempt that the group prepared with a proposal up to this time is decided there
     */
    public record Leader(int server, int term, long settled, long heardAtMicros) {}

    /** Two servers that are both up, and of which one has not heard the other for seconds. The lower id is first. */
    public record Cut(int one, int other) {}

    private record Relayed(int from, Mailbox to) {}

    private record Heard(ToServer.Alive heartbeat, long upSinceMicros, Map<Integer, Long> fitSinceMicrosByGroup) {}

    private final class Peer {
        final AtomicLong silenceMicros = new AtomicLong();
        volatile @Nullable Heard heard;
        volatile long latencyMicros;
        ToServer.@Nullable Gaps gaps;

        boolean isUnheard() {
            return silenceMicros.get() >= silence.bypassMicros();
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

    /** The health of one group. Only a gateway asks groups anything, so on other servers none is ever silent. */
    public final class Group {
        private final AtomicLong silenceMicros = new AtomicLong();
        private final long knownSinceMicros = monotonicMicros.getAsLong();
        private volatile @Nullable Leader leader;
        private volatile boolean blamed;

        private Group() {}

        /** Notes an answer from the group's leader, which shows that the way is open in both directions. */
        public void onAnswer() {
            if (silenceMicros.get() != 0) {
                silenceMicros.set(0);
            }
        }

        /** Tells whether a leader of the group has announced itself just now. */
        public boolean isAnnounced() {
            Leader known = leader;
            return known != null && monotonicMicros.getAsLong() - known.heardAtMicros() <= silence.suspectMicros();
        }

        /** Tells whether no leader has announced itself for longer than a failover takes. */
        public boolean seemsLost() {
            Leader known = leader;
            long sinceMicros = known == null ? knownSinceMicros : known.heardAtMicros();
            return monotonicMicros.getAsLong() - sinceMicros > silence.unreachableMicros();
        }

        /** Counts the group as having answered if its leader is still announcing itself, and tells whether it is. */
        public boolean presumeAnswer() {
            boolean announces = isAnnounced();
            if (announces) {
                onAnswer();
            }
            return announces;
        }

        /** Tells whether a message to the group would probably go unanswered just now. */
        public boolean seemsLeaderless() {
            Leader known = leader;
            long micros = silenceMicros.get();
            if (known == null || micros > silence.redialMicros()) {
                return true;
            }
            // After a partition, a leader's answers can come before its next announcement, and show just as much.
            return micros > silence.tickMicros()
                    && monotonicMicros.getAsLong() - known.heardAtMicros() > silence.suspectMicros();
        }

        /** Tells whether what needs the group is refused, rather than kept waiting. */
        public boolean isUnreachable() {
            return blamed && silenceMicros.get() > silence.unreachableMicros();
        }
    }

    public Paths(Mesh direct, LongSupplier monotonicMicros, Silence silence) {
        this.silence = silence;
        this.direct = direct;
        this.monotonicMicros = monotonicMicros;
        startMicros = monotonicMicros.getAsLong();
    }

    /** Returns the timeline by which this server judges, and from which its other periods derive. */
    public Silence silence() {
        return silence;
    }

    // Groups.

    /** Takes the groups that have been merged into the survivor, whose leader and health are theirs from now on. */
    public void noteRetired(IdRanges groups) {
        retired = groups;
    }

    public boolean isRetired(int group) {
        return group != Merges.SURVIVOR && retired.contains(group);
    }

    public Group group(int number) {
        return ownHealthOf(isRetired(number) ? Merges.SURVIVOR : number);
    }

    private Group ownHealthOf(int number) {
        Group known = groups.get(number);
        return known != null ? known : groups.computeIfAbsent(number, unused -> new Group());
    }

    public @Nullable Leader leaderOf(int group) {
        Group known = groups.get(isRetired(group) ? Merges.SURVIVOR : group);
        return known == null ? null : known.leader;
    }

    /** Sends the message to the group's leader, or drops it if none is known. */
    public void sendToLeader(Courier courier, int group, Message message) {
        Leader leader = leaderOf(group);
        if (isRetired(group)) {
            sendToLeader(courier, Merges.SURVIVOR, new ToGroup.ForRetired(group, message));
        } else if (leader != null) {
            courier.send(new Mailbox(leader.server(), Mailbox.Kind.GROUP, group), message);
        }
    }

    /** Takes a leader's announcement. Once a leader has fallen silent any other is believed, whatever its term. */
    public void onLeading(int group, int server, int term, long settled) {
        long now = monotonicMicros.getAsLong();
        Leader known = leaderOf(group);
        if (isRetired(group)
                || (known != null && term < known.term() && now - known.heardAtMicros() < silence.redialMicros())) {
            return;
        }
        group(group).leader = new Leader(server, term, settled, now);
        if (known == null || known.term() != term || known.server() != server) {
            leaderListeners.forEach(listener -> listener.accept(group));
        }
    }

    /** Tells the listener, on its loop, of each group that gets a new leader. Running the result stops that. */
    public Runnable onNewLeader(Loop loop, IntConsumer listener) {
        IntConsumer onItsLoop = group -> loop.execute(() -> listener.accept(group));
        leaderListeners.add(onItsLoop);
        return () -> leaderListeners.remove(onItsLoop);
    }

    /**
     * Counts a tick of silence for the groups that the hub keeps asking, and tells whether this server is cut off from them all.
     *
     * <p>A cut does not silence all groups at the same instant, and to give up the first would refuse commits that the next gateway
     * would take. So once all are silent, none is given up until one answers, or the processes have been sent elsewhere.
     */
    public boolean tickGroupsAndIsCutOff(Set<Integer> asked) {
        long leastMicros = Long.MAX_VALUE;
        for (int number : asked) {
            leastMicros =
                    Math.min(leastMicros, ownHealthOf(number).silenceMicros.addAndGet(silence.tickMicros()));
        }
        boolean selfIsSuspect = leastMicros > silence.suspectMicros() && leastMicros <= silence.unreachableMicros();
        for (int number : asked) {
            Group group = ownHealthOf(number);
            group.blamed = group.silenceMicros.get() > silence.unreachableMicros() && (group.blamed || !selfIsSuspect);
        }
        return leastMicros >= silence.downMicros();
    }

    // Servers.

    public boolean isUp(int server) {
        return ifUp(server) != null;
    }

    /** Returns the servers that this one hears and is heard by. They reach no leader that it cannot reach by way of them. */
    public List<Integer> inTouch() {
        return inTouch;
    }

    public boolean takesReplicas(int server) {
        Heard heard = ifUp(server);
        return heard != null && heard.heartbeat().takesReplicas();
    }

    /** Tells whether the server can hold replicas, and has been up for a while. */
    public boolean isSteady(int server) {
        Heard heard = ifUp(server);
        return heard != null
                && heard.heartbeat().takesReplicas()
                && monotonicMicros.getAsLong() - heard.upSinceMicros() >= silence.microsOf(STEADY_TICKS);
    }

    /** Returns how long this server has seen the other's present run up, or 0 if it is down. */
    public long uptimeMicros(int server) {
        Heard heard = ifUp(server);
        return heard == null ? 0 : monotonicMicros.getAsLong() - heard.upSinceMicros();
    }

    /** Returns what a commit would spend in the network if the store led, as it has last reported, or 0 if that is not known. */
    public long latencyMicros(int store) {
        Peer peer = peers.get(store);
        return peer == null || !isUp(store) ? 0 : peer.latencyMicros;
    }

    public void onLatency(int store, long micros) {
        peer(store).latencyMicros = micros;
    }

    public boolean isFitToLead(int server, int group) {
        Heard heard = ifUp(server);
        return heard != null && heard.heartbeat().fitToLead().contains(group);
    }

    /** Tells whether the server is steady, and has for a while been fit to lead the group and not far busier than this one. */
    public boolean isProvenFor(int server, int group) {
        Heard heard = ifUp(server);
        Long fitSinceMicros =
                heard == null ? null : heard.fitSinceMicrosByGroup().get(group);
        return fitSinceMicros != null
                && monotonicMicros.getAsLong() - fitSinceMicros >= silence.microsOf(PROVEN_TICKS)
                && isSteady(server);
    }

    /** Tells whether work waits far longer for a processor there than here. Such a server may keep up as a follower, and not as a leader. */
    public boolean isFarBusier(int server) {
        Heard heard = ifUp(server);
        return heard != null && isFarBusier(heard.heartbeat());
    }

    private boolean isFarBusier(ToServer.Alive other) {
        Heard own = ifUp(self());
        return own != null
                && other.loopDelayMicros() > 2L * own.heartbeat().loopDelayMicros() + NOTICEABLE_DELAY_MICROS;
    }

    /** Tells whether any gateway is up that is ready for processes, or has some. */
    public boolean isAnyGatewayServing() {
        return peers.keySet().stream()
                .map(this::ifUp)
                .anyMatch(heard -> heard != null
                        && (heard.heartbeat().takesProcesses()
                                || heard.heartbeat().load() > 0));
    }

    /** Returns the load of each gateway, of those that are up and ready for more. */
    public Map<Integer, Integer> loadsByGateway() {
        Map<Integer, Integer> loads = new TreeMap<>();
        for (int server : peers.keySet()) {
            Heard heard = ifUp(server);
            if (heard != null && heard.heartbeat().takesProcesses()) {
                loads.put(server, heard.heartbeat().load());
            }
        }
        return loads;
    }

    /** Returns the highest level of the heap of any server that is up, and at least the given one. */
    public Heap.Level fullestHeap(Heap.Level least) {
        return peers.keySet().stream()
                .map(this::ifUp)
                .map(heard -> heard == null ? least : heard.heartbeat().heap())
                .reduce(least, (one, other) -> one.isAtLeast(other) ? one : other);
    }

    /** Returns what the server has last said of its heap. One that is down holds nothing, and is refused for other reasons. */
    public Room roomOf(int server) {
        Heard heard = ifUp(server);
        return heard == null ? Room.BOUNDLESS : heard.heartbeat().room();
    }

    /** Returns that for all servers. */
    public List<Room> rooms() {
        return peers.keySet().stream().map(this::roomOf).toList();
    }

    /** Tells whether the server is up, and its heap is far from full. */
    public boolean isRoomy(int server) {
        Heard heard = ifUp(server);
        return heard != null && heard.heartbeat().heap() == Heap.Level.ROOMY;
    }

    /** Takes a heartbeat, which may be this server's own. */
    public void onHeartbeat(int server, ToServer.Alive heartbeat) {
        long now = monotonicMicros.getAsLong();
        Peer peer = peer(server);
        Heard before = ifUp(server);
        long upSince = now;
        if (before != null && before.heartbeat().run() == heartbeat.run()) {
            upSince = before.upSinceMicros();
        } else if (peer.heard == null && now - startMicros < silence.microsOf(STEADY_TICKS)) {
            // Nothing speaks against it, and the leaders of a cluster that has just started should spread at once.
            upSince = now - silence.microsOf(STEADY_TICKS);
        }
        Map<Integer, Long> fitBefore = before == null ? Map.of() : before.fitSinceMicrosByGroup();
        long newlyFitSince = now - startMicros < silence.microsOf(STEADY_TICKS) ? upSince : now;
        Map<Integer, Long> fitSince = new HashMap<>();
        if (!isFarBusier(heartbeat)) {
            heartbeat.fitToLead().forEach(group -> fitSince.put(group, fitBefore.getOrDefault(group, newlyFitSince)));
        }
        peer.heard = new Heard(heartbeat, upSince, fitSince);
        peer.silenceMicros.set(0);
    }

    /** Takes what goes with a heartbeat: whom its sender misses. */
    public void onGaps(int from, ToServer.Gaps gaps) {
        Peer peer = peers.get(from);
        if (peer != null) {
            peer.gaps = gaps;
        }
    }

    /** Counts a heartbeat's period of silence, chooses the way to each of the other servers anew, and returns what to tell them. */
    public ToServer.Gaps tickServers(Set<Integer> others) {
        others.forEach(this::peer);
        peers.values().forEach(peer -> peer.silenceMicros.addAndGet(silence.heartbeatMicros()));

        Map<Integer, Integer> ways = new HashMap<>();
        // One that is not heard cannot say whether it hears, so that way is not trusted either.
        for (int server : those(others, peer -> peer.isUnheard() || peer.misses(self()))) {
            List<Integer> neighbours = those(others, peer -> peer.connects(self(), server));
            if (!neighbours.isEmpty()) {
                ways.put(server, neighbours.get(Math.floorMod(self() + server, neighbours.size())));
            }
        }
        viaByServer = ways;
        relaying.removeIf(relayed -> !direct.isCarrying(relayed.to()));
        relaying.forEach(this::tellOf);
        inTouch = those(others, peer -> !peer.isUnheard() && !peer.misses(self()));
        countCuts(others);
        return new ToServer.Gaps(those(others, Peer::isUnheard), those(others, peer -> peer.misses(self())));
    }

    /** Tells whether a third server reaches one that this server does not. */
    public boolean hasWayRoundTo(int server) {
        return viaByServer.containsKey(server);
    }

    /** Returns the paths that are cut, as far as this server and those that it hears can tell. */
    public List<Cut> cuts() {
        return silenceMicrosByCut.entrySet().stream()
                .filter(cut -> cut.getValue() >= silence.patienceMicros())
                .map(Map.Entry::getKey)
                .toList();
    }

    private void countCuts(Set<Integer> others) {
        Map<Cut, Long> counted = new LinkedHashMap<>();
        BiConsumer<Integer, Integer> count = (one, other) -> counted.computeIfAbsent(
                new Cut(Math.min(one, other), Math.max(one, other)),
                cut -> silenceMicrosByCut.getOrDefault(cut, 0L) + silence.heartbeatMicros());
        for (int server : others) {
            Peer peer = peer(server);
            if (hasWayRoundTo(server)) {
                count.accept(self(), server);
            }
            if (!peer.isUnheard() && peer.gaps != null) {
                peer.gaps.unheard().stream()
                        .filter(missed ->
                                others.contains(missed) && !peer(missed).isUnheard())
                        .forEach(missed -> count.accept(server, missed));
            }
        }
        silenceMicrosByCut = counted;
    }

    private Peer peer(int server) {
        return peers.computeIfAbsent(server, unused -> new Peer());
    }

    private @Nullable Heard ifUp(int server) {
        Peer peer = peers.get(server);
        return peer != null && peer.silenceMicros.get() < silence.downMicros() ? peer.heard : null;
    }

    private List<Integer> those(Set<Integer> servers, Predicate<Peer> test) {
        return servers.stream()
                .filter(server -> test.test(peer(server)))
                .sorted()
                .toList();
    }

    // The mesh. While nobody is missed, a message costs one look at an empty map.

    @Override
    public void send(Mailbox to, byte[] message) {
        send(to, message, false);
    }

    @Override
    public void sendAhead(Mailbox to, byte[] message) {
        send(to, message, true);
    }

    @Override
    public void sendUnhurried(Mailbox to, byte[] message) {
        if (hasWayRoundTo(to.server())) {
            send(to, message);
        } else {
            direct.sendUnhurried(to, message);
        }
    }

    private void send(Mailbox to, byte[] message, boolean ahead) {
        Map<Integer, Integer> ways = viaByServer;
        Integer via = ways.isEmpty() ? null : ways.get(to.server());
        if (via == null) {
            sendDirectly(to, message, ahead);
        } else {
            var forward = new ToServer.Forward(to, ahead, Slice.of(message));
            sendDirectly(Mailbox.ofServer(via), parcelOf(forward, message.length), ahead);
        }
    }

    private void sendDirectly(Mailbox to, byte[] message, boolean ahead) {
        if (ahead) {
            direct.sendAhead(to, message);
        } else {
            direct.send(to, message);
        }
    }

    /** What is passed on has the time, and this parcel needs none. */
    private static byte[] parcelOf(ToServer message, int bulkBytes) {
        var out = new ByteWriter(4 * Long.BYTES + bulkBytes).writeLong(0);
        message.write(out);
        return out.toArray();
    }

    /** This server knows the first half of a way round, and the third server tells it of the second. */
    @Override
    public boolean isCarrying(Mailbox to) {
        Integer via = viaByServer.get(to.server());
        if (via == null) {
            return direct.isCarrying(to);
        }
        return direct.isCarrying(Mailbox.ofServer(via))
                || monotonicMicros.getAsLong() < forwardedUntilMicros.getOrDefault(to, Long.MIN_VALUE);
    }

    /** Answers for those who take no way round. */
    public boolean isCarryingDirectly(Mailbox to) {
        return direct.isCarrying(to);
    }

    /** Passes a parcel on directly, so none goes round in circles. */
    public void onForward(int from, ToServer.Forward forward) {
        Slice parcel = forward.parcel();
        var out = new ByteWriter(Long.BYTES + parcel.length());
        // Raft's messages are no parcels, and name their sender themselves.
        if (forward.to().kind() != Mailbox.Kind.RAFT) {
            out.writeLong(-from);
        }
        out.writeRaw(parcel.array(), parcel.offset(), parcel.length());
        sendDirectly(forward.to(), out.toArray(), forward.ahead());
        if (direct.isCarrying(forward.to()) && parcel.length() >= LARGE_MESSAGE_BYTES) {
            var relayed = new Relayed(from, forward.to());
            relaying.add(relayed);
            tellOf(relayed);
        }
    }

    public void onForwarding(ToServer.Forwarding forwarding) {
        forwardedUntilMicros.put(forwarding.to(), monotonicMicros.getAsLong() + silence.bypassMicros());
    }

    private void tellOf(Relayed relayed) {
        direct.sendAhead(Mailbox.ofServer(relayed.from()), parcelOf(new ToServer.Forwarding(relayed.to()), 0));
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
}
