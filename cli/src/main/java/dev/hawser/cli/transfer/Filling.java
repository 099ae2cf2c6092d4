package dev.hawser.cli.transfer;

import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.common.LeasedKeys;
import dev.hawser.cli.common.UnheldLease;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.host.imports.CommitNote;
import dev.hawser.server.host.imports.LoadNote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates shares closed, and fills them in one transaction or in many. No application can use them meanwhile, so a later run simply writes what they
 * lack. Each transaction reads the share's {@link LoadNote}, so one that comes after the end of another run writes nothing.
 */
public final class Filling {
    /** All restores fill under this number, so that one can fill a share which another has created for a reference. */
    public static final long BY_A_RESTORE = 1;

    /** The id of the note in such a share, while it is empty. */
    private static final String PLACEHOLDER = "placeholder";

    /** With more shares waiting for their transactions, it would come near what a session may have open. */
    private static final int MOST_SHARES_IN_FLIGHT = 1_024;

    private final HawserClient hawser;
    private final BulkWriter writes;
    private final Generations generations;
    private final LoadNote begun;

    /** By their names, the ids of the notes of the shares that it fills. */
    private final Map<String, String> ids;

    private final List<Consumer<RawTransaction>> pending = new ArrayList<>();
    private long pendingBytes;
    private int sharesInFlight;

    /** The shares must be missing, or closed for the filler that the generations have. */
    public Filling(HawserClient hawser, BulkWriter writes, Generations generations, Map<String, String> ids, long run) {
        this.hawser = hawser;
        this.writes = writes;
        this.generations = generations;
        this.ids = ids;
        begun = new LoadNote(LoadNote.State.UNFINISHED, run, generations.filler(), Key.EMPTY);
    }

    /** Creates the shares that are missing. Each gets its note at once, as a backup has a closed share only from then on. */
    public void begin() {
        begin(null);
    }

    /** The share that is named also gets the {@link CommitNote}. */
    void begin(@Nullable String decider) {
        createWithNotes(List.copyOf(ids.keySet()), (name, writer) -> {
            String id = idIn(name);
            Set<String> present = LoadNote.readAll(writer).keySet();
            requireNoOtherRestore(name, present);
            if (!present.contains(id)) {
                if (!present.isEmpty()) {
                    LoadNote.delete(writer, PLACEHOLDER);
                }
                begun.write(writer, id);
            }
            if (name.equals(decider) && begun.equals(LoadNote.read(writer, id))) {
                CommitNote.await(writer, begun);
            }
        });
    }

    /** Divides some of a spool's shares by their sizes. */
    static List<List<ListedShare>> batchesBySize(List<ListedShare> shares, Spool spool) {
        List<List<ListedShare>> batches = new ArrayList<>();
        long[] sizes = shares.stream().mapToLong(spool::bytesOf).toArray();
        for (int from = 0, to; from < sizes.length; from = to) {
            to = BulkWriter.endOfBatch(sizes, from);
            batches.add(shares.subList(from, to));
        }
        return batches;
    }

    /** Notes that a restore has closed the share, since a recovery had. */
    public static void holdAfterARecovery(ShareWriter writer) {
        new LoadNote(LoadNote.State.HELD, 0, BY_A_RESTORE, Key.EMPTY).write(writer, "recovery");
    }

    /** Makes the check of {@link #begin}, and writes nothing. The shares must exist. */
    public void requireNoOtherRestore() {
        Batches.withNotes(
                hawser,
                List.copyOf(ids.keySet()),
                shares -> shares.forEach(share -> requireNoOtherRestore(
                        share.name(),
                        LoadNote.allIn(Batches.heldIn(hawser, share.name())).keySet())));
    }

