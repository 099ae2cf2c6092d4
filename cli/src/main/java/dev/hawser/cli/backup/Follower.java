package dev.hawser.cli.backup;

import dev.hawser.ConnectionState;
import dev.hawser.Feed;
import dev.hawser.Hawser;
import dev.hawser.NotRetainedException;
import dev.hawser.UnavailableException;
import dev.hawser.cli.common.Futures;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.IncrementReader;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.history.HistoryPosition;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a continuous backup up to date. It copies the cluster only for its first base, or if it has been away for longer than the history
 * lasts. Later bases, which keep restores short, are made from the folder itself on a second thread.
 */
final class Follower {
    private static final Duration REST = Duration.ofMillis(200);
    private static final Duration SYNC_EVERY = Duration.ofMillis(200);
    private static final Duration ACKNOWLEDGE_EVERY = Duration.ofSeconds(1);
    private static final long LOG_BYTES = 256 << 20;

    /** Bases then take a ninth of the folder. */
    private static final int LOG_BYTES_PER_BASE_BYTE = 8;

    private final HawserClient hawser;
    private final BackupFolder folder;
    private final @Nullable Duration keep;
    private final Duration patience;
    private final Consumer<String> report;
    private final ExecutorService merger = Executors.newSingleThreadExecutor();
    private CompletableFuture<Void> merging = CompletableFuture.completedFuture(null);
    private boolean hasGap;

    Follower(Hawser hawser, Path folder, @Nullable Duration keep, Duration patience, Consumer<String> report) {
        this.hawser = (HawserClient) hawser;
        this.folder = new BackupFolder(folder);
        this.keep = keep;
        this.patience = patience;
        this.report = report;
    }

    /** Goes on through outages, until the thread is interrupted or the cluster or the disk refuses. */
    void run() throws IOException {
        Files.createDirectories(folder.path());
        try (FileChannel lock =
                FileChannel.open(folder.path().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new IllegalStateException(
                        "Another 'hawser backup --follow' is writing to " + folder.path() + ".");
            }
            try (DirectoryStream<Path> unfinished =
                    Files.newDirectoryStream(folder.path(), "[0-9]*.{backup,log}.*.partial")) {
                for (Path file : unfinished) {
                    Files.delete(file);
                }
            }
            while (true) {
                followUntilFailure();
            }
        } finally {
            merger.shutdownNow();
        }
    }

    private void followUntilFailure() throws IOException {
        try {
            follow(Futures.await(hawser.feeds().present("*", 0)).history());
        } catch (NotRetainedException lost) {
            report.accept(
                    "The cluster no longer has the commits that follow this backup. The moments until the next base cannot be restored.");
            hasGap = true;
        } catch (UnavailableException outage) {
            if (hawser.state() == ConnectionState.CLOSED
                    || Thread.currentThread().isInterrupted()) {
                throw outage;
            }
            report.accept("Still trying: " + outage.getMessage());
        }
        Futures.await(merging);
        LockSupport.parkNanos(REST.toNanos());
    }

    private void follow(long history) throws IOException {
        int number =
                Stream.concat(folder.bases().stream(), folder.logs().stream()).reduce(0, Math::max) + 1;
        if (!folder.bases().isEmpty() && folder.manifest(folder.bases().last()).history() != history) {
            throw new IllegalStateException(folder.path()
                    + " holds the backup of another cluster. One that was restored needs a new folder too.");
        }
        if (hasGap || folder.bases().isEmpty()) {
            reportBase(Copies.backUp(hawser, folder.base(number), patience));
            hasGap = false;
        }
        int base = folder.bases().last();
        BackupFolder.End end = folder.readLogs(base, increment -> true);
        if (end.fault() != null) {
            report.accept("Reading some of the history again, because " + end.fault() + ".");
        }
        HistoryPosition position = end.position();
        // The cluster needs the consumer only to warn when the backup falls behind.
        String consumer = "backup/"
                + HexFormat.of()
                        .toHexDigits(folder.path().toRealPath().toString().hashCode());
        Feed progress = hawser.feed(consumer, "*", Feed.Start.NOW);
        report.accept("Following the cluster from cluster time %d, as the consumer '%s'."
                .formatted(position.time(), consumer));

        var reader = new IncrementReader(hawser.feeds(), "*", position);
        for (; ; number++) {
            Increment first = Futures.await(reader.next());
            try (RecordWriter log = folder.beginLog(number, history, position)) {
                if (merging.isDone() && position.isEndOfTime()) {
                    mergeIfDue(number, position.time());
                }
                position = fill(log, first, reader, progress);
            }
        }
    }

    /** Returns the position at which the log has become full or old enough to end. */
    private HistoryPosition fill(RecordWriter log, Increment first, IncrementReader reader, Feed progress)
            throws IOException {
        long startNanos = System.nanoTime();
        long syncedNanos = startNanos;
        long acknowledgedNanos = startNanos;
        long bytes = 0;
        long version = 0;
        for (Increment next = first; ; next = Futures.await(reader.next())) {
            boolean listsIndexes = reader.reachedVersion() != version;
            version = reader.reachedVersion();
            bytes += log.write(new LoggedIncrement(
                    next, listsIndexes, listsIndexes ? Copies.indexesIn(hawser) : List.of())::write);
            long nowNanos = System.nanoTime();
            boolean isOver = bytes >= LOG_BYTES
                    || nowNanos - startNanos >= baseInterval().toNanos();
            if (isOver || reader.isCaughtUp() || nowNanos - syncedNanos >= SYNC_EVERY.toNanos()) {
                log.sync();
                // A slow sync must not make the next one due at once.
                syncedNanos = System.nanoTime();
            }
            if (syncedNanos - acknowledgedNanos >= ACKNOWLEDGE_EVERY.toNanos()) {
                progress.seekAfter(next.through().wholeTime());
                var unused = ((FeedReader) progress).acknowledgeAsync(progress.position());
                acknowledgedNanos = nowNanos;
            }
            if (isOver) {
                return next.through();
            } else if (reader.isCaughtUp()) {
                LockSupport.parkNanos(REST.toNanos());
            }
        }
    }

    /** Files go only a base at a time, so bases must come several times within what is kept. */
    private Duration baseInterval() {
        return keep == null ? Duration.ofDays(7) : Collections.min(List.of(keep.dividedBy(4), Duration.ofDays(7)));
    }

    private void mergeIfDue(int number, long time) throws IOException {
        int base = folder.bases().last();
        long logBytes = 0;
        for (int log : folder.logs().subSet(base, number)) {
            logBytes += Files.size(folder.log(log));
        }
        Instant dueAt = folder.manifest(base).takenAt().plus(baseInterval());
        if (logBytes >= Math.max(LOG_BYTES, LOG_BYTES_PER_BASE_BYTE * Files.size(folder.base(base)))
                || (logBytes > 0 && dueAt.isBefore(Instant.now()))) {
            merging = CompletableFuture.runAsync(() -> merge(number, time), merger);
        }
    }

    /** The logs go on if this fails, as they are what cannot be had later. */
    private void merge(int number, long time) {
        try {
            reportBase(RestorePoint.find(folder, new TimeOption(null, time)).writeTo(folder.base(number), "*"));
            if (keep != null) {
                folder.dropBefore(Instant.now().minus(keep));
            }
        } catch (IOException | IllegalStateException failure) {
            report.accept("Cannot write a new base: " + failure.getMessage()
                    + " Run 'hawser restore --check' on the folder.");
        }
    }

    private void reportBase(Manifest manifest) {
        report.accept("Wrote a base of " + BackupCommand.describe(manifest) + ".");
    }
}
