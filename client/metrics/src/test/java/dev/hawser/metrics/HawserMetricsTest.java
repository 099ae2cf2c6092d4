package dev.hawser.metrics;

import static dev.hawser.TransactionStage.AWAITING_TURN;
import static dev.hawser.TransactionStage.AWAITING_VIEW;
import static dev.hawser.TransactionStage.RERUNNING;
import static dev.hawser.TransactionStage.RUNNING;
import static dev.hawser.TransactionStage.SENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.TransactionStage;
import dev.hawser.testkit.TestCluster;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HawserMetricsTest {
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();

    @Test
    void aTransactionThatLosesOnceTellsItsStagesInOrder() throws Exception {
        List<TransactionStage> stages = new CopyOnWriteArrayList<>();
        try (var cluster = TestCluster.start();
                Hawser hawser = cluster.builder().connect();
                Hawser rival = cluster.builder().connect()) {
            SharedMap<String, Integer> slots = hawser.create("yard").map("slots", Integer.class);
            SharedMap<String, Integer> rivalSlots = rival.open("yard").map("slots", Integer.class);

            hawser.run(TransactionOptions.DEFAULT.onStage((stage, nanos) -> stages.add(stage)), tx -> {
                slots.put(tx, "count", slots.size(tx));
                if (tx.attempt() == 1) {
                    CompletableFuture.supplyAsync(() -> rival.runAsync(other -> rivalSlots.put(other, "rival", 1)))
                            .join()
                            .join();
                }
            });

            assertThat(stages)
                    .containsSubsequence(RUNNING, AWAITING_TURN, RERUNNING, SENT)
                    .containsOnlyOnce(SENT)
                    .endsWith(AWAITING_VIEW);
        }
    }

    @Test
    void theStagesOfASampleAreMeasured() throws Exception {
        try (var cluster = TestCluster.start();
                Hawser hawser = HawserMetrics.connect(cluster.builder(), registry)) {
            var moves = hawser.create("yard").counter("moves");
            for (int i = 0; i < 200; i++) {
                hawser.run(TransactionOptions.labelled("count"), tx -> moves.add(tx, 1));
            }

            var sent = registry.get("hawser.client.stages").tags("label", "count", "stage", "sent");
            assertThat(sent.timer().count()).isBetween(1L, 100L);
        }
    }

    @Test
    void anAsynchronousCallFailsWithTheVeryThingThatItsBodyThrew() {
        var thrown = new IllegalStateException("The slot is taken.");
        try (var cluster = TestCluster.start();
                Hawser hawser = HawserMetrics.connect(cluster.builder(), registry)) {
            var call = hawser.runAsync(tx -> {
                throw thrown;
            });

            assertThat(call.handle((outcome, failure) -> failure).join()).isSameAs(thrown);
        }
    }

    @Test
    void theGaugesGoOverToTheNextConnectionWithTheSameTags() {
        registry.config().commonTags("port", "north");
        try (var cluster = TestCluster.start()) {
            Hawser other = HawserMetrics.connect(cluster.builder(), registry, "console", "8");
            other.close();
            HawserMetrics.connect(cluster.builder(), registry, "console", "7").close();

            try (Hawser unused = HawserMetrics.connect(cluster.builder(), registry, "console", "7")) {
                assertThat(closedGaugeOf("7")).isZero();
                assertThat(closedGaugeOf("8")).isOne();
            } finally {
                Reference.reachabilityFence(other);
            }
        }
    }

    private double closedGaugeOf(String console) {
        return registry.get("hawser.client.state")
                .tags("console", console, "state", "closed")
                .gauge()
                .value();
    }

    @Test
    void transactionsRerunsAndTheStateAreMeasured() throws Exception {
        var move = TransactionOptions.labelled("move");
        try (var cluster = TestCluster.start();
                Hawser hawser = HawserMetrics.connect(cluster.builder(), registry, "console", "7")) {
            SharedMap<String, Integer> slots = hawser.create("yard").map("slots", Integer.class);
            var first = new AtomicBoolean(true);
            hawser.run(move, tx -> {
                slots.put(tx, "count", slots.size(tx));
                if (first.getAndSet(false)) {
                    CompletableFuture.supplyAsync(() -> hawser.runAsync(move, rival -> slots.put(rival, "rival", 1)))
                            .join()
                            .join();
                }
            });

            var timer = registry.get("hawser.client.transactions").tags("label", "move", "outcome", "committed");
            assertThat(timer.tag("console", "7").timer().count()).isEqualTo(2);
            assertThat(registry.get("hawser.client.reruns").counter().count()).isEqualTo(1);
            assertThat(registry.get("hawser.client.state")
                            .tag("state", "connected")
                            .gauge()
                            .value())
                    .isEqualTo(1);
            assertThat(registry.get("hawser.client.snapshot.age").timeGauge().value())
                    .isNotNaN();
        }
    }
}
