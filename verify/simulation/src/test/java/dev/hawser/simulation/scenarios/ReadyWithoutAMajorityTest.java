package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadyWithoutAMajorityTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aGatewayIsNotReadyFromTheMomentAtWhichItRefusesCommits(int seed) {
        var story = new Scenario(Shape.plain(1, 1, 2), seed);
        SimulatedClient client = story.connect();
        Runnable heal = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.TimeKept);

        for (int millis = 0; !story.await(story.gateway().report()).lacksMajority(); millis += 10) {
            assertThat(millis).isLessThan(5_000);
            story.passMillis(10);
        }

        assertThat(story.gateway().isReady()).isFalse();
        heal.run();
        story.recoverAndJudge(client);
    }
}
