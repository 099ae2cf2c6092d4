package dev.hawser.server.store.ledger;

/**
 * Rules out most births that one {@link Block} lacks, so that it need not be decoded. A busy process's ids arrive out of
 * order, by seconds if its calls have queued, and then every block of those seconds spans the birth that is sought.
 *
 * <p>It is a Bloom filter with three bits in one word. Replicas need not agree on it, and no checkpoint has it.
 */
final class BirthFilter {
    /** A full block has some 200 verdicts, so a few in a hundred searches decode it in vain. */
    private static final int WORD_BITS = 5;

    static final int BYTES = Long.BYTES << WORD_BITS;

    private final long[] words = new long[1 << WORD_BITS];

    void add(long birth) {
        long hash = hashOf(birth);
        words[wordOf(hash)] |= bitsOf(hash);
    }

    /** Tells whether the birth has surely never been added. */
    boolean rulesOut(long birth) {
        long hash = hashOf(birth);
        return (~words[wordOf(hash)] & bitsOf(hash)) != 0;
    }

    private static long hashOf(long birth) {
        long spread = birth * 0x9E3779B97F4A7C15L;
        return (spread ^ (spread >>> 32)) * 0x9E3779B97F4A7C15L;
    }

    private static int wordOf(long hash) {
        return (int) (hash >>> (Long.SIZE - WORD_BITS));
    }

    /** A shift takes only the lowest six bits of its distance. */
    private static long bitsOf(long hash) {
        return (1L << (hash >>> 52)) | (1L << (hash >>> 46)) | (1L << (hash >>> 40));
    }
}
