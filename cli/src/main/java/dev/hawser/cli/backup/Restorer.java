package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.admin.IndexCommand;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.common.Futures;
import dev.hawser.cli.common.LeasedKeys;
import dev.hawser.cli.common.UnheldLease;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.RestoreStep;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.host.imports.LoadNote;
import dev.hawser.server.shares.ShareObjects;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fills a new cluster from a backup. It can be interrupted and run again, and then skips what is already there. */
public final class Restorer {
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
    private final long backup;
    private final String order;

    /** The leases of each share. */
    private final List<LeasedKeys> leased;

    /** For each share, the number under which an import, a restore or a recovery had it closed, or 0. */
    private final long[] fillers;

    private Restorer(Hawser hawser, long backup, String order, List<LeasedKeys> leased, long[] fillers) {
        this.fillers = fillers;
        this.leased = leased;
        this.backup = backup;
        this.order = order;
        this.hawser = hawser;
    }

    /** Checks the whole file, and only then restores it. The cluster serves nothing else until this has returned. */
    public static Manifest restore(Path path, Supplier<Hawser> connect) throws IOException {
        return restore(path, connect, List.of(), revocations -> false);
    }

    /**
     * Does the same, and adds revocations to the backup's before the cluster opens.
     *
     * @param locksOut tells whether revocations would refuse the connection's own token
     */
    static Manifest restore(
            Path path, Supplier<Hawser> connect, List<Revocation> further, Predicate<Revocations> locksOut)
            throws IOException {
        Manifest manifest = BackupFile.verify(path);
        List<LeasedKeys> leased =
                manifest.shares().stream().map(share -> new LeasedKeys()).toList();
        long[] fillers = new long[leased.size()];
        long[] sizes = survey(path, manifest, leased, fillers);
        String order = Json.write(Order.forBackup(manifest.id(), startTimeFor(manifest)));
        try (Hawser hawser = connect.get()) {
            hawser.admin("begin-restore", order);
            var restorer = new Restorer(hawser, manifest.id(), order, leased, fillers);
            restorer.revoke(manifest.revocations(), locksOut);
            restorer.colocate(manifest.colocations());
            restorer.copyWithIndexes(manifest, sizes, path);
            restorer.add(manifest.consumers());
            // They come last, as a share may be beyond its quota.
            manifest.quotas().all().forEach(quota -> restorer.step("set-quota", quota));
            restorer.revoke(new Revocations(further), revocations -> false);
            restorer.give(new RestoreStep(manifest.id(), manifest.indexes().size(), "finish-restore", order));
        }
        return manifest;
    }

    private static long startTimeFor(Manifest manifest) {
        long ageMillis = Duration.between(manifest.takenAt(), Instant.now()).toMillis();
        return manifest.time() + Micros.of(HEAD_START.plusMillis(Math.max(0, Math.min(ageMillis, MAX_AGE.toMillis()))));
    }

    /** Finds the leases and the filler of each share, and returns the shares' sizes. */
    private static long[] survey(Path path, Manifest manifest, List<LeasedKeys> leased, long[] fillers)
            throws IOException {
        long[] sizes = new long[manifest.shares().size()];
        try (BackupFile file = BackupFile.open(path)) {
            for (Block block = file.nextBlock(); block != null; block = file.nextBlock()) {
                for (Change.Put put : block.objects()) {
                    sizes[block.share()] += ShareObjects.heldBytes(put.key().length(), put.object().length);
                    leased.get(block.share()).take(put.key(), put.object());
                    LoadNote note = LoadNote.in(put.key(), put.object());
                    if (note != null && note.filler() != 0) {
                        fillers[block.share()] = note.filler();
                    }
                }
            }
        }
        if (manifest.closed() != null) {
            long[] noted = fillers.clone();
            Arrays.fill(fillers, 0);
            // An operator may have written a share before its filler did.
            manifest.closed()
                    .forEach(share -> fillers[share] = noted[share] != 0 ? noted[share] : Filling.BY_A_RESTORE);
        }
        manifest.unchecked().stream()
                .filter(share -> fillers[share] == 0)
                .forEach(share -> fillers[share] = Filling.BY_A_RESTORE);
        return sizes;
    }

    /** An older revocation would lift one that an operator has just given to the new cluster for good, so that is left out. */
    private void revoke(Revocations revocations, Predicate<Revocations> locksOut) {
        Revocations present = Copies.revocationsIn(hawser);
        List<Revocation> missing = revocations.all().stream()
                .filter(each -> !present.cover(each.kind(), each.value(), each.issuedThrough()))
                .toList();
        if (locksOut.test(new Revocations(missing))) {
            throw new IllegalStateException(
                    "The backup revokes your token, so the restore would lock you out. Run it again with a new token, or with"
                            + " another admin's if your subject is revoked. That admin can then let you back in.");
        }
        missing.forEach(revocation -> step("revoke", revocation));
    }

