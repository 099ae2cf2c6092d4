package dev.hawser.bench.workload;

import dev.hawser.Transaction;
import java.util.List;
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
 * @param shares those that it is known to write. Its visibility is timed on the watchers of the first.
 * @param amount what it adds to the sum of all tallies
 */
public record Job(String kind, List<Integer> shares, long amount, Consumer<Transaction> body) {
    private static final int MAX_AMOUNT = 1 << 20;

    public Job(String kind, int share, long amount, Consumer<Transaction> body) {
        this(kind, List.of(share), amount, body);
    }

    public int share() {
        return shares.get(0);
    }

    public static long randomAmount(RandomGenerator random) {
        return random.nextInt(1, MAX_AMOUNT);
    }
}
