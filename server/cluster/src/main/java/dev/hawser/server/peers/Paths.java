package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.memory.Sizes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The mesh that all but Raft's messages and heartbeats take, because it goes round a broken path by way of a third server.
 * So a gateway reaches every leader that any of its neighbours does, and a group that it still cannot reach is very likely without a
 * majority. Raft seldom needs such help, since a group elects a leader that has a majority. See {@code journal/decisions/cluster/silence.md}.
 *
 * <p>It routes by what {@link Liveness} and {@link Leaders} have heard. Any thread may ask and send, and the control loop chooses the ways.
 */
public final class Paths implements Mesh {

    private final Silence silence;
    private final Sizes sizes;
    private final Mesh direct;
    private final LongSupplier monotonicMicros;
    private final Liveness liveness;
    private final Leaders leaders;
    private final LeaseHolders leaseHolders = new LeaseHolders();

    /** Whom each other server has last said that it misses. */
    private final Map<Integer, ToServer.Gaps> gapsByServer = new ConcurrentHashMap<>();

    /** The large parcels that this server is passing on for others. Only the control loop uses it. */
    private final Set<Relayed> relaying = new LinkedHashSet<>();

    /** Until when a third server is believed to be passing a large parcel on from here, by the mailbox that it is for. */
    private final Map<Mailbox, Long> forwardedUntilMicros = new ConcurrentHashMap<>();

    private volatile Map<Integer, Integer> viaByServer = Map.of();

    /** The same, and the way to each gateway whose direct path nobody watches. */
    private volatile Map<Integer, Integer> allWays = Map.of();

    private int relay;
    private Set<Integer> unwatched = Set.of();
    private volatile Map<Cut, Long> silenceMicrosByCut = Map.of();
    private volatile List<Integer> inTouch = List.of();

    /** Two servers that are both up, and of which one has not heard the other for seconds. The lower id is first. */
    public record Cut(int one, int other) {}

    private record Relayed(int from, Mailbox to) {}

    public Paths(Mesh direct, LongSupplier monotonicMicros, Silence silence) {
        this(direct, monotonicMicros, silence, Sizes.SHIPPED);
    }

    public Paths(Mesh direct, LongSupplier monotonicMicros, Silence silence, Sizes sizes) {
        this.sizes = sizes;
        this.silence = silence;
        this.direct = direct;
        this.monotonicMicros = monotonicMicros;
        liveness = new Liveness(direct.self(), monotonicMicros, silence);
        leaders = new Leaders(monotonicMicros, silence);
    }

    public Sizes sizes() {
        return sizes;
    }

    public Liveness liveness() {
        return liveness;
    }

    public Leaders leaders() {
        return leaders;
    }

    public LeaseHolders leaseHolders() {
        return leaseHolders;
    }

    /** Returns the timeline by which this server judges, and from which its other periods derive. */
    public Silence silence() {
        return silence;
    }

    /** Sends the message to the group's leader, or drops it if none is known. */
    public void sendToLeader(Courier courier, int group, Message message) {
        Leaders.Leader leader = leaders.leaderOf(group);
        if (leaders.isRetired(group)) {
            sendToLeader(courier, Merges.SURVIVOR, new ToGroup.ForRetired(group, message));
        } else if (leader != null) {
            courier.send(new Mailbox(leader.server(), Mailbox.Kind.GROUP, group), message);
        }
    }

    /** Returns the servers that this one hears and is heard by. They reach no leader that it cannot reach by way of them. */
    public List<Integer> inTouch() {
        return inTouch;
    }

    /** Takes what goes with a heartbeat: whom its sender misses. */
    public void onGaps(int from, ToServer.Gaps gaps) {
        if (liveness.knows(from)) {
            gapsByServer.put(from, gaps);
        }
    }

    /** Returns the servers that any of these has last said that it misses, or is missed by. */
    public Set<Integer> missedBy(List<Integer> servers) {
        Set<Integer> missed = new HashSet<>();
        for (int server : servers) {
            ToServer.Gaps gaps = gapsByServer.get(server);
            if (gaps != null) {
                missed.addAll(gaps.unheard());
                missed.addAll(gaps.unheardBy());
            }
        }
        return missed;
    }

