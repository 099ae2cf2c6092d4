package dev.hawser.server.store.history;

import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.ToHistory;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the last time that a group had used when it first applied a batch with a later time of day than the one asked for. */
final class TimeSearch {
    private TimeSearch() {}

    static ToHistory answer(ToHistory.FindTime find, GroupHistory history, boolean mayBeMended, ToHistory refusal)
            throws IOException {
        List<GroupHistory.Run> runs = history.runs();
        ToHistory undecided = reaching(0, find, history);
        ToHistory lacking = mayBeMended ? undecided : refusal;
        if (runs.isEmpty()) {
            return lacking;
        }
        GroupHistory.Run run = runs.get(runs.size() - 1);
        Summary later = firstLater(run.segments(), find.timeOfDayMicros());
        if (later == null && run.settled() < find.present()) {
            return undecided;
        } else if (later == null && !run.segments().isEmpty()) {
            // Only idle batches follow the files.
            return reaching(
                    Math.max(
                            1,
                            run.segments()
                                    .get(run.segments().size() - 1)
                                    .summary()
                                    .endTime()),
                    find,
                    history);
        }
        later = later == null ? history.idleBatches() : later;
        boolean isRetained = later != null
                && (later.after() > run.after() || run.startTime() == 0 || spans(later, find.timeOfDayMicros()));
        return isRetained ? reaching(Math.max(1, Objects.requireNonNull(later).startTime()), find, history) : lacking;
    }

    /** Of a run's start only the cluster time is known, which tells how long the first block has lasted, unless a recovery has made it leap. */
    private static boolean spans(Summary first, long timeOfDayMicros) {
        long lastedMicros = first.endTime() - first.startTime();
        return first.timeOfDayMicros() - timeOfDayMicros < (lastedMicros < Lineage.LEAP_MICROS ? lastedMicros : 0);
    }

    private static @Nullable Summary firstLater(List<Segment> segments, long timeOfDayMicros) throws IOException {
        Predicate<Summary> isLater = summary -> summary.timeOfDayMicros() > timeOfDayMicros;
        for (Segment segment : segments) {
            for (Segment.Extent extent :
                    isLater.test(segment.summary()) ? segment.extents() : List.<Segment.Extent>of()) {
                if (isLater.test(extent.summary())) {
                    return segment.read(extent).stream()
                            .map(Block::summary)
                            .filter(isLater)
                            .findFirst()
                            .orElseThrow();
                }
            }
        }
        return null;
    }

    private static ToHistory reaching(long time, ToHistory.FindTime find, GroupHistory history) {
        return new ToHistory.Page(
                find.request(), 0, history.endTime(), HistoryPage.empty(HistoryPosition.after(time)), List.of());
    }
}
