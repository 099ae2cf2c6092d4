package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;
import static dev.hawser.server.gateway.hub.Entries.COLUMNS;
import static dev.hawser.server.gateway.hub.Entries.OFFSET;
import static dev.hawser.server.gateway.hub.Entries.TIME;

import dev.hawser.kernel.bytes.Slice;

/**
 * The latest closed entries of a share. Bytes once written are never overwritten, since lanes may
 * be reading them: when the arrays are full or mostly dead, the live part moves to new ones.
 */
final class Tail {
    private static final int MIN_BYTES = 1024;
    private static final int MIN_ENTRIES = 16;

    /** A usual tail gets as much room again, so that each byte is moved about once. A larger one gets half. */
    private static final int MOST_DOUBLED_BYTES = 1 << 20;

    private static final byte[] NO_BYTES = {};
    private static final long[] NO_INDEX = {0};

    private byte[] bytes = NO_BYTES;

    /** See {@link Entries}. */
    private long[] index = NO_INDEX;

    private int from;
    private int to;
    private int endOffset;
    private long lastTime;
    private long releasedBytes;

    void append(long time, Slice entry) {
        invariant(from == to || time >= lastTime, "an entry at %s follows one at %s", time, lastTime);
        lastTime = time;
        if (to == index.length / COLUMNS || bytes.length - endOffset < entry.length()) {
            move(entry.length());
        }
        System.arraycopy(entry.array(), entry.offset(), bytes, endOffset, entry.length());
        endOffset += entry.length();
        index[COLUMNS * to + TIME] = time;
        to++;
        index[COLUMNS * to + OFFSET] = endOffset;
    }

    void dropFirst(int count) {
        from += count;
        if (from == to && bytes.length > 0) {
            releasedBytes += heldBytes();
            bytes = NO_BYTES;
            index = NO_INDEX;
            from = 0;
            to = 0;
            endOffset = 0;
        } else if (bytes.length > MIN_BYTES && byteCount() < bytes.length / 4) {
            move(0);
        }
    }

    int byteCount() {
        return endOffset - (int) index[COLUMNS * from + OFFSET];
    }

    /** Returns the size of its arrays, all of which stay in the heap for as long as any of their entries does. */
    long heldBytes() {
        return bytes.length + (long) index.length * Long.BYTES;
    }

    /** Returns what its arrays take however few entries they have. An empty tail has none. */
    int leastBytes() {
        return bytes.length == 0 ? 0 : MIN_BYTES + COLUMNS * MIN_ENTRIES * Long.BYTES;
    }

    /** Returns the size of all the arrays that it has moved out of. */
    long releasedBytes() {
        return releasedBytes;
    }

    Entries entries() {
        return new Entries(bytes, index, from, to);
    }

    private void move(int spareBytes) {
        int count = to - from;
        int length = byteCount();
        int start = endOffset - length;
        byte[] newBytes = new byte
                [Math.max(MIN_BYTES, length + Math.max(length / 2, Math.min(length, MOST_DOUBLED_BYTES)) + spareBytes)];
        long[] newIndex =
                new long[COLUMNS * (MIN_ENTRIES + count + (length <= MOST_DOUBLED_BYTES ? count : count / 2)) + 1];
        System.arraycopy(bytes, start, newBytes, 0, length);
        System.arraycopy(index, COLUMNS * from, newIndex, 0, COLUMNS * count + 1);
        for (int i = 0; i <= count; i++) {
            newIndex[COLUMNS * i + OFFSET] -= start;
        }
        releasedBytes += heldBytes();
        bytes = newBytes;
        index = newIndex;
        endOffset = length;
        from = 0;
        to = count;
    }
}
