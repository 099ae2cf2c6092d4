package dev.hawser.server.store.safety;

import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.TxId;
import java.util.Arrays;

/**
 * Shows with one look into memory that a key has not been written since some time, or that nothing has been said of an id. That is so for
 * nearly every one. Each slot has the latest time of all that hash to it, so it can only err towards a closer look.
 */
final class RecentWrites {
    private static final int MAX_SLOTS = 1 << 19;

    /** A snapshot is usually a few dozen batches old at most, and the writes since then should leave most slots alone. */
    private static final int SLOTS_PER_WRITE_OF_A_BATCH = 512;

    private long[] times = new long[64];

    static int hashOf(int share, int keyHash) {
        return keyHash + share * 0x9E3779B9;
    }

    static int hashOf(TxId id) {
        return KeyHash.of(id.origin() + id.birth());
    }

    long timeOf(int hash) {
        return times[hash & (times.length - 1)];
    }

    void add(int hash, long time) {
        times[hash & (times.length - 1)] = Math.max(timeOf(hash), time);
    }

    /** Makes room for a load whose batches have so many writes. A quiet group thus takes next to no memory. */
    void growFor(int writes) {
        if (times.length < MAX_SLOTS && times.length / SLOTS_PER_WRITE_OF_A_BATCH < writes - 1) {
            long[] doubled = Arrays.copyOf(times, 2 * times.length);
            System.arraycopy(times, 0, doubled, times.length, times.length);
            times = doubled;
        }
    }
}
