package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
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

        Proof(long tick) {
            this.tick = tick;
        }
    }

    private final Courier courier;
    private final Map<Integer, Proof> proofs = new TreeMap<>();
    private Map<Integer, ReplicaStatus> statuses = Map.of();

    /** It numbers the questions, and starts at random so that an answer to an earlier run is not taken. */
    private long tick;

    public KeepingUp(Control control, Courier courier) {
        this.courier = courier;
        tick = control.loop().random().nextLong(1L << 60);
    }

    /** Takes the replicas' statuses by group, at each of the server's ticks. */
    public void tick(Map<Integer, ReplicaStatus> latest) {
        tick++;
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
                proof.tick = tick;
            } else if (status.leader() != 0 && tick % ASK_EVERY_TICKS == 0) {
                leaders.add(status.leader());
            }
        });
        leaders.forEach(leader -> courier.send(Mailbox.ofServer(leader), new ToServer.AskCommitted(tick)));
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
