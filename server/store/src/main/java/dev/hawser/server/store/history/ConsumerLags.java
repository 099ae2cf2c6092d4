package dev.hawser.server.store.history;

import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.peers.ToHistory.Holdings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;

/** Tells how near the consumers are to missing commits, in whichever group that is nearest. */
final class ConsumerLags {
    private record Group(int number, List<Holdings> holders) {}

    private final List<Group> groups = new ArrayList<>();
    private final long lostBefore;

    ConsumerLags(
            int highestGroup, IntFunction<List<Integer>> holdersOf, Map<Integer, Holdings> answers, long lostBefore) {
        this.lostBefore = lostBefore;
        for (int group = 1; group <= highestGroup; group++) {
            List<Integer> holders = holdersOf.apply(group);
            groups.add(new Group(
                    group,
                    holders.stream().map(answers::get).filter(Objects::nonNull).toList()));
        }
    }

    /** See {@link HistoryReport.ConsumerLag#retentionUsed}. */
    double retentionUsed(HistoryPosition position) {
        return position.covers(lostBefore)
                ? groups.stream()
                                .mapToLong(group -> percentUsed(group, position))
                                .max()
                                .orElse(0)
                        / 100.0
                : 1;
    }

    /** A store that lacks what follows the position has used little, and is of no help. */
    private static long percentUsed(Group group, HistoryPosition position) {
        return group.holders.stream()
                .filter(store -> position.covers(store.of(group.number).wholeAfter()))
                .mapToLong(store -> percentUsed(store, position))
                .min()
                .orElseGet(() -> group.holders.stream()
                        .mapToLong(store -> percentUsed(store, position))
                        .max()
                        .orElse(0));
    }

    private static long percentUsed(Holdings store, HistoryPosition position) {
        return store.marks().stream().takeWhile(time -> !position.covers(time)).count();
    }

    /** See {@link Holdings#unreadAfter}. */
    long unreadAfter(List<ConsumerEntry> consumers) {
        return consumers.stream()
                .map(ConsumerEntry::position)
                .filter(position -> position.covers(lostBefore))
                .mapToLong(HistoryPosition::wholeTime)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
