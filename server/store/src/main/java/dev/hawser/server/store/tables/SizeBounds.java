package dev.hawser.server.store.tables;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * For shares of small objects, a size that none of those exceeds once all that is decided has been applied. A share's own number lies in memory
 * that another thread keeps writing to, so it is read only when the writes since the last time could have made an object large.
 */
public final class SizeBounds {
    private static final int SLOTS = 1_024;
    private static final int SMALL_BYTES = 2 << 10;
    private static final int UNKNOWN = SMALL_BYTES + 1;

    private final IntToLongFunction largestIn;
    private final int[] shares = new int[SLOTS];
    private final short[] bounds = new short[SLOTS];

    public SizeBounds(IntToLongFunction largestIn) {
        this.largestIn = largestIn;
        forget();
    }

    public long of(int share) {
        int slot = share & (SLOTS - 1);
        if (shares[slot] == share && bounds[slot] < UNKNOWN) {
            return bounds[slot];
        }
        long bound = largestIn.applyAsLong(share);
        shares[slot] = share;
        bounds[slot] = (short) Math.min(bound, UNKNOWN);
        return bound;
    }

    /** Must be told of every write, and of its size. A partial one adds to its object, and any other replaces that. */
    public void onWrite(int share, long bytes, boolean isPartial) {
        int slot = share & (SLOTS - 1);
        bounds[slot] = (short) Math.min(isPartial ? bounds[slot] + bytes : Math.max(bounds[slot], bytes), UNKNOWN);
    }

    /** Must be called when objects come in any other way. */
    public void forget() {
        Arrays.fill(bounds, (short) UNKNOWN);
    }
}
