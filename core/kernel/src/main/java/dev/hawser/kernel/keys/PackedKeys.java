package dev.hawser.kernel.keys;

import dev.hawser.kernel.bytes.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sorted keys of one tree node, in one array that never changes.
 *
 * <p>A search then touches a few neighbouring cache lines instead of an object per key, and copies of a node share the
 * array for as long as only values change. Neighbours mostly differ in their last bytes, so a prefix that they all have
 * is kept once. The layout is the count, {@code count + 1} offsets, the prefix, and each key's suffix. The numbers take
 * two bytes each. The first offset is thus also the end of the prefix. Eight spare bytes follow, so that a word can be
 * loaded from the start of any suffix.
 */
final class PackedKeys {
    static final byte[] NONE = {0, 0, 4, 0};

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle NUMBERS =
            MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HEAD_BYTES = 7;
    private static final int LONG_SUFFIX = 8;

    private PackedKeys() {}

    static int count(byte[] packed) {
        return number(packed, 0);
    }

    static byte[] get(byte[] packed, int index) {
        int prefixBytes = prefixBytes(packed);
        int suffixBytes = suffixBytes(packed, index, index + 1);
        byte[] key = new byte[prefixBytes + suffixBytes];
        System.arraycopy(packed, prefixStart(packed), key, 0, prefixBytes);
        System.arraycopy(packed, offset(packed, index), key, prefixBytes, suffixBytes);
        return key;
    }

    static int compare(byte[] packed, int index, byte[] key) {
        int order = comparePrefix(packed, key);
        return order != 0 ? order : compareSuffix(packed, index, key);
    }

    /** Searches from the index {@code first} on, with the result of {@link Arrays#binarySearch(int[], int)}. */
    static int search(byte[] packed, int first, byte[] key) {
        int count = count(packed);
        int prefixOrder = comparePrefix(packed, key);
        if (prefixOrder != 0 || first >= count) {
            return -(prefixOrder < 0 ? count : first) - 1;
        }
        int prefixBytes = prefixBytes(packed);
        long head = headOf(key, prefixBytes);
        int found = first;
        for (int span = count - first; span > 1; span -= span / 2) {
            // Written without a branch, which the processor would guess wrong at every second step.
            long isNotAbove = (compareByHead(packed, found + span / 2, key, head) - 1) >> (Long.SIZE - 1);
            found += (int) isNotAbove & (span / 2);
        }
        long order = compareByHead(packed, found, key, head);
        return order == 0 ? found : -(order < 0 ? found + 1 : found) - 1;
    }

    static byte[] insert(byte[] packed, int index, byte[] key) {
        int count = count(packed);
        if (comparePrefix(packed, key) != 0) {
            List<byte[]> keys = unpack(packed, 0, count);
            keys.add(index, key);
            return pack(keys);
        }
        return Builder.withPrefixOf(packed, count + 1, suffixBytes(packed, 0, count) + key.length - prefixBytes(packed))
                .add(packed, 0, index)
                .add(key)
                .add(packed, index, count)
                .packed;
    }

    static byte[] remove(byte[] packed, int index) {
        int count = count(packed);
        int suffixBytes = suffixBytes(packed, 0, count) - suffixBytes(packed, index, index + 1);
        return Builder.withPrefixOf(packed, count - 1, suffixBytes)
                .add(packed, 0, index)
                .add(packed, index + 1, count)
                .packed;
    }

    static byte[] slice(byte[] packed, int from, int to) {
        return pack(unpack(packed, from, to));
    }

    static byte[] concat(byte[] left, byte[] right) {
        List<byte[]> keys = unpack(left, 0, count(left));
        keys.addAll(unpack(right, 0, count(right)));
        return pack(keys);
    }

    private static List<byte[]> unpack(byte[] packed, int from, int to) {
        List<byte[]> keys = new ArrayList<>(to - from + 1);
        for (int index = from; index < to; index++) {
            keys.add(get(packed, index));
        }
        return keys;
    }

