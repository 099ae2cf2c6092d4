package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes that follow some {@link Pages}, as they were encoded, and an index of them by key. It has a fixed size.
 *
 * <p>One thread appends. Any thread may read it as of a length that it has been safely handed, and passes over what has
 * come since. Each change follows a link to the one before it with the same hash, and the index has the newest of each
 * such <i>chain</i>. Keys are compared only by readers, so appending loads nothing but one slot of the index.
 */
final class Tail {
    private static final int POSITION_BITS = 19;
    static final int MAX_BYTES = 1 << POSITION_BITS;

    /** A slot of the index holds a position, above it how many patches and adds end the chain, and then some hash. */
    private static final int POSITION_MASK = MAX_BYTES - 1;

    private static final int ONE_PARTIAL = 1 << POSITION_BITS;
    private static final int PARTIALS_MASK = 7 * ONE_PARTIAL;
    private static final int HASH_MASK = ~(PARTIALS_MASK | POSITION_MASK);

    private static final int LINK_BYTES = Integer.BYTES;
    private static final int BYTES_PER_SLOT = 32;
    private static final int MARGIN_BYTES = 32 << 10;
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final VarHandle LINKS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final Pages base;
    private final byte[] changes;
    private final int[] index;
    private int length;
    private int chains;

    /** Set by readers that needed the objects in order, and had to fold for themselves. */
    volatile boolean scanned;

    private volatile @Nullable Folded folded;

    /** The pages are held weakly, so that an old snapshot does not pin a later copy as well as its own. */
    private record Folded(WeakReference<Pages> pages, int length) {}

    Tail(Pages base, int capacityBytes) {
        this.base = base;
        changes = new byte[capacityBytes];
        index = new int[Integer.highestOneBit(capacityBytes / BYTES_PER_SLOT)];
    }

    static boolean fits(ChangeCursor change, int capacityBytes) {
        return LINK_BYTES + change.end() - change.start() <= capacityBytes;
    }

    int length() {
        return length;
    }

    int capacityBytes() {
        return changes.length;
    }

    /**
     * Returns a tail with the same changes and at least twice the room, or null if its index would be full. Keys that
     * share a chain here may each start one there, and a writer could choose them so.
     */
    @Nullable
    Tail grown(int capacityBytes) {
        var grown = new Tail(base, capacityBytes);
        var change = new ChangeCursor();
        for (int next = 0; next < length; next = change.end()) {
            if (grown.isIndexFull()) {
                return null;
            }
            change.moveTo(changes, next + LINK_BYTES, length);
            int hash = hashOf(change);
            grown.link(change, hash, grown.placeOf(hash));
        }
        return grown;
    }

    /** Tells whether so little room is left that a fold had better begin. */
    boolean isNearlyFull() {
        int marginBytes = Math.min(changes.length / 4, MARGIN_BYTES);
        return length >= changes.length - marginBytes
                || chains >= maxChains() - maxChains() / (changes.length / marginBytes);
    }

    /** Returns a tail with the changes beyond a length, on the pages that those before it lead to, or null if they don't fit. */
    @Nullable
    Tail restAfter(int folded, Pages pages, int capacityBytes) {
        var rest = new Tail(pages, capacityBytes);
        var change = new ChangeCursor();
        for (int next = folded; next < length; next = change.end()) {
            if (!rest.append(change.moveTo(changes, next + LINK_BYTES, length))) {
                return null;
            }
        }
        return rest;
    }

    /** Appends a change, or returns false if there is no room. */
    boolean append(ChangeCursor change) {
        int hash = hashOf(change);
        int place = placeOf(hash);
        ChangeCursor kept = change.isPartial() && endsInManyPartials(index[place]) ? asPut(change.decode()) : change;
        if (!fits(kept, changes.length - length) || isIndexFull()) {
            return false;
        }
        link(kept, hash, place);
        return true;
    }

