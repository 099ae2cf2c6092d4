package dev.hawser.server.store.index;

import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * The objects that have an index's field. Each is a numbered row of 64 bytes with its share, its key, the hash of its value, and its links in
 * two hash tables. Java objects would each cost a wait for memory more, and millions of them would keep the collector busy.
 */
public final class Holders {
    public static final int NONE = 0;

    static final int ROW_BYTES = 64;
    static final int NEXT_BY_KEY = 8;
    static final int NEXT_BY_VALUE = 12;
    static final int PREVIOUS_BY_VALUE = 16;
    static final int KEY_HASH = 20;

    private static final int SHARE = 24;
    private static final int KEY_LENGTH = 28;
    private static final int KEY = 32;
    private static final int ROWS_PER_CHUNK = 1_024;

    private ByteBuffer[] chunks = {ByteBuffer.allocate(ROWS_PER_CHUNK * ROW_BYTES)};

    /** The keys that do not fit into their rows. */
    private final IntMap<Key> longKeys = new IntMap<>();

    private int highest;

    /** Free rows are linked as if by key. */
    private int firstFree;

    int add(int share, byte[] array, int keyStart, int keyEnd, int keyHash) {
        int holder = firstFree;
        if (holder != NONE) {
            firstFree = get(holder, NEXT_BY_KEY);
        } else {
            holder = ++highest;
            if (holder / ROWS_PER_CHUNK == chunks.length) {
                chunks = Arrays.copyOf(chunks, chunks.length + 1);
                chunks[chunks.length - 1] = ByteBuffer.allocate(ROWS_PER_CHUNK * ROW_BYTES);
            }
        }
        set(holder, SHARE, share);
        set(holder, KEY_HASH, keyHash);
        set(holder, KEY_LENGTH, keyEnd - keyStart);
        if (hasLongKey(holder)) {
            longKeys.put(holder, Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd)));
        } else {
            chunkOf(holder).put(startOf(holder) + KEY, array, keyStart, keyEnd - keyStart);
        }
        return holder;
    }

    void free(int holder) {
        if (hasLongKey(holder)) {
            longKeys.remove(holder);
        }
        set(holder, NEXT_BY_KEY, firstFree);
        firstFree = holder;
    }

    /** Returns about how much of the heap it takes, with its parts of the two tables. */
    int heldBytes(int holder) {
        return ROW_BYTES + 24 + (hasLongKey(holder) ? 64 + get(holder, KEY_LENGTH) : 0);
    }

    public int share(int holder) {
        return get(holder, SHARE);
    }

    public Key key(int holder) {
        int start = startOf(holder) + KEY;
        return hasLongKey(holder)
                ? Objects.requireNonNull(longKeys.get(holder))
                : Key.wrap(Arrays.copyOfRange(chunkOf(holder).array(), start, start + get(holder, KEY_LENGTH)));
    }

    public boolean hasKey(int holder, byte[] array, int keyStart, int keyEnd) {
        byte[] own = hasLongKey(holder) ? key(holder).bytes() : chunkOf(holder).array();
        int start = hasLongKey(holder) ? 0 : startOf(holder) + KEY;
        return Arrays.equals(own, start, start + get(holder, KEY_LENGTH), array, keyStart, keyEnd);
    }

    /** Returns the next holder whose value has the same hash. */
    public int next(int holder) {
        return firstWith(valueHash(holder), get(holder, NEXT_BY_VALUE));
    }

    int firstWith(long valueHash, int start) {
        int holder = start;
        while (holder != NONE && valueHash(holder) != valueHash) {
            holder = get(holder, NEXT_BY_VALUE);
        }
        return holder;
    }

    /** Reads both ends of a row, which may be that of {@link #NONE}. */
    int load(int holder) {
        return get(holder, 0) + get(holder, ROW_BYTES - Integer.BYTES);
    }

    long valueHash(int holder) {
        return chunkOf(holder).getLong(startOf(holder));
    }

    void setValueHash(int holder, long hash) {
        chunkOf(holder).putLong(startOf(holder), hash);
    }

    int get(int holder, int column) {
        return chunkOf(holder).getInt(startOf(holder) + column);
    }

    void set(int holder, int column, int value) {
        chunkOf(holder).putInt(startOf(holder) + column, value);
    }

    private boolean hasLongKey(int holder) {
        return get(holder, KEY_LENGTH) > ROW_BYTES - KEY;
    }

    private ByteBuffer chunkOf(int holder) {
        return chunks[holder / ROWS_PER_CHUNK];
    }

    private static int startOf(int holder) {
        return holder % ROWS_PER_CHUNK * ROW_BYTES;
    }
}
