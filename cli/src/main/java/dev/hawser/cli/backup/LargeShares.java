package dev.hawser.cli.backup;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Plans where the few really large shares of a backup go, and if need be runs of small ones, by the bytes that each server will then hold. */
final class LargeShares {
    /** A share is large if it has this many bytes, and a hundredth of the backup's. So there are at most a hundred. */
    static final long LEAST_BYTES = 1 << 20;

    private static final int MOST_SHARES = 100;

    /** Nothing is moved unless that leaves the fullest server with less than this part of what it would have had, or that would be nearly full. */
    private static final double WORTHWHILE = 0.98;

    /** Small shares may be many thousands, so they are moved only for a greater gain, unless a heap would be nearly full. */
    private static final double WORTHWHILE_FOR_SMALL = 0.9;

    /** How often a server counts an object, as docs/limits.md says under "A full heap". */
    private static final double COPIES = 1.5;

    private static final double COPIES_WITH_GATEWAY = 2.5;

    /** A share of the backup, and the group that has it or is to have it. */
    record Placed(String name, long bytes, int group) {}

    private final List<Integer> groups;
    private final int serverCount;

    /** For each of the groups, how much fuller one of its bytes makes each server. */
    private final double[][] fullnessPerByte;

    private LargeShares(ClusterStatus cluster) {
        // A server that is down has not said what heap it has.
        long leastHeap = cluster.servers().stream()
                .filter(server -> server.up() && server.roles().contains("store"))
                .mapToLong(ServerStatus::heapBytes)
                .min()
                .orElse(1);
        List<GroupStatus> ofShares =
                cluster.groups().stream().filter(group -> group.group() > 0).toList();
        groups = ofShares.stream().map(GroupStatus::group).toList();
        serverCount = cluster.servers().size();
        fullnessPerByte = ofShares.stream()
                .map(group -> cluster.servers().stream()
                        .mapToDouble(server -> group.wanted().contains(server.id()) ? weightOn(server, leastHeap) : 0)
                        .toArray())
                .toArray(double[][]::new);
    }

    private static double weightOn(ServerStatus server, long leastHeap) {
        double copies = server.roles().contains("gateway") ? COPIES_WITH_GATEWAY : COPIES;
        return copies / (server.up() ? server.heapBytes() : leastHeap);
    }

    private static boolean isLarge(long bytes, long bytesOfAll) {
        return bytes >= Math.max(LEAST_BYTES, bytesOfAll / MOST_SHARES);
    }

    /**
     * Returns the shares that should be moved, each with its new group. The plan does not depend on where the large shares are now, so a second
     * run of the restore works towards the same places as the first.
     */
    static List<Placed> moves(ClusterStatus cluster, List<Placed> shares) {
        return new LargeShares(cluster).movesOf(shares);
    }

    private List<Placed> movesOf(List<Placed> shares) {
        long bytesOfAll = bytesOf(shares);
        List<List<Placed>> units = shares.stream()
                .filter(share -> isLarge(share.bytes, bytesOfAll))
                .map(List::of)
                .collect(Collectors.toCollection(ArrayList::new));
        List<Placed> small = shares.stream()
                .filter(share -> !isLarge(share.bytes, bytesOfAll))
                .toList();
        List<Placed> planned = plan(units, small);
        if (bytesOf(small) >= LEAST_BYTES) {
            units.addAll(runsOf(small, bytesOfAll));
            List<Placed> finer = plan(units, List.of());
            planned = isBetter(finer, planned, WORTHWHILE_FOR_SMALL) ? finer : planned;
        }
        Set<Placed> inPlace = Set.copyOf(shares);
        return isBetter(planned, shares, WORTHWHILE)
                ? planned.stream().filter(share -> !inPlace.contains(share)).toList()
                : List.of();
    }

    /** Where a heap would be nearly full, any gain may decide whether the backup fits. */
    private boolean isBetter(List<Placed> plan, List<Placed> other, double worthwhile) {
        boolean isTight = 100 * fullest(other) >= Heap.WARN_PERCENT;
        return fullest(plan) < (isTight ? 1 : worthwhile) * fullest(other);
    }

    /** Joins neighbours until they are large together. */
    private static List<List<Placed>> runsOf(List<Placed> small, long bytesOfAll) {
        List<List<Placed>> runs = new ArrayList<>();
        long bytes = 0;
        for (int from = 0, to = 1; to <= small.size(); to++) {
            bytes += small.get(to - 1).bytes;
            if (isLarge(bytes, bytesOfAll) || to == small.size()) {
                runs.add(small.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
        return runs;
    }

    /** Returns all the shares, with those of each unit in the group that is best for it. */
    private List<Placed> plan(List<List<Placed>> units, List<Placed> staying) {
        List<Placed> planned = new ArrayList<>(staying);
        if (units.isEmpty()) {
            return planned;
        }
        List<List<Placed>> bySize = units.stream()
                .sorted(Comparator.comparingLong(LargeShares::bytesOf).reversed())
                .toList();
        int[] plan = Packing.plan(
                bySize.stream().mapToLong(LargeShares::bytesOf).toArray(), fullnessPerByte, fullness(staying));
        for (int i = 0; i < plan.length; i++) {
            int group = groups.get(plan[i]);
            bySize.get(i).forEach(share -> planned.add(new Placed(share.name, share.bytes, group)));
        }
        return planned;
    }

    private static long bytesOf(List<Placed> shares) {
        return shares.stream().mapToLong(Placed::bytes).sum();
    }

    private double[] fullness(List<Placed> shares) {
        Map<Integer, Long> bytesOfGroup =
                shares.stream().collect(Collectors.groupingBy(Placed::group, Collectors.summingLong(Placed::bytes)));
        double[] fullness = new double[serverCount];
        for (int group = 0; group < groups.size(); group++) {
            long bytes = bytesOfGroup.getOrDefault(groups.get(group), 0L);
            for (int server = 0; server < serverCount; server++) {
                fullness[server] += bytes * fullnessPerByte[group][server];
            }
        }
        return fullness;
    }

    private double fullest(List<Placed> shares) {
        return Arrays.stream(fullness(shares)).max().orElse(0);
    }
}
