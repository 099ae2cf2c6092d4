package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.Slice;
import java.util.List;

/**
 * A run of encoded log entries in time order, with an index. It never changes: the arrays are shared with the tail that
 * it was cut from, which only writes beyond it.
 */
public final class Entries {
    static final int OFFSET = 0;
    static final int TIME = 1;
    static final int COLUMNS = 2;

    private final byte[] bytes;

    /** For each entry, its offset and then its time, so that one line of the processor's cache has both. The next offset is where it ends. */
    private final long[] index;

    private final int from;
    private final int to;

    Entries(byte[] bytes, long[] index, int from, int to) {
        this.bytes = bytes;
        this.index = index;
        this.from = from;
        this.to = to;
    }

    /** Copies some entries, which must be in time order. */
    static Entries of(List<Slice> encoded, List<Long> times) {
        long[] index = new long[COLUMNS * encoded.size() + 1];
        byte[] bytes = new byte[encoded.stream().mapToInt(Slice::length).sum()];
        int offset = 0;
        for (int entry = 0; entry < encoded.size(); entry++) {
            Slice slice = encoded.get(entry);
            System.arraycopy(slice.array(), slice.offset(), bytes, offset, slice.length());
            offset += slice.length();
            index[COLUMNS * entry + TIME] = times.get(entry);
            index[COLUMNS * (entry + 1) + OFFSET] = offset;
        }
        return new Entries(bytes, index, 0, encoded.size());
    }

    public boolean isEmpty() {
        return from == to;
    }

    public int count() {
        return to - from;
    }

    public int byteCount() {
        return offsetOf(to) - offsetOf(from);
    }

    /** Tells whether the bytes lie in its array. */
    public boolean sharesArrayWith(Slice slice) {
        return slice.array() == bytes;
    }

    public Slice encoded() {
        return new Slice(bytes, offsetOf(from), byteCount());
    }

    /** Returns the entries above the time. */
    public Entries after(long time) {
        return cut(firstAbove(time), to);
    }

    /** Returns the entries at or below the time. */
    public Entries through(long time) {
        return cut(from, firstAbove(time));
    }

    /** Returns the entries above one time, and at or below another. */
    public Entries between(long after, long through) {
        int end = firstAbove(through);
        return cut(Math.min(firstAbove(after), end), end);
    }

    /** Returns as many of the first entries as fit the size, and at least one. There must be one. */
    public Entries head(int maxBytes) {
        if (byteCount() <= maxBytes) {
            return this;
        }
        int firstBeyond = search(OFFSET, from, to, (long) offsetOf(from) + maxBytes);
        return cut(from, Math.max(from + 1, firstBeyond - 1));
    }

    /** Returns about as many of the last entries as fit the size. */
    public Entries last(int maxBytes) {
        return after(timeToKeep(maxBytes));
    }

    /** Returns all but the first entries. */
    public Entries skip(int count) {
        return cut(from + count, to);
    }

    /** Returns the time of the last entry. There must be one. */
    long lastTime() {
        return timeOf(to - 1);
    }

    /** Returns the lowest time such that the entries after it fit the size, or 0 if all of them do. */
    long timeToKeep(int maxBytes) {
        int excess = byteCount() - maxBytes;
        return excess <= 0 ? 0 : head(excess).lastTime();
    }

    private Entries cut(int newFrom, int newTo) {
        return newFrom == from && newTo == to ? this : new Entries(bytes, index, newFrom, newTo);
    }

    private int firstAbove(long time) {
        // Nearly every search is for a view of a moment ago, so it starts among the entries that are still in cache.
        int high = to;
        int step = 1;
        while (high - step >= from && timeOf(high - step) > time) {
            high -= step;
            step *= 2;
        }
        return search(TIME, Math.max(from, high - step + 1), high, time);
    }

    /** Returns the first entry of a range that has more than the value in the column, or else the range's end. */
    private int search(int column, int first, int end, long value) {
        int low = first;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (index[COLUMNS * middle + column] > value) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int offsetOf(int entry) {
        return (int) index[COLUMNS * entry + OFFSET];
    }

    private long timeOf(int entry) {
        return index[COLUMNS * entry + TIME];
    }
}
