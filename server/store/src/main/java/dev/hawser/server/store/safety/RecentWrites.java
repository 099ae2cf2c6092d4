package dev.hawser.server.store.safety;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import java.util.Arrays;

/**
 * Shows with one look into memory that a key has not been written since a snapshot, which is so for nearly every read. Each slot has the
 * latest time of all keys that hash to it. So it can only err towards a look into the share.
 */
final class RecentWrites {
    private static final int MAX_SLOTS = 1 << 18;

    /** A snapshot is usually a few dozen batches old at most, and the writes since then should leave most slots alone. */
    private static final int SLOTS_PER_WRITE_OF_A_BATCH = 512;

    private long[] times = new long[64];

    /** Any key may have been written up to this time. */
    private long unknownThrough;

    boolean mayBeWrittenAfter(int share, Key key, long time) {
        return unknownThrough > time || times[slotOf(share, key)] > time;
    }

    void add(int share, Key key, long time) {
        int slot = slotOf(share, key);
        times[slot] = Math.max(times[slot], time);
    }

    /** Notes that there are writes up to the time which have not been added. */
    void addUnknownThrough(long time) {
        unknownThrough = Math.max(unknownThrough, time);
    }

    /** Makes room for a load whose batches have so many writes. A quiet group thus takes next to no memory. */
    void growFor(int writes) {
        if (times.length < MAX_SLOTS && times.length / SLOTS_PER_WRITE_OF_A_BATCH < writes - 1) {
            long[] doubled = Arrays.copyOf(times, 2 * times.length);
            System.arraycopy(times, 0, doubled, times.length, times.length);
            times = doubled;
        }
    }

    private int slotOf(int share, Key key) {
        return KeyHash.of((long) share << Integer.SIZE ^ key.hashCode()) & (times.length - 1);
    }
}
