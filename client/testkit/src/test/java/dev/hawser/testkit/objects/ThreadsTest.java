package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which threads run an application's code, and that none of it can hold up a connection. */
class ThreadsTest extends TwoProcesses {
    @Test
    void aBlockingBodyRunsAndRerunsOnItsCallersThread() {
        SharedMap<String, Integer> counts = yard.map("counts", Integer.class);
        List<Thread> threads = new ArrayList<>();

        race(
                tx -> {
                    threads.add(Thread.currentThread());
                    counts.put(tx, "seen", counts.containsKey(tx, "key") ? 1 : 0);
                },
                tx -> counts.put(tx, "key", 1));

        assertThat(threads).hasSizeGreaterThan(1).containsOnly(Thread.currentThread());
    }

    @Test
    void aParallelStreamInABodyCommitsWholeOrNotAtAll() throws Exception {
        for (int round = 0; round < 200; round++) {
            SharedMap<Integer, Integer> numbers = yard.map("parallel" + round, Integer.class, Integer.class);
            int expected = 100;
            try {
                us.run(tx -> IntStream.range(0, 100).parallel().forEach(i -> numbers.put(tx, i, i)));
            } catch (IllegalStateException misuse) {
                assertThat(misuse).hasMessageContaining("another thread");
                expected = 0;
            }
            assertThat(numbers.size(us.snapshot())).isEqualTo(expected);
        }
    }

    @Test
    void aLiveQueryThatReadsOnManyThreadsMissesNoChange() throws Exception {
        SharedMap<Integer, Integer> numbers = yard.map("numbers", Integer.class, Integer.class);
        BlockingQueue<Long> counts = new LinkedBlockingQueue<>();
        us.liveQuery(
                ForkJoinPool.commonPool(),
                now -> IntStream.range(0, 20_000)
                        .parallel()
                        .filter(i -> numbers.containsKey(now, i))
                        .count(),
                counts::add);

        for (int count = 0; count < 50; count++) {
            assertThat(next(counts)).isEqualTo(count);
            int key = 397 * count;
            us.run(tx -> numbers.put(tx, key, 1));
        }
    }

    @Test
    void aStuckBodyAndAStuckCallbackHoldUpNothingElse() throws Exception {
        SharedMap<String, Integer> counts = yard.map("counts", Integer.class);
        ExecutorService pool = Executors.newCachedThreadPool();
        var release = new CompletableFuture<Boolean>();
        var callbackAdded = new CompletableFuture<Boolean>();
        BlockingQueue<String> stuck = new LinkedBlockingQueue<>();
        try (Hawser hawser = cluster.builder().executor(pool).connect()) {
            hawser.open(yard.name());
            hawser.transactAsync(tx -> stuck.add("body") && release.join());
            hawser.runAsync(tx -> counts.put(tx, "first", callbackAdded.join() ? 1 : 0))
                    .thenApply(outcome -> stuck.add("callback") && release.join());
            callbackAdded.complete(true);
            assertThat(List.of(next(stuck), next(stuck))).containsExactlyInAnyOrder("body", "callback");

            assertThat(attempts(
                            hawser.runAsync(tx -> counts.put(tx, "second", 2)).join()))
                    .isEqualTo(1);
        } finally {
            release.complete(true);
            pool.shutdown();
        }
    }

    @Test
    void blockingOnTheConnectionsOwnThreadFailsClearly() throws Exception {
        BlockingQueue<String> errors = new LinkedBlockingQueue<>();
        us.watchState(Runnable::run, state -> {
            try {
                us.list("");
            } catch (IllegalStateException refused) {
                errors.add(String.valueOf(refused.getMessage()));
            }
        });

        assertThat(next(errors)).contains("asynchronous");
    }

    @Test
    void anInterruptEndsAWaitAsTheDeadlineWould() {
        SharedMap<String, Integer> counts = yard.map("counts", Integer.class);
        var patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofDays(1));

        Thread waiter = Thread.currentThread();

        Outcome<Integer> outcome = us.tryTransact(patient, tx -> {
            counts.get(tx, "never");
            long beganNanos = System.nanoTime();
            // Until the view is known to be current, the deadline too would refuse the call as stale.
            CompletableFuture.runAsync(() -> {
                while (System.nanoTime() - beganNanos < us.snapshot().age().toNanos()) {
                    LockSupport.parkNanos(1_000_000);
                }
                waiter.interrupt();
            });
            return tx.awaitChange();
        });

        assertThat(Thread.interrupted()).isTrue();
        assertAborted(outcome, AbortReason.NOTHING_CHANGED);
    }

    @Test
    void manyThreadsOfTwoProcessesIncrementOneObjectWithoutLosingAny() throws Exception {
        SharedMap<String, Integer> counts = yard.map("counts", Integer.class);
        var patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(100));
        List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();

        for (int i = 0; i < 200; i++) {
            calls.add((i % 2 == 0 ? us : them)
                    .runAsync(
                            patient,
                            tx -> counts.put(tx, "n", Objects.requireNonNullElse(counts.get(tx, "n"), 0) + 1)));
        }

        calls.forEach(call -> attempts(call.join()));
        Integer total = us.transact(tx -> counts.require(tx, "n"));
        assertThat(total).isEqualTo(200);
    }

    @Test
    void aWrongAddressSaysWhatToCheck() {
        assertThatThrownBy(() -> Hawser.builder("127.0.0.1:1")
                        .connectTimeout(Duration.ofMillis(300))
                        .connect())
                .isInstanceOf(UnavailableException.class)
                .hasMessageContainingAll("127.0.0.1:1", "Check the addresses")
                .hasMessageNotContaining("(..)");
    }
}
