package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Provenance;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A restore cannot place shares exactly as they were, so it needs a little more room than they had. */
class FullRestoreTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));

    @Test
    void aRestoreMayFillAHeapALittleFurtherThanApplicationsMay() {
        for (SimulatedServer server : cluster.servers()) {
            if (cluster.stores().contains(server)) {
                server.setHeapBytes(4 << 20);
            }
            server.kill();
            server.start();
        }
        cluster.awaitReady();
        SimulatedClient tool = cluster.newOperatorsTool();
        String order = Json.write(Order.forBackup(5, Micros.ofSeconds(1_000)));
        await(tool.hawser().adminAsync("begin-restore", order));

        // Small shares are created only as they are filled.
        for (int stored = 0; percentUsed(tool) < 53; stored++) {
            assertThat(store(tool, Provenance.restoringName("yard/" + stored, 0), "first"))
                    .isInstanceOf(Outcome.Committed.class);
        }

        assertRefusedAsFull(store(tool, Provenance.restoringName("yard/0", 0), "second"));
        await(tool.hawser().adminAsync("finish-restore", order));
        cluster.timeline().runFor(Micros.ofSeconds(2));
        assertRefusedAsFull(store(cluster.newClient(0), "yard/0", "second"));
    }

    private long percentUsed(SimulatedClient tool) {
        return Json.read(await(tool.hawser().adminAsync("status", "{}")), ClusterStatus.class).servers().stream()
                .mapToLong(server -> 100 * server.dataBytes() / server.heapBytes())
                .max()
                .orElseThrow();
    }

    private Outcome<?> store(SimulatedClient client, String share, String key) {
        SharedMap<String, String> files =
                await(client.open(List.of(share))).get(0).map("files", String.class);
        Outcome<?> outcome = await(client.hawser()
                .runAsync(TransactionOptions.DEFAULT, tx -> files.put(tx, key, "x".repeat(20_000))));
        cluster.timeline().runFor(Micros.ofMillis(500));
        return outcome;
    }

    private static void assertRefusedAsFull(Outcome<?> outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.CLUSTER_FULL));
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Micros.ofSeconds(30), "the cluster answers");
    }
}
