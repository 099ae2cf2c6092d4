package dev.hawser.server.shares;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of one array that holds some objects with neighbouring keys. The collector then has one thing to trace and move where it
 * would have dozens, and an object can be overwritten without making garbage.
 *
 * <p>A page has a header, a slot for each object in the order of the keys, a gap, the objects' records in any order, and its
 * <em>bound</em>, which is the lowest key that belongs on it. A slot has eight bits of its key's hash, and the place and size of its
 * record's room. A record has the time of the last write, the lengths of the key and the object, and then those two.
 */
final class Page {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    // The places of the header's fields.
    private static final int NEWEST = 0;
    private static final int STAMP = 8;
    private static final int NUMBER = 16;
    private static final int COUNT = 20;
    private static final int GAP_END = 24;
    private static final int BOUND_START = 28;
    private static final int SLOTS = 32;

    // The places in a record, which begins with its time.
    private static final int LENGTHS = 8;
    private static final int KEY = 12;

    /** A larger object is kept apart, or every look at it would be a long copy. Its record has only its key and time. */
    static final int MAX_OBJECT_BYTES = 2048;

    /** Marks the lengths of such a record. */
    private static final int APART = Integer.MIN_VALUE;

    /** Slots count in units of this, with twelve bits. */
    private static final int UNIT_BYTES = 4;

    private static final int MAX_UNITS = 0xFFF;

    /** The first write after a freeze copies a whole page. Smaller ones cost more for their headers, and in the tree above them. */
    private static final int FULL_BYTES = 2560;

    /** Stands for the page of the keys below all bounds. It has no room, so nothing is ever written to it. */
    static final byte[] NONE = create(Key.EMPTY, 0);

    private Page() {}

    /** Makes an empty page with a gap of so many bytes. */
    static byte[] create(Key bound, int gapBytes) {
        int boundStart = SLOTS + roomFor(gapBytes);
        byte[] page = new byte[boundStart + bound.length()];
        System.arraycopy(bound.bytes(), 0, page, boundStart, bound.length());
        INTS.set(page, GAP_END, boundStart);
        INTS.set(page, BOUND_START, boundStart);
        return page;
    }

    static Key bound(byte[] page) {
        return Key.wrap(Arrays.copyOfRange(page, intAt(page, BOUND_START), page.length));
    }

    static int count(byte[] page) {
        return intAt(page, COUNT);
    }

    /** Returns a time after which none of its objects was written. */
    static long newest(byte[] page) {
        return (long) LONGS.get(page, NEWEST);
    }

    /** The stamp and the number are the {@link ObjectEditor}'s. */
    static long stamp(byte[] page) {
        return (long) LONGS.get(page, STAMP);
    }

    static int number(byte[] page) {
        return intAt(page, NUMBER);
    }

    static void mark(byte[] page, int number, long stamp) {
        INTS.set(page, NUMBER, number);
        LONGS.set(page, STAMP, stamp);
    }

    /** Returns how many bytes of slots and records it may have, if it has several. Long keys get more, as their bounds are long too. */
    static int fullBytes(byte[] page) {
        return fullBytes(page.length - intAt(page, BOUND_START));
    }

    static int fullBytes(int boundBytes) {
        return FULL_BYTES + 8 * boundBytes;
    }

    static int slotsEnd(byte[] page) {
        return slotAt(count(page));
    }

    static int gapBytes(byte[] page) {
        return intAt(page, GAP_END) - slotsEnd(page);
    }

    /** Returns how much of a gap a new record of this length takes. */
    static int bytesFor(int recordBytes) {
        return Integer.BYTES + roomFor(recordBytes);
    }

    /** Returns how much of a gap some of its records would take. */
    static int bytesOf(byte[] page, int from, int to) {
        int bytes = 0;
        for (int index = from; index < to; index++) {
            bytes += bytesFor(room(page, index));
        }
        return bytes;
    }

    /** Tells whether so many bytes would leave most of it unused. */
    static boolean isTooLargeFor(byte[] page, int bytes) {
        return 3 * bytes < 2 * (intAt(page, BOUND_START) - SLOTS);
    }

    static int start(byte[] page, int index) {
        return (intAt(page, slotAt(index)) >>> 12 & MAX_UNITS) * UNIT_BYTES;
    }

    /** Returns the length to which a record can grow where it is. */
    static int room(byte[] page, int index) {
        return (intAt(page, slotAt(index)) & MAX_UNITS) * UNIT_BYTES;
    }

