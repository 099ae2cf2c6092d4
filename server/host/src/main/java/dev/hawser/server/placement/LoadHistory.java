package dev.hawser.server.placement;

import dev.hawser.server.peers.Load;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Keeps the leaders' latest reports, and knows which shares are hot. */
final class LoadHistory {
    /** A share is hot once so many reports in a row have said so, and a group is unheard once it has missed as many. */
    private static final int IN_A_ROW = 3;

    /** A share stays hot for so many periods, so that one which is hot now and then keeps its room. */
    private static final int COOLING_PERIODS = 4 * Demand.REPORTS;

    private static final class Group {
        final Deque<Load> newestFirst = new ArrayDeque<>();
        long heardAtMicros;
    }

    private final long periodMicros;
    private final Map<Integer, Group> groups = new TreeMap<>();
    private final Map<Integer, Long> coldAtMicrosByShare = new TreeMap<>();

    LoadHistory(long periodMicros) {
        this.periodMicros = periodMicros;
    }

    void add(Load report, long nowMicros) {
        Group group = groups.computeIfAbsent(report.group(), unused -> new Group());
        if (nowMicros - group.heardAtMicros > Demand.REPORTS * periodMicros) {
            group.newestFirst.clear();
        }
        group.heardAtMicros = nowMicros;
        group.newestFirst.addFirst(report);
        if (group.newestFirst.size() > Demand.REPORTS) {
            group.newestFirst.removeLast();
        }
        coldAtMicrosByShare.values().removeIf(coldAtMicros -> coldAtMicros <= nowMicros);
        for (int share : report.hotShares()) {
            long times = group.newestFirst.stream()
                    .takeWhile(load -> load.hotShares().contains(share))
                    .count();
            if (times >= IN_A_ROW || coldAtMicrosByShare.containsKey(share)) {
                coldAtMicrosByShare.put(share, nowMicros + COOLING_PERIODS * periodMicros);
            }
        }
    }

    private boolean isHeard(int number, long nowMicros) {
        Group group = groups.get(number);
        return group != null && nowMicros - group.heardAtMicros <= IN_A_ROW * periodMicros;
    }

    /** Tells whether every group is heard, and has been for a while. A group that is newer than that refuses ids that may be in use. */
    boolean areAllKnown(int groupCount, long nowMicros) {
        return IntStream.rangeClosed(1, groupCount).allMatch(number -> {
            Group group = groups.get(number);
            return group != null && isHeard(number, nowMicros) && group.newestFirst.size() >= Demand.THIRD;
        });
    }

    /** Returns what the group last reported, or 0 if it is unheard. */
    long operationsPerSecond(int number, long nowMicros) {
        Group group = groups.get(number);
        return group != null && isHeard(number, nowMicros)
                ? group.newestFirst.element().operationsPerSecond()
                : 0;
    }

    Set<Integer> hotShares() {
        return new TreeSet<>(coldAtMicrosByShare.keySet());
    }

    /** Takes the reports as they are now. Adding them up takes a while, and may be done on any loop. */
    Supplier<Demand> demand() {
        List<List<Load>> reports = groups.values().stream()
                .map(group -> List.copyOf(group.newestFirst))
                .toList();
        Set<Integer> hot = hotShares();
        return () -> Demand.of(reports, hot);
    }
}
