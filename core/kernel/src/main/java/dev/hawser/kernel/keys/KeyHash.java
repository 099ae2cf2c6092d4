package dev.hawser.kernel.keys;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The hash by which tables find keys. Keys differ in few bytes, so every bit must depend on all of them. */
public final class KeyHash {
    private static final long FACTOR = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private KeyHash() {}

    public static int of(byte[] array, int from, int to) {
        long hash = (long) to - from;
        if (to - from < Long.BYTES) {
            for (int next = from; next < to; next++) {
                hash = hash << Byte.SIZE | (array[next] & 0xFF);
            }
            return of(hash);
        }
        for (int next = from; next < to - Long.BYTES; next += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(array, next));
        }
        return of(hash ^ (long) LONGS.get(array, to - Long.BYTES));
    }

    public static int of(long value) {
        return (int) mix(mix(value));
    }

    private static long mix(long value) {
        long product = value * FACTOR;
        return product ^ (product >>> Integer.SIZE);
    }
}
