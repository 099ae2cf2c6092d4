package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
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
 * <p>A store that is down keeps its replicas at first, since it is usually back before they could be copied. Once it counts as lost they move
 * to other stores, as if it were draining. That is an ordinary move, which is safe even if the store returns.
 */
public final class Planner {
    /** How many groups may be moving a replica at once. Each move copies a whole group. */
    static final int MAX_MOVES = 2;

    /**
     * What the planning server thinks of the others.
     *
     * @param available the steady servers, and those that will be if they stay up
     * @param lost the stores that have long been unable to hold replicas
     * @param slow the servers that should lead nothing
     * @param misfits the replicas for which some store has no room
     */
    public record Health(
            Set<Integer> steady,
            Set<Integer> available,
            Set<Integer> lost,
            Set<Integer> slow,
            Set<Rooms.Misfit> misfits) {}

    private final Layout layout;
    private final IntPredicate isSteady;
    private final IntPredicate isAvailable;
    private final IntPredicate isLost;
    private final IntPredicate isSlow;
    private final Set<Rooms.Misfit> misfits;
    private final List<Integer> activeStores;
    private final Map<Integer, Integer> replicaCounts = new TreeMap<>();
    private final Map<Integer, Integer> leaderCounts = new TreeMap<>();

    private Planner(Layout layout, Health health) {
        isSteady = health.steady()::contains;
        isAvailable = health.available()::contains;
        isLost = health.lost()::contains;
        isSlow = health.slow()::contains;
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

        Step step(boolean isLost) {
            String reason = vacates
                    ? "server %d %s".formatted(move.from(), isLost ? "seems to be lost" : "is to hold nothing")
                    : zoneGain > 0 ? "it is in another zone" : "it has fewer";
            return new Step(
                    move,
                    "Moving a replica of group %d from server %d to server %d, because %s"
                            .formatted(move.group(), move.from(), move.to(), reason));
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
                boolean vacates = !activeStores.contains(from) || (isLost.test(from) && hasMajority(group));
                // One replica at a time, unless the present move cannot end while this server is wanted.
                boolean free = !group.isMoving() || (vacates && !isSteady.test(from));
                if (group.led() && free && (vacates || isWhole(group))) {
                    addOptions(group, from, vacates, options);
                }
            }
        }
        return options.stream()
                .filter(Option::gains)
                .max(Option.WORTH)
                .map(option -> option.step(isLost.test(option.move().from())));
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
        // The directory comes last, since no step can be taken while its own lead moves.
        for (GroupEntry group : layout.groups().stream()
                .sorted(Comparator.comparing(each -> each.number() == Directory.GROUP))
                .toList()) {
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
        return new Step(
                new Command.Prefer(group.number(), leader),
                "Moving the lead of group %d to server %d, because %s".formatted(group.number(), leader, reason));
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

    /** A group without one cannot move, and needs its lost stores back. */
    private boolean hasMajority(GroupEntry group) {
        return 2 * group.wanted().stream().filter(isSteady::test).count()
                > group.wanted().size();
    }

    private boolean isWhole(GroupEntry group) {
        return group.wanted().stream().allMatch(isSteady::test);
    }
}
