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

/**
 * Finds a time of day in a group's history. Clocks can go back, so commits that were stamped by then may follow some that were stamped
 * later. It finds both the last of the former and the first of the latter.
 */
record TimeSearch(GroupHistory history, ToHistory.FindTime find) {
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
            long time = Math.max(timeBefore(laterBatch, run), lastCommitBy(run.segments()));
            if (time > 0) {
                return reaching(time, firstLaterCommit(run.segments()));
            }
        }
        return mayBeMended ? reaching(0, null) : lacking;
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
        long lastedMicros = first.endTime() - first.startTime();
        return first.timeOfDayMicros() - timeOfDayMicros < (lastedMicros < Lineage.LEAP_MICROS ? lastedMicros : 0);
    }

    private @Nullable Summary firstLaterBatch(List<Segment> segments) throws IOException {
        Predicate<Summary> isLater = summary -> isLater(summary.timeOfDayMicros());
        for (Segment segment : segments) {
            if (isLater.test(segment.summary())) {
                return block(segment, true, extent -> isLater.test(extent.summary()), isLater);
            }
        }
        return null;
    }

    private @Nullable Summary firstLaterCommit(List<Segment> segments) throws IOException {
        return commits(segments, true, times -> isLater(times.latestMicros()));
    }

    /** Returns a time that has all commits with a stamp up to the moment, or 0 if there is none. */
    private long lastCommitBy(List<Segment> segments) throws IOException {
        Summary block = commits(segments, false, times -> !isLater(times.earliestMicros()));
        return block == null ? 0 : block.endTime();
    }

    private boolean isLater(long timeOfDayMicros) {
        return timeOfDayMicros > find.timeOfDayMicros();
    }

    /** Returns the first or the last block of commits whose stamp is wanted. */
    private static @Nullable Summary commits(List<Segment> segments, boolean first, Predicate<TimesOfDay> isWanted)
            throws IOException {
        Summary found = null;
        for (int step = 0; step < segments.size() && found == null; step++) {
            int index = first ? step : segments.size() - 1 - step;
            if (isWanted.test(timesOf(segments, index))) {
                found = block(
                        segments.get(index),
                        first,
                        extent -> isWanted.test(extent.times()),
                        block -> isWanted.test(TimesOfDay.ofBlock(block)));
            }
        }
        return found;
    }

    /** To read all files of an earlier format would take minutes. So one is taken to lie between its last stamp and that of the one before. */
    private static TimesOfDay timesOf(List<Segment> segments, int index) {
        long own = segments.get(index).summary().timeOfDayMicros();
        long before =
                index == 0 ? Long.MIN_VALUE : segments.get(index - 1).summary().timeOfDayMicros();
        return Objects.requireNonNullElse(
                segments.get(index).times(), new TimesOfDay(Math.min(own, before), Math.max(own, before)));
    }

    private static @Nullable Summary block(
            Segment segment, boolean first, Predicate<Segment.Extent> hasOne, Predicate<Summary> isWanted)
            throws IOException {
        Segment.Extent extent = segment.extents().stream()
                .filter(hasOne)
                .reduce((one, next) -> first ? one : next)
                .orElse(null);
        return extent == null
                ? null
                : segment.read(extent).stream()
                        .map(Block::summary)
                        .filter(isWanted)
                        .reduce((one, next) -> first ? one : next)
                        .orElseThrow();
    }

    private ToHistory reaching(long time, @Nullable Summary firstLater) {
        return new ToHistory.Page(
                find.request(),
                0,
                history.endTime(),
                HistoryPage.empty(HistoryPosition.after(time)),
                firstLater == null ? List.of() : List.of(firstLater.lowest()));
    }
}
