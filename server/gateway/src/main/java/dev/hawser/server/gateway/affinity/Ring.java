package dev.hawser.server.gateway.affinity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that a process can use, as one of them sees them, and the rule that chooses among them.
 *
 * <p>The shares, in the order of their names, are cut into equal <em>ranges</em>, one for each gateway. A process belongs at the
 * nearest gateway to its median share that has room. This is consistent hashing with bounded loads, except that the order of names
 * stands in for the hash, so that neighbours stay together. A gateway that is down keeps its range, so its absence moves only its own
 * processes. A process whose shares are spread wider than a range gains nothing from any gateway, and moves only to even out the load.
 *
 * <p>It takes more to make a process leave than to let it come, both in load and in distance. So nobody is sent back and forth. See
 * {@code journal/decisions/gateway/gateway-affinity.md}.
 */
public final class Ring {
    /** While there are few processes, the mean says little. So a gateway always has room for this many more than that. */
    private static final int SPARE_PROCESSES = 2;

    /** In ranges. A process that shifts its shares to and fro across a border stays where it is. */
    private static final double WORTHWHILE_DISTANCE = 0.5;

    /** Says how wide a gap in load must be for a process with scattered shares to move. */
    enum Occasion {
        /** No gap is wide enough, as the process came here at random, and so do the others. */
        FIRST_OPEN,
        /** Only a gap that chance does not explain. */
        REVIEW,
        /** Processes are leaving already, and go on until the gap is within the tolerance. */
        EVENING_OUT
    }

    private final List<GatewayLoad> gateways;
    private final List<GatewayLoad> fallbacks;
    private final int own;
    private final double tolerance;
    private final double meanLoad;

    /**
     * @param all the cluster's gateways, by server
     * @param arriving the load that this gateway has sent to each server, and that its heartbeats cannot show yet
     * @param usable the addresses to which the process would move
     */
    Ring(List<GatewayLoad> all, Map<Integer, Integer> arriving, Set<String> usable, int self, double tolerance) {
        List<GatewayLoad> known = all.stream()
                .filter(gateway -> usable.contains(gateway.address()))
                .toList();
        // Fan-out on a store slows every commit of the groups that it leads.
        boolean avoidsStores = known.stream().anyMatch(gateway -> gateway.isReady() && !gateway.isStore());
        List<GatewayLoad> members = known.stream()
                .filter(gateway -> !(avoidsStores && gateway.isStore()))
                .toList();
        fallbacks = all.stream().filter(gateway -> !members.contains(gateway)).toList();
        own = members.stream().map(GatewayLoad::server).toList().indexOf(self);
        double mean = members.stream()
                .filter(GatewayLoad::isReady)
                .mapToInt(gateway -> gateway.load() + arriving.getOrDefault(gateway.server(), 0))
                .average()
                .orElse(0);
        // Other overloaded gateways are probably sending as many, and to the same places.
        int senders = (int) Math.max(
                1,
                members.stream()
                        .filter(gateway -> gateway.load() > mean * (1 + 2 * tolerance))
                        .count());
        gateways = members.stream()
                .map(gateway -> gateway.withLoad(gateway.load() + senders * arriving.getOrDefault(gateway.server(), 0)))
                .toList();
        meanLoad = mean;
        this.tolerance = tolerance;
    }

    /**
     * Returns where a process of this gateway should go, or null if it should stay.
     *
     * @param mayTake tells of a server whether it may be chosen
     */
    @Nullable
    GatewayLoad choose(Footprint process, IntPredicate mayTake, Occasion occasion) {
        List<GatewayLoad> others = new ArrayList<>();
        for (int index : byDistance(process.position())) {
            GatewayLoad gateway = gateways.get(index);
            if (index == own || !gateway.isReady()) {
                continue;
            }
            if (isLocal(process) && mayTake.test(gateway.server()) && isWorthMoving(process, index)) {
                return gateway;
            }
            others.add(gateway);
        }
        GatewayLoad emptiest =
                others.stream().min(Comparator.comparingInt(GatewayLoad::load)).orElse(null);
        // If that has only just started, it is waited for. Otherwise processes would move among the others first, and
        // then again.
        if (emptiest == null || !mayTake.test(emptiest.server())) {
            return null;
        }
        return own < 0 || (!isLocal(process) && evensOut(process, emptiest, occasion)) ? emptiest : null;
    }

