package dev.hawser.server.shares;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Bytes;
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
 * record's room. A record has the time of the last write, the lengths of the key and the object, and then those two. The room
 * of a removed record is a <em>hole</em>, which has its size and the place of the next hole.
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
    private static final int FIRST_HOLE = 32;
    private static final int SLOTS = 36;

    // The places in a record, which begins with its time.
    private static final int LENGTHS = 8;
    private static final int KEY = 12;

    /** The place of a hole's size, after that of the next hole. */
    private static final int HOLE_ROOM = 4;

    /** A new record has room to grow by so much, as numbers often do. */
    private static final int SPARE_BYTES = 3;

    /** A larger object is kept apart, or every look at it would be a long copy. Its record has only its key and time. */
    static final int MAX_OBJECT_BYTES = 2048;

    /** Marks the lengths of such a record. */
    private static final int APART = Integer.MIN_VALUE;

    /** Slots count in units of this, with twelve bits. */
    private static final int UNIT_BYTES = 4;

    private static final int MAX_UNITS = 0xFFF;

    /** The first write after a freeze copies a whole page. Smaller ones cost more for their headers, and in the tree above them. */
    private static final int FULL_BYTES = 2560;

    /** No page grows beyond this for the sake of having more records. */
    private static final int MOST_FULL_BYTES = 12 << 10;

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

    /**
     * Returns how many bytes of slots and records a page may have, if it has several. Long keys get more, as their bounds are long too.
     *
     * @param wantedBytes what it would take to have as many records as its owner likes
     */
    static int fullBytes(int boundBytes, int wantedBytes) {
        return Math.max(FULL_BYTES + 8 * boundBytes, Math.min(MOST_FULL_BYTES, wantedBytes));
    }

    /** Returns how much of the gap is left for new keys when a page is loaded. Only a large one has any, as it is dear to build again. */
    static int bytesToLeaveIn(byte[] page) {
        return page.length > 2 * fullBytes(boundBytes(page), 0) ? page.length / 16 : 0;
    }

    static int boundBytes(byte[] page) {
        return page.length - intAt(page, BOUND_START);
    }

    static int slotsEnd(byte[] page) {
        return slotAt(count(page));
    }

    static int gapBytes(byte[] page) {
        return intAt(page, GAP_END) - slotsEnd(page);
    }

    /** Returns how much of a gap a new record of this length takes. */
    static int bytesFor(int recordBytes) {
        return Integer.BYTES + roomFor(recordBytes + SPARE_BYTES);
    }

    /** Tells whether a record of this length fits into the room, and wastes little of it. */
    static boolean suits(int recordBytes, int room) {
        return recordBytes <= room && room <= recordBytes + recordBytes / 8 + Long.BYTES;
    }

    /** Tells whether {@link #insert} has room for a record of this length. */
    static boolean hasRoomFor(byte[] page, int recordBytes) {
        return bytesFor(recordBytes) <= gapBytes(page)
                || (Integer.BYTES <= gapBytes(page) && linkToHoleFor(page, recordBytes) != 0);
    }

    /** Returns about where the next record will go. */
    static int nextStart(byte[] page) {
        return intAt(page, FIRST_HOLE) != 0 ? intAt(page, FIRST_HOLE) : intAt(page, GAP_END) - 1;
    }

    /** Returns where the place of a hole that suits the record is noted, or 0. */
    private static int linkToHoleFor(byte[] page, int recordBytes) {
        for (int link = FIRST_HOLE; intAt(page, link) != 0; link = intAt(page, link)) {
            if (suits(recordBytes, intAt(page, intAt(page, link) + HOLE_ROOM))) {
                return link;
            }
        }
        return 0;
    }

    /** Returns how much of a gap some of its records would take. */
    static int bytesOf(byte[] page, int from, int to) {
        int bytes = 0;
        for (int index = from; index < to; index++) {
            bytes += Integer.BYTES + room(page, index);
        }
        return bytes;
    }

    /** Tells whether so many bytes would leave over a quarter of it unused. */
    static boolean isTooLargeFor(byte[] page, int bytes) {
        return 4 * bytes < 3 * (intAt(page, BOUND_START) - SLOTS);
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

    static int keyStart(byte[] page, int index) {
        return start(page, index) + KEY;
    }

    /** Reads from every line of the page, which is quicker than waiting for its records one after another. */
    static int load(byte[] page) {
        int sum = 0;
        for (int position = 0; position < page.length; position += SharePrefetcher.CACHE_LINE_BYTES) {
            sum += page[position];
        }
        return sum;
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

    /** Adds a slot, with room from a hole or from the gap. */
    static void insert(byte[] page, int index, int hash, int recordBytes) {
        int link = linkToHoleFor(page, recordBytes);
        if (link == 0) {
            int room = roomFor(recordBytes + SPARE_BYTES);
            addSlot(page, index, hash, takeFromGap(page, room), room);
        } else {
            int hole = intAt(page, link);
            INTS.set(page, link, intAt(page, hole));
            addSlot(page, index, hash, hole, intAt(page, hole + HOLE_ROOM));
        }
    }

    private static int takeFromGap(byte[] page, int room) {
        int start = intAt(page, GAP_END) - room;
        INTS.set(page, GAP_END, start);
        return start;
    }

    private static void addSlot(byte[] page, int index, int hash, int start, int room) {
        int count = count(page);
        invariant(
                intAt(page, GAP_END) >= slotAt(count + 1) && start <= MAX_UNITS * UNIT_BYTES,
                "record %s would start at %s",
                index,
                start);
        if (index < count) {
            System.arraycopy(page, slotAt(index), page, slotAt(index + 1), Integer.BYTES * (count - index));
        }
        INTS.set(page, slotAt(index), (hash >>> 24 << 24) | ((start / UNIT_BYTES) << 12) | (room / UNIT_BYTES));
        INTS.set(page, COUNT, count + 1);
    }

    /** Takes a slot out, and leaves a hole. */
    static void remove(byte[] page, int index) {
        int hole = start(page, index);
        INTS.set(page, hole, intAt(page, FIRST_HOLE));
        INTS.set(page, hole + HOLE_ROOM, room(page, index));
        INTS.set(page, FIRST_HOLE, hole);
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
            addSlot(page, count(page), intAt(source, slotAt(index)), takeFromGap(page, room), room);
            System.arraycopy(source, start, page, intAt(page, GAP_END), room);
            include(page, time(source, index));
        }
    }

    private static void include(byte[] page, long time) {
        LONGS.set(page, NEWEST, Math.max(newest(page), time));
    }

    static int compare(byte[] page, int index, byte[] key, int from, int to) {
        int start = start(page, index);
        return Bytes.compare(page, start + KEY, keyEnd(page, start), key, from, to);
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
