package dev.hawser.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.testkit.TestCluster;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HawserMetricsTest {
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();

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
