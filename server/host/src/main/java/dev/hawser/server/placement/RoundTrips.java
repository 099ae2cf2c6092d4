package dev.hawser.server.placement;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Liveness;
import dev.hawser.server.peers.ToServer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures each store's <em>latency</em>, which is what a commit would spend in the network if that store led: the round trip to the median
 * gateway, plus that to the quickest other store, plus a thread's waking for each. Its pings also tell the others how much it {@linkplain StallMeter stalls},
 * and how well its machine serves it.
 *
 * <p>A leader is compared with its followers, so the figure must not rise with the load. Pings therefore go between control loops, and a round
 * trip is the lower quartile of the last few, which have met no queue.
 */
public final class RoundTrips {
    private static final int PING_EVERY_TICKS = 2;
    private static final int KEPT_PINGS = 16;

    /** The median of so many stands for all. The others do not answer, which would be a packet of its own. */
    private static final int TIMED_GATEWAYS = 16;

    private static final long CLEAR_MICROS = 500;

    private final Control control;
    private final Courier courier;
    private final StallMeter stalls;
    private final Supplier<HostTimes> hostClock;
    private final StallingLeaders stallingLeaders;
    private final Map<Integer, Deque<Long>> lastMicrosByPeer = new HashMap<>();
    private final Map<Integer, Long> unburdenedByStore = new HashMap<>();
    private long ticks;
    private @Nullable HostTimes lastTimes;
    private long lastTimesAtMicros;

    public RoundTrips(Control control, Courier courier, StallMeter stalls, Supplier<HostTimes> hostClock) {
        this.hostClock = hostClock;
        this.control = control;
        this.courier = courier;
        this.stalls = stalls;
        stallingLeaders = new StallingLeaders(control);
    }

    /** Returns the latency that the store had when it last led no data group, or 0. */
    long unburdenedMicros(int store) {
        return unburdenedByStore.getOrDefault(store, 0L);
    }

    /**
     * Returns those of a group's followers that would lead clearly worse than another. Such a choice costs nothing, so a small difference will do.
     * Stalls weigh most, then a far longer way, then the machine, and last a somewhat longer way.
     */
    static List<Integer> slowerOf(List<Integer> stores, Control control) {
        Liveness liveness = control.paths().liveness();
        int leastPercent = stores.stream()
                .filter(liveness::isUp)
                .mapToInt(liveness::stalledPercent)
                .min()
                .orElse(0);
        List<Integer> best = new ArrayList<>(stores);
        best.removeIf(store -> liveness.stalledPercent(store) >= leastPercent + StallingLeaders.CLEAR_PERCENT);
        long nearMicros = leastLatencyOf(best, liveness);
        best.removeIf(store -> StoreChoice.isFarLonger(liveness.latencyMicros(store), nearMicros));
        Directory directory = control.copy().latest();
        if (directory != null) {
            best.removeAll(SlowHosts.slowerOf(best, liveness, directory.layout()));
        }
        long bestMicros = leastLatencyOf(best, liveness);
        best.removeIf(store -> liveness.latencyMicros(store) > bestMicros * 6 / 5 + CLEAR_MICROS);
        return stores.stream().filter(store -> !best.contains(store)).toList();
    }

    private static long leastLatencyOf(List<Integer> stores, Liveness liveness) {
        return stores.stream()
                .mapToLong(liveness::latencyMicros)
                .filter(micros -> micros > 0)
                .min()
                .orElse(0);
    }

    private void note(int store, ToServer.Ping ping) {
        control.paths().liveness().onPing(store, ping);
        Directory directory = control.copy().latest();
        if (directory == null) {
            return;
        }
        if (IntStream.rangeClosed(1, directory.layout().highestGroup())
                .mapToObj(control.paths().leaders()::leaderOf)
                .noneMatch(leader -> leader != null && leader.server() == store)) {
            unburdenedByStore.put(store, ping.latencyMicros());
        }
        // Only a store ticks, and only stores move leads.
        if (ticks > 0) {
            stallingLeaders.onReport(store, ping.stalledPercent(), directory.layout());
        }
    }

    /** Only a store needs to tick. Whatever it does after this in the same task would count as part of the round trips. */
    public void tick() {
        Directory directory = control.copy().latest();
        if (directory == null || ++ticks % PING_EVERY_TICKS != 0) {
            return;
        }
        List<Member> peers = peersIn(directory.layout());
        List<Integer> timed = timedGatewaysIn(directory.layout());
        long[] toGateways = sortedMicros(peers, peer -> timed.contains(peer.id()));
        long[] toStores = sortedMicros(peers, Member::store);
        long latency = toGateways.length == 0 || toStores.length == 0
                ? 0
                : toGateways[(toGateways.length - 1) / 2] + toStores[0] + 2 * stalls.wakingMicros();
        int stalledPercent = stalls.takePercent();
        HostTimes times = hostClock.get();
        HostTimes before = lastTimes == null ? times : lastTimes;
        long now = control.loop().nowMicros();
        long elapsedMicros = Math.max(1, now - lastTimesAtMicros);
        lastTimes = times;
        lastTimesAtMicros = now;
        var ping = directory.releases().version() < ToServer.Ping.STALLS_VERSION
                ? new ToServer.Ping(now, latency, 0, 0, 0)
                : new ToServer.Ping(
                        now,
                        latency,
                        stalledPercent,
                        times.withheldPercentSince(before, elapsedMicros),
                        times.applyingMillicoresSince(before, elapsedMicros));
        note(control.self(), ping);
        peers.forEach(peer -> courier.send(Mailbox.ofServer(peer.id()), ping));
    }

    public void onPing(int store, ToServer.Ping ping) {
        note(store, ping);
        Directory directory = control.copy().latest();
        // Only a store ticks.
        if (ticks > 0
                || directory == null
                || timedGatewaysIn(directory.layout()).contains(control.self())) {
            courier.send(Mailbox.ofServer(store), new ToServer.Pong(ping.sentAtMicros()));
        }
    }

    /** Returns gateways that are evenly spread over the ids. All stores time the same ones, so that their figures compare. */
    private static List<Integer> timedGatewaysIn(Layout layout) {
        List<Integer> all = layout.members().stream()
                .filter(server -> server.member().gateway())
                .map(ServerEntry::id)
                .toList();
        int count = Math.min(all.size(), TIMED_GATEWAYS);
        return IntStream.range(0, count)
                .mapToObj(place -> all.get(place * all.size() / count))
                .toList();
    }

    public void onPong(int peer, ToServer.Pong pong) {
        long micros = control.loop().nowMicros() - pong.sentAtMicros();
        // An answer to an earlier run has the time of another clock.
        if (micros >= 0) {
            Deque<Long> last = lastMicrosByPeer.computeIfAbsent(peer, unused -> new ArrayDeque<>());
            last.add(micros);
            if (last.size() > KEPT_PINGS) {
                last.remove();
            }
        }
    }

    private List<Member> peersIn(Layout layout) {
        return layout.members().stream()
                .map(ServerEntry::member)
                .filter(peer -> peer.id() != control.self()
                        && control.paths().liveness().isUp(peer.id()))
                .toList();
    }

    private long[] sortedMicros(List<Member> peers, Predicate<Member> role) {
        return peers.stream()
                .filter(role)
                .map(peer -> lastMicrosByPeer.get(peer.id()))
                .filter(last -> last != null && last.size() == KEPT_PINGS)
                .mapToLong(last -> last.stream().sorted().toList().get(KEPT_PINGS / 4))
                .sorted()
                .toArray();
    }
}
