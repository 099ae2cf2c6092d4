package dev.hawser.server.gateway.history;

import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.GroupCoverage;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Finds where a reader starts that names no position. */
record Starts(Exchange exchange, Layout layout) {
    /** Finds the start of the history, which may have gaps later on. */
    void ofHistory(Answer<Long> answer) {
        survey(GroupCoverage::knowsStart, answer.after(all -> answer.accept(latest(all, GroupCoverage::start))));
    }

    void ofOldestConsumer(Answer<Long> answer) {
        survey(
                GroupCoverage::knowsWhereWhole,
                answer.after(all -> answer.accept(latest(all, GroupCoverage::wholeAfter))));
    }

    /** Waits until the stores keep new commits, which full ones do only once they have heard of a consumer. It then finds the start of the history. */
    void ofKeptHistory(Answer<Long> answer) {
        survey(
                coverage -> coverage.knowsStart() && !coverage.isBeingDropped(),
                answer.after(all -> answer.accept(latest(all, GroupCoverage::start))));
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
