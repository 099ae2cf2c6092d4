package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.testkit.TestCluster;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test two connections, "us" and "them", that both have the same two fresh shares open. */
@Timeout(120)
abstract class TwoProcesses {
    static TestCluster cluster;

    Hawser us;
    Hawser them;
    Share yard;
    Share berth;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connect() {
        List<String> names = List.of("yard/" + UUID.randomUUID(), "berth/" + UUID.randomUUID());
        us = cluster.connect();
        them = cluster.connect();
        List<Share> shares = us.create(names);
        them.open(names);
        yard = shares.get(0);
        berth = shares.get(1);
    }

    @AfterEach
    void disconnect() {
        us.close();
        them.close();
    }

    /** Runs our body, has theirs commit between its first run and its commit, and returns how ours ended. */
    Outcome<Boolean> race(Consumer<Transaction> ours, Consumer<Transaction> theirs) {
        return race(us, ours, theirs);
    }

    Outcome<Boolean> race(Hawser process, Consumer<Transaction> ours, Consumer<Transaction> theirs) {
        return process.tryTransact(TransactionOptions.labelled("ours"), tx -> {
            ours.accept(tx);
            if (tx.attempt() == 1) {
                // From another thread, since a body may not start a transaction.
                Outcome<?> theirOutcome = CompletableFuture.supplyAsync(() -> them.runAsync(theirs))
                        .join()
                        .join();
                assertThat(theirOutcome).isInstanceOf(Outcome.Committed.class);
            }
            return true;
        });
    }

    void assertNoConflict(Consumer<Transaction> ours, Consumer<Transaction> theirs) {
        assertThat(attempts(race(ours, theirs))).isEqualTo(1);
    }

    void assertConflict(Consumer<Transaction> ours, Consumer<Transaction> theirs) {
        assertThat(attempts(race(ours, theirs))).isGreaterThan(1);
    }

    static int attempts(Outcome<?> outcome) {
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return ((Outcome.Committed<?>) outcome).attempts();
    }

    static void assertAborted(Outcome<?> outcome, AbortReason reason) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(reason));
    }

    static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(30, TimeUnit.SECONDS), "nothing arrived");
    }
}
