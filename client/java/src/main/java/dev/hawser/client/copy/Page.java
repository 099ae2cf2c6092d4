package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.keys.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Some neighbouring objects with their keys, in one array that never changes.
 *
 * <p>It starts with a <i>head</i> of four bytes for each entry: half of its key's hash, and its offset. The first offset is
 * thus also the end of the heads. An entry is the key's length in two bytes, the key, and the object. A look-up reads the
 * heads and one entry, where a binary search would wait for memory at every step.
 */
final class Page {
    static final int HEAD_BYTES = Integer.BYTES;
    static final int KEY_LENGTH_BYTES = 2;
    static final byte[] EMPTY = {};

    private static final VarHandle HEADS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int OFFSET_MASK = 0xFFFF;

    private Page() {}

    static int count(byte[] page) {
        return page.length == 0 ? 0 : start(page, 0) / HEAD_BYTES;
    }

    static void setHead(byte[] page, int index, int hash, int offset) {
        HEADS.set(page, index * HEAD_BYTES, (hash & ~OFFSET_MASK) | offset);
    }

    /** Returns the head, which may also stand for the hash. */
    static int head(byte[] page, int index) {
        return (int) HEADS.get(page, index * HEAD_BYTES);
    }

    static int start(byte[] page, int index) {
        return head(page, index) & OFFSET_MASK;
    }

    static int objectStart(byte[] page, int index) {
        int start = start(page, index);
        return start + KEY_LENGTH_BYTES + ((page[start] & 0xFF) << 8 | (page[start + 1] & 0xFF));
    }

    static int end(byte[] page, int index) {
        return index + 1 == count(page) ? page.length : start(page, index + 1);
    }

    static Key key(byte[] page, int index) {
        return Key.wrap(Arrays.copyOfRange(page, start(page, index) + KEY_LENGTH_BYTES, objectStart(page, index)));
    }

    static byte[] object(byte[] page, int index) {
        return Arrays.copyOfRange(page, objectStart(page, index), end(page, index));
    }

    /** Compares an entry's key with the one in a part of an array. */
    static int compare(byte[] page, int index, byte[] key, int from, int to) {
        return Bytes.compare(page, start(page, index) + KEY_LENGTH_BYTES, objectStart(page, index), key, from, to);
    }

    /** Tells whether two entries have both the same key and the same object. */
    static boolean same(byte[] page, int index, byte[] other, int otherIndex) {
        return Arrays.equals(
                page, start(page, index), end(page, index), other, start(other, otherIndex), end(other, otherIndex));
    }

    /** Returns the index of a key, looking from {@code first} on, or -1. */
    static int find(byte[] page, int first, int hash, byte[] key, int from, int to) {
        int count = count(page);
        for (int index = first; index < count; index++) {
            if (((head(page, index) ^ hash) & ~OFFSET_MASK) == 0 && compare(page, index, key, from, to) == 0) {
                return index;
            }
        }
        return -1;
    }

    static int countBelow(byte[] page, Key key) {
        return countBelow(page, key.bytes(), 0, key.length());
    }

    /** Returns how many of the page's keys are below the one in a part of an array. */
    static int countBelow(byte[] page, byte[] key, int from, int to) {
        int low = 0;
        int high = count(page);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(page, middle, key, from, to) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
