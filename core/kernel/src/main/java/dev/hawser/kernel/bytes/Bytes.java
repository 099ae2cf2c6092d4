package dev.hawser.kernel.bytes;

import java.util.Arrays;

/** Steps of the innermost loops over encoded keys and fields. They work on parts of arrays, and keep no state. */
public final class Bytes {
    private static final int LONG_RUN_BYTES = 64;

    private Bytes() {}

    /**
     * Finds the bytes that follow their length at a position, as {@link ByteReader#skipBytes} does.
     *
     * @return their extent, for {@link #startOf} and {@link #endOf}
     */
    public static long extentAt(byte[] array, int position, int limit) {
        if (position < limit) {
            int length = array[position];
            if (length >= 0 && length < limit - position) {
                return extent(position + 1, length);
            }
        }
        return longExtentAt(array, position, limit);
    }

    private static long longExtentAt(byte[] array, int position, int limit) {
        if (position + 1 < limit && array[position] < 0 && array[position + 1] >= 0) {
            int length = (array[position] & 0x7F) | array[position + 1] << 7;
            if (length < limit - position - 1) {
                return extent(position + 2, length);
            }
        }
        var in = new ByteReader(array, position, limit - position);
        int start = in.skipBytes();
        return extent(start, in.position() - start);
    }

    public static long extent(int start, int length) {
        return (long) start << Integer.SIZE | (start + length);
    }

    public static int startOf(long extent) {
        return (int) (extent >>> Integer.SIZE);
    }

    public static int endOf(long extent) {
        return (int) extent;
    }

    /** Has the sign of {@link Arrays#compareUnsigned}, which takes longer to set out than keys and names take to compare. */
    public static int compare(byte[] one, int from, int to, byte[] other, int otherFrom, int otherTo) {
        int common = Math.min(to - from, otherTo - otherFrom);
        if (common > LONG_RUN_BYTES) {
            return Arrays.compareUnsigned(one, from, to, other, otherFrom, otherTo);
        }
        for (int done = 0; done < common; done += Long.BYTES) {
            long mine = wordAt(one, from + done, common - done);
            long theirs = wordAt(other, otherFrom + done, common - done);
            if (mine != theirs) {
                return Long.compareUnsigned(mine, theirs);
            }
        }
        return (to - from) - (otherTo - otherFrom);
    }

    /** Returns the first eight of so many bytes, of which there is at least one. The first is the highest, and missing ones are zero. */
    public static long wordAt(byte[] array, int from, int length) {
        int last = array.length - Long.BYTES;
        if (last < 0) {
            return wordInShortArray(array, from, length);
        }
        int loadedFrom = Math.min(from, last);
        long word = (long) ByteWriter.LONGS.get(array, loadedFrom) << (Byte.SIZE * (from - loadedFrom));
        return word & -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length));
    }

    private static long wordInShortArray(byte[] array, int from, int length) {
        long word = 0;
        for (int i = 0; i < length; i++) {
            word = word << Byte.SIZE | (array[from + i] & 0xFF);
        }
        return word << (Byte.SIZE * (Long.BYTES - length));
    }
}
