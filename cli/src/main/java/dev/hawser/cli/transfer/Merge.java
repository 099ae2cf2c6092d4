package dev.hawser.cli.transfer;

import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.common.UnheldLease;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Reference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Imports into shares that are in use. That takes one commit, or if the user allows it several, one after another. Each commit notes how far
 * it has come in its shares, and a later run goes on from there, whatever applications have done to the keys before.
 */
final class Merge {
    /** All are open together, and a session may have only so many. */
    private static final int MOST_SHARES_AT_ONCE = 1_024;

    /** Other commits wait behind a large one, so a step of an import stays small. Any cluster takes this much and one step more. */
    private static final int BYTES_PER_COMMIT = 512 << 10;

    private static final int BYTES_PER_SHARE = 2_048;
    private static final int ITEMS_PER_SHARE = 8;

    private final HawserClient hawser;
    private final BulkWriter writes;
    private final Generations generations;
    private final Function<ListedShare, Arrival> wanted;
    private final Conflicts conflicts;
    private final Progress progress;
    private final List<ListedShare> shares;
    private final List<List<ListedShare>> batches;

    private final List<Step> pending = new ArrayList<>();
    private long bytes;
    private long items;

    Merge(
            HawserClient hawser,
            BulkWriter writes,
            Generations generations,
            Spool spool,
            @Nullable UnaryOperator<Reference> redirect,
            Conflicts conflicts,
            Progress progress) {
        this.hawser = hawser;
        this.writes = writes;
        this.generations = generations;
        this.conflicts = conflicts;
        this.progress = progress;
        wanted = share -> Arrival.of(LoadNote.removeAllFrom(spool.read(share)), redirect);
        shares = spool.shares().stream()
                .filter(share -> generations.exists(share.name()) && generations.closed(share.name()) == null)
                .filter(share -> !progress.isFinishedIn(share.name()))
                .toList();
        batches = Batches.bySize(shares, spool);
    }

    /** Looks for conflicts and wrong types of key, and writes nothing. Returns a share that is in use if one commit cannot hold all. */
    Optional<String> check(int commitLimit, Revivals revivals) {
        bytes = (long) BYTES_PER_SHARE * shares.size();
        items = (long) ITEMS_PER_SHARE * shares.size();
        for (List<ListedShare> batch : batches) {
            List<Share> opened = generations.open(batch);
            for (ListedShare share : batch) {
                Arrival arrival = wanted.apply(share);
                plan(share.name(), arrival, step -> count(step, commitLimit));
                revivals.compare(share.name(), arrival.objects(), Batches.heldIn(hawser, share.name()));
            }
            opened.forEach(Share::close);
        }
        return fits(bytes, items, commitLimit) && shares.size() <= MOST_SHARES_AT_ONCE
                ? Optional.empty()
                : Optional.of(shares.get(0).name());
    }

    private void count(Step step, int commitLimit) {
        if (step instanceof Sequence
                && !fits(step.bytes() + BYTES_PER_SHARE, step.items() + ITEMS_PER_SHARE, commitLimit)) {
            throw new IllegalStateException(
                    "%s is too large for one commit, and the share is in use. Import it into a new share. Nothing was imported."
                            .formatted(step));
        }
        bytes += step.bytes();
        items += step.items();
    }

    private static boolean fits(long someBytes, long someItems, int commitLimit) {
        return someBytes <= commitLimit && someItems <= Attempt.MAX_ITEMS;
    }

    void writeAtOnce() {
        if (!shares.isEmpty()) {
            finish(plan(shares, pending::add));
        }
    }

    void writeInSteps() {
        // Until the last share has been finished, one must say that the import has not.
        Batches.withNotes(hawser, shares.stream().map(ListedShare::name).toList(), opened -> {
            opened.forEach(generations::requireSame);
            commit(notesFor(opened, name -> progress.reaching(progress.nextIn(name))));
        });
        for (List<ListedShare> batch : batches) {
            finish(plan(batch, step -> {
                if (bytes + step.bytes() > BYTES_PER_COMMIT && !pending.isEmpty()) {
                    commit(Map.of());
                }
                pending.add(step);
                bytes += step.bytes();
            }));
        }
    }

    private void finish(List<Share> opened) {
        commit(notesFor(opened, name -> progress.finished()));
        opened.forEach(Share::close);
    }

    private static Map<String, LoadNote> notesFor(List<Share> opened, Function<String, LoadNote> note) {
        return opened.stream().map(Share::name).collect(Collectors.toMap(Function.identity(), note));
    }

    /** Commits the pending steps with the notes of their shares, or with these in their place. */
    private void commit(Map<String, LoadNote> given) {
        List<Step> steps = List.copyOf(pending);
        Map<String, LoadNote> notes = new LinkedHashMap<>();
        steps.forEach(step -> notes.put(step.share(), progress.reaching(step.end())));
        notes.putAll(given);
        var unused = writes.call(tx -> {
            notes.forEach((share, note) -> progress.advance(share, note, tx.writer(share)));
            steps.forEach(step -> step.write(tx.writer(step.share())));
            return true;
        });
        progress.onCommitted(notes);
        pending.clear();
        bytes = 0;
    }

    /** Opens the shares, and gives the sink the steps that they need. */
    private List<Share> plan(List<ListedShare> batch, Consumer<Step> sink) {
        List<Share> opened = generations.open(batch);
        for (ListedShare share : batch) {
            plan(share.name(), wanted.apply(share), sink);
        }
        return opened;
    }

    private void plan(String share, Arrival arrival, Consumer<Step> sink) {
        Pages held = Batches.heldIn(hawser, share);
        for (Key key = arrival.objects().firstIn(new KeyRange(progress.nextIn(share), Key.RESERVED)); key != null; ) {
            CollectionKey collection = CollectionKey.owning(key);
            Key end = InOrder.rangeOf(collection, key).to();
            if (collection != null && Sequence.isOne(collection)) {
                var sequence = new Sequence(share, collection, arrival.objects(), held, conflicts);
                if (sequence.isNeededIn(held)) {
                    sink.accept(sequence);
                }
            } else {
                planEntries(share, new KeyRange(key, end), arrival, held, sink);
            }
            key = arrival.objects().firstIn(new KeyRange(end, Key.RESERVED));
        }
    }

    private void planEntries(String share, KeyRange range, Arrival arrival, Pages held, Consumer<Step> sink) {
        Consumer<Pages> keyTypeCheck = keyTypeCheck(share, CollectionKey.owning(range.from()), arrival.objects());
        keyTypeCheck.accept(held);
        List<Change.Put> puts = new ArrayList<>();
        Runnable flush = () -> {
            if (!puts.isEmpty()) {
                sink.accept(new Entries(share, List.copyOf(puts), keyTypeCheck, conflicts));
                puts.clear();
            }
        };
        long sum = 0;
        for (PageCursor cursor = arrival.objects().scan(range); cursor.next(); ) {
            var put = new Change.Put(cursor.key(), cursor.value());
            UnheldLease lease = arrival.leased().leaseOf(put);
            if (lease != null && held.get(put.key()) == null) {
                flush.run();
                sink.accept(new LeasedEntry(share, lease, keyTypeCheck, conflicts));
            } else if (lease != null) {
                conflicts.meetLease(share, put, held.get(put.key()));
            } else if (conflicts.isEntryToWrite(share, put, held::get)) {
                puts.add(put);
                sum += Step.bytesOf(put);
            }
            if (sum >= Step.BYTES) {
                flush.run();
                sum = 0;
            }
        }
        flush.run();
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
