package dev.hawser.server.peers;

import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector for servers. It keeps each server's last heartbeat, and concludes from those and from their {@link Silence} which
 * servers are up, and which can take more work. It is only ever advice: a wrong conclusion costs time.
 *
 * <p>Any thread may ask. The control loop brings the heartbeats.
 */
public final class Liveness {
    /** How long a server must have been up before work moves to it, so that one that keeps failing attracts none. */
    private static final int STEADY_TICKS = 50;

    /** How long a replica must have kept up before it is handed a lead that is in good hands. */
    private static final int PROVEN_TICKS = 20;

    /** Timers are late by about a millisecond on any machine. */
    private static final int NOTICEABLE_DELAY_MICROS = 2_000;

    private static final int AVERAGED_PINGS = 8;

    private final Silence silence;
    private final int self;
    private final LongSupplier monotonicMicros;
    private final long startMicros;
    private final Map<Integer, Peer> peers = new ConcurrentSkipListMap<>();

    private final AtomicLong historyFullForMicros = new AtomicLong();

    private record Heard(ToServer.Alive heartbeat, long upSinceMicros, Map<Integer, Long> fitSinceMicrosByGroup) {}

    private static final class Peer {
        final AtomicLong silenceMicros = new AtomicLong();
        volatile @Nullable Heard heard;
        volatile long latencyMicros;
        volatile double stalledPercent;
        volatile HostPace pace = HostPace.UNKNOWN;
    }

    Liveness(int self, LongSupplier monotonicMicros, Silence silence) {
        this.self = self;
        this.monotonicMicros = monotonicMicros;
        this.silence = silence;
        startMicros = monotonicMicros.getAsLong();
    }

    public boolean isUp(int server) {
        return ifUp(server) != null;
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

    /** Returns for what part of the last few seconds the store has stood still, by its own reports. */
    public int stalledPercent(int store) {
        Peer peer = peers.get(store);
        return peer == null ? 0 : (int) peer.stalledPercent;
    }

    public HostPace paceOf(int store) {
        Peer peer = peers.get(store);
        return peer == null ? HostPace.UNKNOWN : peer.pace;
    }

    public void onPing(int store, ToServer.Ping ping) {
        Peer peer = peer(store);
        double before = peer.stalledPercent;
        peer.latencyMicros = ping.latencyMicros();
        peer.pace = peer.pace.with(ping);
        peer.stalledPercent = before + (ping.stalledPercent() - before) / AVERAGED_PINGS;
    }

    /** Tells whether some store has lately said {@link ToServer.HistoryFull}. */
    public boolean isAnyHistoryFull() {
        return historyFullForMicros.get() > 0;
    }

    public void onHistoryFull() {
        historyFullForMicros.set(silence.bypassMicros());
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
        Heard own = ifUp(self);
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

    /** Returns what the last heartbeat of a gateway that is up has said of its stalls. */
    public OptionalInt stalledPercentOfGateway(int server) {
        Heard heard = ifUp(server);
        return heard == null
                ? OptionalInt.empty()
                : OptionalInt.of(heard.heartbeat().stalledPercent());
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
        onHeartbeat(server, heartbeat, 0);
    }

    /** Takes one that a store has passed on, after so many periods. */
    public void onHeartbeat(int server, ToServer.Alive heartbeat, int ageInBeats) {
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
        peer.silenceMicros.accumulateAndGet(ageInBeats * silence.heartbeatMicros(), Math::min);
    }

    /** Counts a heartbeat's period of silence. */
    void tick(Set<Integer> others) {
        historyFullForMicros.addAndGet(-silence.heartbeatMicros());
        others.forEach(this::peer);
        peers.values().forEach(peer -> peer.silenceMicros.addAndGet(silence.heartbeatMicros()));
    }

    boolean knows(int server) {
        return peers.containsKey(server);
    }

    /** Tells whether the server has been silent for so long that the direct path to it is not trusted. */
    boolean isUnheard(int server) {
        return peer(server).silenceMicros.get() >= silence.bypassMicros();
    }

    /** Tells whether it will be, unless it is heard in the period that the next tick begins. */
    public boolean isAboutToBeUnheard(int server) {
        return peer(server).silenceMicros.get() + 2 * silence.heartbeatMicros() >= silence.bypassMicros();
    }

    private Peer peer(int server) {
        return peers.computeIfAbsent(server, unused -> new Peer());
    }

    private @Nullable Heard ifUp(int server) {
        Peer peer = peers.get(server);
        return peer != null && peer.silenceMicros.get() < silence.downMicros() ? peer.heard : null;
    }
}
