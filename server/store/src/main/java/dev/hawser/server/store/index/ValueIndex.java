package dev.hawser.server.store.index;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyType;
import dev.hawser.kernel.values.NormalForm;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.ShareEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One index over the shares that a replica serves, as of the last batch that it has applied. It keeps only a hash of each value, so whoever
 * uses a holder must check its object. The hashes have a random seed, because a writer could otherwise choose keys or values that all hash alike.
 */
public final class ValueIndex {
    private static final long FACTOR = 0x9E3779B97F4A7C15L;
    private static final int MAX_EXPECTED = 64;
    private static final Slice NO_VALUE = Slice.of(Fields.NONE);

    final IndexEntry entry;
    final IntMap<IndexedShare> shares = new IntMap<>();

    /** The shares that have yet to be read. */
    final Deque<IndexedShare> unread = new ArrayDeque<>();

    /** All shares of its pattern, in whichever group, as far as the directory has told. */
    IntMap<ShareEntry> matching = new IntMap<>();

    /** Whether it is unique, and some of those are astray. No group can then judge a value. */
    boolean isSplit;

    /** The highest id that this directory has given out, and the highest of a share that may have holders here. */
    int highestKnownShare;

    int highestWrittenShare;

    /** It knows of no removal up to this time. */
    long builtAt;

    private final long seed;
    private final KeyRange keys;
    private final byte[] field;
    private final BitSet mapKinds = new BitSet();
    private final Holders holders = new Holders();
    private final HoldersByValue byValue = new HoldersByValue(holders);

    /** By a part of the hash, when a value was last taken from a holder. */
    private final long[] removedAt = new long[4_096];

    /** The hashes that got a second holder in this batch, and those that still had one at the end of a batch. */
    private final List<Long> suspects = new ArrayList<>();

    private final NavigableSet<Long> duplicated = new TreeSet<>();
    private long heldBytes;

    // The look-ups that are about to be made: of a key's hash in a share, or without a share, of a value's.
    private final long[] expectedHashes = new long[MAX_EXPECTED];
    private final @Nullable IndexedShare[] expectedShares = new IndexedShare[MAX_EXPECTED];
    private int expectedCount;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long loaded;

    ValueIndex(IndexEntry entry, long seed) {
        this.entry = entry;
        this.seed = seed;
        keys = CollectionKey.of(entry.map(), CollectionKind.STRING_MAP).namesakes();
        field = entry.field().getBytes(StandardCharsets.UTF_8);
        for (KeyType type : KeyType.values()) {
            mapKinds.set(CollectionKey.of(entry.map(), CollectionKind.mapOf(type))
                    .prefix()
                    .bytes()[keys.from().length()]);
        }
    }

    public IndexEntry entry() {
        return entry;
    }

    /** Tells whether it has every holder in this group. */
    public boolean isWhole() {
        return unread.isEmpty() && highestWrittenShare <= highestKnownShare && !isSplit;
    }

    public boolean isSplit() {
        return isSplit;
    }

    /** Returns false only if the share is known to lie outside its pattern. */
    public boolean mayCover(int share) {
        return share > highestKnownShare || matching.get(share) != null;
    }

    /** Returns the share if the index has followed it since this move brought it, and otherwise null. */
    public @Nullable ShareEntry followed(int share, int move) {
        IndexedShare found = shares.get(share);
        return found != null && found.move == move ? found.entry : null;
    }

    /** Tells whether it knows of a share of its pattern with a higher id. */
    public boolean hasShareAbove(int id) {
        return highestKnownShare > id && matching.values().stream().anyMatch(share -> share.id() > id);
    }

    /** Tells whether the key is one of its map's, whatever type of key that has. */
    public boolean covers(byte[] array, int keyStart, int keyEnd) {
        byte[] name = keys.from().bytes();
        int kind = keyStart + name.length;
        return kind < keyEnd
                && mapKinds.get(array[kind] & 0xFF)
                && Arrays.equals(array, keyStart, kind, name, 0, name.length);
    }

    /**
     * Returns the normal form of the value that an object has, which is empty if the field is missing or null. For a patch that leaves it
     * alone, it returns null.
     */
    public @Nullable Slice valueIn(byte[] fields, int from, int to, boolean isPatch) {
        Slice value = Fields.find(fields, from, to, field);
        if (value == null) {
            return isPatch ? null : NO_VALUE;
        }
        return Tag.NULL.marks(value) ? NO_VALUE : NormalForm.of(value);
    }

    public boolean has(byte @Nullable [] object, Slice value) {
        return object != null && Values.same(valueOf(object), value);
    }

    public Slice valueOf(byte[] object) {
        return Objects.requireNonNull(valueIn(object, 0, object.length, false));
    }

    public long hashOf(Slice value) {
        return hashOf(value.array(), value.offset(), value.offset() + value.length());
    }

