package dev.hawser.cli.backup;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Plans where the few really large shares of a backup go, by the bytes that each server will then hold. */
final class LargeShares {
    /** A share is large if it has this many bytes, and a hundredth of the backup's. So there are at most a hundred. */
    private static final long LEAST_BYTES = 1 << 20;

    private static final int MOST_SHARES = 100;

    /** Nothing is moved unless that leaves the fullest server with less than this part of what it would have had. */
    private static final double WORTHWHILE = 0.98;

    /** How often a server counts an object, as docs/operations.md says under "A full heap". */
    private static final double COPIES = 1.5;

    private static final double COPIES_WITH_GATEWAY = 2.5;

    /** A share of the backup, and the group that has it or is to have it. */
    record Placed(String name, long bytes, int group) {}

    private final Map<Integer, List<Integer>> serversOfGroup = new TreeMap<>();
    private final Map<Integer, Double> fullnessPerByte = new HashMap<>();
    private final Map<Integer, Double> fullness = new HashMap<>();
    private final Map<Integer, Long> bytesOfGroup = new HashMap<>();

    private LargeShares(ClusterStatus cluster) {
        for (GroupStatus group : cluster.groups()) {
            if (group.group() > 0) {
                serversOfGroup.put(group.group(), group.wanted());
            }
        }
        // A server that is down has not said what heap it has.
        long leastHeap = cluster.servers().stream()
                .filter(server -> server.up() && server.roles().contains("store"))
                .mapToLong(ServerStatus::heapBytes)
                .min()
                .orElse(1);
        for (ServerStatus server : cluster.servers()) {
            double copies = server.roles().contains("gateway") ? COPIES_WITH_GATEWAY : COPIES;
            fullnessPerByte.put(server.id(), copies / (server.up() ? server.heapBytes() : leastHeap));
        }
    }

    static boolean isLarge(long bytes, long bytesOfAll) {
        return bytes >= Math.max(LEAST_BYTES, bytesOfAll / MOST_SHARES);
    }

    /** Returns the shares that should be moved, each with its new group. */
    static List<Placed> moves(ClusterStatus cluster, List<Placed> shares) {
        long bytesOfAll = shares.stream().mapToLong(Placed::bytes).sum();
        var present = new LargeShares(cluster);
        shares.forEach(present::add);

        var planned = new LargeShares(cluster);
        shares.stream().filter(share -> !isLarge(share.bytes, bytesOfAll)).forEach(planned::add);
        List<Placed> large = shares.stream()
                .filter(share -> isLarge(share.bytes, bytesOfAll))
                .sorted(Comparator.comparingLong(Placed::bytes).reversed())
                .toList();
        List<Placed> moves = new ArrayList<>();
        for (Placed share : large) {
            var placed = new Placed(share.name, share.bytes, planned.bestGroupFor(share));
            planned.add(placed);
            if (placed.group != share.group) {
                moves.add(placed);
            }
        }
        return planned.fullest() < WORTHWHILE * present.fullest() ? moves : List.of();
    }

    private int bestGroupFor(Placed share) {
        return Collections.min(
                serversOfGroup.keySet(),
                Comparator.<Integer>comparingDouble(
                                group -> fullnessWith(share, group).getMax())
                        .thenComparingDouble(group -> fullnessWith(share, group).getSum())
                        .thenComparingLong(group -> bytesOfGroup.getOrDefault(group, 0L))
                        .thenComparing(group -> group != share.group));
    }

    /** Returns how full the group's servers would be with the share. */
    private DoubleSummaryStatistics fullnessWith(Placed share, int group) {
        return serversOf(group).stream()
                .mapToDouble(server -> fullness.getOrDefault(server, 0.0) + weightOn(server, share))
                .summaryStatistics();
    }

    private void add(Placed share) {
        bytesOfGroup.merge(share.group, share.bytes, Long::sum);
        serversOf(share.group).forEach(server -> fullness.merge(server, weightOn(server, share), Double::sum));
    }

    private List<Integer> serversOf(int group) {
        return serversOfGroup.getOrDefault(group, List.of());
    }

    private double weightOn(int server, Placed share) {
        return share.bytes * fullnessPerByte.getOrDefault(server, 0.0);
    }

    private double fullest() {
        return fullness.values().stream().max(Double::compare).orElse(0.0);
    }
}
