package dev.hawser.server.store.history;

import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.ToHistory;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a time of day in a group's history. Clocks can go back, and a commit across groups is recorded only with its decision. So commits that were stamped by then may follow some that were stamped
 * later. It finds both the last of the former and the first of the latter.
 *
 * <p>The commits that a recovery has lost count as lying at its gap. So a reader that wants all up to a moment among them meets that gap.
 */
record TimeSearch(GroupHistory history, ToHistory.FindTime find, Catalog catalog) {
    /** Takes whether the holes before the last run may yet be filled, and the answer for a moment that is not in the history. */
    ToHistory answer(boolean mayBeMended, ToHistory lacking) throws IOException {
        List<GroupHistory.Run> runs = history.runs();
        int last = runs.size() - 1;
        if (last >= 0 && runs.get(last).settled() < find.present()) {
            return reaching(0, null);
        }
        for (int next = last; next >= 0 && (next == last || !mayBeMended); next--) {
            GroupHistory.Run run = runs.get(next);
            Summary laterBatch = firstLaterBatch(run.segments());
            if (laterBatch == null && next < last) {
                break;
            }
            long before = timeBefore(laterBatch, run);
            long time = withAllStampedByThen(before, run);
            if (before > 0 && next < last && laterBatch != null && followsLoss(laterBatch, run, runs.get(next + 1))) {
                HistoryPosition lastSure = HistoryPosition.after(before);
                return reaching(
                        runs.get(next + 1).startTime(),
                        Objects.requireNonNullElse(firstLaterCommit(run.segments()), lastSure)
                                .min(lastSure));
            } else if (time > 0) {
                // If the run begins after the moment, so may commits that are gone.
                return reaching(time, before == 0 ? HistoryPosition.START : firstLaterCommit(run.segments()));
            }
        }
        return mayBeMended ? reaching(0, null) : lacking;
    }

    /** Tells whether the batch is the leap of the recovery that has left the gap between two runs. */
    private boolean followsLoss(Summary batch, GroupHistory.Run run, GroupHistory.Run next) {
        return batch.hasLeap()
                && run.settled() - batch.endTime() < Lineage.LEAP_MICROS
                && catalog.lineage().marksLoss(run.settled(), next.startTime());
    }

    /** Returns how far the group had come before its first later batch, if it has one, or 0 if that lies before the run. */
    private long timeBefore(@Nullable Summary laterInFiles, GroupHistory.Run run) {
        if (laterInFiles == null && !run.segments().isEmpty()) {
            // Only idle batches follow the files.
            return Math.max(
                    1, run.segments().get(run.segments().size() - 1).summary().endTime());
        }
        Summary later = laterInFiles == null ? history.idleBatches() : laterInFiles;
        boolean isRetained = later != null
                && (later.after() > run.after() || run.startTime() == 0 || spans(later, find.timeOfDayMicros()));
        return isRetained ? Math.max(1, Objects.requireNonNull(later).startTime()) : 0;
    }

    /** Of a run's start only the cluster time is known, which tells how long the first block has lasted, unless a recovery has made it leap. */
    private static boolean spans(Summary first, long timeOfDayMicros) {
        return first.timeOfDayMicros() - timeOfDayMicros < (first.hasLeap() ? 0 : first.endTime() - first.startTime());
    }

    private @Nullable Summary firstLaterBatch(List<Segment> segments) throws IOException {
        Predicate<Summary> isLater = summary -> isLater(summary.timeOfDayMicros());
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

    private @Nullable HistoryPosition firstLaterCommit(List<Segment> segments) throws IOException {
        HistoryPosition found = furthest(segments, false, HistoryPosition.END, times -> isLater(times.latestMicros()));
        return found.equals(HistoryPosition.END) ? null : found;
    }

    /** Raises a time to that of the run's last commit with a stamp up to the moment. */
    private long withAllStampedByThen(long time, GroupHistory.Run run) throws IOException {
        HistoryPosition bound = HistoryPosition.after(Math.max(time, run.startTime()));
        HistoryPosition found = furthest(run.segments(), true, bound, times -> !isLater(times.earliestMicros()));
        return found.equals(bound) ? time : found.time();
    }

    private boolean isLater(long timeOfDayMicros) {
        return timeOfDayMicros > find.timeOfDayMicros();
    }

    /** Returns the highest or the lowest position among a bound and the records whose stamps are wanted. It reads only where one can be. */
    private static HistoryPosition furthest(
            List<Segment> segments, boolean highest, HistoryPosition bound, Predicate<TimesOfDay> isWanted)
            throws IOException {
        Comparator<HistoryPosition> order = highest ? Comparator.naturalOrder() : Comparator.reverseOrder();
        Function<Summary, HistoryPosition> reach = highest ? Summary::highest : Summary::lowest;
        HistoryPosition found = bound;
        for (int index : indexes(segments, highest)) {
            Segment segment = segments.get(index);
            boolean mayHave =
                    isWanted.test(timesOf(segments, index)) && order.compare(reach.apply(segment.summary()), found) > 0;
            List<Segment.Extent> extents = mayHave ? segment.extents() : List.of();
            for (int place : indexes(extents, highest)) {
                Segment.Extent extent = extents.get(place);
                if (isWanted.test(extent.times()) && order.compare(reach.apply(extent.summary()), found) > 0) {
                    found = segment.records(extent).stream()
                            .filter(record -> isWanted.test(TimesOfDay.of(record)))
                            .map(HistoryRecord::position)
                            .reduce(found, BinaryOperator.maxBy(order));
                }
            }
        }
        return found;
    }

    private static int[] indexes(List<?> list, boolean backwards) {
        return IntStream.range(0, list.size())
                .map(step -> backwards ? list.size() - 1 - step : step)
                .toArray();
    }

    /** To read all files of an earlier format would take minutes. So one is taken to lie between its last stamp and that of the one before. */
    private static TimesOfDay timesOf(List<Segment> segments, int index) {
        long own = segments.get(index).summary().timeOfDayMicros();
        long before =
                index == 0 ? Long.MIN_VALUE : segments.get(index - 1).summary().timeOfDayMicros();
        return Objects.requireNonNullElse(
                segments.get(index).times(), new TimesOfDay(Math.min(own, before), Math.max(own, before)));
    }

    private ToHistory reaching(long time, @Nullable HistoryPosition firstLater) {
        return new ToHistory.Page(
                find.request(),
                0,
                history.endTime(),
                HistoryPage.empty(HistoryPosition.after(time)),
                firstLater == null ? List.of() : List.of(firstLater));
    }
}
