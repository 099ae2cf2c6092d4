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
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Chooses the next step towards a better layout. In order of weight: no replica stays on a server that is draining,
 * a group's replicas are in different zones, all servers have as many replicas, and all that are not slow lead as many groups.
 *
 * <p>A server that is merely down keeps its replicas: it is usually back long before they could be copied, and only an
 * operator knows when it won't be.
 */
public final class Planner {
    /** How many groups may be moving a replica at once. Each move copies a whole group. */
    static final int MAX_MOVES = 2;

    private final Layout layout;
    private final IntPredicate isSteady;
    private final IntPredicate isAvailable;
    private final IntPredicate isSlow;
    private final List<Integer> activeStores;
    private final Map<Integer, Integer> replicaCounts = new TreeMap<>();
    private final Map<Integer, Integer> leaderCounts = new TreeMap<>();

    private Planner(Layout layout, IntPredicate isSteady, IntPredicate isAvailable, IntPredicate isSlow) {
        this.isAvailable = isAvailable;
        this.isSlow = isSlow;
        this.layout = layout;
        this.isSteady = isSteady;
        activeStores = layout.activeStores();
        for (int store : activeStores) {
            replicaCounts.put(store, layout.replicasOn(store));
            leaderCounts.put(store, layout.leadersOn(store));
        }
    }

    /**
     * Returns the next step, if there is one to take now.
     *
     * @param isAvailable holds for the steady servers, and for those that will be if they stay up
     * @param isSlow holds for a server that should lead nothing
     */
    public static Optional<Command> next(
            Layout layout, IntPredicate isSteady, IntPredicate isAvailable, IntPredicate isSlow) {
        var planner = new Planner(layout, isSteady, isAvailable, isSlow);
        return planner.nextMove().or(planner::nextLeader);
    }

    /** A possible move, and what it gains. Among equals, one that moves a follower spares its group a hand-over. */
    private record Option(Command.Move move, boolean vacates, int zoneGain, int loadGap, boolean keepsLeader) {
        static final Comparator<Option> WORTH = Comparator.comparing(Option::vacates)
                .thenComparingInt(Option::zoneGain)
                .thenComparingInt(Option::loadGap)
                .thenComparing(Option::keepsLeader);

        boolean gains() {
            return vacates || zoneGain > 0 || (zoneGain == 0 && loadGap >= 2);
        }
    }

    private Optional<Command> nextMove() {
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
        return options.stream().filter(Option::gains).max(Option.WORTH).map(Option::move);
    }

    private void addOptions(GroupEntry group, int from, boolean vacates, List<Option> options) {
        List<Integer> staying =
                group.wanted().stream().filter(server -> server != from).toList();
        List<Integer> targets = activeStores.stream()
                .filter(to -> isAvailable.test(to)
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
                int loadGap = group.number() == Directory.GROUP
                        ? 0
                        : replicaCounts.getOrDefault(from, 0) - replicaCounts.getOrDefault(to, 0);
                options.add(new Option(
                        new Command.Move(group.number(), from, to),
                        vacates,
                        zoneGain,
                        loadGap,
                        from != group.preferredLeader()));
            }
        }
    }

    private Optional<Command> nextLeader() {
        for (GroupEntry group : layout.groups()) {
            int preferred = group.preferredLeader();
            Optional<Integer> idlest = candidates(group).stream().min(Comparator.comparingInt(this::leadersOn));
            if (idlest.isPresent()
                    && (!activeStores.contains(preferred)
                            || !group.wanted().contains(preferred)
                            || isSlow.test(preferred))) {
                return Optional.of(new Command.Prefer(group.number(), idlest.get()));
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
    private Optional<Command> relieve(int busy) {
        List<Integer> reached = new ArrayList<>(List.of(busy));
        for (int next = 0; next < reached.size(); next++) {
            for (GroupEntry group : layout.groups()) {
                if (group.number() == Directory.GROUP || group.preferredLeader() != reached.get(next)) {
                    continue;
                }
                for (int candidate : candidates(group)) {
                    if (leadersOn(busy) - leadersOn(candidate) >= 2) {
                        return Optional.of(new Command.Prefer(group.number(), candidate));
                    } else if (!reached.contains(candidate)) {
                        reached.add(candidate);
                    }
                }
            }
        }
        return Optional.empty();
    }

    private List<Integer> candidates(GroupEntry group) {
        return group.wanted().stream()
                .filter(server -> activeStores.contains(server) && isSteady.test(server) && !isSlow.test(server))
                .toList();
    }

    private int leadersOn(int server) {
        return leaderCounts.getOrDefault(server, 0);
    }

    private boolean isWhole(GroupEntry group) {
        return group.wanted().stream().allMatch(isSteady::test);
    }
}
