package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.Server;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With several groups every store leads one and follows in others. Its probe guards the restarts of the others. */
class SlowDisksOfLeadersTest {
    @Test
    void aSlowStoreFailsItsProbeThoughItLeadsAGroup() {
        var story = new Scenario(3, 3, 3);
        story.passMillis(8_000);
        SimulatedServer slow = story.leaderOf("share1");

        IntStream.range(0, 3).forEach(sync -> syncSlowly(story, List.of(slow)));
        for (int sync = 0; sync < 10; sync++) {
            syncSlowly(story, List.of(slow));
            assertThat(slow.doesItsPart()).isFalse();
        }
    }

    /** The probe also routes clients. */
    @Test
    void ifAllStoresAreSlowSomeStillPassIt() {
        var story = new Scenario(3, 3, 3);
        story.passMillis(8_000);
        List<SimulatedServer> stores =
                IntStream.rangeClosed(1, 3).mapToObj(story.cluster::server).toList();

        for (int sync = 0; sync < 10; sync++) {
            syncSlowly(story, stores);
            assertThat(stores).anyMatch(SimulatedServer::doesItsPart);
        }
    }

    private static void syncSlowly(Scenario story, List<SimulatedServer> stores) {
        stores.forEach(store -> store.process().stall(Server.LOG_LOOP, 1_500_000));
        story.passMillis(1_520);
    }
}
