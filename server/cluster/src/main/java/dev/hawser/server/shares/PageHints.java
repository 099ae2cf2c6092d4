package dev.hawser.server.shares;

/**
 * Guesses from a key's hash the number of the page that has it. A guess is right if the key is on that page, and a wrong one costs only a
 * search of the tree. So hints are never removed or moved, and keys that a writer has chosen to hash alike slow nobody down.
 */
final class PageHints {
    /** So many hints share a bucket, which is half a cache line. */
    private static final int WAYS = 8;

    /** A hint has a page's number in so many bits, and above them a tag from the key's hash. */
    private static final int NUMBER_BITS = 22;

    private static final int MAX_NUMBER = (1 << NUMBER_BITS) - 1;
    private static final int MAX_HINTS = 1 << 25;

    private int[] hints = new int[WAYS];

    /** Returns a page's number, or a number that is higher than any page's. */
    int guess(int hash) {
        int bucket = bucketOf(hash);
        int tag = tagOf(hash);
        int least = Integer.MAX_VALUE;
        // The right tag cancels out. A branch here would be guessed wrong for most keys.
        for (int way = 0; way < WAYS; way++) {
            least = Math.min(least, hints[bucket + way] ^ tag);
        }
        return least;
    }

    /** Reads from the memory that {@link #guess} will need. */
    int load(int hash) {
        return hints[bucketOf(hash)] + hints[bucketOf(hash) + WAYS - 1];
    }

    void note(int hash, int number) {
        int bucket = bucketOf(hash);
        int tag = tagOf(hash);
        int way = 0;
        while (way < WAYS && hints[bucket + way] != 0 && (hints[bucket + way] ^ tag) > MAX_NUMBER) {
            way++;
        }
        hints[bucket + (way < WAYS ? way : number % WAYS)] = tag | (number & MAX_NUMBER);
    }

    /** Starts again if its size does not suit so many keys, and tells whether it has. */
    boolean fit(int keyCount) {
        int wanted = (int) Math.min(MAX_HINTS, Math.max(WAYS, 2L * keyCount));
        if (hints.length < wanted || hints.length > 4 * wanted) {
            hints = new int[Integer.highestOneBit(2 * wanted - 1)];
            return true;
        }
        return false;
    }

    private int bucketOf(int hash) {
        return (hash * WAYS) & (hints.length - 1);
    }

    private static int tagOf(int hash) {
        return Math.max(1, hash >>> (NUMBER_BITS + 1)) << NUMBER_BITS;
    }
}