    /** Returns the first index from this one on whose key may have the hash, or -1. */
    static int nextWithHash(byte[] page, int from, int hash) {
        for (int index = from, count = count(page); index < count; index++) {
            if ((intAt(page, slotAt(index)) ^ hash) >>> 24 == 0) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the index of the key that is in a part of an array, or -1. As a rule it looks at no other key's record. */
    static int find(byte[] page, byte[] key, int from, int to, int hash) {
        int index = nextWithHash(page, 0, hash);
        while (index >= 0 && compare(page, index, key, from, to) != 0) {
            index = nextWithHash(page, index + 1, hash);
        }
        return index;
    }

    /** Returns how many of its keys are lower. */
    static int countBelow(byte[] page, Key key) {
        int low = 0;
        int high = count(page);
        // Copies arrive in the order of their keys, so the last key is tried first.
        for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
            if (compare(page, probe, key.bytes(), 0, key.length()) < 0) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }

    static Key key(byte[] page, int index) {
        int start = start(page, index);
        return Key.wrap(Arrays.copyOfRange(page, start + KEY, keyEnd(page, start)));
    }

    static void writeKey(byte[] page, int index, ByteWriter out) {
        int start = start(page, index);
        out.writeBytes(page, start + KEY, keyEnd(page, start));
    }

    static int hash(byte[] page, int index) {
        int start = start(page, index);
        return KeyHash.of(page, start + KEY, keyEnd(page, start));
    }

    static long time(byte[] page, int index) {
        return (long) LONGS.get(page, start(page, index));
    }

    static boolean isApart(byte[] page, int index) {
        return (intAt(page, start(page, index) + LENGTHS) & APART) != 0;
    }

    static int objectStart(byte[] page, int index) {
        return keyEnd(page, start(page, index));
    }

    static int objectEnd(byte[] page, int index) {
        int start = start(page, index);
        return keyEnd(page, start) + ((intAt(page, start + LENGTHS) & ~APART) >>> Character.SIZE);
    }

    static int recordBytes(int keyBytes, int objectBytes) {
        return KEY + keyBytes + (objectBytes > MAX_OBJECT_BYTES ? 0 : objectBytes);
    }

    /** Adds a slot, with room from the gap. */
    static void insert(byte[] page, int index, int hash, int recordBytes) {
        int room = roomFor(recordBytes);
        int start = intAt(page, GAP_END) - room;
        int count = count(page);
        invariant(
                start >= slotAt(count + 1) && start <= MAX_UNITS * UNIT_BYTES,
                "record %s would start at %s",
                index,
                start);
        System.arraycopy(page, slotAt(index), page, slotAt(index + 1), Integer.BYTES * (count - index));
        int slot = (hash >>> 24 << 24) | ((start / UNIT_BYTES) << 12) | Math.min(room / UNIT_BYTES, MAX_UNITS);
        INTS.set(page, slotAt(index), slot);
        INTS.set(page, GAP_END, start);
        INTS.set(page, COUNT, count + 1);
    }

    /** Takes a slot out. Its room is lost until the page is built anew. */
    static void remove(byte[] page, int index) {
        int count = count(page) - 1;
        System.arraycopy(page, slotAt(index + 1), page, slotAt(index), Integer.BYTES * (count - index));
        INTS.set(page, COUNT, count);
    }

    /** Begins a record in a new slot's room, with the key that is in a part of an array. */
    static void setKey(byte[] page, int index, byte[] key, int from, int to) {
        int start = start(page, index);
        INTS.set(page, start + LENGTHS, to - from);
        System.arraycopy(key, from, page, start + KEY, to - from);
    }

    static void setTime(byte[] page, int index, long time) {
        LONGS.set(page, start(page, index), time);
        include(page, time);
    }

    static void setObject(byte[] page, int index, byte[] object, int from, int to) {
        int start = start(page, index);
        int keyBytes = (char) intAt(page, start + LENGTHS);
        if (to - from > MAX_OBJECT_BYTES) {
            INTS.set(page, start + LENGTHS, keyBytes | APART);
        } else {
            INTS.set(page, start + LENGTHS, keyBytes | (to - from) << Character.SIZE);
            System.arraycopy(object, from, page, start + KEY + keyBytes, to - from);
        }
    }

    /** Adds some records of another page, whose keys are higher than those that it has. */
    static void append(byte[] page, byte[] source, int from, int to) {
        for (int index = from; index < to; index++) {
            int start = start(source, index);
            int room = room(source, index);
            insert(page, count(page), intAt(source, slotAt(index)), room);
            System.arraycopy(source, start, page, intAt(page, GAP_END), room);
            include(page, time(source, index));
        }
    }

    private static void include(byte[] page, long time) {
        LONGS.set(page, NEWEST, Math.max(newest(page), time));
    }

    static int compare(byte[] page, int index, byte[] key, int from, int to) {
        int start = start(page, index);
        return Arrays.compareUnsigned(page, start + KEY, keyEnd(page, start), key, from, to);
    }

    private static int keyEnd(byte[] page, int start) {
        return start + KEY + (char) intAt(page, start + LENGTHS);
    }

    private static int roomFor(int bytes) {
        return (bytes + UNIT_BYTES - 1) & -UNIT_BYTES;
    }

    private static int slotAt(int index) {
        return SLOTS + Integer.BYTES * index;
    }

    private static int intAt(byte[] page, int position) {
        return (int) INTS.get(page, position);
    }
}
