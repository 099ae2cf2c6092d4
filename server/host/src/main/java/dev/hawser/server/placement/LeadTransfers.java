package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.Paths;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a leader hands its group to another voter, and to which. It belongs to the replica's loop. */
final class LeadTransfers {
    private static final Logger LOG = LoggerFactory.getLogger(LeadTransfers.class);
    private static final int HAND_OVER_PAUSE_TICKS = 30;
    private static final int FIRST_HAND_OVER_PAUSE_TICKS = 10;
    private static final int URGENT_HAND_OVER_PAUSE_TICKS = 5;

    /** What a pause of its own makes the others say of a leader has passed by then. */
    private static final int CUT_OFF_TICKS = 20;

    private static final long EXPLANATION_PERIOD_MICROS = Micros.ofSeconds(60);

    /** A follower of a busy group takes about this long to practise leading. */
    private static final long WARM_MICROS = Micros.ofSeconds(90);

    private static final long YIELD_PERIOD_MICROS = Micros.ofSeconds(10);

    private static final long CLEARLY_LATER_MICROS = Micros.ofSeconds(10);

    private final Control control;
    private final int group;
    private final Loop loop;
    private final Replica replica;
    private long nextHandOverMicros;
    private long nextExplanationMicros = Long.MIN_VALUE;
    private int handOvers;
    private boolean stopping;
    private int cutOffTicks;
    private int lastLeader;
    private long nextYieldMicros = Long.MIN_VALUE;

    LeadTransfers(Control control, int group, Loop loop, Replica replica) {
        this.control = control;
        this.group = group;
        this.loop = loop;
        this.replica = replica;
        nextHandOverMicros = loop.nowMicros();
    }

    /** Gives up the lead at the next tick, and whenever it comes back. */
    void beginStopping() {
        stopping = true;
        nextHandOverMicros = loop.nowMicros();
    }

    /** A server that is stopping hands over before its heartbeat says so, and must not be handed the lead straight back. */
    void tickAsFollower(int leader) {
        cutOffTicks = 0;
        lastLeader = leader == 0 || leader == control.self() ? lastLeader : leader;
        if (!stopping) {
            nextHandOverMicros = Math.max(
                    nextHandOverMicros,
                    loop.nowMicros() + control.paths().silence().microsOf(FIRST_HAND_OVER_PAUSE_TICKS));
        }
    }

    /**
     * Hands the lead over if that is due. A leader is stuck if it has long been unable to apply its log. One whose paths carry only small
     * messages keeps its followers content, and gets no commit, so it leaves the lead to a voter with better ones.
     */
    void tickAsLeader(ReplicaStatus status, Layout layout, boolean isStuck) {
        Paths paths = control.paths();
        cutOffTicks = paths.reachesMajority(control.self(), status.voters()) ? 0 : cutOffTicks + 1;
        boolean isNew = lastLeader != 0;
        if (!isNew && loop.nowMicros() < nextHandOverMicros) {
            return;
        }
        GroupEntry entry = layout.group(group);
        List<Integer> active = layout.activeStores();
        List<Integer> fit = status.voters().stream()
                .filter(voter -> voter != control.self() && paths.liveness().isFitToLead(voter, group))
                .filter(voter -> paths.reachesMajority(voter, status.voters()))
                .toList();
        List<Integer> welcome = fit.stream()
                .filter(voter -> active.contains(voter) && entry.wanted().contains(voter))
                .toList();
        int preferred = entry.preferredLeader();
        if (isNew) {
            if (preferred != control.self()) {
                yieldToQuicker(welcome, layout);
            }
            lastLeader = 0;
        }
        if (loop.nowMicros() < nextHandOverMicros) {
            return;
        } else if (stopping || isStuck || cutOffTicks >= CUT_OFF_TICKS) {
            handOver(
                    withTimeToSpare(welcome.isEmpty() ? fit : welcome),
                    control.paths().silence().microsOf(URGENT_HAND_OVER_PAUSE_TICKS));
        } else if (welcome.contains(preferred) && paths.liveness().isProvenFor(preferred, group)) {
            handOver(List.of(preferred), control.paths().silence().microsOf(HAND_OVER_PAUSE_TICKS));
        } else if (!active.contains(control.self())
                || (preferred != control.self() && control.slowLeaders().isSlow(control.self()))) {
            handOver(withTimeToSpare(welcome), control.paths().silence().microsOf(HAND_OVER_PAUSE_TICKS));
        } else if (welcome.contains(preferred) && paths.liveness().isFarBusier(preferred)) {
            explainWaitFor(preferred);
        }
    }

    /**
     * An election goes to the longest log, whatever its machine. One that is clearly the worse passes the lead on before it has begun on the
     * backlog. Servers may disagree on which is worse, so it does that only now and then.
     */
    private void yieldToQuicker(List<Integer> welcome, Layout layout) {
        List<Integer> stores = Stream.concat(
                        Stream.of(control.self()), welcome.stream().filter(voter -> voter != lastLeader))
                .toList();
        List<Integer> slower = RoundTrips.slowerOf(stores, control);
        if (group != Directory.GROUP
                && loop.nowMicros() >= nextYieldMicros
                && slower.contains(control.self())
                && SlowHosts.slowerOf(stores, control.paths().liveness(), layout)
                        .contains(control.self())) {
            nextYieldMicros = loop.nowMicros() + YIELD_PERIOD_MICROS;
            handOver(
                    withTimeToSpare(stores.stream()
                            .filter(store -> !slower.contains(store))
                            .toList()),
                    control.paths().silence().microsOf(FIRST_HAND_OVER_PAUSE_TICKS));
        }
    }

    /** Leaves out the candidates that are short of processor time, unless all are, and then those with a clearly worse latency or colder code. */
    private List<Integer> withTimeToSpare(List<Integer> candidates) {
        List<Integer> others = candidates.stream()
                .filter(server -> !control.paths().liveness().isFarBusier(server))
                .toList();
        List<Integer> fit = others.isEmpty() ? candidates : others;
        List<Integer> slower = RoundTrips.slowerOf(fit, control);
        return warmest(fit.stream().filter(server -> !slower.contains(server)).toList());
    }

    /** Leaves out those that have started clearly later than another, as in a rolling restart, and have had less time to compile their code. */
    private List<Integer> warmest(List<Integer> candidates) {
        Map<Integer, Long> uptimes = candidates.stream()
                .collect(Collectors.toMap(server -> server, control.paths().liveness()::uptimeMicros));
        long longestMicros = uptimes.values().stream().reduce(0L, Math::max);
        long leastMicros = Math.min(WARM_MICROS, longestMicros - CLEARLY_LATER_MICROS);
        return candidates.stream()
                .filter(server -> uptimes.getOrDefault(server, 0L) >= leastMicros)
                .toList();
    }

    private void explainWaitFor(int server) {
        if (loop.nowMicros() >= nextExplanationMicros) {
            nextExplanationMicros = loop.nowMicros() + EXPLANATION_PERIOD_MICROS;
            LOG.info("Server {} is short of processor time, so the lead of group {} stays here for now", server, group);
        }
    }

    /** Different groups pick different candidates, and a second try picks another. */
    private void handOver(List<Integer> candidates, long pauseMicros) {
        if (!candidates.isEmpty()) {
            nextHandOverMicros = loop.nowMicros() + pauseMicros;
            replica.handOver(candidates.get(Math.floorMod(group + handOvers++, candidates.size())));
        }
    }
}
