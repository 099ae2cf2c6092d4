package dev.hawser.client.transaction;

import java.util.BitSet;

/**
 * A Bloom filter of the keys that a busy process's own commits have lately changed in its view. It spares the loop the comparison of a
 * run's reads with a view that is only a moment newer than the one that the body's thread compared them with. What other processes
 * have written in that moment is left to the leader. See {@code journal/decisions/client/one-log-client.md}.
 */
final class RecentWrites {
    private static final long MOMENT_MICROS = 5_000;
    private static final int HASH_BITS = 16;
    private static final int KEYS_PER_GENERATION = 1_500;

    private BitSet newer = new BitSet(0);
    private BitSet older = new BitSet(0);
    private int newerKeys;
    private long newerThrough;
    private long olderThrough;

    /** The filter has the keys of all views after this one. */
    private long forgottenThrough;

    void add(long keyHash, long viewTime) {
        if (newerKeys++ == KEYS_PER_GENERATION) {
            BitSet emptied = older;
            emptied.clear();
            older = newer;
            newer = emptied;
            newerKeys = 1;
            forgetThrough(olderThrough);
            olderThrough = newerThrough;
        }
        newer.set(bitOf(keyHash));
        newerThrough = viewTime;
    }

    /** Hears that some keys of this view will not be added. */
    void forgetThrough(long viewTime) {
        forgottenThrough = Math.max(forgottenThrough, viewTime);
    }

    /** Tells whether an attempt that was current in one view needs no comparison with a later one. */
    boolean vouchesFor(Submission attempt, long currentAt, long viewTime) {
        if (!attempt.usesOnlySingleKeys || currentAt < forgottenThrough || viewTime - currentAt > MOMENT_MICROS) {
            return false;
        }
        for (long keyHash : attempt.lineHashes) {
            if (newer.get(bitOf(keyHash)) || (currentAt < olderThrough && older.get(bitOf(keyHash)))) {
                return false;
            }
        }
        return true;
    }

    private static int bitOf(long keyHash) {
        return (int) (keyHash >>> (Long.SIZE - HASH_BITS));
    }
}
