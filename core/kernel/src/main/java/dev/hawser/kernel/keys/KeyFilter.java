package dev.hawser.kernel.keys;

import dev.hawser.kernel.bytes.Slice;
import java.util.Collection;

/**
 * A set of keys in two bytes for each, which has about one other key in seventy too. Each key sets two bits. Their numbers are the halves of
 * its 32-bit FNV-1a hash, modulo the count of bits, and the first byte has the bits 0 to 7 from its lowest on.
 */
public final class KeyFilter {
    private static final int BYTES_PER_KEY = 2;
    private static final int FIRST_HASH = 0x811C9DC5;
    private static final int FACTOR = 0x01000193;

    private KeyFilter() {}

    public static Slice of(Collection<Key> keys) {
        // In an odd count of bytes, all of a half's bits have a say.
        var bytes = new byte[keys.isEmpty() ? 0 : BYTES_PER_KEY * keys.size() + 15];
        for (Key key : keys) {
            for (int bit : bitsOf(key, bytes.length)) {
                bytes[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        return Slice.of(bytes);
    }

    public static boolean mayHave(Slice filter, Key key) {
        if (filter.length() == 0) {
            return false;
        }
        for (int bit : bitsOf(key, filter.length())) {
            if ((filter.array()[filter.offset() + bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int[] bitsOf(Key key, int byteCount) {
        int hash = FIRST_HASH;
        for (byte next : key.bytes()) {
            hash = (hash ^ (next & 0xFF)) * FACTOR;
        }
        long bitCount = (long) Byte.SIZE * byteCount;
        return new int[] {(int) ((hash & 0xFFFF) % bitCount), (int) ((hash >>> Short.SIZE) % bitCount)};
    }
}
