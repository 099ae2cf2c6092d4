package dev.hawser.server.placement;

import dev.hawser.server.peers.Load;
import java.util.ArrayList;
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

    private static Traffic between(List<List<Load>> reportsByGroup, int from, int to) {
        List<Load> reports = reportsByGroup.stream()
                .flatMap(ofGroup -> ofGroup.stream().limit(to).skip(from))
                .toList();
        return new Traffic(reports, to - from);
    }
}
