package dev.hawser.server.placement;

import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.HostPace;
import dev.hawser.server.peers.Liveness;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleBiFunction;

/**
 * Finds out when one group would be led clearly better from another machine, going by their {@linkplain HostPace paces}. It adds up by how
 * much the leader's is worse. So one that is three times as slow is left after three seconds, and one that is 40% slower after fifteen.
 *
 * <p>Slowness may go with the lead, as under a host's cap. So each move makes the next take more evidence, until a leader has shown that it
 * helped. See {@code journal/decisions/host/quickest-host.md}.
 */
final class SlowHosts {
    /** Machines that differ by less are alike. */
    private static final double CLEAR_FACTOR = 1.25;

    /** The sum over the ticks of the logarithm of the excess. */
    private static final double EVIDENCE = 15;

    /** A new leader works off a backlog, and compiles its code. */
    private static final int GRACE_TICKS = 50;

    private static final int PROVING_TICKS = 100;
    private static final int FORGETTING_TICKS = 6_000;
    private static final int DOUBT_FACTOR = 4;
    private static final int MOST_DOUBT = 64;

    /** A follower, and how many times as slow the leader's machine is. */
    record Quicker(int store, double factor) {}

    private final Liveness liveness;
    private int term;
    private int ticksInTerm;
    private int calmTicks;
    private double evidence;
    private int doubt = 1;

    SlowHosts(Liveness liveness) {
        this.liveness = liveness;
    }

    /** Returns those of a group's followers whose machines are clearly worse than another's. */
    static List<Integer> slowerOf(List<Integer> stores, Liveness liveness, Layout layout) {
        ToDoubleBiFunction<Integer, Integer> factor = (one, other) -> liveness.paceOf(one)
                .expected()
                .timesAsSlowAs(liveness.paceOf(other).expected(), haveSameWork(one, other, liveness, layout));
        return stores.stream()
                .filter(liveness::isUp)
                .reduce((best, next) -> factor.applyAsDouble(best, next) > 1 ? next : best)
                .map(best -> stores.stream()
                        .filter(store -> factor.applyAsDouble(store, best) > CLEAR_FACTOR)
                        .toList())
                .orElse(List.of());
    }

    /** Takes a tick's look at the followers that could lead, and returns the one that should. */
    Optional<Quicker> tick(int leader, int presentTerm, List<Integer> candidates, Layout layout) {
        if (presentTerm != term) {
            term = presentTerm;
            ticksInTerm = 0;
            calmTicks = 0;
            evidence = 0;
        }
        if (++ticksInTerm < GRACE_TICKS) {
            return Optional.empty();
        }
        Optional<Quicker> best = candidates.stream()
                .map(store -> new Quicker(store, factorOf(leader, store, layout)))
                .max(Comparator.comparingDouble(Quicker::factor));
        double excess = StrictMath.log(best.map(Quicker::factor).orElse(1.0) / CLEAR_FACTOR);
        calmTicks = excess > 0 ? 0 : calmTicks + 1;
        if (calmTicks >= PROVING_TICKS || ticksInTerm >= FORGETTING_TICKS) {
            doubt = 1;
        }
        evidence = Math.max(0, Math.min(evidence + excess, EVIDENCE * doubt));
        return evidence < EVIDENCE * doubt ? Optional.empty() : best;
    }

    void onMove() {
        doubt = Math.min(doubt * DOUBT_FACTOR, MOST_DOUBT);
        evidence = 0;
    }

    private double factorOf(int leader, int follower, Layout layout) {
        return liveness.paceOf(leader)
                .timesAsSlowAs(liveness.paceOf(follower).expected(), haveSameWork(leader, follower, liveness, layout));
    }

    /** The same threads also read copies of shares. If one of the replicas has little to apply, the others must be doing that. */
    private static boolean haveSameWork(int one, int other, Liveness liveness, Layout layout) {
        return layout.groups().stream()
                .filter(group -> group.number() != Directory.GROUP)
                .map(GroupEntry::holders)
                .filter(holders -> holders.contains(one) || holders.contains(other))
                .allMatch(holders -> holders.contains(one)
                        && holders.contains(other)
                        && holders.stream()
                                .filter(liveness::isUp)
                                .allMatch(holder -> liveness.paceOf(holder).isApplying()));
    }
}