    /** They come before the shares, which are then created in their places. An earlier run may have ordered some. */
    private void colocate(Colocations colocations) {
        Colocations present = colocations.all().isEmpty() ? colocations : Copies.colocationsIn(hawser);
        for (Colocation colocation : colocations.all()) {
            if (present.named(colocation.name()) == null) {
                step("colocate", colocation);
            }
        }
    }

    /** A continuous backup does not follow a restored cluster, so its consumer would only be reported as lost. */
    private void add(List<ConsumerEntry> consumers) {
        for (ConsumerEntry consumer : consumers) {
            if (!BackupConsumer.NAMES.matcher(consumer.name()).matches()) {
                Futures.await(((HawserClient) hawser).feeds().restore(backup, consumer));
            }
        }
    }

    /** Indexes come first, as a unique one decides where its shares go. But it may have to let duplicates in that are older than itself. */
    private void copyWithIndexes(Manifest manifest, long[] sizes, Path path) throws IOException {
        List<String> hidden = IntStream.range(0, manifest.shares().size())
                .mapToObj(i -> Provenance.restoringName(
                        manifest.shares().get(i), manifest.generations().get(i)))
                .toList();
        createClosed(hidden);
        var placement = new Placement(hawser, manifest, hidden, sizes, this::step);
        placement.beforeIndexes(step("confirm-restore", Order.forBackup(backup, 0)));
        orderForEachIndex("create-index", manifest);
        placement.afterIndexes();
        for (int tries = 1; ; tries++) {
            try (BackupFile file = BackupFile.open(path)) {
                copy(hidden, sizes, file);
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
        hold(manifest.unchecked().stream().map(hidden::get).toList());
        orderForEachIndex("create-index", manifest);
        manifest.indexes().stream()
                .filter(IndexDefinition::unique)
                .forEach(index -> IndexCommand.awaitBuild(hawser, index.name(), waiting -> {}));
    }

    /** A share that was closed at the backup's moment is closed again. */
    private void createClosed(List<String> hidden) {
        Map<Long, List<String>> byFiller = IntStream.range(0, fillers.length)
                .filter(share -> fillers[share] != 0)
                .boxed()
                .collect(Collectors.groupingBy(
                        share -> fillers[share], Collectors.mapping(hidden::get, Collectors.toList())));
        byFiller.forEach((filler, names) -> {
            var client = (HawserClient) hawser;
            client.fillAs(filler);
            Batches.of(names).forEach(batch -> client.create(batch).forEach(Share::close));
            client.fillAs(0);
        });
    }

    /** Notes that the shares wait for an operator, which 'hawser reopen' and later backups go by. */
    private void hold(List<String> hidden) {
        var writes = new BulkWriter(hawser, "restore");
        Batches.withNotes(hawser, hidden, shares -> {
            writes.submit(tx -> {
                shares.forEach(share -> Filling.holdAfterARecovery(tx.writer(share.name())));
                hawser.admin("confirm-restore", order);
            });
            writes.awaitAll();
        });
    }

    private void orderForEachIndex(String command, Manifest manifest) {
        for (IndexDefinition index : PinnedShares.inSafeOrder(manifest)) {
            step(command, index);
        }
    }

    private void copy(List<String> hidden, long[] sizes, BackupFile file) throws IOException {
        var writes = new BulkWriter(hawser, "restore");
        Block block = file.nextBlock();
        for (int from = 0, to; from < hidden.size(); from = to) {
            to = BulkWriter.endOfBatch(sizes, from);
            List<Share> shares = hawser.create(hidden.subList(from, to));
            List<Consumer<RawTransaction>> leases = new ArrayList<>();
            for (; block != null && block.share() < to; block = file.nextBlock()) {
                LeasedKeys apart = leased.get(block.share());
                List<Change.Put> lasting = block.objects().stream()
                        .filter(put -> !apart.keys().contains(put.key()))
                        .toList();
                if (!lasting.isEmpty()) {
                    writes.submit(putting(hidden.get(block.share()), new Block(block.share(), lasting)));
                }
                List<UnheldLease> unheld = block.objects().stream()
                        .map(apart::leaseOf)
                        .filter(Objects::nonNull)
                        .toList();
                if (!unheld.isEmpty()) {
                    leases.add(leasing(hidden.get(block.share()), unheld));
                }
            }
            writes.awaitAll();
            // A leased entry within a block's range would make that block pass for written.
            leases.forEach(writes::submit);
            writes.awaitAll();
            shares.forEach(Share::close);
        }
    }

    /** Gives an order that counts only during this restore, and returns the version of the directory that knows of it. */
    private long step(String command, Object arguments) {
        return give(new RestoreStep(backup, 0, command, Json.write(arguments)));
    }

    private long give(RestoreStep step) {
        return Json.read(hawser.admin("restore-step", Json.write(step)), Order.Done.class)
                .directoryVersion();
    }

    private Consumer<RawTransaction> leasing(String share, List<UnheldLease> leases) {
        return tx -> {
            leases.forEach(lease -> lease.writeIfFree(tx.writer(share)));
            hawser.admin("confirm-restore", order);
        };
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
