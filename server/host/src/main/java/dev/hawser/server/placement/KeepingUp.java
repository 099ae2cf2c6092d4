package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds out whether this server's replicas keep up with their leaders. A replica cannot tell by itself, since behind a slow network the news
 * of what is committed is as late as the entries. So the server asks the leaders, and counts from when it asked. It runs on the control loop.
 */
public final class KeepingUp {
    private static final int ASK_EVERY_TICKS = 5;

    private static final class Proof {
        /** The replica has applied all that was committed at this tick. */
        long tick;

        /** What its leader had committed at later ticks. */
        final TreeMap<Long, Long> indexByTick = new TreeMap<>();

        /** The last term in which its own word that it leads was taken, and how often that word has been doubted since. */
        int ledTerm;

        int doubts;

        Proof(long tick) {
            this.tick = tick;
        }
    }

    private final Control control;
    private final Courier courier;
    private final Map<Integer, Proof> proofs = new TreeMap<>();
    private Map<Integer, ReplicaStatus> statuses = Map.of();

    /** It numbers the questions, and starts at random so that an answer to an earlier run is not taken. */
    private long tick;

    private long tickedAtMicros;

    public KeepingUp(Control control, Courier courier) {
        this.control = control;
        this.courier = courier;
        tickedAtMicros = control.loop().nowMicros();
        tick = control.loop().random().nextLong(1L << 60);
    }

    /** Takes the replicas' statuses by group, at each of the server's ticks. */
    @SuppressWarnings("ReferenceEquality") // A replica whose loop runs makes a new status at each of its ticks.
    public void tick(Map<Integer, ReplicaStatus> latest) {
        // The groups go on while this server is paused, so the ticks that it has missed count too.
        long nowMicros = control.loop().nowMicros();
        long last = tick;
        tick += Math.max(
                1, (nowMicros - tickedAtMicros) / control.paths().silence().tickMicros());
        tickedAtMicros = nowMicros;
        boolean asks = tick / ASK_EVERY_TICKS > last / ASK_EVERY_TICKS;
        Map<Integer, ReplicaStatus> earlier = statuses;
        statuses = latest;
        proofs.keySet().retainAll(latest.keySet());
        Set<Integer> leaders = new TreeSet<>();
        latest.forEach((group, status) -> {
            Proof proof = proofs.computeIfAbsent(group, unused -> new Proof(tick));
            proof.indexByTick.headMap(oldestThatCounts()).clear();
            while (!proof.indexByTick.isEmpty()
                    && proof.indexByTick.firstEntry().getValue() <= status.appliedIndex()) {
                proof.tick =
                        Math.max(proof.tick, proof.indexByTick.pollFirstEntry().getKey());
            }
            if (status.leader() == courier.self()) {
                if (status != earlier.get(group)) {
                    onLeading(proof, status);
                    if (proof.doubts > 0) {
                        askFollowers(group, status);
                    }
                }
            } else if (status.leader() != 0 && asks) {
                leaders.add(status.leader());
            }
        });
        leaders.forEach(leader -> courier.send(Mailbox.ofServer(leader), new ToServer.AskCommitted(tick)));
    }

    /**
     * A leader that wakes may not know yet that it has been deposed, unless it is the only voter. It is believed again once a follower has
     * answered it, or it has had the time to find out.
     */
    private void onLeading(Proof proof, ReplicaStatus status) {
        boolean isAlone = status.electors().equals(List.of(courier.self()))
                && status.voters().equals(status.electors());
        if (isAlone
                || proof.tick >= oldestThatCounts()
                || status.term() != proof.ledTerm
                || ++proof.doubts > ServerSettings.STALL_TICKS) {
            proof.tick = tick;
            proof.ledTerm = status.term();
            proof.doubts = 0;
        }
    }

    private void askFollowers(int group, ReplicaStatus status) {
        status.voters().stream()
                .filter(voter -> voter != courier.self())
                .forEach(voter -> courier.send(Mailbox.ofServer(voter), new ToServer.AskFollower(tick, group)));
    }

    /** A follower that does not keep up may have slept through the same election. */
    public void onAsk(int from, ToServer.AskFollower ask) {
        ReplicaStatus status = statuses.get(ask.group());
        if (status != null && status.leader() == from && keepsUp(ask.group())) {
            courier.send(
                    Mailbox.ofServer(from),
                    new ToServer.Committed(ask.request(), ask.group(), status.committedIndex()));
        }
    }

    public void onAsk(int from, ToServer.AskCommitted ask) {
        statuses.forEach((group, status) -> {
            if (status.role() == ReplicaStatus.Role.LEADER && status.voters().contains(from)) {
                courier.send(
                        Mailbox.ofServer(from), new ToServer.Committed(ask.request(), group, status.committedIndex()));
            }
        });
    }

    public void onAnswer(ToServer.Committed answer) {
        Proof proof = proofs.get(answer.group());
        if (proof != null && answer.request() > proof.tick && answer.request() <= tick) {
            proof.indexByTick.put(answer.request(), answer.index());
        }
    }

    /** Tells whether the replica has all that was committed a few seconds ago. */
    boolean keepsUp(int group) {
        Proof proof = proofs.get(group);
        return proof != null && proof.tick >= oldestThatCounts();
    }

    private long oldestThatCounts() {
        return tick - ServerSettings.STALL_TICKS - ASK_EVERY_TICKS;
    }
}
