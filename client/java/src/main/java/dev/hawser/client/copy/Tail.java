package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that follow some {@link Pages}, as they were encoded, and an index of them by key. It has a fixed size.
 *
 * <p>One thread appends. Any thread may read it as of a count of changes that it has been safely handed, and passes over what has come
 * since. Changes are numbered from 1, and each has a <i>note</i> with its end and its key's hash. A slot of the index names the newest
 * change whose hash belongs there, and that change's note links to the one before.
 *
 * <p>The index is mostly not in the processor's cache. So it takes the changes a batch at a time, whose waits for memory overlap, and
 * readers go through the notes of the last, unfinished batch one by one. Keys are compared only by readers.
 */
final class Tail {
    static final int MAX_BYTES = 1 << 20;

    private static final int BATCH = 32;
    private static final int MOST_UNTOUCHED_RANGES = 32;
    private static final int BYTES_PER_NOTE = 48;
    private static final int MARGIN_BYTES = 32 << 10;
    private static final int NUMBER_BITS = 15;
    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    /** A note holds a link, above it the change's end, then whether it is a patch or an add, and then some hash. */
    private static final int END_MASK = 2 * MAX_BYTES - 1;

    private static final int PARTIAL_SHIFT = 36;
    private static final int HASH_SHIFT = PARTIAL_SHIFT + 1;

    /** A slot holds a number, above it a bit for each of its hashes, and then a count of patches and adds, which wraps around. */
    private static final int FILTER_BITS = 13;

