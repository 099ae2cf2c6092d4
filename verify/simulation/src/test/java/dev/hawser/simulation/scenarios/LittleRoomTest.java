package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three stores with small heaps each hold both groups. Nearly all data is in {@code share0}, in group 1. */
class LittleRoomTest {
    record Box(String number) {}

    private static final int HEAP_BYTES = 8 << 20;

    private final Scenario story = withSmallHeaps();
    private final Operator operator = new Operator(story);
    private final SimulatedClient client = operator.client();
    private int keys;

    @Test
    void aMoveThatHasCopiedNothingWhenTheHeapsFillIsCalledOffAndItsShareCanBeDeleted() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        operator.order("move", Order.forMove("share0", 2));
        fillTo(50);

        mend.run();
        var deleted = client.hawser().deleteAsync("share0", story.idOf("share0"));
        story.passMillis(8_000);

        assertThat(deleted).isCompleted();
        assertThat(put("share1")).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aMoveThatCannotFitFailsNoWriter() {
        fillTo(36);

        var unused = operator.send("move", Order.forMove("share0", 2));

        for (int i = 0; i < 200; i++) {
            assertThat(put("share1")).isInstanceOf(Outcome.Committed.class);
            story.passMillis(20);
        }
        assertThat(operator.status().movingShares()).isEmpty();
    }

    @Test
    void aMoveThatJustFitsArrives() {
        fillTo(22);

        operator.order("move", Order.forMove("share0", 2));
        operator.awaitStatus(status -> status.movingShares().isEmpty());

        assertThat(story.gateway().catalog().share("share0")).hasFieldOrPropertyWithValue("group", 2);
    }

    @Test
    void anIndexAnswersAfterARollingRestartOfAFullCluster() {
        put("share0");
        createIndex("numbers");
        assertThat(story.await(client.hawser().findAsync("numbers", "X"))).hasSize(1);
        fillTo(50);

        for (SimulatedServer store : story.cluster.stores()) {
            store.kill();
            store.start();
            // It hears that the cluster is full before it has read its data.
            story.passMillis(10);
            List.of("store-0", "store-1").forEach(loop -> store.process().stall(loop, Micros.ofSeconds(1)));
            story.passMillis(4_000);
        }
        var found = client.hawser().findAsync("numbers", "X");
        story.passMillis(3_000);

        assertThat(put("share1")).isInstanceOf(Outcome.Refused.class);
        assertThat(found).isCompletedWithValueMatching(matches -> matches.size() == 1);
    }

    private static Scenario withSmallHeaps() {
        StoreSettings usual = StoreSettings.DEFAULT;
        var story = new Scenario(Shapes.of(
                Shape.plain(3, 3, 2),
                2,
                500,
                Shapes.store(usual.shortRetentionMicros(), usual.deleteRetentionMicros(), 8_000)));
        for (SimulatedServer store : story.cluster.stores()) {
            store.setHeapBytes(HEAP_BYTES);
            store.kill();
            store.start();
        }
        story.cluster.awaitReady();
        return story;
    }

    private void fillTo(int percent) {
        var ballast = client.share("share0").map("ballast", Integer.class, String.class);
        while (operator.status().servers().get(0).dataBytes() * 100 < (long) percent * HEAP_BYTES) {
            int key = keys++;
            story.await(client.hawser().runAsync(tx -> {
                for (int i = 0; i < 20; i++) {
                    ballast.put(tx, 20 * key + i, "x".repeat(4_000));
                }
            }));
            story.passMillis(200);
        }
        story.passMillis(1_500);
    }

    private void createIndex(String name) {
        story.await(client.hawser()
                .adminAsync("create-index", Json.write(new IndexDefinition(name, "share0", "slots", "number", false))));
    }

    private Outcome<?> put(String share) {
        String slot = "slot" + keys++;
        return story.await(client.hawser()
                .runAsync(tx -> client.share(share).map("slots", Box.class).put(tx, slot, new Box("X"))));
    }
}