    /** Says, for the next tick, which gateways this one hears of only from a store. Messages to them take that way, which is known to work. */
    public void relyOn(int store, Set<Integer> gateways) {
        relay = store;
        unwatched = gateways;
        // They say no more whom they miss, and so are no way round to anybody.
        gapsByServer.keySet().removeAll(gateways);
    }

    /** Counts a heartbeat's period of silence, chooses the way to each of the other servers anew, and returns what to tell them. */
    public ToServer.Gaps tickServers(Set<Integer> others) {
        liveness.tick(others);
        leaseHolders.onHeartbeat();

        Map<Integer, Integer> ways = new HashMap<>();
        // One that is not heard cannot say whether it hears, so that way is not trusted either.
        for (int server : those(others, peer -> misses(peer) || missesSelf(peer))) {
            List<Integer> neighbours = those(others, peer -> canRelay(peer, server));
            if (!neighbours.isEmpty()) {
                ways.put(server, neighbours.get(Math.floorMod(self() + server, neighbours.size())));
            }
        }
        viaByServer = ways;
        Map<Integer, Integer> all = new HashMap<>(ways);
        unwatched.forEach(gateway -> all.putIfAbsent(gateway, relay));
        allWays = all;
        relaying.removeIf(relayed -> !direct.isCarrying(relayed.to()));
        relaying.forEach(this::tellOf);
        inTouch = those(others, peer -> !liveness.isUnheard(peer) && !missesSelf(peer));
        countCuts(others);
        return new ToServer.Gaps(those(others, this::misses), those(others, this::missesSelf));
    }

    /** Tells whether the server has sound paths to enough of the voters for a majority, as far as this one and they can tell. */
    public boolean reachesMajority(int server, List<Integer> voters) {
        long reached = voters.stream()
                .filter(voter -> voter == server || !(isMissedBy(voter, server) || isMissedBy(server, voter)))
                .count();
        return reached > voters.size() / 2;
    }

    private boolean isMissedBy(int missed, int server) {
        if (server == self()) {
            return misses(missed);
        }
        ToServer.Gaps gaps = gapsByServer.get(server);
        return gaps != null && gaps.unheard().contains(missed);
    }

    /** Tells whether a third server reaches one that this server does not. */
    public boolean hasWayRoundTo(int server) {
        return viaByServer.containsKey(server);
    }

    public boolean hasAnyWayRound() {
        return !viaByServer.isEmpty();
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
            ToServer.Gaps gaps = gapsByServer.get(server);
            if (hasWayRoundTo(server)) {
                count.accept(self(), server);
            }
            if (!liveness.isUnheard(server) && gaps != null) {
                gaps.unheard().stream()
                        .filter(missed -> others.contains(missed) && !liveness.isUnheard(missed))
                        .forEach(missed -> count.accept(server, missed));
            }
        }
        silenceMicrosByCut = counted;
    }

    /** A bad path is told like a silent one, so that the peer takes a way round too. */
    private boolean misses(int peer) {
        return liveness.isUnheard(peer) || direct.hasBadPathTo(peer);
    }

    private boolean missesSelf(int peer) {
        ToServer.Gaps gaps = gapsByServer.get(peer);
        return gaps != null && gaps.unheard().contains(self());
    }

    /** Tells whether the peer is in touch both with this server and with the target. */
    private boolean canRelay(int peer, int target) {
        ToServer.Gaps gaps = gapsByServer.get(peer);
        return !misses(peer)
                && gaps != null
                && !missesSelf(peer)
                && !gaps.unheard().contains(target)
                && !gaps.unheardBy().contains(target);
    }

    private static List<Integer> those(Set<Integer> servers, Predicate<Integer> test) {
        return servers.stream().filter(test).sorted().toList();
    }

    // The mesh. A message costs one look at a map, which in a store is empty while nobody is missed.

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
        if (allWays.containsKey(to.server())) {
            send(to, message);
        } else {
            direct.sendUnhurried(to, message);
        }
    }

    private void send(Mailbox to, byte[] message, boolean ahead) {
        Map<Integer, Integer> ways = allWays;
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
        Integer via = allWays.get(to.server());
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