    /** Returns the key's object as it was at the length. */
    byte @Nullable [] get(Key key, int through) {
        int hash = key.hashCode();
        int position = newest(hash);
        if (position == 0) {
            return base.get(key, hash);
        }
        var change = new ChangeCursor();
        List<Change> newestFirst = new ArrayList<>(2);
        boolean needsBase = true;
        for (; position != 0 && needsBase; position = (int) LINKS.get(changes, position - LINK_BYTES)) {
            if (position < through && change.moveTo(changes, position, through).hasKey(key)) {
                newestFirst.add(change.decode());
                needsBase = change.isPartial();
            }
        }
        byte[] object = needsBase ? base.get(key, hash) : null;
        for (int i = newestFirst.size() - 1; i >= 0; i--) {
            object = newestFirst.get(i).applyTo(object);
        }
        return object;
    }

    /** Tells whether a change to the key may have been appended since the tail had the length. */
    boolean mayHaveChanged(Key key, int since) {
        return newest(key.hashCode()) > since;
    }

    /** Tells whether a key of the range is in the pages, or in a change up to the length. */
    boolean mentionsAny(KeyRange range, int through) {
        if (base.firstIn(range) != null) {
            return true;
        }
        var change = new ChangeCursor();
        byte[] from = range.from().bytes();
        byte[] to = range.to().bytes();
        for (int next = 0; next < through; next = change.end()) {
            change.moveTo(changes, next + LINK_BYTES, through);
            if (Arrays.compareUnsigned(changes, change.keyStart(), change.keyEnd(), from, 0, from.length) >= 0
                    && Arrays.compareUnsigned(changes, change.keyStart(), change.keyEnd(), to, 0, to.length) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the objects as they were at the length. It goes on from the last fold, by any thread, if it can. */
    Pages fold(int through) {
        Folded last = folded;
        Pages start = last == null || last.length > through ? null : last.pages.get();
        int from = last == null || start == null ? 0 : last.length;
        var rest = new SortedChanges(new Slice(changes, from, through - from), LINK_BYTES);
        Pages pages = (start == null ? base : start).with(rest);
        folded = new Folded(new WeakReference<>(pages), through);
        return pages;
    }

    private void link(ChangeCursor change, int hash, int place) {
        int slot = index[place];
        LINKS.set(changes, length, slot & POSITION_MASK);
        int position = length + LINK_BYTES;
        System.arraycopy(change.array(), change.start(), changes, position, change.end() - change.start());
        length = position + change.end() - change.start();
        chains += slot == 0 ? 1 : 0;
        int partials = change.isPartial() ? Math.min(PARTIALS_MASK, (slot & PARTIALS_MASK) + ONE_PARTIAL) : 0;
        // A reader of an older version may see the new slot, and must then see the link too.
        SLOTS.setRelease(index, place, (hash & HASH_MASK) | partials | position);
    }

    /** A search ends only at its chain or at a free slot, so some must stay free. */
    private boolean isIndexFull() {
        return chains >= maxChains();
    }

    private int maxChains() {
        return index.length * 3 / 4;
    }

    private static boolean endsInManyPartials(int slot) {
        return (slot & PARTIALS_MASK) == PARTIALS_MASK;
    }

    /** Stands in for a patch or an add, so that a read of a hot object has only a few to go through. */
    private ChangeCursor asPut(Change partial) {
        byte[] object = Objects.requireNonNull(partial.applyTo(get(partial.key(), length)));
        var out = new ByteWriter(partial.key().length() + object.length + Long.BYTES);
        new Change.Put(partial.key(), object).write(out);
        return new ChangeCursor().moveTo(out.array(), 0, out.size());
    }

    /** Returns the position of the newest change in the hash's chain, or 0. */
    private int newest(int hash) {
        int slot = (int) SLOTS.getAcquire(index, placeOf(hash));
        // The place may have been free a moment ago, and been taken by another chain since.
        return (slot & HASH_MASK) == (hash & HASH_MASK) ? slot & POSITION_MASK : 0;
    }

    /** Returns the place of the hash's chain in the index, or else a free one. */
    private int placeOf(int hash) {
        for (int probe = hash; ; probe++) {
            int place = probe & (index.length - 1);
            int slot = index[place];
            if (slot == 0 || (slot & HASH_MASK) == (hash & HASH_MASK)) {
                return place;
            }
        }
    }

    private static int hashOf(ChangeCursor change) {
        return KeyHash.of(change.array(), change.keyStart(), change.keyEnd());
    }
}
