package dev.hawser.server.store.ledger;

/**
 * Rules out most new ids of a busy origin without decoding its verdicts. Such a process runs bodies on several threads,
 * and runs some again, so its births arrive a little out of order.
 *
 * <p>It is a Bloom filter with two bits in one word, in two generations. Replicas need not agree on it, and no checkpoint has it.
 */
final class RecentBirths {
    private static final int WORDS = 256;
    private static final int BIRTHS_PER_GENERATION = 1_024;

    private long[] newer = new long[WORDS];
    private long[] older = new long[WORDS];
    private int newerCount;
    private long highest;
    private long highestBeforeNewer;

    /** Every birth above this one that the origin has is in one of the generations. */
    private long highestForgotten;

    /** Starts with none of the births so far, of which the highest is given. */
    RecentBirths(long highestSoFar) {
        highest = highestSoFar;
        highestBeforeNewer = highestSoFar;
        highestForgotten = highestSoFar;
    }

    void add(long birth) {
        if (newerCount++ == BIRTHS_PER_GENERATION) {
            older = newer;
            newer = new long[WORDS];
            newerCount = 1;
            highestForgotten = highestBeforeNewer;
            highestBeforeNewer = highest;
        }
        long hash = hashOf(birth);
        newer[wordOf(hash)] |= bitsOf(hash);
        highest = Math.max(highest, birth);
    }

    /** Tells whether the birth has surely never been added. */
    boolean rulesOut(long birth) {
        long hash = hashOf(birth);
        long bits = bitsOf(hash);
        return birth > highestForgotten && (newer[wordOf(hash)] & bits) != bits && (older[wordOf(hash)] & bits) != bits;
    }

    private static long hashOf(long birth) {
        return birth * 0x9E3779B97F4A7C15L;
    }

    private static int wordOf(long hash) {
        return (int) (hash >>> 56) % WORDS;
    }

    private static long bitsOf(long hash) {
        return (1L << (hash >>> 50)) | (1L << (hash >>> 44));
    }
}
