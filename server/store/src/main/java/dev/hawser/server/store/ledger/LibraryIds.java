package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Acknowledgement.Births;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.store.log.CommitCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of the ledger for ids that the library made. It keeps one verdict on an id, and only until an {@link Acknowledgement} says that the
 * outcome has been delivered. What remains then is the range of delivered births, in which no attempt passes any more.
 *
 * <p>An origin has one range, and one more for each unknown outcome or long call that lies between delivered ones. A range outlives its
 * connection, and goes only when the ledger's floor has passed it.
 */
final class LibraryIds {
    private static final int BYTES_PER_ORIGIN = 256;
    private static final int BYTES_PER_RANGE = 88;
    private static final int BYTES_PER_VERDICT = 112;
    private static final int MAX_CACHED = 1 << 14;

    /** The kinds of item in a checkpoint. */
    private enum Item {
        ORIGIN,
        RANGE,
        VERDICT,
        WORD,
        SHARED_COMMIT
    }

    private static final class OfOrigin {
        final BirthRanges delivered = new BirthRanges();
        final VerdictsByBirth verdicts = new VerdictsByBirth();
        final long owner;
        final long number;

        /** No higher birth has a verdict or has been delivered. */
        long highestBirth = -1;

        OfOrigin(TxId id) {
            owner = id.owner();
            number = id.origin();
        }

        boolean isUnused(long birth) {
            return birth > highestBirth || (!delivered.contains(birth) && verdicts.get(birth) == null);
        }

        void include(long birth) {
            highestBirth = Math.max(highestBirth, birth);
        }

        long heldBytes() {
            return BYTES_PER_ORIGIN
                    + (long) BYTES_PER_RANGE * Math.max(0, delivered.count() - 1)
                    + (long) BYTES_PER_VERDICT * verdicts.size();
        }
    }

    final Partners partners = new Partners();

    private final Map<Origin, OfOrigin> origins = new HashMap<>();
    private long heldBytes;

    /** Origins that have been found, by their hashes. The map would take three more waits for memory. */
    private @Nullable OfOrigin[] cache = new OfOrigin[1];

    /** The places in the cache of the origins that are being prefetched. */
    private int[] prefetched = {};

    @SuppressWarnings("UnusedVariable")
    private long loaded;

    long heldBytes() {
        return heldBytes + partners.heldBytes();
    }

    boolean isDelivered(TxId id) {
        OfOrigin origin = find(id);
        return origin != null && origin.delivered.contains(id.birth());
    }

    /** Tells whether the id has neither a verdict nor been delivered. */
    boolean isUnused(long owner, long number, long birth) {
        OfOrigin origin = find(owner, number);
        return origin == null || origin.isUnused(birth);
    }

    /** See {@link Ledger#tryRecordUsual}. */
    boolean tryRecordUsual(CommitCursor commit, ByteReader acknowledgement) {
        OfOrigin origin = find(commit.owner(), commit.origin());
        int ranges = acknowledgement.readByte() - 1;
        if (origin == null || ranges < 0) {
            return false;
        }
        for (; ranges > 0; ranges--) {
            long from = acknowledgement.readVarint();
            acknowledge(origin, from, from + acknowledgement.readVarint());
        }
        if (!origin.isUnused(commit.birth())) {
            return false;
        }
        origin.verdicts.addCommit(commit.birth(), commit.number(), commit.time(), commit.digest());
        origin.include(commit.birth());
        heldBytes += BYTES_PER_VERDICT;
        return true;
    }

    /** Returns the id's commit, or else the denial of its latest attempt, or null. */
    @Nullable
    Verdict verdictOn(TxId id) {
        OfOrigin origin = find(id);
        Verdict verdict = origin == null ? null : origin.verdicts.get(id.birth());
        return verdict != null ? verdict : partners.commitOf(id);
    }

    /** Takes an acknowledgement, which also shows that the origin is the library's. */
    void acknowledge(TxId id, Acknowledgement.Delivered acknowledgement) {
        OfOrigin origin = originOf(id);
        for (Births range : acknowledgement.ranges()) {
            acknowledge(origin, range.from(), range.to());
        }
    }

    private void acknowledge(OfOrigin origin, long from, long to) {
        long newFrom = origin.delivered.endOfRangeAt(from);
        if (newFrom < to) {
            heldBytes -= origin.heldBytes();
            origin.delivered.add(from, to);
            origin.include(to - 1);
            List<Verdict> shared = origin.verdicts.remove(newFrom, to - 1);
            for (int i = 0; i < shared.size(); i++) {
                partners.keepIfNeeded(
                        new TxId(origin.owner, origin.number, shared.get(i).birth()), shared.get(i));
            }
            heldBytes += origin.heldBytes();
        }
    }

    /** Takes a commit or a denial, unless the origin is not known to be the library's or the id has committed before. Tells whether it did. */
    boolean add(TxId id, Verdict verdict) {
        OfOrigin origin = find(id);
        if (origin == null || partners.commitOf(id) != null) {
            return false;
        }
        if (origin.delivered.contains(id.birth())) {
            // The group has had the attempt prepared since before the acknowledgement.
            partners.keepIfNeeded(id, verdict);
            return true;
        }
        Verdict earlier = origin.verdicts.get(id.birth());
        if (earlier == null) {
            origin.verdicts.add(verdict);
            origin.include(id.birth());
            heldBytes += BYTES_PER_VERDICT;
        } else if (earlier.isCommit()) {
            return false;
        } else if (verdict.isCommit() || verdict.attempt() > earlier.attempt()) {
            origin.verdicts.replace(verdict);
        }
        return true;
    }

