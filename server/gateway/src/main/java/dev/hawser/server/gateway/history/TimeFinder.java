package dev.hawser.server.gateway.history;

import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.peers.ToHistory;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Turns a time of day into the highest time that any group had used by then. So that time has every commit that was stamped by then. */
record TimeFinder(
        Exchange exchange, Layout layout, Provenance provenance, ToGateway.FindTime find, Answer<ToProcess> answer) {

    /** Answers for the earliest time of day, by which clients ask where the history starts. */
    void findStart() {
        new Starts(exchange, layout).ofHistory(answer.after(retained -> {
            long start = Math.max(retained, provenance.pastStart());
            answer.accept(
                    start == 0
                            ? new ToProcess.TimeFound(find.request(), 1)
                            : new ToProcess.NotRetained(find.request(), start));
        }));
    }

    /** Takes the time that each group has just logged, or the highest of all for one that is retired. */
    void findMoment(IntToLongFunction present) {
        Exchange.<GroupRead.Result>askEach(
                IntStream.rangeClosed(1, layout.highestGroup()).boxed().toList(),
                (group, result) -> GroupRead.time(
                        exchange,
                        group,
                        layout,
                        request -> new ToHistory.FindTime(
                                exchange.routes.lane(),
                                request,
                                group,
                                find.timeOfDayMicros(),
                                present.applyAsLong(group)),
                        result),
                answer.after(this::conclude));
    }

    private void conclude(List<GroupRead.Result> results) {
        long time = 0;
        long laterAfter = Long.MAX_VALUE;
        long wholeAfter = 0;
        for (GroupRead.Result result : results) {
            ToHistory.Page page = result.page();
            if (page == null) {
                wholeAfter = Math.max(wholeAfter, result.coverage().wholeAfter());
            } else {
                time = Math.max(time, page.page().through().time());
                laterAfter =
                        page.trail().stream().map(HistoryPosition::wholeTime).reduce(laterAfter, Math::min);
            }
        }
        long start = Math.max(wholeAfter, provenance.pastStart());
        if (laterAfter < start) {
            // A commit before the start was stamped later. Only a clock that went back can have found a time after it.
            answer.accept(new ToProcess.NotRetained(find.request(), start));
        } else if (time >= start) {
            // The stores know only where a log ended, and a group may have gone on after its loss.
            long end = exchange.catalog.lineage().pastKnownLosses(time);
            answer.accept(new ToProcess.TimeFound(find.request(), end, Math.min(time, laterAfter)));
        } else if (time >= Math.max(wholeAfter, 2) && provenance.restoredAt() > 0) {
            findInQuietAfter(time);
        } else {
            // A group that lacks the moment had not passed the start of its history then.
            answer.accept(new ToProcess.NotRetained(find.request(), start));
        }
    }

    /** The stores answer with the start of a quiet spell. That may be a restore's last commit, and then the moment has all of the restore. */
    private void findInQuietAfter(long time) {
        long start = provenance.pastStart();
        Pages.read(
                exchange,
                layout,
                new ToGateway.ReadFeed(0, "*", HistoryPosition.after(time), 1),
                answer.after(reply -> {
                    HistoryPage page = reply instanceof ToProcess.FeedPage next ? next.page() : null;
                    if (page == null
                            || HistoryRecord.readAll(page.records()).stream()
                                    .anyMatch(record -> record.position().time() <= start)) {
                        answer.accept(new ToProcess.NotRetained(find.request(), start));
                    } else if (page.through().covers(start)) {
                        answer.accept(new ToProcess.TimeFound(find.request(), start));
                    } else {
                        findInQuietAfter(page.through().wholeTime());
                    }
                }));
    }
}
