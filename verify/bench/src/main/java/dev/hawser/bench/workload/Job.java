package dev.hawser.bench.workload;

import dev.hawser.Transaction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One transaction to run.
 *
 * <p>Objects carry a <i>tally</i>, to which each job adds a random amount. At the end, the tallies must have grown by
 * the amounts of exactly the jobs that were applied. A lost commit and a phantom one cannot cancel out, as they could
 * if each counted 1.
 *
 * @param kind the transaction class under which it is reported
 * @param share a share that it writes, on whose watchers its visibility is timed
 * @param amount what it adds to the sum of all tallies
 */
public record Job(String kind, int share, long amount, Consumer<Transaction> body) {
    private static final int MAX_AMOUNT = 1 << 20;

    public static long randomAmount(RandomGenerator random) {
        return random.nextInt(1, MAX_AMOUNT);
    }
}
