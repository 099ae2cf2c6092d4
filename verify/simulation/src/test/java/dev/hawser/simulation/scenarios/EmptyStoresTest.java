package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster of three stores is full, and is given empty ones. */
class EmptyStoresTest {
    private static final List<String> SHARES = List.of("yard/A", "yard/B", "yard/C", "yard/D");
    private static final long HEAP_BYTES = 8 << 20;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGroupIsAddedOnThemAndTakesShares(boolean byHand) {
        fillAndAdd(3, byHand);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-full-cluster-needs-three-new-stores.md",
            withExceptions = AssertionError.class)
    void twoMakeRoomToo() {
        fillAndAdd(2, false);
    }

    private static void fillAndAdd(int stores, boolean byHand) {
        var story = new Scenario(3, 3, 1);
        for (SimulatedServer store : story.cluster.stores()) {
            store.setHeapBytes(HEAP_BYTES);
            store.setSplitAfterMicros(byHand ? 0 : Micros.ofSeconds(10));
            store.kill();
            store.start();
            story.passMillis(3_000);
        }
        SimulatedClient client = story.cluster.connect(SHARES);
        var operator = new Operator(story);
        Outcome<?> outcome = null;
        for (int next = 0; outcome == null || outcome instanceof Outcome.Committed; next++) {
            var ballast = client.share(SHARES.get(next % SHARES.size())).queue("ballast", String.class);
            outcome = story.await(client.hawser().runAsync(tx -> ballast.append(tx, "x".repeat(20_000))));
            story.passMillis(50);
        }
        assertThat(outcome).asString().contains("FULL");
        for (int i = 0; i < stores; i++) {
            SimulatedServer store = story.cluster.addServer(true, false);
            store.setHeapBytes(HEAP_BYTES);
            store.start();
        }
        story.cluster.awaitReady();
        story.passMillis(1_000);

        if (byHand) {
            operator.order("grow", Order.forGroups(2));
            SHARES.subList(0, 2).forEach(share -> operator.order("move", Order.forMove(share, 2)));
        }
        story.passMillis(byHand ? 8_000 : 40_000);

        assertThat(operator.status().problems()).isEmpty();
        assertThat(story.await(client.hawser()
                        .runAsync(tx -> SHARES.forEach(
                                share -> client.share(share).counter("n").add(tx, 1)))))
                .isInstanceOf(Outcome.Committed.class);
    }
}
