package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three stores is down, and a second restarts with its disk intact. */
class RestartBesideALostServerTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final SimulatedClient client = story.connect();
    private final SimulatedServer down = story.cluster.server(1);
    private final SimulatedServer restarted = story.cluster.server(2);

    @BeforeEach
    void loseOneAndRestartAnother() {
        down.cutPower();
        story.passMillis(3_000);
        assertThat(add()).isInstanceOf(Outcome.Committed.class);
        restarted.cutPower();
        restarted.start();
        story.passMillis(10_000);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/a-restart-beside-a-lost-server.md", withExceptions = AssertionError.class)
    void theTwoThatRunServe() {
        assertThat(add()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void theGroupServesOnceTheFirstIsBack() {
        down.start();
        story.passMillis(10_000);

        assertThat(add()).isInstanceOf(Outcome.Committed.class);
    }

    private Outcome<?> add() {
        return story.await(client.hawser()
                .runAsync(tx -> client.share("share0").counter("n").add(tx, 1)));
    }
}