    private void requireNoOtherRestore(String name, Set<String> present) {
        if (!present.contains(idIn(name)) && !Set.of(PLACEHOLDER).containsAll(present)) {
            throw new IllegalStateException(
                    ("The share '%s' is closed, and holds another restore, or one whose references lead elsewhere."
                                    + " Give another name with --as, or run 'hawser discard' on it.")
                            .formatted(name));
        }
    }

    /** Creates shares that are only referred to, and that a later restore may fill. */
    public void holdEmpty(List<String> names) {
        createWithNotes(names, (name, writer) -> {
            if (LoadNote.readAll(writer).isEmpty()) {
                held().write(writer, PLACEHOLDER);
            }
        });
    }

    private void createWithNotes(List<String> names, BiConsumer<String, ShareWriter> body) {
        for (List<String> batch : Batches.of(names)) {
            generations.createClosed(batch);
            editNotes(batch, body, tx -> {});
        }
    }

    private void editNotes(List<String> names, BiConsumer<String, ShareWriter> body, Consumer<RawTransaction> besides) {
        Batches.withNotes(hawser, names, shares -> {
            shares.forEach(generations::requireSame);
            writes.submit(tx -> {
                shares.forEach(share -> body.accept(share.name(), tx.writer(share.name())));
                besides.accept(tx);
            });
            writes.awaitAll();
        });
    }

    /** Writes what its shares lack of those in the spool. Without a redirect, references stay as they are. */
    public void fill(Spool spool, @Nullable UnaryOperator<Reference> redirect) {
        for (List<ListedShare> batch : batchesBySize(ownIn(spool), spool)) {
            List<Share> opened = generations.open(batch);
            batch.forEach(share -> fill(share.name(), arrivalOf(share, spool, redirect), CommitSize.STEP_BYTES));
            submitPending();
            closeOnceWritten(opened);
        }
        writes.awaitAll();
    }

    /** Tells whether one commit holds all its shares, beside other changes of this size. */
    boolean fitsBeside(CommitSize others, int commitLimit, Spool spool, @Nullable UnaryOperator<Reference> redirect) {
        List<ListedShare> own = ownIn(spool);
        var size = new CommitSize();
        size.add(others);
        own.forEach(share -> size.addShare());
        if (own.stream().mapToLong(spool::bytesOf).sum() > commitLimit) {
            return false;
        }
        for (int i = 0; i < own.size() && size.fits(commitLimit); i++) {
            Arrival wanted = arrivalOf(own.get(i), spool, redirect);
            InOrder.scan(wanted.objects(), KeyRange.ORDINARY, (key, object) -> {
                var put = new Change.Put(key, object);
                UnheldLease lease = wanted.leased().leaseOf(put);
                if (lease == null) {
                    size.write(put);
                } else {
                    size.write(lease);
                }
            });
        }
        return size.fits(commitLimit);
    }

    /** Leaves it to the committer to write, in one transaction, all that {@link #fill} would. */
    void fillAtOnce(
            Spool spool,
            @Nullable UnaryOperator<Reference> redirect,
            Consumer<List<Consumer<RawTransaction>>> committer) {
        List<ListedShare> own = ownIn(spool);
        List<Share> opened = own.isEmpty() ? List.of() : generations.open(own);
        own.forEach(share -> fill(share.name(), arrivalOf(share, spool, redirect), Long.MAX_VALUE));
        try {
            committer.accept(takePending());
        } finally {
            opened.forEach(Share::close);
        }
    }

    private List<ListedShare> ownIn(Spool spool) {
        return spool.shares().stream()
                .filter(share -> ids.containsKey(share.name()))
                .toList();
    }

    /** A restore keeps the notes of imports, so that those are still not repeated. */
    private Arrival arrivalOf(ListedShare share, Spool spool, @Nullable UnaryOperator<Reference> redirect) {
        return Arrival.of(LoadNote.removeFrom(spool.read(share), note -> begun.run() > 0 || note.run() == 0), redirect);
    }

