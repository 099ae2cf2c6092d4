package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.HistoryStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes copies of one moment, which need no memory for the data. */
public final class Copies {
    private static final Duration REST = Duration.ofMillis(20);

    private Copies() {}

    /** Fills the spool with the shares of the pattern. The patience is for deletions that have begun. */
    public static RollingCopy fill(Spool spool, Hawser hawser, String pattern, Duration patience) {
        var copy = new RollingCopy(((HawserClient) hawser).feeds(), pattern, spool, ForkJoinPool.commonPool());
        finish(copy, patience);
        return copy;
    }

    public static void finish(RollingCopy copy, Duration patience) {
        Duration left = patience;
        while (!copy.isDone()) {
            Optional<ListedShare> dying = Futures.await(copy.step());
            if (dying.isPresent()) {
                if (left.isNegative()) {
                    throw new IllegalStateException("No copy was taken, because the deletion of the share "
                            + dying.get().name() + " has not finished. See 'hawser status'.");
                }
                LockSupport.parkNanos(REST.toNanos());
                left = left.minus(REST);
            }
        }
    }

    /** Writes a backup of all shares to a new file. */
    static Manifest backUp(Hawser hawser, Path path, Duration patience) throws IOException {
        try (var scratch = new ScratchFile(BackupFile.folderOf(path))) {
            return backUp(scratch.newSpool(), hawser, path, patience);
        }
    }

    static Manifest backUp(Spool spool, Hawser hawser, Path path, Duration patience) throws IOException {
        var watch = new IndexWatch(hawser);
        RollingCopy copy = fill(spool, hawser, "*", patience);
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (watch.findsChange()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("No backup was taken, because " + IndexWatch.OBSTACLE + ".");
            }
            copy.moveOn();
            finish(copy, patience);
        }
        Instant timeOfDay = Futures.await(copy.findTimeOfDay());
        return write(
                spool,
                copy.moment().history(),
                copy.moment().latest(),
                timeOfDay,
                watch.indexes(),
                revocationsIn(hawser),
                copy.reached(),
                consumersIn(hawser),
                colocationsIn(hawser),
                quotasIn(hawser),
                Closures.at(copy.moment()),
                path);
    }

    static Manifest write(
            Spool spool,
            long history,
            long time,
            Instant timeOfDay,
            List<IndexDefinition> indexes,
            Revocations revocations,
            HistoryPosition witness,
            List<ConsumerEntry> consumers,
            Colocations colocations,
            Quotas quotas,
            Closures closures,
            Path path)
            throws IOException {
        List<ListedShare> shares = spool.shares();
        var objects = new LongAdder();
        shares.forEach(share -> spool.objectsOf(share).forEachRemaining(put -> objects.increment()));
        // A restore that is run again must find the same id for the same moment.
        var manifest = new Manifest(
                new SplittableRandom(history + time).nextLong() | 1,
                time,
                // The file has only milliseconds, and must not be dated before any of its commits.
                timeOfDay.plusMillis(1).minusNanos(1).truncatedTo(ChronoUnit.MILLIS),
                shares.stream().map(ListedShare::name).toList(),
                objects.sum(),
                shares.stream().map(ListedShare::generation).toList(),
                history,
                shares.stream().map(ListedShare::id).toList(),
                indexes,
                revocations,
                witness,
                consumers,
                colocations,
                quotas,
                positionsOf(shares, share -> closures.isClosed(share, spool)),
                positionsOf(shares, share -> closures.isUnchecked(share.id())));
        return BackupFile.write(path, manifest, share -> spool.objectsOf(shares.get(share)));
    }

    static <T> List<Integer> positionsOf(List<T> shares, Predicate<T> test) {
        return IntStream.range(0, shares.size())
                .filter(share -> test.test(shares.get(share)))
                .boxed()
                .toList();
    }

    static List<IndexDefinition> indexesIn(Hawser hawser) {
        return Json.read(hawser.admin("indexes", "{}"), IndexDefinition.Listing.class)
                .indexes();
    }

    static List<ConsumerEntry> consumersIn(Hawser hawser) {
        return Futures.await(((HawserClient) hawser).feeds().listForBackup());
    }

    /** Returns them without their groups, which mean nothing in another cluster. */
    static Colocations colocationsIn(Hawser hawser) {
        return unlessTooOld(
                () -> new Colocations(placedColocationsIn(hawser).all().stream()
                        .map(each -> each.in(0))
                        .toList()),
                Colocations.NONE);
    }

    static Quotas quotasIn(Hawser hawser) {
        return unlessTooOld(() -> Json.read(hawser.admin("quotas", "{}"), Quotas.class), Quotas.NONE);
    }

    private static <T> T unlessTooOld(Supplier<T> question, T none) {
        try {
            return question.get();
        } catch (HawserException refused) {
            if (!String.valueOf(refused.getMessage()).contains("knows no such command")) {
                throw refused;
            }
            // A cluster has none while any of its servers is of 0.5.0.
            return none;
        }
    }

    /** Returns them with their groups. The cluster must have switched to version 11. */
    static Colocations placedColocationsIn(Hawser hawser) {
        return new Colocations(
                Json.read(hawser.admin("colocations", "{}"), Colocations.Listing.class).colocations().stream()
                        .map(item -> new Colocation(item.name(), item.patterns(), item.group()))
                        .toList());
    }

    static Revocations revocationsIn(Hawser hawser) {
        return Json.read(hawser.admin("revocations", "{}"), Revocations.class);
    }

    static ClusterStatus statusOf(Hawser hawser) {
        return Json.read(hawser.admin("status", "{}"), ClusterStatus.class);
    }

    /** Tells whether any store keeps history. */
    static boolean isKept(HistoryStatus history) {
        return history.stores().stream()
                .anyMatch(store -> store.wholeMicros() > 0 || store.bytes() > 0 || store.fetching());
    }
}
