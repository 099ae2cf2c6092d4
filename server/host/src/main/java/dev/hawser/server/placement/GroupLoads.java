package dev.hawser.server.placement;

import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * What each group would have to do under some traffic, with the shares where they are, or where a plan would put them.
 *
 * <p>An attempt on several groups is prepared, voted on and finished in each, so its operations count twice.
 *
 * <p>The groups with a hot share count as if they carried some more, which is called their room. So making the groups even takes other
 * shares out of those. That ends when they are empty, when the other groups have a quarter more than their part, or when those groups'
 * leaders are nearly half busy. The room is never so small that shares would be sent in.
 */
final class GroupLoads {
    private static final double ROOM_FOR_HOT_SHARES = 0.25;

    /** A busier leader has too little left for a burst or a collection, and then delays far more than a hot share's company does. */
    private static final double BEARABLE_PART_OF_A_THREAD = 0.4;

    private final Traffic traffic;
    private final Shares shares;
    private final int[] groupsByNode;
    private final Map<Integer, Set<Integer>> sharesByGroup = new TreeMap<>();
    private final Set<Integer> hotGroups = new TreeSet<>();

    /** By group. Place 0 takes the load of deleted shares, and is not looked at. */
    private final double[] loads;

    /** The groups that could be even. Each of the others has a share that is too much for it already. */
    private final Set<Integer> evenGroups = new TreeSet<>();

    private final double room;
    private double acrossGroups;

    GroupLoads(Traffic traffic, Directory directory, Set<Integer> hotShares) {
        this.traffic = traffic;
        shares = directory.shares();
        loads = new double[directory.layout().groupCount() + 1];
        double[] fixed = new double[loads.length];
        groupsByNode =
                traffic.nodes().stream().mapToInt(node -> groupOf(node.share)).toArray();
        for (Traffic.Node node : traffic.nodes()) {
            int group = groupsByNode[node.index];
            double across = tieOf(node, other -> other != group && other != 0) / 2;
            loads[group] += node.cost + across;
            acrossGroups += group == 0 ? 0 : across;
            fixed[group] = Math.max(fixed[group], node.cost);
            if (node.cost > 0) {
                sharesByGroup.computeIfAbsent(group, unused -> new TreeSet<>()).add(node.share);
            }
        }
        hotShares.stream().map(this::groupOf).filter(group -> group != 0).forEach(hotGroups::add);
        room = roomOfEachHotGroup();
        for (int group = 1; group < loads.length; group++) {
            evenGroups.add(group);
        }
        hotGroups.forEach(group -> fixed[group] += room);
        List<Integer> tooFull;
        do {
            double level = level();
            tooFull = evenGroups.stream().filter(group -> fixed[group] > level).toList();
        } while (tooFull.size() < evenGroups.size() && evenGroups.removeAll(tooFull));
    }

    private double roomOfEachHotGroup() {
        int groups = loads.length - 1;
        if (hotGroups.isEmpty() || hotGroups.size() == groups) {
            return 0;
        }
        double total = Arrays.stream(loads).skip(1).sum();
        double ofHot = hotGroups.stream().mapToDouble(group -> loads[group]).sum();
        double present = (total - ofHot) / (groups - hotGroups.size());
        double bearable = Math.min(
                (1 + ROOM_FOR_HOT_SHARES) * total / groups, BEARABLE_PART_OF_A_THREAD * traffic.operationsPerThread());
        return Math.max(0, groups * Math.max(present, bearable) - total) / hotGroups.size();
    }

    /** Returns the group that the share is in or on its way to, before any plan, or 0 if it has been deleted. */
    int groupOf(int share) {
        ShareEntry entry = shares.get(share);
        return entry == null ? 0 : entry.isMoving() ? entry.movingTo() : entry.group();
    }

    /** Returns those of the group's shares that cost anything, before any plan. */
    Set<Integer> sharesOf(int group) {
        return sharesByGroup.getOrDefault(group, Set.of());
    }

    boolean isHot(int group) {
        return hotGroups.contains(group);
    }

    double loadOf(int group) {
        // Trying moves and taking them back leaves errors of rounding.
        return Math.max(0, loads[group]);
    }

    /** Returns the group's load and the room that it keeps for hot shares. */
    double weightOf(int group) {
        return loads[group] + (isHot(group) ? room : 0);
    }

    double busiest() {
        return Arrays.stream(loads).skip(1).max().orElseThrow();
    }

    /** Returns the weight that every group would have, if they were as even as their shares allow. */
    double level() {
        return evenGroups.stream().mapToDouble(this::weightOf).average().orElseThrow();
    }

    /** Returns the sum of the squares of the groups' distances from the level. */
    double unevenness() {
        double level = level();
        double sum = 0;
        for (int group = 1; group < loads.length; group++) {
            sum += (weightOf(group) - level) * (weightOf(group) - level);
        }
        return sum;
    }

    /** Returns the work that there would not be if all shares were in one group. */
    double acrossGroups() {
        return acrossGroups;
    }

    double costOf(int share) {
        return traffic.of(share).cost;
    }

    /** Returns what the share does together with the shares of some groups. */
    double tieTo(int share, IntPredicate groups) {
        return tieOf(traffic.of(share), groups);
    }

    /** Returns what the group's shares do together with those of each group, by its number. */
    double[] tiesOfGroup(int group) {
        double[] sums = new double[loads.length];
        for (int share : sharesOf(group)) {
            Traffic.Node node = traffic.of(share);
            for (int i = 0; i < node.partners.length; i++) {
                sums[groupsByNode[node.partners[i]]] += node.ties[i];
            }
        }
        return sums;
    }

    /** Puts a share into another group, in this model only. */
    void move(int share, int to) {
        Traffic.Node node = traffic.of(share);
        if (node.index >= 0) {
            int from = groupsByNode[node.index];
            double toOld = tieOf(node, other -> other == from);
            double toNew = tieOf(node, other -> other == to);
            double toOthers = tieOf(node, other -> other != from && other != to && other != 0);
            loads[from] += (toOld - toNew - toOthers) / 2 - node.cost;
            loads[to] += (toOld - toNew + toOthers) / 2 + node.cost;
            acrossGroups += toOld - toNew;
            groupsByNode[node.index] = to;
        }
    }

    private double tieOf(Traffic.Node node, IntPredicate groups) {
        double sum = 0;
        for (int i = 0; i < node.partners.length; i++) {
            sum += groups.test(groupsByNode[node.partners[i]]) ? node.ties[i] : 0;
        }
        return sum;
    }
}
