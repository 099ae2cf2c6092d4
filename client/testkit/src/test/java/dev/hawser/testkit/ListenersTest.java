package dev.hawser.testkit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.OutcomeListener;
import dev.hawser.SharedCounter;
import dev.hawser.StageListener;
import dev.hawser.TransactionOptions;
import dev.hawser.TransactionStage;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** No listener changes how a transaction ends. */
class ListenersTest {
    @Test
    void anOutcomeListenersErrorReachesNeitherTheCallerNorTheNextListener() throws Exception {
        List<Outcome<?>> heard = new CopyOnWriteArrayList<>();
        try (TestCluster cluster = TestCluster.start();
                Hawser hawser = cluster.builder()
                        .onOutcome((label, outcome, elapsedNanos) -> {
                            throw new NoSuchMethodError("as with a library of the wrong version");
                        })
                        .onOutcome((label, outcome, elapsedNanos) -> heard.add(outcome))
                        .connect()) {
            SharedCounter moves = hawser.create("yard").counter("moves");

            hawser.run(tx -> moves.add(tx, 1));
            Outcome<?> second = hawser.runAsync(tx -> moves.add(tx, 1)).get();

            assertThat(second).isInstanceOf(Outcome.Committed.class);
            assertThat(heard).hasSize(2);
            assertThat(moves.get(hawser.snapshot())).isEqualTo(2);
        }
    }

    @Test
    void listenersForStagesAndDurabilityAreAsHarmless() throws Exception {
        List<TransactionStage> stages = new CopyOnWriteArrayList<>();
        var failsToFollow = new OutcomeListener() {
            @Override
            public void onOutcome(String label, Outcome<?> outcome, long elapsedNanos) {}

            @Override
            public StageListener followStages(String label) {
                throw new NoSuchMethodError("as scripted");
            }
        };
        var options = TransactionOptions.DEFAULT
                .onDurable(time -> {
                    throw new NoSuchMethodError("as scripted");
                })
                .onStage((stage, nanos) -> {
                    throw new NoSuchMethodError("as scripted");
                })
                .onStage((stage, nanos) -> stages.add(stage));
        try (TestCluster cluster = TestCluster.start();
                Hawser hawser = cluster.builder().onOutcome(failsToFollow).connect()) {
            SharedCounter moves = hawser.create("yard").counter("moves");

            hawser.run(options, tx -> moves.add(tx, 1));

            assertThat(stages).contains(TransactionStage.SENT);
            assertThat(moves.get(hawser.snapshot())).isEqualTo(1);
        }
    }

    @Test
    void watchersThatBlockEveryThreadOfTheCommonPoolHoldUpNoTransaction() throws Exception {
        int threads = ForkJoinPool.getCommonPoolParallelism();
        var blocked = new CountDownLatch(threads);
        var release = new Semaphore(0);
        try (TestCluster cluster = TestCluster.start();
                Hawser hawser = cluster.connect()) {
            SharedCounter moves = hawser.create("yard").counter("moves");
            for (int i = 0; i < threads; i++) {
                hawser.watch(ForkJoinPool.commonPool(), (snapshot, changes) -> {
                    blocked.countDown();
                    release.acquireUninterruptibly();
                });
            }
            blocked.await();

            // A wait for the future itself would lend this thread to the common pool.
            var ended = new CountDownLatch(1);
            var adding = hawser.runAsync(tx -> moves.add(tx, 1));
            adding.thenRun(ended::countDown);

            assertThat(ended.await(30, SECONDS)).isTrue();
            assertThat(adding.join()).isInstanceOf(Outcome.Committed.class);
        } finally {
            release.release(Integer.MAX_VALUE);
        }
    }
}