    private static final int PARTIALS_SHIFT = NUMBER_BITS + FILTER_BITS;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);

    /** Stands for this tail, and keeps nothing alive. */
    final Object token = new Object();

    private final Pages base;
    private final byte[] changes;
    private final long[] notes;
    private final int[] index;
    private int count;
    private int usedBytes;

    /** Is also in the last note, which may still be on its way to the cache. */
    private int lastHash;

    /** No reader has been given a higher count. */
    private int published;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    int loaded;

    /** Set by readers that needed the objects in order, and had to fold for themselves. */
    volatile boolean scanned;

    private volatile @Nullable Folded folded;

    /** How many changes readers have found to lie outside some ranges. */
    private final Map<KeyRange, Integer> untouchedThrough = new ConcurrentHashMap<>();

    /** The pages are held weakly, so that an old snapshot does not pin a later copy as well as its own. */
    private record Folded(WeakReference<Pages> pages, int count) {}

    Tail(Pages base, int capacityBytes) {
        this.base = base;
        changes = new byte[capacityBytes];
        notes = new long[capacityBytes / BYTES_PER_NOTE + 1];
        index = new int[Integer.highestOneBit(notes.length)];
    }

    static boolean fits(ChangeCursor change, int capacityBytes) {
        return change.end() - change.start() <= capacityBytes;
    }

    int count() {
        return count;
    }

    /** Returns the count, for a version that readers will get. */
    int publish() {
        published = count;
        return count;
    }

    int capacityBytes() {
        return changes.length;
    }

    /** Returns a tail with the same changes and more room. */
    Tail grown(int capacityBytes) {
        var grown = new Tail(base, capacityBytes);
        System.arraycopy(changes, 0, grown.changes, 0, usedBytes);
        System.arraycopy(notes, 0, grown.notes, 0, count + 1);
        grown.usedBytes = usedBytes;
        grown.count = count;
        for (int last = BATCH; last <= count; last += BATCH) {
            grown.indexBatch(last);
        }
        return grown;
    }

    /** Tells whether so little room is left that a fold had better begin. */
    boolean isNearlyFull() {
        int marginBytes = Math.min(changes.length / 4, Math.max(MARGIN_BYTES, changes.length / 16));
        return filledBytes() >= changes.length - marginBytes;
    }

    /** Returns the capacity that its changes need. */
    int filledBytes() {
        return Math.max(usedBytes, count * BYTES_PER_NOTE);
    }

    /** Appends all but its first changes to another tail, and tells whether they fit. */
    boolean passOnAfter(int foldedCount, Tail next) {
        var change = new ChangeCursor();
        for (int number = foldedCount + 1; number <= count; number++) {
            if (!next.append(moveTo(change, number))) {
                return false;
            }
        }
        return true;
    }

    /** Appends a change, or returns false if there is no room. */
    boolean append(ChangeCursor change) {
        int hash = KeyHash.of(change.array(), change.keyStart(), change.keyEnd());
        // A frame can have hundreds of entries that write the same fields of one hot object, and only the last need be
        // kept.
        if (count > published
                && count % BATCH != 0
                && hash == lastHash
                && change.supersedes(moveTo(new ChangeCursor(), count))
                && fits(change, changes.length - endOf(count - 1))) {
            usedBytes = endOf(--count);
        }
        if (!fits(change, changes.length - usedBytes) || count + 1 == notes.length) {
            return false;
        }
        System.arraycopy(change.array(), change.start(), changes, usedBytes, change.end() - change.start());
        usedBytes += change.end() - change.start();
        lastHash = hash;
        long partial = change.isPartial() ? 1 : 0;
        notes[++count] = (long) hash << HASH_SHIFT | partial << PARTIAL_SHIFT | (long) usedBytes << NUMBER_BITS;
        if (count % BATCH == 0) {
            finishBatch();
        }
        return true;
    }

    /** Returns the key's object as it was after so many changes. */
    byte @Nullable [] get(Key key, int through) {
        int hash = key.hashCode();
        int number = newest(hash, through);
        if (number == 0) {
            return base.get(key, hash);
        }
        var change = new ChangeCursor();
        var later = new ChangeCursor();
        int[] newestFirst = new int[4];
        int found = 0;
        boolean needsBase = true;
        for (; number != 0; number = needsBase ? previous(hash, number, through) : 0) {
            if (moveTo(change, number).hasKey(key) && (found == 0 || !later.supersedesOnSameKey(change))) {
                newestFirst = found < newestFirst.length ? newestFirst : Arrays.copyOf(newestFirst, 2 * found);
                newestFirst[found++] = number;
                needsBase = moveTo(later, number).isPartial();
            }
        }
        byte[] object = needsBase ? base.get(key, hash) : null;
        while (found > 0) {
            object = moveTo(change, newestFirst[--found]).applyTo(object);
        }
        return object;
    }

    /** Tells whether a key with the hash may have a change between two counts. */
    boolean mayHaveChanged(int hash, int since, int through) {
        return since < through && newest(hash, through) > since;
    }

    /** Tells whether a key of the range may have a change among so many. A collection that is empty is asked about in every version. */
    boolean mayHaveChanged(KeyRange range, int through) {
        byte[] from = range.from().bytes();
        byte[] to = range.to().bytes();
        var change = new ChangeCursor();
        for (int number = untouchedThrough.getOrDefault(range, 0) + 1; number <= through; number++) {
            moveTo(change, number);
            if (Bytes.compare(changes, change.keyStart(), change.keyEnd(), from, 0, from.length) >= 0
                    && Bytes.compare(changes, change.keyStart(), change.keyEnd(), to, 0, to.length) < 0) {
                return true;
            }
        }
        if (untouchedThrough.size() >= MOST_UNTOUCHED_RANGES && !untouchedThrough.containsKey(range)) {
            return true;
        }
        untouchedThrough.merge(range, through, Math::max);
        return false;
    }

    Pages base() {
        return base;
    }

    /** Returns the objects as they were after so many changes. It goes on from the last fold, by any thread, if it can. */
    Pages fold(int through) {
        return fold(through, () -> {});
    }

    /** Does the same, and runs the task after every few pages. */
    Pages fold(int through, Runnable pause) {
        Folded last = folded;
        Pages start = last == null || last.count > through ? null : last.pages.get();
        int from = last == null || start == null ? 0 : endOf(last.count);
        var rest = new SortedChanges(new Slice(changes, from, endOf(through) - from));
        Pages pages = (start == null ? base : start).with(rest, pause);
        folded = new Folded(new WeakReference<>(pages), through);
        return pages;
    }

    private void finishBatch() {
        int last = count;
        int restatedHash = 0;
        for (int due = indexBatch(last); due != 0; due &= due - 1) {
            Key key = moveTo(new ChangeCursor(), last - Integer.numberOfTrailingZeros(due))
                    .key();
            if (key.hashCode() != restatedHash) {
                restate(key);
            }
            restatedHash = key.hashCode();
        }
    }

    /**
     * Puts the batch that ends with a number into the index. No branch depends on a slot, or the processor could not load ahead.
     *
     * @return a bit for each change at which its slot's count of patches and adds has wrapped around, the lowest for the last
     */
    private int indexBatch(int last) {
        int any = 0;
        for (int number = last - BATCH + 1; number <= last; number++) {
            any |= index[placeOf((int) (notes[number] >>> HASH_SHIFT))];
        }
        loaded = any;
        int wrapped = 0;
        for (int number = last - BATCH + 1; number <= last; number++) {
            long note = notes[number];
            int hash = (int) (note >>> HASH_SHIFT);
            int slot = index[placeOf(hash)];
            notes[number] = (note & ~NUMBER_MASK) | (slot & NUMBER_MASK);
            long counted =
                    Integer.toUnsignedLong(slot & ~NUMBER_MASK) + ((note >>> PARTIAL_SHIFT & 1) << PARTIALS_SHIFT);
            wrapped = wrapped << 1 | (int) (counted >>> Integer.SIZE);
            // A reader of an older version may see the new slot, and must then see the link too.
            SLOTS.setRelease(index, placeOf(hash), (int) counted | filterBitOf(hash) | number);
        }
        return wrapped;
    }

    /** Appends the key's whole object, if there is room, so that a read of a hot object has only a few patches or adds to go through. */
    private void restate(Key key) {
        byte[] object = get(key, count);
        if (object != null && object.length < changes.length - usedBytes) {
            var out = new ByteWriter(key.length() + object.length + Long.BYTES);
            new Change.Put(key, object).write(out);
            append(new ChangeCursor().moveTo(out.array(), 0, out.size()));
        }
    }

    /** Returns the number of the newest change with the hash among so many, or 0. */
    private int newest(int hash, int through) {
        int indexed = through - through % BATCH;
        for (int number = through; number > indexed; number--) {
            if (hasHash(number, hash)) {
                return number;
            }
        }
        int slot = (int) SLOTS.getAcquire(index, placeOf(hash));
        return (slot & filterBitOf(hash)) == 0 ? 0 : followLinks(hash, slot & NUMBER_MASK, indexed);
    }

    /** Returns the number of the change with the hash before another, or 0. Only the links of finished batches can be trusted. */
    private int previous(int hash, int number, int through) {
        return number > through - through % BATCH ? newest(hash, number - 1) : followLinks(hash, number, number - 1);
    }

    private int followLinks(int hash, int start, int highest) {
        int number = start;
        while (number > highest || (number != 0 && !hasHash(number, hash))) {
            number = (int) notes[number] & NUMBER_MASK;
        }
        return number;
    }

    private boolean hasHash(int number, int hash) {
        return (notes[number] ^ (long) hash << HASH_SHIFT) >>> HASH_SHIFT == 0;
    }

    private ChangeCursor moveTo(ChangeCursor change, int number) {
        return change.moveTo(changes, endOf(number - 1), endOf(number));
    }

    private int endOf(int number) {
        return (int) (notes[number] >>> NUMBER_BITS) & END_MASK;
    }

    private int placeOf(int hash) {
        return hash & (index.length - 1);
    }

    /** Goes by a byte of the hash that a note has, and that no place depends on. */
    private static int filterBitOf(int hash) {
        return 1 << (NUMBER_BITS + (((hash >>> NUMBER_BITS & 0xFF) * FILTER_BITS) >>> Byte.SIZE));
    }
}
