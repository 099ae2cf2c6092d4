package dev.hawser.server.gateway.history;

import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.GroupCoverage;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds where a reader starts that names no position.
 *
 * <p>Group 1 keeps the consumers. If a recovery has left a gap in its history, a consumer that seems new may be one whose creation was lost
 * there. So while that gap is retained, consumers start before it, and are told of it.
 */
record Starts(Exchange exchange, Layout layout) {
    /** Finds the start of the history, which may have gaps later on. */
    void ofHistory(Answer<Long> answer) {
        survey(GroupCoverage::knowsStart, answer.after(all -> answer.accept(latest(all, GroupCoverage::start))));
    }

    void ofOldestConsumer(Answer<Long> answer) {
        survey(GroupCoverage::knowsWhereWhole, answer.after(all -> {
            OptionalLong loss = lastLossIn(all.get(0));
            answer.accept(
                    loss.isPresent()
                            ? Math.min(loss.getAsLong(), latest(all, GroupCoverage::start))
                            : latest(all, GroupCoverage::wholeAfter));
        }));
    }

    void ofPresentConsumer(long present, Answer<Long> answer) {
        if (exchange.catalog.lineage().leaps().contains(exchange.catalog.outcomesFrom())) {
            GroupRead.coverage(
                    exchange,
                    1,
                    layout,
                    GroupCoverage::knowsWhereWhole,
                    answer.after(first -> answer.accept(lastLossIn(first).orElse(present))));
        } else {
            answer.accept(present);
        }
    }

    /**
     * Waits until the stores keep new commits, which full ones do only once they have heard of a consumer. It then finds the start of the
     * history, or 0 if a consumer must first be told of a recovery's gap.
     */
    void ofKeptHistory(Answer<Long> answer) {
        survey(
                coverage -> coverage.knowsStart() && !coverage.isBeingDropped(),
                answer.after(all ->
                        answer.accept(lastLossIn(all.get(0)).isPresent() ? 0 : latest(all, GroupCoverage::start))));
    }

    /** Returns the time before the last gap that a recovery has left. */
    private OptionalLong lastLossIn(GroupCoverage coverage) {
        Lineage lineage = exchange.catalog.lineage();
        return coverage.gaps().stream()
                .filter(gap -> lineage.hasRecoveryIn(gap.afterTime(), gap.throughTime()))
                .mapToLong(GroupCoverage.Gap::afterTime)
                .max();
    }

    private void survey(Predicate<GroupCoverage> saysEnough, Answer<List<GroupCoverage>> answer) {
        Exchange.<GroupCoverage>askEach(
                IntStream.rangeClosed(1, layout.highestGroup()).boxed().toList(),
                (group, result) -> GroupRead.coverage(exchange, group, layout, saysEnough, result),
                answer);
    }

    private static long latest(List<GroupCoverage> all, ToLongFunction<GroupCoverage> time) {
        return all.stream().mapToLong(time).max().orElseThrow();
    }
}
