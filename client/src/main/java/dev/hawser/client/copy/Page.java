package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Some neighbouring objects with their keys, in one array that never changes.
 *
 * <p>It starts with the offset of each entry and that of the end, four bytes each. An entry is the key's length in two
 * bytes, the key, and the object. The first offset is thus also the end of the offsets.
 */
final class Page {
    static final VarHandle OFFSETS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final int KEY_LENGTH_BYTES = 2;
    static final byte[] EMPTY = {Integer.BYTES, 0, 0, 0};

    private Page() {}

    static int count(byte[] page) {
        return offset(page, 0) / Integer.BYTES - 1;
    }

    static int offset(byte[] page, int index) {
        return (int) OFFSETS.get(page, index * Integer.BYTES);
    }

    static Key key(byte[] page, int index) {
        int entry = offset(page, index);
        return Key.wrap(Arrays.copyOfRange(page, entry + KEY_LENGTH_BYTES, keyEnd(page, entry)));
    }

    static byte[] object(byte[] page, int index) {
        return Arrays.copyOfRange(page, keyEnd(page, offset(page, index)), offset(page, index + 1));
    }

    static int compare(byte[] page, int index, Key key) {
        int entry = offset(page, index);
        return Arrays.compareUnsigned(
                page, entry + KEY_LENGTH_BYTES, keyEnd(page, entry), key.bytes(), 0, key.length());
    }

    /** Tells whether two entries have both the same key and the same object. */
    static boolean same(byte[] page, int index, byte[] other, int otherIndex) {
        return Arrays.equals(
                page,
                offset(page, index),
                offset(page, index + 1),
                other,
                offset(other, otherIndex),
                offset(other, otherIndex + 1));
    }

    /** Searches from the index {@code first} on, with the result of {@link Arrays#binarySearch(int[], int)}. */
    static int search(byte[] page, int first, Key key) {
        int low = first;
        int high = count(page) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compare(page, middle, key);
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

    /** Returns how many of the page's keys are below the given one. */
    static int countBelow(byte[] page, Key key) {
        int found = search(page, 0, key);
        return found >= 0 ? found : -found - 1;
    }

    private static int keyEnd(byte[] page, int entry) {
        return entry + KEY_LENGTH_BYTES + ((page[entry] & 0xFF) << 8 | (page[entry + 1] & 0xFF));
    }
}
