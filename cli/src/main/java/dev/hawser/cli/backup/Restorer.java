package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.admin.IndexCommand;
import dev.hawser.cli.backup.LargeShares.Placed;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ShareListing;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.NamePatterns;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.shares.ShareObjects;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Fills a new cluster from a backup. It can be interrupted and run again, and then skips what is already there. */
public final class Restorer {
    /** A smaller share weighs too little to be placed by its size. */
    private static final long SMALL_SHARE_BYTES = 4 << 10;

    /** An empty share moves in a moment. One that has not is filled all the same, as its move is safe at any time. */
    private static final Duration PATIENCE_WITH_MOVES = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration REST_AFTER_DROPPING = Duration.ofSeconds(1);
    private static final int MAX_TRIES_WITH_DUPLICATES = 10;

    /**
     * How far the new cluster's time starts above that which the old one would have reached by now. Queues are ordered by commit time, so it
     * cannot be below the backup's. And every id of the old cluster must be born below it, to be told from the new cluster's own. That goes
     * for ids from after the backup too, so this leaves room for clocks that disagree.
     */
    private static final Duration HEAD_START = Duration.ofDays(30);

    /** A greater age is taken for a wrong clock. */
    private static final Duration MAX_AGE = Duration.ofDays(3 * 365);

    private final Hawser hawser;
    private final String order;

    private Restorer(Hawser hawser, String order) {
        this.order = order;
        this.hawser = hawser;
    }

    /** Checks the whole file, and only then restores it. The cluster serves nothing else until this has returned. */
    public static Manifest restore(Path path, Supplier<Hawser> connect) throws IOException {
        Manifest manifest = BackupFile.verify(path);
        long[] sizes = sizesOfShares(path, manifest);
        String order = Json.write(Order.forBackup(manifest.id(), startTimeFor(manifest)));
        try (Hawser hawser = connect.get()) {
            hawser.admin("begin-restore", order);
            new Restorer(hawser, order).copyWithIndexes(manifest, sizes, path);
            hawser.admin("finish-restore", order);
        }
        return manifest;
    }

    private static long startTimeFor(Manifest manifest) {
        long ageMillis = Duration.between(manifest.takenAt(), Instant.now()).toMillis();
        return manifest.time() + Micros.of(HEAD_START.plusMillis(Math.max(0, Math.min(ageMillis, MAX_AGE.toMillis()))));
    }

    private static long[] sizesOfShares(Path path, Manifest manifest) throws IOException {
        long[] sizes = new long[manifest.shares().size()];
        try (BackupFile file = BackupFile.open(path)) {
            for (Block block = file.nextBlock(); block != null; block = file.nextBlock()) {
                for (Change.Put put : block.objects()) {
                    sizes[block.share()] += ShareObjects.heldBytes(put.key().length(), put.object().length);
                }
            }
        }
        return sizes;
    }

    /** Indexes come first, as a unique one decides where its shares go. But it may have to let duplicates in that are older than itself. */
    private void copyWithIndexes(Manifest manifest, long[] sizes, Path path) throws IOException {
        orderForEachIndex("create-index", manifest);
        for (int tries = 1; ; tries++) {
            try (BackupFile file = BackupFile.open(path)) {
                copy(manifest, sizes, file);
                break;
            } catch (BulkWriter.DuplicateException older) {
                if (tries == MAX_TRIES_WITH_DUPLICATES) {
                    throw older;
                }
                if (tries == 1) {
                    orderForEachIndex("drop-index", manifest);
                }
                LockSupport.parkNanos(REST_AFTER_DROPPING.toNanos());
            }
        }
        orderForEachIndex("create-index", manifest);
        manifest.indexes().stream()
                .filter(IndexDefinition::unique)
                .forEach(index -> IndexCommand.awaitBuild(hawser, index.name(), waiting -> {}));
    }

    private void orderForEachIndex(String command, Manifest manifest) {
        for (IndexDefinition index : manifest.indexes()) {
            hawser.admin("confirm-restore", order);
            hawser.admin(command, Json.write(index));
        }
    }