    private long hashOf(byte[] array, int from, int to) {
        long hash = seed;
        for (int next = from; next < to; next++) {
            hash = (hash ^ (array[next] & 0xFF)) * FACTOR;
            hash ^= hash >>> Integer.SIZE;
        }
        return hash;
    }

    public Holders holders() {
        return holders;
    }

    public int first(long valueHash) {
        return holders.firstWith(valueHash, byValue.head(valueHash));
    }

    /** Notes a value that is about to be looked up. */
    public void expect(Slice value) {
        expect(null, hashOf(value));
    }

    void expect(int share, ChangeCursor change) {
        IndexedShare found = shares.get(share);
        if (found != null && !change.isPartial()) {
            expect(found, hashOf(change.array(), change.keyStart(), change.keyEnd()));
        }
    }

    private void expect(@Nullable IndexedShare share, long hash) {
        expectedShares[expectedCount] = share;
        expectedHashes[expectedCount++] = hash;
        if (expectedCount == MAX_EXPECTED) {
            prefetch();
        }
    }

    /** Loads what the expected look-ups will need. In such short loops, the waits for memory overlap. */
    public void prefetch() {
        for (int i = 0; i < expectedCount; i++) {
            IndexedShare share = expectedShares[i];
            expectedHashes[i] = share == null ? byValue.head(expectedHashes[i]) : share.head((int) expectedHashes[i]);
        }
        for (int i = 0; i < expectedCount; i++) {
            loaded += holders.load((int) expectedHashes[i]);
        }
        expectedCount = 0;
    }

    /** Returns a time after which no object has lost a value with this hash. */
    public long lastRemovalOf(long valueHash) {
        return Math.max(builtAt, removedAt[(int) valueHash & (removedAt.length - 1)]);
    }

    /** Returns the first of several holders that have one value in a unique index, if there are any. */
    public int someDuplicate() {
        while (!duplicated.isEmpty() && !hasSeveralHolders(duplicated.first())) {
            duplicated.pollFirst();
        }
        return duplicated.isEmpty() ? Holders.NONE : first(duplicated.first());
    }

    public long heldBytes() {
        return heldBytes;
    }

    void add(ShareEntry share, int move) {
        var added = new IndexedShare(share, move, keys, holders);
        shares.put(share.id(), added);
        unread.add(added);
    }

    void drop(IndexedShare share) {
        shares.remove(share.entry.id());
        unread.remove(share);
        for (int holder : share.all()) {
            byValue.remove(holder);
            free(holder);
        }
    }

    void apply(int id, ChangeCursor change, long time) {
        if (covers(change.array(), change.keyStart(), change.keyEnd())) {
            Slice value = change.isDelete() || change.isAdd()
                    ? NO_VALUE
                    : valueIn(change.array(), change.dataStart(), change.end(), change.isPartial());
            IndexedShare share = shares.get(id);
            if (value != null && share != null) {
                set(share, change.array(), change.keyStart(), change.keyEnd(), value, time);
            } else if (value != null && value.length() > 0) {
                highestWrittenShare = Math.max(highestWrittenShare, id);
            }
        }
    }

    void set(IndexedShare share, byte[] array, int keyStart, int keyEnd, Slice value, long time) {
        int keyHash = (int) hashOf(array, keyStart, keyEnd);
        long valueHash = hashOf(value);
        int holder = share.get(array, keyStart, keyEnd, keyHash);
        if (holder == Holders.NONE
                ? value.length() == 0
                : value.length() > 0 && holders.valueHash(holder) == valueHash) {
            return;
        }
        if (holder == Holders.NONE) {
            holder = holders.add(share.entry.id(), array, keyStart, keyEnd, keyHash);
            share.add(holder);
            heldBytes += holders.heldBytes(holder);
        } else {
            byValue.remove(holder);
            int stripe = (int) holders.valueHash(holder) & (removedAt.length - 1);
            removedAt[stripe] = Math.max(removedAt[stripe], time);
        }
        if (value.length() == 0) {
            share.remove(holder);
            free(holder);
            return;
        }
        holders.setValueHash(holder, valueHash);
        if (entry.isUnique() && first(valueHash) != Holders.NONE) {
            suspects.add(valueHash);
        }
        byValue.add(holder);
    }

    private void free(int holder) {
        heldBytes -= holders.heldBytes(holder);
        holders.free(holder);
    }

    /** A move may put its object before it deletes it, so only what is left at the end of a batch is a duplicate. */
    void endBatch() {
        for (long hash : suspects) {
            if (hasSeveralHolders(hash)) {
                duplicated.add(hash);
            }
        }
        suspects.clear();
    }

    private boolean hasSeveralHolders(long valueHash) {
        int first = first(valueHash);
        return first != Holders.NONE && holders.next(first) != Holders.NONE;
    }
}
