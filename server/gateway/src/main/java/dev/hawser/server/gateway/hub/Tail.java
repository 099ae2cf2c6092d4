package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.Slice;

/**
 * The latest closed entries of a share. Bytes once written are never overwritten, since lanes may
 * be reading them: when the arrays are full or mostly dead, the live part moves to new ones.
 */
final class Tail {
    private static final int MIN_BYTES = 1024;
    private static final int MIN_ENTRIES = 16;

    private byte[] bytes = new byte[0];
    private long[] times = new long[0];
    private int[] offsets = new int[1];
    private int from;
    private int to;
    private long lastTime;
    private long releasedBytes;

    void append(long time, Slice entry) {
        invariant(from == to || time >= lastTime, "an entry at %s follows one at %s", time, lastTime);
        lastTime = time;
        if (to == times.length || bytes.length - offsets[to] < entry.length()) {
            move(entry.length());
        }
        System.arraycopy(entry.array(), entry.offset(), bytes, offsets[to], entry.length());
        times[to] = time;
        offsets[to + 1] = offsets[to] + entry.length();
        to++;
    }

    void dropFirst(int count) {
        from += count;
        if (bytes.length > MIN_BYTES && byteCount() < bytes.length / 4) {
            move(0);
        }
    }

    int byteCount() {
        return offsets[to] - offsets[from];
    }

    /** Returns the size of its arrays, all of which stay in the heap for as long as any of their entries does. */
    long heldBytes() {
        return bytes.length + (long) times.length * (Long.BYTES + Integer.BYTES);
    }

    /** Returns the size of all the arrays that it has moved out of. */
    long releasedBytes() {
        return releasedBytes;
    }

    Entries entries() {
        return new Entries(bytes, times, offsets, from, to);
    }

    private void move(int spareBytes) {
        int count = to - from;
        int start = offsets[from];
        int length = byteCount();
        byte[] newBytes = new byte[Math.max(MIN_BYTES, length + length / 2 + spareBytes)];
        long[] newTimes = new long[MIN_ENTRIES + count + count / 2];
        int[] newOffsets = new int[newTimes.length + 1];
        System.arraycopy(bytes, start, newBytes, 0, length);
        System.arraycopy(times, from, newTimes, 0, count);
        for (int i = 0; i <= count; i++) {
            newOffsets[i] = offsets[from + i] - start;
        }
        releasedBytes += heldBytes();
        bytes = newBytes;
        times = newTimes;
        offsets = newOffsets;
        from = 0;
        to = count;
    }
}
