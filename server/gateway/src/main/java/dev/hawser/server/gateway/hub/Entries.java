package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.Slice;
import java.util.Arrays;

/**
 * A run of encoded log entries in time order, with an index. It never changes: the arrays are shared with the tail that
 * it was cut from, which only writes beyond it.
 */
public final class Entries {
    private final byte[] bytes;
    private final long[] times;

    /** Entry i lies from offset i up to offset i + 1. */
    private final int[] offsets;

    private final int from;
    private final int to;

    Entries(byte[] bytes, long[] times, int[] offsets, int from, int to) {
        this.bytes = bytes;
        this.times = times;
        this.offsets = offsets;
        this.from = from;
        this.to = to;
    }

    public boolean isEmpty() {
        return from == to;
    }

    public int count() {
        return to - from;
    }

    public int byteCount() {
        return offsets[to] - offsets[from];
    }

    public Slice encoded() {
        return new Slice(bytes, offsets[from], byteCount());
    }

    /** Returns the entries above the time. */
    public Entries after(long time) {
        return cut(firstAbove(time), to);
    }

    /** Returns the entries at or below the time. */
    public Entries through(long time) {
        return cut(from, firstAbove(time));
    }

    /** Returns as many of the first entries as fit the size, and at least one. There must be one. */
    public Entries head(int maxBytes) {
        if (byteCount() <= maxBytes) {
            return this;
        }
        int found = Arrays.binarySearch(offsets, from, to, offsets[from] + maxBytes);
        return cut(from, Math.max(from + 1, found >= 0 ? found : -found - 2));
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
        return times[to - 1];
    }

    /** Returns the lowest time such that the entries after it fit the size, or 0 if all of them do. */
    long timeToKeep(int maxBytes) {
        int excess = byteCount() - maxBytes;
        return excess <= 0 ? 0 : head(excess).lastTime();
    }

    private Entries cut(int newFrom, int newTo) {
        return newFrom == from && newTo == to ? this : new Entries(bytes, times, offsets, newFrom, newTo);
    }

    private int firstAbove(long time) {
        // Nearly every search is for a view of a moment ago, so it starts among the entries that are still in cache.
        int high = to;
        int step = 1;
        while (high - step >= from && times[high - step] > time) {
            high -= step;
            step *= 2;
        }
        int low = Math.max(from, high - step + 1);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (times[middle] > time) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