    /**
     * Returns where a process should go that must leave this gateway, or null if there is nowhere. The neighbours take half as much
     * again, as when a gateway is lost, since they have few shares to copy.
     */
    @Nullable
    GatewayLoad refuge(Footprint process, IntPredicate mayTake) {
        List<GatewayLoad> others = byDistance(process.position()).stream()
                .filter(index -> index != own)
                .map(gateways::get)
                .filter(gateway -> gateway.isReady() && mayTake.test(gateway.server()))
                .toList();
        return others.stream()
                .filter(gateway -> isLocal(process) && gateway.load() + process.load() <= limit(process, 4 * tolerance))
                .findFirst()
                .or(() -> others.stream().min(Comparator.comparingInt(GatewayLoad::load)))
                .orElse(null);
    }

    /** Tells whether this gateway has a range. A store has none while other gateways are ready. */
    public boolean hasThisGateway() {
        return own >= 0;
    }

    /** Returns how many ranges the process is from the middle of this gateway's. Those that are furthest are the first to go. */
    public double misfit(Footprint process) {
        return own >= 0 && isLocal(process) ? distance(process.position(), own) : Double.MAX_VALUE;
    }

    /**
     * Returns the addresses of all gateways, in the order in which the process should try them when it has lost its session. This one
     * comes first, as it has the shares, and then its neighbours, which have some.
     */
    public List<String> fallbackOrder(Footprint process, boolean leansLeft) {
        // Were all to lean the same way, one neighbour would get the whole load of a gateway that fails.
        double from = misfit(process) < 0.5 || (own < 0 && isLocal(process))
                ? process.position()
                : (own + (leansLeft ? 0.25 : 0.75)) / Math.max(1, gateways.size());
        List<GatewayLoad> ordered = new ArrayList<>();
        byDistance(from).forEach(index -> ordered.add(gateways.get(index)));
        fallbacks.stream().sorted(Comparator.comparing(GatewayLoad::isStore)).forEach(ordered::add);
        return ordered.stream().map(GatewayLoad::address).toList();
    }

    private boolean isLocal(Footprint process) {
        return process.width() * gateways.size() <= 1;
    }

    private boolean isWorthMoving(Footprint process, int index) {
        if (gateways.get(index).load() + process.load() > limit(process, tolerance)) {
            return false;
        }
        if (own < 0 || gateways.get(own).load() > limit(process, 2 * tolerance)) {
            return true;
        }
        // A gateway that has come back takes its whole range again, from neighbours that can spare it.
        boolean evensOut =
                gateways.get(own).load() > meanLoad && gateways.get(index).load() < meanLoad * (1 - tolerance);
        return distance(process.position(), own) - distance(process.position(), index)
                > (evensOut ? 0 : WORTHWHILE_DISTANCE);
    }

    private double limit(Footprint process, double overMean) {
        return meanLoad * (1 + overMean) + SPARE_PROCESSES * process.load();
    }

    private boolean evensOut(Footprint process, GatewayLoad emptiest, Occasion occasion) {
        int load = gateways.get(own).load();
        boolean isWide = load - emptiest.load() > Math.max(3 * tolerance * load, SPARE_PROCESSES * process.load());
        if (occasion == Occasion.FIRST_OPEN || (occasion == Occasion.REVIEW && !isWide)) {
            return false;
        }
        // Each fuller gateway may be sending one too, and together they would overfill the empty one.
        long fuller = IntStream.range(0, gateways.size())
                .filter(index -> gateways.get(index).isReady())
                .filter(index -> gateways.get(index).load() + (index < own ? 1 : 0) > load)
                .count();
        return load > meanLoad && load - emptiest.load() > Math.max(tolerance * load, (1.0 + fuller) * process.load());
    }

    private List<Integer> byDistance(double position) {
        return IntStream.range(0, gateways.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> distance(position, index)))
                .toList();
    }

    /** The ends are joined, so that the first and the last gateway have two neighbours too. */
    private double distance(double position, int index) {
        double straight = Math.abs(position * gateways.size() - (index + 0.5));
        return Math.min(straight, gateways.size() - straight);
    }
}
