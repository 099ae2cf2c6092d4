package dev.hawser.server.store.history;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.ToHistory.Holdings;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Finds out which consumers have missed commits, and so hold no history back. Any one store may have the last copy, so that takes the word of
 * them all, and the verdict stands while one is silent. They are asked twice, since a copy can pass to a store that has already answered.
 */
final class KnownLoss {
    private final HoldingsPoll poll;
    private final Loop loop;
    private long roundSinceMicros = Long.MIN_VALUE;
    private long byLastRound;
    private long lostBefore;

    KnownLoss(HoldingsPoll poll, Loop loop) {
        this.poll = poll;
        this.loop = loop;
    }

    /** Takes in the latest answers, and returns a time such that a reader from before it is sure to miss commits. */
    long update(Layout layout, Lineage lineage) {
        Map<Integer, Holdings> answers = poll.since(roundSinceMicros);
        if (layout.members().stream()
                .allMatch(server -> !server.member().store() || answers.containsKey(server.id()))) {
            long byThisRound = lostBefore(layout, lineage, group -> HistorySources.holdersOf(group, layout), answers);
            lostBefore = Math.min(byLastRound, byThisRound);
            byLastRound = byThisRound;
            roundSinceMicros = loop.nowMicros();
        }
        return lostBefore;
    }

    private static long lostBefore(
            Layout layout, Lineage lineage, IntFunction<List<Integer>> holdersOf, Map<Integer, Holdings> answers) {
        return IntStream.rangeClosed(1, layout.highestGroup())
                .mapToLong(group -> HoldingsPoll.coverageOf(group, holdersOf.apply(group), answers)
                        .lostBefore(lineage))
                .max()
                .orElse(0);
    }
}
