package dev.hawser.server.store.ledger;

/**
 * Rules out most new ids of a busy origin without decoding its verdicts. Such a process runs bodies on several threads,
 * and runs some again, so its births arrive a little out of order.
 *
 * <p>It is a Bloom filter with one hash, in two generations. Replicas need not agree on it, and no checkpoint has it.
 */
final class RecentBirths {
    private static final int WORDS = 128;
    private static final int BIRTHS_PER_GENERATION = 384;
    private static final int BIT_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(WORDS * Long.SIZE);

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
        int bit = bitOf(birth);
        newer[bit / Long.SIZE] |= 1L << bit;
        highest = Math.max(highest, birth);
    }

    /** Tells whether the birth has surely never been added. */
    boolean rulesOut(long birth) {
        int bit = bitOf(birth);
        return birth > highestForgotten && ((newer[bit / Long.SIZE] | older[bit / Long.SIZE]) & (1L << bit)) == 0;
    }

    private static int bitOf(long birth) {
        return (int) ((birth * 0x9E3779B97F4A7C15L) >>> BIT_SHIFT);
    }
}
