package dev.hawser.cli.backup;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.NotRetainedException;
import dev.hawser.UnavailableException;
import dev.hawser.cli.common.Futures;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.IncrementReader;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.HistoryStatus;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a continuous backup up to date. It copies the cluster only for its first base, or if it has been away for longer than the history
 * lasts. Later bases, which keep restores short, are made from the folder itself on a second thread.
 */
final class Follower implements AutoCloseable {
    private static final Duration REST = Duration.ofMillis(200);
    private static final int TRIES_FOR_HISTORY = 25;
    private static final long LOG_BYTES = 256 << 20;

    /** Bases then take a ninth of the folder. */
    private static final int LOG_BYTES_PER_BASE_BYTE = 8;

    private final Supplier<Hawser> connect;
    private final BackupFolder folder;
    private final @Nullable Duration keep;
    private final Duration patience;
    private final Consumer<String> report;
    private final ExecutorService merger = Executors.newSingleThreadExecutor();
    private CompletableFuture<Void> merging = CompletableFuture.completedFuture(null);
    private HawserClient hawser;
    private boolean hasGap;

    /** The time of a base without shares, until a commit has been read after it. */
    private long emptyAt = Long.MAX_VALUE;

    Follower(
            Supplier<Hawser> connect,
            Path folder,
            @Nullable Duration keep,
            Duration patience,
            Consumer<String> report) {
        this.connect = connect;
        hawser = (HawserClient) connect.get();
        this.folder = new BackupFolder(folder);
        this.keep = keep;
        this.patience = patience;
        this.report = report;
    }

