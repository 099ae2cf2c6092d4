package dev.hawser.torture.rig;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Waits that are long enough for a small and busy machine. Nothing here asserts speed. */
public final class Patience {
    public static final Duration LIMIT = Duration.ofSeconds(90);

    /** For transactions that a test expects to get no answer. */
    public static final TransactionOptions BRIEFLY = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2));

    private Patience() {}

    public static void eventually(String what, BooleanSupplier condition) {
        assertThat(Waits.until(LIMIT, condition)).as(what).isTrue();
    }

    public static <T> T await(CompletableFuture<T> future) {
        return future.orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join();
    }

    /** Commits a transaction, and starts it again while it is refused, as it may be soon after a fault. */
    public static <T> T transact(Hawser hawser, Function<Transaction, T> body) {
        Deque<Outcome<T>> outcomes = new ArrayDeque<>();
        eventually("the cluster takes the transaction", () -> {
            outcomes.push(hawser.tryTransact(TransactionOptions.DEFAULT, body));
            return !(outcomes.getFirst() instanceof Outcome.Refused);
        });
        if (outcomes.getFirst() instanceof Outcome.Committed<T> committed) {
            return committed.value();
        }
        throw new AssertionError("Expected a commit, but got " + outcomes.getFirst());
    }

    public static void run(Hawser hawser, Consumer<Transaction> body) {
        transact(hawser, tx -> {
            body.accept(tx);
            return true;
        });
    }
}
