package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Chooses the next step towards a better layout. In order of weight: no replica stays on a server that is draining,
 * a group's replicas are in different zones, all servers have as many replicas, and all that are not slow lead as many groups.
 *
 * <p>Once those hold, and if the cluster is busy, it goes by load. Shares move until the groups are even ({@link Transfers}). Leaders and
 * replicas then change places until the stores are, but only in ways that keep their numbers even, so no rule undoes another's work.
 * If there are too few groups for every store to lead one, or to deal them out evenly, groups are added.
 *
 * <p>A server that is merely down keeps its replicas: it is usually back long before they could be copied, and only an
 * operator knows when it won't be.
 */
public final class Planner {
    /** How many groups may be moving a replica at once. Each move copies a whole group. */
    static final int MAX_MOVES = 2;

    /** A leader or a replica moves for its load only if that relieves a store by this fraction of the mean. */
    private static final double LEAST_RELIEF = 0.1;

    /** A store that is further than this fraction from the mean is worth new groups, although those can never be removed. */
    private static final double GROWTH_THRESHOLD = 0.25;

    /**
     * What the planning server thinks of the others.
     *
     * @param available the steady servers, and those that will be if they stay up
     * @param slow the servers that should lead nothing
     * @param roomy the servers whose heaps have room for more shares
     * @param misfits the replicas for which some store has no room
     */
    public record Health(
            Set<Integer> steady,
            Set<Integer> available,
            Set<Integer> slow,
            Set<Integer> roomy,
            Set<Rooms.Misfit> misfits) {
        /** Tells whether the group should be given shares. */
        boolean takesShares(GroupEntry group) {
            return group.led() && steady.containsAll(group.wanted()) && roomy.containsAll(group.wanted());
        }
    }

    private final Layout layout;
    private final IntPredicate isSteady;
    private final IntPredicate isAvailable;
    private final IntPredicate isSlow;
    private final IntPredicate isRoomy;
    private final Set<Rooms.Misfit> misfits;
    private final List<Integer> activeStores;
    private final Map<Integer, Integer> replicaCounts = new TreeMap<>();
    private final Map<Integer, Integer> leaderCounts = new TreeMap<>();

    private Planner(Layout layout, Health health) {
        isSteady = health.steady()::contains;
        isAvailable = health.available()::contains;
        isSlow = health.slow()::contains;
        isRoomy = health.roomy()::contains;
        misfits = health.misfits();
        this.layout = layout;
        activeStores = layout.activeStores();
        for (int store : activeStores) {
            replicaCounts.put(store, layout.replicasOn(store));
            leaderCounts.put(store, layout.leadersOn(store));
        }
    }

    /** Returns the next step that is needed whatever the load, if there is one to take now. */
    public static Optional<Step> next(Layout layout, Health health) {
        var planner = new Planner(layout, health);
        return planner.nextMove().or(planner::nextLeader);
    }

    /** Returns the next step that the load calls for. This takes milliseconds, or in a large cluster far longer. */
    static Optional<Step> next(Directory directory, Health health, Demand demand, BalanceSettings settings) {
        Layout layout = directory.layout();
        List<GroupLoads> thirds = demand.thirds().stream()
                .map(third -> new GroupLoads(third, directory, demand.hotShares()))
                .toList();
        if (thirds.get(0).busiest() < settings.busyOperationsPerSecond() || !demand.isSteady(settings.steadiness())) {
            return Optional.empty();
        }
        var whole = new GroupLoads(demand.whole(), directory, demand.hotShares());
        Optional<Step> transfer = new Transfers(
                        directory, demand, whole, thirds, group -> health.takesShares(layout.group(group)))
                .next();
        var planner = new Planner(layout, health);
        if (transfer.isPresent() || !planner.isCalm()) {
            return transfer;
        }
        List<StoreLoads> stores =
                thirds.stream().map(third -> new StoreLoads(layout, third)).toList();
        if (layout.groupCount() < planner.activeStores.size()) {
            // New groups would make any trade pointless.
            return planner.nextGrowth(stores);
        }
        return planner.nextTrade(stores, true)
                .or(() -> planner.nextTrade(stores, false))
                .or(() -> planner.nextGrowth(stores));
    }

    /**
     * A possible move, and what it gains. Among equals, one that moves a follower spares its group a hand-over. And the groups take turns,
     * or new servers would take some groups whole, and share no load with the old ones.
     */
    private record Option(
            Command.Move move, boolean vacates, int zoneGain, int countGap, boolean keepsLeader, int earlierMoves) {
        static final Comparator<Option> WORTH = Comparator.comparing(Option::vacates)
                .thenComparingInt(Option::zoneGain)
                .thenComparingInt(Option::countGap)
                .thenComparing(Option::keepsLeader)
                .thenComparingInt(option -> -option.earlierMoves);

        boolean gains() {
            return vacates || zoneGain > 0 || (zoneGain == 0 && countGap >= 2);
        }

        Step step() {
            String reason = vacates
                    ? "server %d is to hold nothing".formatted(move.from())
                    : zoneGain > 0 ? "it is in another zone" : "it has fewer";
            return Step.of(move, describe(List.of(move), reason));
        }
    }