    /** Goes on through outages, until the thread is interrupted or the cluster or the disk refuses. */
    void run() throws IOException {
        // This fails at once without the admin right.
        requireHistory();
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
        }
    }

    /** A store that has only just started reports none yet, and one that is down is waited for. */
    private void requireHistory() {
        for (int tries = 1; ; tries++) {
            HistoryStatus history = Copies.statusOf(hawser).history();
            if (history.stores().isEmpty() || Copies.isKept(history)) {
                return;
            } else if (tries == TRIES_FOR_HISTORY) {
                throw new IllegalStateException(
                        "A continuous backup reads the history, and no store keeps any. Raise 'history.size', or leave out --follow.");
            }
            LockSupport.parkNanos(REST.toNanos());
        }
    }

    @Override
    public void close() {
        merger.shutdownNow();
        hawser.close();
    }

    private void followUntilFailure() throws IOException {
        boolean wasClosed = hawser.state() == ConnectionState.CLOSED;
        try {
            if (wasClosed) {
                // A cluster that was recovered with a loss takes no client of its predecessor.
                hawser.close();
                hawser = (HawserClient) connect.get();
                wasClosed = false;
            }
            follow(Futures.await(hawser.feeds().present("*", 0)).history());
        } catch (HawserException failure) {
            boolean isShutOut = !wasClosed && hawser.state() == ConnectionState.CLOSED;
            if (failure instanceof NotRetainedException
                    || String.valueOf(failure.getMessage()).contains(HistoryPosition.ADVICE_IF_LOST)) {
                noteGap();
            } else if ((isShutOut || failure instanceof UnavailableException)
                    && !Thread.currentThread().isInterrupted()) {
                report.accept("Still trying: " + failure.getMessage());
            } else {
                throw failure;
            }
        }
        Futures.await(merging);
        LockSupport.parkNanos(REST.toNanos());
    }

    private void noteGap() {
        report.accept(
                "The cluster no longer has all commits that follow this backup. The moments until the next base cannot be restored.");
        hasGap = true;
    }

    private void follow(long history) throws IOException {
        int number =
                Stream.concat(folder.bases().stream(), folder.logs().stream()).reduce(0, Math::max) + 1;
        if (!folder.bases().isEmpty() && folder.manifest(folder.bases().last()).history() != history) {
            throw new IllegalStateException(folder.path()
                    + " holds the backup of another cluster. One that was restored needs a new folder too.");
        }
        folder.syncLastLog();
        var consumer = new BackupConsumer(hawser.feeds(), folder);
        if (hasGap || folder.bases().isEmpty()) {
            consumer.beginAfresh();
            report.accept("Copying the cluster, as the consumer '%s'.".formatted(consumer.name()));
            reportBase(Copies.backUp(hawser, folder.base(number), patience));
            hasGap = false;
        }
        int base = folder.bases().last();
        BackupFolder.End end = folder.readLogs(base, increment -> true);
        if (end.fault() != null) {
            report.accept("Reading some of the history again, because " + end.fault() + ".");
        }
        HistoryPosition position = end.position();
        if (isBeforeALoss(position.time())) {
            // What has survived of the history before that recovery may have halves of commits.
            noteGap();
            return;
        }
        report.accept("Following the cluster from cluster time %d, as the consumer '%s'."
                .formatted(position.time(), consumer.name()));

        var reader = new IncrementReader(hawser.feeds(), "*", position);
        var directory = new DirectoryWatch(hawser, consumer);
        Manifest manifest = folder.manifest(base);
        emptyAt = manifest.shares().isEmpty() ? manifest.time() : Long.MAX_VALUE;
        for (; ; number++) {
            Increment first = nextFrom(reader);
            // This comes after the first page, whose own position shows any later rollback.
            if (isBare(position) && !isInThisHistory(manifest)) {
                noteGap();
                return;
            }
            try (RecordWriter log = folder.beginLog(number, history, position)) {
                if (merging.isDone() && position.isEndOfTime()) {
                    mergeIfDue(number, position.time());
                }
                position = fill(log, first, reader, directory, consumer);
            }
        }
    }

    private boolean isBeforeALoss(long time) {
        return time < Copies.statusOf(hawser).lastLossTime();
    }

    /** An empty cluster takes a restore, between whose own commits no moment is whole. */
    private Increment nextFrom(IncrementReader reader) {
        Increment next = Futures.await(reader.next());
        if (emptyAt != Long.MAX_VALUE && next.records().length() > 0) {
            if (isBeforeALoss(emptyAt)) {
                throw new NotRetainedException("The cluster has been restored.", "");
            }
            emptyAt = Long.MAX_VALUE;
        }
        return next;
    }

    /** A base without increments has only its time, which a cluster that was rolled back would accept too. */
    private boolean isInThisHistory(Manifest base) {
        if (isBare(base.witness())) {
            return false;
        }
        // This fails as the reading from any lost position does.
        Futures.await(hawser.feeds().page("*", base.witness()));
        return true;
    }

    private static boolean isBare(HistoryPosition position) {
        return position.equals(HistoryPosition.after(position.time()));
    }

    /** Returns the position at which the log has become full or old enough to end. */
    private HistoryPosition fill(
            RecordWriter log,
            Increment first,
            IncrementReader reader,
            DirectoryWatch directory,
            BackupConsumer consumer)
            throws IOException {
        long startNanos = System.nanoTime();
        var pace = new LogPace(System::nanoTime, log::sync, consumer::acknowledge);
        long bytes = 0;
        directory.beginLog();
        for (Increment next = first; ; next = nextFrom(reader)) {
            reader.reachedList().ifPresent(directory::onListed);
            bytes += log.write(directory.complete(next, reader.reachedVersion())::write);
            boolean isOver = bytes >= LOG_BYTES
                    || System.nanoTime() - startNanos >= baseInterval().toNanos();
            pace.onWritten(next.through().wholeTime(), isOver || reader.isCaughtUp());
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
        long dueTime = folder.manifest(base).time() + Micros.of(baseInterval());
        if (logBytes >= Math.max(LOG_BYTES, LOG_BYTES_PER_BASE_BYTE * Files.size(folder.base(base)))
                || (logBytes > 0 && dueTime <= time)) {
            merging = CompletableFuture.runAsync(() -> merge(number, time), merger);
        }
    }

    /** The logs go on if this fails, as they are what cannot be had later. */
    private void merge(int number, long time) {
        try {
            reportBase(RestorePoint.find(folder, new TimeOption(null, time))
                    .writeTo(folder.base(number), "*", RestorePoint.Exactness.COMMITS));
            if (keep != null) {
                folder.keepOnly(keep);
            }
        } catch (IOException | IllegalStateException failure) {
            report.accept("Cannot write a new base, or delete old files: " + failure.getMessage()
                    + " Run 'hawser restore --check' on the folder.");
        }
    }

    private void reportBase(Manifest manifest) {
        report.accept("Wrote a base of " + BackupCommand.describe(manifest) + ".");
    }
}
