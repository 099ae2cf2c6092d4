package dev.hawser.server.placement;

import dev.hawser.server.peers.Load;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * What the cluster has lately been asked to do.
 *
 * <p>A step is planned from the whole time, and taken only if it would also have helped in each third of it. That tells a lasting
 * unevenness from a burst, and from the luck of the samples.
 *
 * @param thirds the newest first
 * @param isComplete whether the reports go back as far as they should
 */
record Demand(Traffic whole, List<Traffic> thirds, Set<Integer> hotShares, boolean isComplete) {
    /** How many of each group's reports count. */
    static final int REPORTS = 15;

    static final int THIRD = REPORTS / 3;

    /** Adds up the reports of each group, which come newest first. A group with fewer than the others was not there yet. */
    static Demand of(List<List<Load>> reportsByGroup, Set<Integer> hotShares) {
        int periods = reportsByGroup.stream().mapToInt(List::size).max().orElse(0);
        List<Traffic> thirds = new ArrayList<>();
        for (int from = 0; from < REPORTS; from += THIRD) {
            thirds.add(between(reportsByGroup, from, Math.min(periods, from + THIRD)));
        }
        return new Demand(between(reportsByGroup, 0, periods), thirds, hotShares, periods == REPORTS);
    }

    /**
     * Tells whether the load has lasted, apart from the hot shares'. One that is still rising would make leaders seem to have time to spare.
     * And one that passes from share to share, as when data is loaded, has left a share by the time that it could be moved.
     */
    boolean isSteady(double steadiness) {
        double[] sums = new double[thirds.size()];
        double lasting = 0;
        for (Traffic.Node node : whole.nodes()) {
            if (!hotShares.contains(node.share)) {
                double least = Double.POSITIVE_INFINITY;
                for (int i = 0; i < sums.length; i++) {
                    sums[i] += thirds.get(i).of(node.share).cost;
                    least = Math.min(least, thirds.get(i).of(node.share).cost);
                }
                lasting += least;
            }
        }
        Arrays.sort(sums);
        // A share's few samples vary far more than the sum does, so less is asked of those.
        return isComplete && Math.min(sums[0], 2 * lasting) >= steadiness * sums[sums.length - 1];
    }

    private static Traffic between(List<List<Load>> reportsByGroup, int from, int to) {
        List<Load> reports = reportsByGroup.stream()
                .flatMap(ofGroup -> ofGroup.stream().limit(to).skip(from))
                .toList();
        return new Traffic(reports, to - from);
    }
}