    private Optional<Step> nextMove() {
        // A move that waits for a server that is down copies nothing, and must not hold up the others.
        long moving = layout.groups().stream()
                .filter(group -> group.isMoving() && isWhole(group))
                .count();
        if (moving >= MAX_MOVES) {
            return Optional.empty();
        }
        List<Option> options = new ArrayList<>();
        for (GroupEntry group : layout.groups()) {
            for (int from : group.wanted()) {
                boolean vacates = !activeStores.contains(from);
                // One replica at a time, unless the present move cannot end while this server is wanted.
                boolean free = !group.isMoving() || (vacates && !isSteady.test(from));
                if (group.led() && free && (vacates || isWhole(group))) {
                    addOptions(group, from, vacates, options);
                }
            }
        }
        return options.stream().filter(Option::gains).max(Option.WORTH).map(Option::step);
    }

    private void addOptions(GroupEntry group, int from, boolean vacates, List<Option> options) {
        List<Integer> staying =
                group.wanted().stream().filter(server -> server != from).toList();
        List<Integer> targets = activeStores.stream()
                .filter(to -> isAvailable.test(to)
                        && fits(group, to)
                        && !group.wanted().contains(to)
                        && !group.leaving().contains(to))
                .toList();
        // A replacement is worth its few seconds' wait, or the replica would be copied to the wrong zone first.
        int fewestMates = targets.stream()
                .mapToInt(to -> layout.zoneMates(to, staying))
                .min()
                .orElse(0);
        for (int to : targets) {
            if (isSteady.test(to) && layout.zoneMates(to, staying) == fewestMates) {
                int zoneGain = layout.zoneMates(from, staying) - layout.zoneMates(to, staying);
                int countGap = group.number() == Directory.GROUP
                        ? 0
                        : replicaCounts.getOrDefault(from, 0) - replicaCounts.getOrDefault(to, 0);
                options.add(new Option(
                        new Command.Move(group.number(), from, to),
                        vacates,
                        zoneGain,
                        countGap,
                        from != group.preferredLeader(),
                        group.move()));
            }
        }
    }

    private Optional<Step> nextLeader() {
        for (GroupEntry group : layout.groups()) {
            int preferred = group.preferredLeader();
            Optional<Integer> idlest = candidates(group).stream().min(Comparator.comparingInt(this::leadersOn));
            if (idlest.isPresent()
                    && (!activeStores.contains(preferred)
                            || !group.wanted().contains(preferred)
                            || isSlow.test(preferred))) {
                String reason =
                        "server %d %s".formatted(preferred, isSlow.test(preferred) ? "is slow" : "is giving it up");
                return Optional.of(prefer(group, idlest.get(), reason));
            }
        }
        return activeStores.stream()
                .sorted(Comparator.comparingInt(this::leadersOn).reversed())
                .flatMap(busy -> relieve(busy).stream())
                .findFirst();
    }