    /** Packs at least one key, with the longest prefix. An inner node's first key may be out of order, so all are looked at. */
    private static byte[] pack(List<byte[]> keys) {
        byte[] first = keys.get(0);
        int prefixBytes = first.length;
        int keyBytes = 0;
        for (byte[] key : keys) {
            int mismatch = Arrays.mismatch(first, key);
            prefixBytes = mismatch < 0 ? prefixBytes : Math.min(prefixBytes, mismatch);
            keyBytes += key.length;
        }
        var builder = new Builder(first, 0, prefixBytes, keys.size(), keyBytes - keys.size() * prefixBytes);
        keys.forEach(builder::add);
        return builder.packed;
    }

    /** Returns 0 if the key starts with the prefix, and otherwise how all the packed keys compare with it. */
    private static int comparePrefix(byte[] packed, byte[] key) {
        int keyEnd = Math.min(key.length, prefixBytes(packed));
        return Bytes.compare(packed, prefixStart(packed), offset(packed, 0), key, 0, keyEnd);
    }

    private static int compareSuffix(byte[] packed, int index, byte[] key) {
        return Bytes.compare(
                packed, offset(packed, index), offset(packed, index + 1), key, prefixBytes(packed), key.length);
    }

    /** Compares a suffix with that of a key which has the prefix, and the given head. */
    private static long compareByHead(byte[] packed, int index, byte[] key, long keyHead) {
        int start = offset(packed, index);
        long order = head((long) LONGS.get(packed, start), offset(packed, index + 1) - start) - keyHead;
        return (keyHead & LONG_SUFFIX) != 0 && order == 0 ? compareSuffix(packed, index, key) : order;
    }

    private static long headOf(byte[] key, int prefixBytes) {
        int length = key.length - prefixBytes;
        return head(length == 0 ? 0 : Bytes.wordAt(key, prefixBytes, length), length);
    }

    /**
     * Makes a suffix's head from a word that starts with it: its first seven bytes, and then its length up to eight. Heads
     * are in the order of their suffixes, and equal only if those are equal or both long.
     */
    private static long head(long word, int length) {
        long own = word & ~(-1L >>> (Byte.SIZE * Math.min(length, HEAD_BYTES)));
        return own >>> 1 | Math.min(length, LONG_SUFFIX);
    }

    private static int prefixStart(byte[] packed) {
        return tableBytes(count(packed));
    }

    private static int prefixBytes(byte[] packed) {
        return offset(packed, 0) - prefixStart(packed);
    }

    private static int suffixBytes(byte[] packed, int from, int to) {
        return offset(packed, to) - offset(packed, from);
    }

    private static int tableBytes(int count) {
        return 2 * (count + 2);
    }

    private static int offset(byte[] packed, int index) {
        return number(packed, index + 1);
    }

    private static int number(byte[] packed, int position) {
        return (char) NUMBERS.get(packed, 2 * position);
    }

    private static final class Builder {
        private final byte[] packed;
        private final int prefixBytes;
        private int numbersWritten;
        private int end;

        Builder(byte[] prefixSource, int prefixStart, int prefixBytes, int count, int suffixBytes) {
            this.prefixBytes = prefixBytes;
            end = tableBytes(count) + prefixBytes;
            packed = new byte[end + suffixBytes + Long.BYTES];
            System.arraycopy(prefixSource, prefixStart, packed, tableBytes(count), prefixBytes);
            writeNumber(count);
            writeNumber(end);
        }

        static Builder withPrefixOf(byte[] other, int count, int suffixBytes) {
            return new Builder(other, prefixStart(other), prefixBytes(other), count, suffixBytes);
        }

        /** Adds a whole key, which starts with the prefix. */
        Builder add(byte[] key) {
            System.arraycopy(key, prefixBytes, packed, end, key.length - prefixBytes);
            end += key.length - prefixBytes;
            writeNumber(end);
            return this;
        }

        /** Adds some keys of an array that has the same prefix. */
        Builder add(byte[] source, int from, int to) {
            int start = offset(source, from);
            int length = offset(source, to) - start;
            System.arraycopy(source, start, packed, end, length);
            for (int index = from + 1; index <= to; index++) {
                writeNumber(end + offset(source, index) - start);
            }
            end += length;
            return this;
        }

        private void writeNumber(int number) {
            NUMBERS.set(packed, 2 * numbersWritten++, (char) number);
        }
    }
}
