package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A store has just caught up from an old disk when the power fails. To call it old again would stop the cold start. */
class DisksLostInTurnTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final List<SimulatedServer> stores = story.cluster.stores();

    @Test
    void whatWitnessesSavedOfTheFirstDiskIsNotHeldAgainstItsSuccessor() {
        SimulatedClient office = story.connect();
        story.passMillis(2_000);
        SimulatedDisk first = stores.get(0).disk().copyOfFiles();
        for (int i = 0; i < 100; i++) {
            story.await(office.hawser()
                    .runAsync(tx -> office.share("share0").counter("n").add(tx, 1)));
            story.passMillis(100);
        }

        // It starts alone, and so notes its loss at a time long before the others last heard of it.
        SimulatedServer store = stores.get(0);
        Runnable reconnect =
                story.cluster.network().partition(store.host()::equals, host -> !host.equals(store.host()));
        store.swapDisk(first);
        store.start();
        story.passMillis(150);
        // The gateway keeps what it has saved of the first disk.
        story.gateway().cutPower();
        reconnect.run();
        story.cluster.await(store::isReady, Micros.ofSeconds(5), () -> "the store catches up");
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().forEach(SimulatedServer::start);

        assertThat(story.cluster
                        .timeline()
                        .runUntil(() -> stores.stream().allMatch(SimulatedServer::isReady), Micros.ofSeconds(20)))
                .isTrue();
        SimulatedClient later = story.connect();
        assertThat(later.share("share0").counter("n").get(later.hawser().snapshot()))
                .isEqualTo(100);
    }
}