    /**
     * Looks for a chain of groups along which leadership could shift from a busy server to an idle one, as the two may
     * have no group in common. It returns the last link, which leaves a shorter chain for next time.
     */
    private Optional<Step> relieve(int busy) {
        List<Integer> reached = new ArrayList<>(List.of(busy));
        for (int next = 0; next < reached.size(); next++) {
            for (GroupEntry group : layout.groups()) {
                if (group.number() == Directory.GROUP || group.preferredLeader() != reached.get(next)) {
                    continue;
                }
                for (int candidate : candidates(group)) {
                    if (leadersOn(busy) - leadersOn(candidate) >= 2) {
                        return Optional.of(
                                prefer(group, candidate, "server %d leads more than its part".formatted(busy)));
                    } else if (!reached.contains(candidate)) {
                        reached.add(candidate);
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static Step prefer(GroupEntry group, int leader, String reason) {
        var prefer = new Command.Prefer(group.number(), leader);
        return Step.of(prefer, describe(List.of(prefer), reason));
    }

    /** A lead or a follower's replica that one store could pass to another, and what it has cost in each third of the demand. */
    private record Handover(Command command, List<Double> costs) {}

    /** Handovers between two stores, and by what fraction of the mean load they relieve the busier, in the third where that is least. */
    private record Trade(int busy, int idle, List<Handover> handovers, double relief) {}

    /** Looks for one handover from a store that has more to one that has fewer, or else for one in each direction. */
    private Optional<Step> nextTrade(List<StoreLoads> thirds, boolean ofLeads) {
        Map<Integer, Integer> counts = ofLeads ? leaderCounts : replicaCounts;
        StoreLoads latest = thirds.get(0);
        List<Trade> trades = new ArrayList<>();
        for (int busy : activeStores) {
            for (int idle : activeStores) {
                if (latest.of(busy) - latest.of(idle) <= 2 * LEAST_RELIEF * latest.mean()) {
                    continue;
                }
                List<Handover> backs = handovers(idle, busy, thirds, ofLeads);
                for (Handover there : handovers(busy, idle, thirds, ofLeads)) {
                    if (counts.getOrDefault(busy, 0) > counts.getOrDefault(idle, 0)) {
                        trades.add(trade(busy, idle, List.of(there), thirds));
                    }
                    backs.forEach(back -> trades.add(trade(busy, idle, List.of(there, back), thirds)));
                }
            }
        }
        return trades.stream()
                .filter(trade -> trade.relief > LEAST_RELIEF)
                .max(Comparator.comparingDouble(trade -> trade.relief / trade.handovers.size()))
                .map(trade -> {
                    List<Command> commands =
                            trade.handovers.stream().map(Handover::command).toList();
                    String reason = "server %d is busier than server %d".formatted(trade.busy, trade.idle);
                    return new Step(commands, describe(commands, reason));
                });
    }

    private List<Handover> handovers(int from, int to, List<StoreLoads> thirds, boolean ofLeads) {
        List<Handover> found = new ArrayList<>();
        for (GroupEntry group : layout.groups().subList(1, layout.groups().size())) {
            int number = group.number();
            if (ofLeads && group.preferredLeader() == from && candidates(group).contains(to)) {
                List<Double> costs =
                        thirds.stream().map(third -> third.ofLeading(number)).toList();
                found.add(new Handover(new Command.Prefer(number, to), costs));
            } else if (!ofLeads && mayPassReplica(group, from, to)) {
                List<Double> costs =
                        thirds.stream().map(third -> third.ofFollowing(number)).toList();
                found.add(new Handover(new Command.Move(number, from, to), costs));
            }
        }
        return found;
    }

    private boolean mayPassReplica(GroupEntry group, int from, int to) {
        if (group.preferredLeader() == from
                || !group.wanted().contains(from)
                || group.wanted().contains(to)) {
            return false;
        }
        List<Integer> staying =
                group.wanted().stream().filter(server -> server != from).toList();
        return isRoomy.test(to)
                && fits(group, to)
                && !group.leaving().contains(to)
                && layout.zoneMates(to, staying) <= layout.zoneMates(from, staying);
    }

    private Trade trade(int busy, int idle, List<Handover> handovers, List<StoreLoads> thirds) {
        double least = Double.POSITIVE_INFINITY;
        for (int i = 0; i < thirds.size(); i++) {
            StoreLoads loads = thirds.get(i);
            double passed = handovers.get(0).costs.get(i)
                    - (handovers.size() > 1 ? handovers.get(1).costs.get(i) : 0);
            double relief = Math.min(passed, loads.of(busy) - loads.of(idle) - passed);
            least = Math.min(least, relief / loads.mean());
        }
        return new Trade(busy, idle, handovers, least);
    }

    /** Each group costs a little whatever its load, so it adds only enough for every store to lead as many, and at most two each. */
    private Optional<Step> nextGrowth(List<StoreLoads> thirds) {
        int stores = activeStores.size();
        int wanted = Math.min(Founding.MAX_GROUPS, (layout.groupCount() + stores - 1) / stores * stores);
        boolean uneven = layout.groupCount() < stores
                || thirds.stream().allMatch(loads -> loads.unevenness() > GROWTH_THRESHOLD);
        boolean mayGrow = wanted > layout.groupCount() && wanted <= 2 * stores && stores >= layout.replicas();
        return uneven && mayGrow && activeStores.stream().allMatch(store -> isRoomy.test(store) && !isSlow.test(store))
                ? Optional.of(Step.of(
                        new Command.GrowTo(wanted),
                        "Growing to %d groups, because %d cannot load %d stores evenly"
                                .formatted(wanted, layout.groupCount(), stores)))
                : Optional.empty();
    }

    /** Tells whether all stores are up, and no server or replica is on its way in or out. */
    private boolean isCalm() {
        return activeStores.stream().allMatch(isSteady::test)
                && layout.groups().stream()
                        .allMatch(group -> !group.isMoving() && activeStores.containsAll(group.wanted()));
    }

    private static String describe(List<Command> commands, String reason) {
        List<String> moved = new ArrayList<>();
        for (Command command : commands) {
            if (command instanceof Command.Move move) {
                moved.add("a replica of group %d from server %d to server %d"
                        .formatted(move.group(), move.from(), move.to()));
            } else if (command instanceof Command.Prefer prefer) {
                moved.add("the lead of group %d to server %d".formatted(prefer.group(), prefer.leader()));
            }
        }
        return "Moving %s, because %s".formatted(String.join(" and ", moved), reason);
    }

    private List<Integer> candidates(GroupEntry group) {
        return group.wanted().stream()
                .filter(server -> activeStores.contains(server) && isSteady.test(server) && !isSlow.test(server))
                .toList();
    }

    private boolean fits(GroupEntry group, int store) {
        return !misfits.contains(new Rooms.Misfit(group.number(), store));
    }

    private int leadersOn(int server) {
        return leaderCounts.getOrDefault(server, 0);
    }

    private boolean isWhole(GroupEntry group) {
        return group.wanted().stream().allMatch(isSteady::test);
    }
}
