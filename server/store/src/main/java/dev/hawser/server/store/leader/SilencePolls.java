package dev.hawser.server.store.leader;

import dev.hawser.server.peers.HolderSilence;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.GroupContext;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares what a leader knows of the holders of leases with all servers, one poll at a time. The answers also show whether holders can be
 * heard at all, and whether some may be looking for another gateway.
 */
final class SilencePolls {
    private static final int PATIENCE_TICKS = 5;

    /** How long processes are given to connect again, after a change of leader or the loss of a gateway. */
    private static final int RECONNECT_TICKS = 50;

    private final GroupContext context;
    private final Set<Integer> listening = new TreeSet<>();
    private final Set<Integer> awaited = new TreeSet<>();
    private long latest;
    private int ageTicks;
    private long calmTicks;

    SilencePolls(GroupContext context) {
        this.context = context;
    }

    boolean canHoldersBeHeard() {
        return !listening.isEmpty();
    }

    boolean mayHoldersBeReconnecting() {
        return calmTicks <= RECONNECT_TICKS;
    }

    boolean isUnderWay() {
        return !awaited.isEmpty();
    }

    void begin(List<HolderSilence> known) {
        latest = Math.max(latest + 1, context.clock().now());
        ageTicks = 0;
        awaited.addAll(listening);
        context.roster().servers().stream()
                .filter(context.paths().liveness()::isUp)
                .forEach(awaited::add);
        context.sendToAllServers(new ToServer.AskSilences(context.group(), latest, known));
    }

    void onAnswer(int server, ToGroup.Silences answer) {
        answer.news().forEach(context.paths().leaseHolders()::learn);
        if (answer.poll() == latest) {
            awaited.remove(server);
        }
        if (answer.isListening()) {
            listening.add(server);
        } else if (listening.remove(server)) {
            calmTicks = 0;
        }
    }

    void tick() {
        boolean isYetToLearn = latest == 0 || isUnderWay();
        calmTicks = canHoldersBeHeard() || isYetToLearn ? calmTicks + 1 : 0;
        if (isUnderWay() && ++ageTicks >= PATIENCE_TICKS) {
            if (listening.removeAll(awaited)) {
                calmTicks = 0;
            }
            awaited.clear();
        }
    }
}