    private void fill(String share, Arrival wanted, long stepBytes) {
        Pages held = Batches.heldIn(hawser, share);
        List<Change.Put> puts = new ArrayList<>();
        for (PageCursor cursor = wanted.objects().scan(KeyRange.ORDINARY); cursor.next(); ) {
            var put = new Change.Put(cursor.key(), cursor.value());
            if (!Arrays.equals(held.get(put.key()), put.object())) {
                puts.add(put);
                pendingBytes += CommitSize.bytesOf(put);
            }
            if (pendingBytes >= stepBytes) {
                pending.add(writing(share, puts, wanted.leased()));
                puts = new ArrayList<>();
                submitPending();
            }
        }
        if (!puts.isEmpty()) {
            pending.add(writing(share, puts, wanted.leased()));
        }
    }

    private Consumer<RawTransaction> writing(String share, List<Change.Put> puts, LeasedKeys leased) {
        return tx -> {
            ShareWriter writer = tx.writer(share);
            if (begun.equals(LoadNote.read(writer, idIn(share)))) {
                for (Change.Put put : puts) {
                    UnheldLease lease = leased.leaseOf(put);
                    if (lease == null) {
                        writer.write(put);
                    } else {
                        lease.writeIfFree(writer);
                    }
                }
            }
        };
    }

    private void submitPending() {
        List<Consumer<RawTransaction>> parts = takePending();
        if (!parts.isEmpty()) {
            writes.submit(tx -> parts.forEach(part -> part.accept(tx)));
        }
    }

    private List<Consumer<RawTransaction>> takePending() {
        List<Consumer<RawTransaction>> parts = List.copyOf(pending);
        pending.clear();
        pendingBytes = 0;
        return parts;
    }

    private void closeOnceWritten(List<Share> shares) {
        sharesInFlight += shares.size();
        writes.then(() -> {
            sharesInFlight -= shares.size();
            shares.forEach(Share::close);
        });
        if (sharesInFlight >= MOST_SHARES_IN_FLIGHT) {
            writes.awaitAll();
        }
    }

    /** Notes that the shares are whole, and leaves them closed. */
    public void hold() {
        editNotes(List.copyOf(ids.keySet()), (name, writer) -> end(name, writer, held()), tx -> {});
    }

    /**
     * Notes that the shares are whole, and opens them all at once. A backup takes a share for open from its note on. So if the notes take
     * several commits, the decider's comes last, and until then its {@link CommitNote} says that the rest are whole. Its notes must be open.
     */
    void finish(String decider) {
        LoadNote finished = LoadNote.finished(begun.run());
        List<String> names = Stream.concat(
                        ids.keySet().stream().filter(name -> !name.equals(decider)), Stream.of(decider))
                .toList();
        for (List<String> batch : Batches.of(names)) {
            editNotes(batch, (name, writer) -> end(name, writer, finished), tx -> {
                if (!batch.contains(decider) && begun.equals(LoadNote.read(tx.writer(decider), idIn(decider)))) {
                    CommitNote.finish(tx.writer(decider), begun);
                }
            });
        }
        hawser.reopen(closed());
    }

    /** Keeps the directory from discarding the shares. From now on the {@link CommitNote} says what becomes of them. */
    void pin() {
        hawser.setFiller(closed(), ClosedShare.pinned(begun.filler()));
    }

    private List<ClosedShare> closed() {
        return ids.keySet().stream()
                .map(generations::closed)
                .filter(Objects::nonNull)
                .toList();
    }

    private void end(String name, ShareWriter writer, LoadNote last) {
        if (begun.equals(LoadNote.read(writer, idIn(name)))) {
            last.write(writer, idIn(name));
            CommitNote.remove(writer);
        }
    }

    private LoadNote held() {
        return new LoadNote(LoadNote.State.HELD, begun.run(), begun.filler(), Key.EMPTY);
    }

    private String idIn(String share) {
        return Objects.requireNonNull(ids.get(share));
    }
}
