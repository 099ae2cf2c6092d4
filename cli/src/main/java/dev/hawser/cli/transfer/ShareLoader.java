package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.common.LeasedKeys;
import dev.hawser.cli.common.UnheldLease;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes spooled shares into a cluster that is in use. It writes only what the cluster lacks, so after an interruption it can simply be run
 * again, from any machine.
 */
public final class ShareLoader {
    /** What to do where the cluster has another value. A list or a queue counts as one value, as two orders cannot be merged. */
    public enum OnConflict {
        REFUSE,
        /** Refuses also if a share has any key that it is not to be given. */
        REFUSE_OTHER_KEYS,
        KEEP,
        OVERWRITE
    }

    /** Says where the cluster has another value. */
    public static final class ConflictException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        ConflictException(String share, Key key) {
            super("The share '%s' already has something else at %s.".formatted(share, CollectionKey.describe(key)));
        }
    }

    /**
     * What a load has not written.
     *
     * @param kept one of the places where the cluster has kept another value
     */
    public record LeftOut(long leases, Optional<String> kept) {
        public List<String> sentences() {
            List<String> sentences = new ArrayList<>();
            if (leases > 0) {
                sentences.add("%,d leased entries are left out, as the cluster has other values under their keys."
                        .formatted(leases));
            }
            kept.ifPresent(place -> sentences.add("The cluster has kept values of its own, such as " + place + "."));
            return sentences;
        }
    }

    private final Hawser hawser;
    private final Spool spool;
    private final Conflicts conflicts;
    private final StepWriter steps;
    private final List<List<ListedShare>> batches;

    /** The job labels the transactions. */
    public ShareLoader(Hawser hawser, String job, Spool spool, OnConflict onConflict) {
        this.hawser = hawser;
        this.spool = spool;
        conflicts = new Conflicts(onConflict);
        steps = new StepWriter(new BulkWriter(hawser, job), onConflict == OnConflict.OVERWRITE);
        batches = batchesOf(spool);
    }

    /** Divides the shares into those that are open together. */
    static List<List<ListedShare>> batchesOf(Spool spool) {
        List<List<ListedShare>> batches = new ArrayList<>();
        List<ListedShare> shares = spool.shares();
        long[] sizes = shares.stream().mapToLong(spool::bytesOf).toArray();
        for (int from = 0, to; from < sizes.length; from = to) {
            to = BulkWriter.endOfBatch(sizes, from);
            batches.add(shares.subList(from, to));
        }
        return batches;
    }

    /**
     * Looks for conflicts and wrong types of key first. Only if it refuses none does it create the missing shares, and write.
     *
     * @param generations has the names of all spooled shares, and of any others that are to be created
     * @param redirect without it, references stay as they are
     */
    public LeftOut load(Generations generations, @Nullable UnaryOperator<Reference> redirect) {
        for (List<ListedShare> batch : batches) {
            List<ListedShare> existing = batch.stream()
                    .filter(share -> generations.exists(share.name()))
                    .toList();
            plan(existing, generations, redirect, step -> {}).forEach(Share::close);
        }
        generations.createMissing();
        for (List<ListedShare> batch : batches) {
            steps.thenClose(plan(batch, generations, redirect, steps::add));
        }
        steps.finish();
        return new LeftOut(conflicts.leasesLeftOut(), conflicts.anyKept());
    }

    /** Opens the shares, and gives the sink the steps that they need. */
    private List<Share> plan(
            List<ListedShare> batch,
            Generations generations,
            @Nullable UnaryOperator<Reference> redirect,
            Consumer<Step> sink) {
        List<Share> opened = batch.isEmpty()
                ? List.of()
                : hawser.open(batch.stream().map(ListedShare::name).toList());
        opened.forEach(generations::requireSame);
        for (ListedShare share : batch) {
            Pages spooled = spool.read(share);
            plan(share.name(), redirect == null ? spooled : Arrival.redirected(spooled, redirect), sink);
        }
        return opened;
    }

    private void plan(String share, Pages all, Consumer<Step> sink) {
        var snapshot = (RawSnapshot) hawser.snapshot();
        Pages held = snapshot.reader(share).base().pages();
        LeasedKeys leased = LeasedKeys.in(all);
        Pages wanted = LoadNote.removeAllFrom(Arrival.without(leased, all));
        if (conflicts.rule() == OnConflict.REFUSE_OTHER_KEYS) {
            refuseOtherKeys(share, wanted, LoadNote.removeAllFrom(held));
        }
        planLeases(share, leased, all, held, sink);
        for (Key key = wanted.firstIn(KeyRange.ORDINARY); key != null; ) {
            CollectionKey collection = CollectionKey.owning(key);
            KeyRange range = InOrder.rangeOf(collection, key);
            Pages items = collection == null
                    ? null
                    : switch (collection.kind()) {
                        case LIST -> wanted;
                        case QUEUE -> Arrival.queue(collection, wanted, held, snapshot.time());
                        case STRING_MAP, INTEGER_MAP, UUID_MAP, TUPLE_MAP -> null;
                        case STRING_SET, INTEGER_SET, UUID_SET, TUPLE_SET, COUNTER -> null;
                    };
            if (collection == null || items == null) {
                planEntries(share, range, wanted, held, sink);
            } else {
                var sequence = new Sequence(share, collection, items, held, conflicts);
                if (sequence.isNeededIn(held)) {
                    sink.accept(sequence);
                }
            }
            key = wanted.firstIn(new KeyRange(range.to(), Key.RESERVED));
        }
    }

    private void planLeases(String share, LeasedKeys leased, Pages all, Pages held, Consumer<Step> sink) {
        for (Key key : leased.keys()) {
            byte[] object = all.get(key);
            UnheldLease lease = object == null ? null : leased.leaseOf(new Change.Put(key, object));
            if (lease != null && held.get(key) == null) {
                Consumer<Pages> keyTypeCheck = keyTypeCheck(share, CollectionKey.owning(key), all);
                keyTypeCheck.accept(held);
                sink.accept(new LeasedEntry(share, lease, keyTypeCheck, conflicts));
            } else if (lease != null) {
                conflicts.meetLease(share, lease.entry(), held.get(key));
            }
        }
    }

    /** A queue that is loaded gets other keys, and is compared as a whole. */
    private static void refuseOtherKeys(String share, Pages wanted, Pages held) {
        InOrder.scan(Arrival.without(LeasedKeys.in(held), held), KeyRange.ORDINARY, (key, object) -> {
            if (wanted.get(key) == null) {
                CollectionKey collection = CollectionKey.owning(key);
                if (collection == null
                        || collection.kind() != CollectionKind.QUEUE
                        || wanted.firstIn(collection.range()) == null) {
                    throw new ConflictException(share, key);
                }
            }
        });
    }

    private void planEntries(String share, KeyRange range, Pages wanted, Pages held, Consumer<Step> sink) {
        Consumer<Pages> keyTypeCheck = keyTypeCheck(share, CollectionKey.owning(range.from()), wanted);
        keyTypeCheck.accept(held);
        List<Change.Put> puts = new ArrayList<>();
        long bytes = 0;
        for (PageCursor cursor = wanted.scan(range); cursor.next(); ) {
            var put = new Change.Put(cursor.key(), cursor.value());
            if (conflicts.isEntryToWrite(share, put, held::get)) {
                puts.add(put);
                bytes += Entries.bytesOf(put);
            }
            if (bytes >= Step.TRANSACTION_BYTES) {
                sink.accept(new Entries(share, puts, keyTypeCheck, conflicts));
                puts = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!puts.isEmpty()) {
            sink.accept(new Entries(share, puts, keyTypeCheck, conflicts));
        }
    }

    private static Consumer<Pages> keyTypeCheck(String share, @Nullable CollectionKey collection, Pages wanted) {
        // What is loaded may have two types itself, and an interrupted run have written only one.
        if (collection == null || collection.firstOfOtherType(wanted::firstIn) != null) {
            return held -> {};
        }
        return held -> {
            if (held.firstIn(collection.range()) == null) {
                new KeyTypeCheck(collection).require(share, collection.firstOfOtherType(held::firstIn));
            }
        };
    }
}