    /** A commit that is still here has not been delivered, so it stays until the long floor has passed it too. */
    void forget(long floor, long longFloor) {
        partners.forgetBelow(floor);
        origins.values().removeIf(origin -> {
            heldBytes -= origin.heldBytes();
            origin.delivered.forgetBelow(floor);
            for (Verdict verdict : origin.verdicts.through(floor - 1)) {
                if (!verdict.isCommit() || verdict.detail() < longFloor) {
                    origin.verdicts.remove(verdict.birth());
                }
            }
            if (origin.delivered.count() == 0 && origin.verdicts.size() == 0) {
                cache[placeOf(origin.number)] = null;
                return true;
            }
            heldBytes += origin.heldBytes();
            return false;
        });
    }

    void forEachVerdict(BiConsumer<TxId, Verdict> action) {
        origins.forEach((name, origin) ->
                origin.verdicts.all().forEach(verdict -> action.accept(name.idBornAt(verdict.birth()), verdict)));
        partners.commits().forEach(action);
    }

    /** Freezes it. Any thread may then encode it. */
    Iterator<byte[]> chunks(int chunkBytes) {
        Deque<Consumer<ByteWriter>> items = new ArrayDeque<>();
        origins.forEach((name, origin) -> {
            items.add(out -> name.idBornAt(0).write(out.writeEnum(Item.ORIGIN)));
            for (Births range : origin.delivered.toList()) {
                items.add(out -> {
                    name.idBornAt(range.from()).write(out.writeEnum(Item.RANGE));
                    out.writeVarint(range.to());
                });
            }
            origin.verdicts
                    .all()
                    .forEach(verdict -> items.add(item(Item.VERDICT, name.idBornAt(verdict.birth()), verdict)));
        });
        partners.words().forEach(word -> items.add(out -> word.write(out.writeEnum(Item.WORD))));
        partners.commits().forEach((id, commit) -> items.add(item(Item.SHARED_COMMIT, id, commit)));
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !items.isEmpty();
            }

            @Override
            public byte[] next() {
                var out = new ByteWriter();
                do {
                    items.remove().accept(out);
                } while (!items.isEmpty() && out.size() < chunkBytes);
                return out.toArray();
            }
        };
    }

    private static Consumer<ByteWriter> item(Item kind, TxId id, Verdict verdict) {
        return out -> {
            id.write(out.writeEnum(kind));
            verdict.write(out);
        };
    }

    /** Adds a chunk that {@link #chunks} made. */
    void load(ByteReader chunk) {
        while (chunk.hasMore()) {
            Item item = chunk.readEnum(Item.values());
            if (item == Item.WORD) {
                partners.record(Decided.read(chunk));
                continue;
            }
            TxId id = TxId.read(chunk);
            if (item == Item.SHARED_COMMIT) {
                partners.keepIfNeeded(id, Verdict.read(id.birth(), chunk));
            } else if (item == Item.VERDICT) {
                add(id, Verdict.read(id.birth(), chunk));
            } else {
                OfOrigin origin = originOf(id);
                if (item == Item.RANGE) {
                    acknowledge(origin, id.birth(), chunk.readVarint());
                }
            }
        }
    }

    /** Each step along the pointers has a short loop of its own, so that the waits for memory overlap. */
    void prefetch(long[] numbers, int count) {
        prefetched = count <= prefetched.length ? prefetched : new int[count];
        long sum = 0;
        for (int i = 0; i < count; i++) {
            prefetched[i] = placeOf(numbers[i]);
            sum += cache[prefetched[i]] == null ? 0 : 1;
        }
        for (int i = 0; i < count; i++) {
            OfOrigin origin = cache[prefetched[i]];
            sum += origin == null ? 0 : origin.highestBirth + origin.owner;
        }
        loaded += sum;
    }

    void prefetchToRecord(long[] numbers, int count) {
        prefetch(numbers, count);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            OfOrigin origin = cache[prefetched[i]];
            sum += origin == null ? 0 : origin.verdicts.size() + origin.delivered.count();
        }
        for (int i = 0; i < count; i++) {
            OfOrigin origin = cache[prefetched[i]];
            sum += origin == null ? 0 : origin.verdicts.load() + origin.delivered.load();
        }
        loaded += sum;
    }

    private int placeOf(long number) {
        return KeyHash.of(number) & (cache.length - 1);
    }

    private @Nullable OfOrigin find(TxId id) {
        return find(id.owner(), id.origin());
    }

    private @Nullable OfOrigin find(long owner, long number) {
        int place = placeOf(number);
        OfOrigin origin = cache[place];
        if (origin == null || origin.number != number || origin.owner != owner) {
            origin = origins.get(new Origin(owner, number));
            cache[place] = origin;
        }
        return origin;
    }

    private OfOrigin originOf(TxId id) {
        OfOrigin origin = find(id);
        if (origin == null) {
            origin = new OfOrigin(id);
            origins.put(Origin.of(id), origin);
            if (cache.length < Math.min(MAX_CACHED, 4 * origins.size())) {
                cache = new OfOrigin[2 * cache.length];
            }
            heldBytes += origin.heldBytes();
        }
        return origin;
    }
}
