package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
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
    private static final int POSITION_BITS = 18;
    static final int MAX_BYTES = 1 << POSITION_BITS;

    /** A slot of the index holds a position, above it how many patches and adds end the chain, and then some hash. */
    private static final int POSITION_MASK = MAX_BYTES - 1;

    private static final int ONE_PARTIAL = 1 << POSITION_BITS;
    private static final int PARTIALS_MASK = 7 * ONE_PARTIAL;
    private static final int HASH_MASK = ~(PARTIALS_MASK | POSITION_MASK);

    private static final int LINK_BYTES = Integer.BYTES;
    private static final int BYTES_PER_SLOT = 32;
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final VarHandle LINKS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final Pages base;
    private final byte[] changes;
    private final int[] index;
    private int length;
    private int chains;

    /** Set by readers that needed the objects in order, and had to fold for themselves. */
    volatile boolean scanned;

    Tail(Pages base, int capacityBytes) {
        this.base = base;
        changes = new byte[capacityBytes];
        index = new int[Integer.highestOneBit(capacityBytes / BYTES_PER_SLOT)];
    }

    static boolean fits(Slice change, int capacityBytes) {
        return LINK_BYTES + change.length() <= capacityBytes;
    }

    int length() {
        return length;
    }

    /** Appends an encoded change, or returns false if there is no room. */
    boolean append(Slice key, Slice change) {
        int hash = hash(key.array(), key.offset(), key.length());
        int place = placeOf(hash);
        int slot = index[place];
        boolean partial = Change.isPartial(change);
        if (partial && (slot & PARTIALS_MASK) == PARTIALS_MASK) {
            return append(key, asPut(change));
        }
        if (!fits(change, changes.length - length) || chains >= index.length * 3 / 4) {
            return false;
        }
        LINKS.set(changes, length, slot & POSITION_MASK);
        int position = length + LINK_BYTES;
        System.arraycopy(change.array(), change.offset(), changes, position, change.length());
        length = position + change.length();
        chains += slot == 0 ? 1 : 0;
        int partials = partial ? (slot & PARTIALS_MASK) + ONE_PARTIAL : 0;
        // A reader of an older version may see the new slot, and must then see the link too.
        SLOTS.setRelease(index, place, (hash & HASH_MASK) | partials | position);
        return true;
    }

    /** Returns the key's object as it was at the length. */
    byte @Nullable [] get(Key key, int through) {
        int position = newest(key);
        if (position == 0) {
            return base.get(key);
        }
        List<Change> newestFirst = new ArrayList<>(2);
        boolean needsBase = true;
        for (; position != 0 && needsBase; position = (int) LINKS.get(changes, position - LINK_BYTES)) {
            Change change = position < through ? Change.read(readerAt(position, through)) : null;
            if (change != null && change.key().equals(key)) {
                newestFirst.add(change);
                needsBase = Change.isPartial(new Slice(changes, position, through - position));
            }
        }
        byte[] object = needsBase ? base.get(key) : null;
        for (int i = newestFirst.size() - 1; i >= 0; i--) {
            object = newestFirst.get(i).applyTo(object);
        }
        return object;
    }

    /** Tells whether a change to the key may have been appended since the tail had the length. */
    boolean mayHaveChanged(Key key, int since) {
        return newest(key) > since;
    }

    /** Returns the objects as they were at the length. */
    Pages fold(int through) {
        List<Change> all = new ArrayList<>(through / BYTES_PER_SLOT);
        for (ByteReader in = readerAt(0, through); in.hasMore(); ) {
            in.skip(LINK_BYTES);
            all.add(Change.read(in));
        }
        return base.with(all);
    }

    /** Stands in for a patch or an add, so that a read of a hot object has only a few to go through. */
    private Slice asPut(Slice partial) {
        Change change = Change.read(partial.reader());
        byte[] object = Objects.requireNonNull(change.applyTo(get(change.key(), length)));
        var out = new ByteWriter(partial.length() + object.length);
        new Change.Put(change.key(), object).write(out);
        return out.toSlice();
    }

    /** Returns the position of the newest change in the key's chain, or 0. */
    private int newest(Key key) {
        int hash = hash(key.bytes(), 0, key.length());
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

    private ByteReader readerAt(int position, int end) {
        return new ByteReader(changes, position, end - position);
    }

    private static int hash(byte[] array, int offset, int length) {
        long hash = length;
        int next = offset;
        for (; next + Long.BYTES <= offset + length; next += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(array, next));
        }
        long rest = 0;
        for (; next < offset + length; next++) {
            rest = rest << Byte.SIZE | (array[next] & 0xFF);
        }
        return (int) mix(mix(hash ^ rest));
    }

    private static long mix(long value) {
        long product = value * HASH_FACTOR;
        return product ^ (product >>> Integer.SIZE);
    }
}
