package dev.hawser.cli.backup;

import dev.hawser.FeedCommit;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.feed.StoredCommits;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.directory.NamePatterns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the commits to the shares of a pattern from a continuous backup, with no cluster. It ends where a restore would, and leaves none out
 * in silence. A reader returns false to stop.
 *
 * @param isForAnOperator if not, it leaves out the shares that were discarded, and fails at a commit of one that is still closed, as a gateway does
 */
public record BackedUpHistory(Path path, String pattern, boolean isForAnOperator) {
    /** Reads what follows one of the cluster's positions, or without one all. */
    public void readAfter(@Nullable String position, Predicate<FeedCommit> reader) {
        try {
            BackupFolder folder = open();
            Manifest first = folder.manifest(folder.bases().first());
            HistoryPosition after = position == null
                    ? HistoryPosition.after(first.time())
                    : StoredCommits.parse(first.history(), position);
            int base = position == null
                    ? folder.bases().first()
                    : lastBase(folder, manifest -> manifest.time() <= after.wholeTime());
            read(folder, base, after, increment -> false, commit -> false, reader);
        } catch (IOException failure) {
            throw unreadable(failure);
        }
    }

    /** Reads the commits of a span. Times of day go by the commits' stamps. */
    public void readSpan(@Nullable TimeOption since, @Nullable TimeOption until, Predicate<FeedCommit> reader) {
        try {
            BackupFolder folder = open();
            int base = since == null
                    ? folder.bases().first()
                    : lastBase(folder, manifest -> isBy(since, manifest.time(), manifest.takenAt()));
            if (since == null && until != null) {
                // This fails if the span ends before the folder begins.
                var unused = lastBase(folder, manifest -> isBy(until, manifest.time(), manifest.takenAt()));
            }
            read(
                    folder,
                    base,
                    HistoryPosition.after(folder.manifest(base).time()),
                    increment -> until != null && reaches(increment, until),
                    commit -> (since != null && isBy(since, commit.time(), commit.timeOfDay()))
                            || (until != null && !isBy(until, commit.time(), commit.timeOfDay())),
                    reader);
        } catch (IOException failure) {
            throw unreadable(failure);
        }
    }

    private static boolean isBy(TimeOption moment, long time, Instant timeOfDay) {
        Instant limit = moment.timeOfDay();
        return limit == null ? time <= moment.clusterTime() : !timeOfDay.isAfter(limit);
    }

    private static boolean reaches(Increment increment, TimeOption moment) {
        Instant limit = moment.timeOfDay();
        return limit == null
                ? increment.through().wholeTime() >= moment.clusterTime()
                : !Instant.EPOCH
                        .plus(increment.wholeAtMicros(), ChronoUnit.MICROS)
                        .isBefore(limit);
    }

    private void read(
            BackupFolder folder,
            int base,
            HistoryPosition after,
            Predicate<Increment> isLast,
            Predicate<FeedCommit> isSkipped,
            Predicate<FeedCommit> reader)
            throws IOException {
        Manifest manifest = folder.manifest(base);
        var unopened = new UnopenedShares(manifest, folder.base(base));
        HistoryPosition surveyed = folder.readOn(base, next -> {
                    unopened.take(next);
                    return true;
                })
                .position();
        Map<Long, String> closedByTime = new HashMap<>();
        unopened.stillClosed().forEach((name, times) -> {
            if (!isForAnOperator && NamePatterns.matches(pattern, name)) {
                times.forEach(time -> closedByTime.put(time, name));
            }
        });
        var commits = new StoredCommits(
                manifest.history(),
                manifest.time(),
                after,
                share -> NamePatterns.matches(pattern, share.name())
                        && (isForAnOperator || !unopened.isDiscarded(share.id())));
        var isOver = new AtomicBoolean();
        BackupFolder.End end = folder.readOn(base, next -> {
            if (next.increment().through().isAfter(surveyed)) {
                // The backup has gone on since the first reading.
                requireAgreement(commits);
                isOver.set(true);
                return false;
            }
            List<FeedCommit> whole = commits.take(next.increment());
            if (commits.wholeTime() >= after.time()) {
                requireAgreement(commits);
            }
            isOver.set(!whole.stream()
                            .filter(isSkipped.negate())
                            .allMatch(commit -> reader.test(requireOpen(commit, closedByTime)))
                    || isLast.test(next.increment()));
            return !isOver.get();
        });
        if (isOver.get()) {
            return;
        }
        Integer afterGap = end.nextBase();
        if (afterGap != null || end.fault() != null) {
            throw new IllegalStateException("%s lacks the commits after cluster time %d%s.%s"
                    .formatted(
                            path,
                            commits.wholeTime(),
                            end.fault() == null ? "" : ", because " + end.fault(),
                            afterGap == null
                                    ? ""
                                    : " To accept the gap, go on after " + startOf(folder, afterGap) + "."));
        }
        requireAgreement(commits);
    }

    private FeedCommit requireOpen(FeedCommit commit, Map<Long, String> closedByTime) {
        String share = closedByTime.get(commit.time());
        if (share != null) {
            throw new IllegalStateException(
                    ("The share '%s' is still closed at the end of %s, and may yet be discarded. Go on once it is open or gone."
                                    + " After the loss of a site, finish or reopen it in the new cluster, and add --as-operator here.")
                            .formatted(share, path));
        }
        return commit;
    }

    private void requireAgreement(StoredCommits commits) {
        if (!commits.agreesWithStart()) {
            throw new IllegalStateException(
                    ("The position follows a commit that %s lacks, so its consumer has handled commits that a restore does not bring back."
                                    + " Undo those after cluster time %d, or copy the shares afresh.")
                            .formatted(path, commits.lastTimeBeforeStart()));
        }
    }

    private int lastBase(BackupFolder folder, Predicate<Manifest> isEarlyEnough) throws IOException {
        for (int base : folder.bases().descendingSet()) {
            if (isEarlyEnough.test(folder.manifest(base))) {
                return base;
            }
        }
        throw new IllegalStateException("%s does not reach back so far. It begins after %s."
                .formatted(path, startOf(folder, folder.bases().first())));
    }

    private static String startOf(BackupFolder folder, int base) throws IOException {
        Manifest manifest = folder.manifest(base);
        return "position %s, at %s"
                .formatted(StoredCommits.positionAfter(manifest.history(), manifest.time()), manifest.takenAt());
    }

    private BackupFolder open() throws IOException {
        var folder = new BackupFolder(path);
        if (!Files.isDirectory(path) || folder.bases().isEmpty()) {
            throw new IllegalArgumentException(
                    path + " holds no continuous backup. 'hawser backup --follow' makes one.");
        }
        return folder;
    }

    private IllegalStateException unreadable(IOException failure) {
        return new IllegalStateException("Cannot read " + path + ": " + failure.getMessage(), failure);
    }
}
