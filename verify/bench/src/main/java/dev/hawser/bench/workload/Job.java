package dev.hawser.bench.workload;

import dev.hawser.Transaction;
import dev.hawser.UpdateResult;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One transaction to run.
 *
 * <p>Objects carry a <i>tally</i>, to which each job adds a random amount. At the end, each share's tallies must have
 * grown by what exactly the jobs that were applied gave it. A lost commit and a phantom one cannot cancel out, as they
 * could if each counted 1.
 *
 * @param kind the transaction class under which it is reported
 * @param shares those that it is known to write. Its visibility is timed on the watchers of the first.
 * @param growth tells what the last run of the body added to each share, which is the only run that can have committed
 * @param answer gives the result of that run's update, if the job has one that returns the new tally
 */
public record Job(
        String kind,
        List<Integer> shares,
        Consumer<Tallies> growth,
        Consumer<Transaction> body,
        @Nullable Supplier<UpdateResult> answer) {
    private static final int MAX_AMOUNT = 1 << 20;

    /** Takes what a job has added to the sum of a share's tallies. */
    @FunctionalInterface
    public interface Tallies {
        void add(int share, long amount);
    }

    public Job(String kind, List<Integer> shares, Consumer<Tallies> growth, Consumer<Transaction> body) {
        this(kind, shares, growth, body, null);
    }

    public Job(String kind, int share, long amount, Consumer<Transaction> body) {
        this(kind, List.of(share), tallies -> tallies.add(share, amount), body);
    }

    public int share() {
        return shares.get(0);
    }

    public static long randomAmount(RandomGenerator random) {
        return random.nextInt(1, MAX_AMOUNT);
    }
}
