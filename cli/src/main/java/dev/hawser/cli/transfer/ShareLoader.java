package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes spooled shares into a cluster that is in use. It writes only what the cluster lacks, so after an interruption it can simply be run
 * again, from any machine.
 */
public final class ShareLoader {
    private static final int TRANSACTION_BYTES = 256 << 10;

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

        private ConflictException(String share, Key key) {
            super("The share '%s' already has something else at %s.".formatted(share, CollectionKey.describe(key)));
        }
    }

    /** Some changes to one share. Unless they overwrite, they are in the order of their keys. */
    private record Run(String share, List<Change> changes) {}

    private final Hawser hawser;
    private final Spool spool;
    private final OnConflict onConflict;
    private final BulkWriter writes;
    private final List<List<ListedShare>> batches = new ArrayList<>();
    private final Set<String> occupied = new HashSet<>();
    private List<Run> pending = new ArrayList<>();
    private int pendingBytes;

    /** The job labels the transactions. */
    public ShareLoader(Hawser hawser, String job, Spool spool, OnConflict onConflict) {
        this.hawser = hawser;
        this.spool = spool;
        this.onConflict = onConflict;
        writes = new BulkWriter(hawser, job);
        List<ListedShare> shares = spool.shares();
        long[] sizes = shares.stream().mapToLong(spool::bytesOf).toArray();
        for (int from = 0, to; from < sizes.length; from = to) {
            to = BulkWriter.endOfBatch(sizes, from);
            batches.add(shares.subList(from, to));
        }
    }

    /** Creates the shares that are missing, and returns the generations of all, which references to them must hold. */
    public Map<String, Long> createShares() {
        Map<String, Long> generations = new HashMap<>();
        for (List<ListedShare> batch : batches) {
            List<Share> opened =
                    hawser.create(batch.stream().map(ListedShare::name).toList());
            for (Share share : opened) {
                ShareCopy copy = copyOf(share.name());
                generations.put(share.name(), copy.generation());
                if (copy.pages().size() > 0) {
                    occupied.add(share.name());
                }
                share.close();
            }
        }
        return generations;
    }

    /** Looks for conflicts and wrong types of key first, and writes only if it refuses none. Without a function, references stay as they are. */
    public void load(@Nullable UnaryOperator<Reference> redirect) {
        for (List<ListedShare> batch : batches) {
            List<ListedShare> doubtful = batch.stream()
                    .filter(share -> occupied.contains(share.name()))
                    .toList();
            plan(doubtful, redirect, (copy, change) -> {}).forEach(Share::close);
        }
        for (List<ListedShare> batch : batches) {
            List<Share> opened = plan(batch, redirect, this::add);
            submitPending();
            writes.then(() -> opened.forEach(Share::close));
        }
        writes.awaitAll();
    }

    /** Opens the shares, and gives the sink the changes that they need. */
    private List<Share> plan(
            List<ListedShare> batch, @Nullable UnaryOperator<Reference> redirect, BiConsumer<ShareCopy, Change> sink) {
        List<Share> opened = batch.isEmpty()
                ? List.of()
                : hawser.open(batch.stream().map(ListedShare::name).toList());
        for (ListedShare share : batch) {
            ShareCopy held = copyOf(share.name());
            Pages wanted = redirect == null ? spool.read(share) : redirected(spool.read(share), redirect);
            if (onConflict == OnConflict.REFUSE_OTHER_KEYS) {
                InOrder.scan(
                        held.pages(),
                        KeyRange.ORDINARY,
                        (key, object) -> refuseIf(wanted.get(key) == null, share.name(), key));
            }
            for (Key key = wanted.firstIn(KeyRange.ORDINARY); key != null; ) {
                CollectionKey collection = CollectionKey.owning(key);
                KeyRange range = InOrder.rangeOf(collection, key);
                if (collection != null && held.pages().firstIn(collection.range()) == null) {
                    // What is loaded may have both types itself, and an interrupted run have written only one.
                    new KeyTypeCheck(collection)
                            .require(
                                    share.name(),
                                    collection.firstOfOtherType(other -> wanted.firstIn(other) == null
                                            ? held.pages().firstIn(other)
                                            : null));
                }
                boolean isOrdered = collection != null
                        && (collection.kind() == CollectionKind.LIST || collection.kind() == CollectionKind.QUEUE);
                if (!isOrdered || makeRoom(range, wanted, held, sink)) {
                    planPuts(range, wanted, held, sink);
                }
                key = wanted.firstIn(new KeyRange(range.to(), Key.RESERVED));
            }
        }
        return opened;
    }

    private void planPuts(KeyRange range, Pages wanted, ShareCopy held, BiConsumer<ShareCopy, Change> sink) {
        InOrder.scan(wanted, range, (key, object) -> {
            byte[] there = held.pages().get(key);
            if (there == null || (!Arrays.equals(there, object) && mayOverwrite(held.name(), key))) {
                sink.accept(held, new Change.Put(key, object));
            }
        });
    }

    /** Tells whether a list or queue is to be written, and if so deletes what is in its way. */
    private boolean makeRoom(KeyRange range, Pages wanted, ShareCopy held, BiConsumer<ShareCopy, Change> sink) {
        List<Key> others = new ArrayList<>();
        InOrder.scan(held.pages(), range, (key, object) -> {
            if (!Arrays.equals(wanted.get(key), object)) {
                others.add(key);
            }
        });
        if (!others.isEmpty()
                && (itemsIn(wanted, range).equals(itemsIn(held.pages(), range))
                        || !mayOverwrite(held.name(), range.from()))) {
            return false;
        }
        others.stream()
                .filter(key -> wanted.get(key) == null)
                .forEach(key -> sink.accept(held, new Change.Delete(key)));
        return true;
    }

    /** Returns what applications see of a list or a queue, to which a queue's keys do not belong. */
    private static List<ByteBuffer> itemsIn(Pages pages, KeyRange range) {
        boolean hasIds =
                Objects.requireNonNull(CollectionKey.owning(range.from())).kind() == CollectionKind.LIST;
        List<ByteBuffer> items = new ArrayList<>();
        InOrder.visit(pages, range, (key, object) -> {
            items.add(ByteBuffer.wrap(hasIds ? key.bytes() : Fields.NONE));
            items.add(ByteBuffer.wrap(object));
        });
        return items;
    }

    private boolean mayOverwrite(String share, Key key) {
        refuseIf(onConflict != OnConflict.KEEP && onConflict != OnConflict.OVERWRITE, share, key);
        return onConflict == OnConflict.OVERWRITE;
    }

    private static void refuseIf(boolean isInTheWay, String share, Key key) {
        if (isInTheWay) {
            throw new ConflictException(share, key);
        }
    }

    private static Pages redirected(Pages pages, UnaryOperator<Reference> redirect) {
        List<Change> changes = new ArrayList<>();
        InOrder.scan(pages, KeyRange.ORDINARY, (key, object) -> {
            byte[] replaced = Reference.replaceAll(object, redirect);
            if (!Arrays.equals(replaced, object)) {
                changes.add(new Change.Put(key, replaced));
            }
        });
        return pages.with(changes);
    }

    private ShareCopy copyOf(String share) {
        return ((RawSnapshot) hawser.snapshot()).reader(share).base();
    }

    private void add(ShareCopy held, Change change) {
        if (pending.isEmpty() || !pending.get(pending.size() - 1).share.equals(held.name())) {
            pending.add(new Run(held.name(), new ArrayList<>()));
        }
        pending.get(pending.size() - 1).changes.add(change);
        pendingBytes += change.key().length() + (change instanceof Change.Put put ? put.object().length : 0);
        if (pendingBytes >= TRANSACTION_BYTES) {
            submitPending();
        }
    }

    private void submitPending() {
        List<Run> runs = pending;
        if (!runs.isEmpty()) {
            writes.submit(tx -> runs.forEach(run -> write(run, tx.writer(run.share))));
        }
        pending = new ArrayList<>();
        pendingBytes = 0;
    }

    /** Its reads keep it from overwriting what an application has written since the plan was made. */
    private void write(Run run, ShareWriter writer) {
        if (onConflict == OnConflict.OVERWRITE) {
            run.changes.forEach(writer::write);
            return;
        }
        var range = new KeyRange(
                run.changes.get(0).key(),
                run.changes.get(run.changes.size() - 1).key().successor());
        if (writer.pages().firstIn(range) == null) {
            writer.dependOn(range);
            run.changes.forEach(writer::write);
            return;
        }
        for (Change change : run.changes) {
            byte[] there = writer.get(change.key());
            if (there == null
                    || (!Arrays.equals(there, change.applyTo(null)) && mayOverwrite(run.share, change.key()))) {
                writer.write(change);
            }
        }
    }
}
