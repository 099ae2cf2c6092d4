package dev.hawser.kernel.keys;

import java.util.Arrays;

/**
 * The sorted keys of one tree node, in one array that never changes.
 *
 * <p>A search then touches a few neighbouring cache lines instead of an object per key, and copies of a node share the
 * array for as long as only values change. The layout is {@code count + 1} offsets of two bytes each, then the keys.
 * The first offset is thus also the size of the offset table.
 */
final class PackedKeys {
    static final byte[] NONE = {0, 2};

    private PackedKeys() {}

    static int count(byte[] packed) {
        return offset(packed, 0) / 2 - 1;
    }

    static byte[] get(byte[] packed, int index) {
        return Arrays.copyOfRange(packed, offset(packed, index), offset(packed, index + 1));
    }

    static int compare(byte[] packed, int index, byte[] key) {
        return Arrays.compareUnsigned(packed, offset(packed, index), offset(packed, index + 1), key, 0, key.length);
    }

    /** Searches from the index {@code first} on, with the result of {@link Arrays#binarySearch(int[], int)}. */
    static int search(byte[] packed, int first, byte[] key) {
        int low = first;
        int high = count(packed) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compare(packed, middle, key);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    static byte[] insert(byte[] packed, int index, byte[] key) {
        int count = count(packed);
        return new Builder(count + 1, packed.length + 2 + key.length)
                .add(packed, 0, index)
                .add(key)
                .add(packed, index, count)
                .packed;
    }

    static byte[] remove(byte[] packed, int index) {
        int count = count(packed);
        return new Builder(count - 1, packed.length - bytesOf(packed, index, index + 1))
                .add(packed, 0, index)
                .add(packed, index + 1, count)
                .packed;
    }

    static byte[] slice(byte[] packed, int from, int to) {
        return new Builder(to - from, 2 + bytesOf(packed, from, to)).add(packed, from, to).packed;
    }

    static byte[] concat(byte[] left, byte[] right) {
        return new Builder(count(left) + count(right), left.length + right.length - 2)
                .add(left, 0, count(left))
                .add(right, 0, count(right))
                .packed;
    }

    private static int bytesOf(byte[] packed, int from, int to) {
        return 2 * (to - from) + offset(packed, to) - offset(packed, from);
    }

    private static int offset(byte[] packed, int index) {
        return (packed[2 * index] & 0xFF) << 8 | (packed[2 * index + 1] & 0xFF);
    }

    private static final class Builder {
        private final byte[] packed;
        private int offsetsWritten;
        private int end;

        Builder(int count, int totalBytes) {
            packed = new byte[totalBytes];
            end = 2 * (count + 1);
            writeOffset(end);
        }

        Builder add(byte[] key) {
            System.arraycopy(key, 0, packed, end, key.length);
            end += key.length;
            writeOffset(end);
            return this;
        }

        Builder add(byte[] source, int from, int to) {
            int start = offset(source, from);
            int length = offset(source, to) - start;
            System.arraycopy(source, start, packed, end, length);
            for (int index = from + 1; index <= to; index++) {
                writeOffset(end + offset(source, index) - start);
            }
            end += length;
            return this;
        }

        private void writeOffset(int offset) {
            packed[2 * offsetsWritten] = (byte) (offset >>> 8);
            packed[2 * offsetsWritten + 1] = (byte) offset;
            offsetsWritten++;
        }
    }
}
