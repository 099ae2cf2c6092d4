package dev.hawser.bench.check;

import java.util.SplittableRandom;

/**
 * Checks the tallies that computed adds to one object have returned, in constant memory. Any thread may use it.
 *
 * <p>Each answer says that its add took the tally from one value to a higher one. They are all right exactly if these steps join into one
 * chain from zero to the final tally. Every value between then ends one step and begins another, so their hashes cancel out.
 */
public final class Answers {
    private long count;
    private long balance;

    /** How many of the adds the change feed gave, or -1 if it was not read. */
    private long inFeed = -1;

    public synchronized void onAnswer(long amount, long tally) {
        count++;
        balance += hash(tally) - hash(tally - amount);
    }

    public synchronized void onFeedRead(long adds) {
        inFeed = adds;
    }

    synchronized void add(Answers other) {
        count += other.count;
        balance += other.balance;
        inFeed = Math.max(inFeed, other.inFeed);
    }

    synchronized void judge(long finalTally, Violations violations) {
        if (count > 0 && balance != hash(finalTally) - hash(0)) {
            violations.report("the " + count + " returned tallies do not fit any order of the commits");
        }
        if (inFeed >= 0 && inFeed != count) {
            violations.report("the change feed has " + inFeed + " of the " + count + " commits");
        }
    }

    private static long hash(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