    private void copy(Manifest manifest, long[] sizes, BackupFile file) throws IOException {
        List<String> hidden = IntStream.range(0, manifest.shares().size())
                .mapToObj(i -> Provenance.restoringName(
                        manifest.shares().get(i), manifest.generations().get(i)))
                .toList();
        // Every share must have its group before an index is dropped.
        createLargestFirst(hidden, sizes, manifest.indexes().isEmpty() ? SMALL_SHARE_BYTES : 0);
        placeLargeShares(manifest.shares(), sizes, manifest.indexes());
        var writes = new BulkWriter(hawser, "restore");
        Block block = file.nextBlock();
        for (int from = 0, to; from < hidden.size(); from = to) {
            to = BulkWriter.endOfBatch(sizes, from);
            List<Share> shares = hawser.create(hidden.subList(from, to));
            for (; block != null && block.share() < to; block = file.nextBlock()) {
                writes.submit(putting(hidden.get(block.share()), block));
            }
            writes.awaitAll();
            shares.forEach(Share::close);
        }
    }

    /** The cluster evens out only the number of shares in each group. That evens out their data too if shares of one size come together. */
    private void createLargestFirst(List<String> names, long[] sizes, long leastBytes) {
        Map<Long, List<Integer>> bySize = new TreeMap<>(Comparator.reverseOrder());
        for (int share = 0; share < sizes.length; share++) {
            if (sizes[share] >= leastBytes) {
                bySize.computeIfAbsent(Long.highestOneBit(sizes[share]), unused -> new ArrayList<>())
                        .add(share);
            }
        }
        for (List<Integer> alike : bySize.values()) {
            // An earlier run may have filled them.
            long[] theirSizes = alike.stream().mapToLong(share -> sizes[share]).toArray();
            for (int from = 0, to; from < alike.size(); from = to) {
                to = BulkWriter.endOfBatch(theirSizes, from);
                hawser.create(alike.subList(from, to).stream().map(names::get).toList())
                        .forEach(Share::close);
            }
        }
    }

    /** Equal numbers do not even out a few very large shares, and groups have servers in common. So those are moved while they are empty. */
    private void placeLargeShares(List<String> names, long[] sizes, List<IndexDefinition> indexes) {
        if (Arrays.stream(sizes).sum() < LargeShares.LEAST_BYTES) {
            return;
        }
        ClusterStatus cluster = statusAfterMoves(give("confirm-restore", order));
        boolean fillingHasBegun = cluster.groups().stream().anyMatch(group -> group.objects() > 0);
        boolean hasSoleDataGroup = cluster.groups().size() <= 2;
        if (hasSoleDataGroup || fillingHasBegun || !cluster.movingShares().isEmpty()) {
            return;
        }
        Map<String, Integer> groups = new HashMap<>();
        ShareListing.fetch("", arguments -> hawser.admin("shares", arguments))
                .shares()
                .forEach(share -> groups.put(share.name(), share.group()));
        List<Placed> created = IntStream.range(0, sizes.length)
                .filter(share -> groups.containsKey(names.get(share)))
                .mapToObj(share -> new Placed(names.get(share), sizes[share], groups.getOrDefault(names.get(share), 0)))
                .toList();
        long version = 0;
        for (Placed move : LargeShares.moves(cluster, created)) {
            if (indexes.stream()
                    .anyMatch(index -> index.unique() && NamePatterns.matches(index.pattern(), move.name()))) {
                continue;
            }
            hawser.admin("confirm-restore", order);
            version = give("move", Json.write(Order.forMove(move.name(), move.group())));
        }
        statusAfterMoves(version);
    }

    private ClusterStatus statusAfterMoves(long directoryVersion) {
        long start = System.nanoTime();
        while (true) {
            ClusterStatus status = Json.read(hawser.admin("status", "{}"), ClusterStatus.class);
            boolean ended = status.directoryVersion() >= directoryVersion
                    && status.movingShares().isEmpty();
            if (ended || System.nanoTime() - start > PATIENCE_WITH_MOVES.toNanos()) {
                return status;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Gives an order, and returns the version of the directory that knows of it. */
    private long give(String command, String arguments) {
        return Json.read(hawser.admin(command, arguments), Order.Done.class).directoryVersion();
    }

    private Consumer<RawTransaction> putting(String share, Block block) {
        return tx -> {
            ShareWriter writer = tx.writer(share);
            // The read makes a late copy from an interrupted run lose, where it would else overwrite newer commits.
            writer.dependOn(block.range());
            if (writer.pages().firstIn(block.range()) == null) {
                // Another run may have opened the cluster, and an application emptied the range. Then this is refused.
                // If it is not, the snapshot is from before the opening.
                hawser.admin("confirm-restore", order);
                block.objects().forEach(writer::write);
            }
        };
    }
}
