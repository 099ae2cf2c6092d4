package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One store has caught up from an old disk when a second gets one, so there is never more than a minority of them. */
class DisksLostInTurnTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final List<SimulatedServer> stores = story.cluster.stores();

    @Test
    void whatWitnessesSavedOfTheFirstDiskIsNotHeldAgainstItsSuccessor() {
        SimulatedClient office = story.connect();
        story.passMillis(2_000);
        SimulatedDisk first = stores.get(0).disk().copyOfFiles();
        SimulatedDisk second = stores.get(1).disk().copyOfFiles();
        for (int i = 0; i < 100; i++) {
            story.await(office.hawser()
                    .runAsync(tx -> office.share("share0").counter("n").add(tx, 1)));
            story.passMillis(100);
        }

        // It starts alone, and so notes its loss at a time long before the others last heard of it.
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        stores.get(0).swapDisk(first);
        stores.get(0).start();
        story.passMillis(150);
        stores.get(1).start();
        stores.get(2).start();
        story.gateway().start();
        story.passMillis(700);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        stores.get(1).swapDisk(second);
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
