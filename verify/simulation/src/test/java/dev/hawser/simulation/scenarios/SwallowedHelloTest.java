package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Direction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage has made a process patient with its dials, and the servers are back. */
class SwallowedHelloTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 1));

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHelloThatNobodyWillAnswerDoesNotTakeAllOfThatPatience(int gateways) {
        SimulatedClient client = dialAfterAnOutageOf(gateways);
        // This is what a power cut leaves of a link.
        story.cluster.links().blackHole(client.name(), Direction.BOTH_WAYS);

        story.passMillis(2_000);

        assertThat(client.hawser().state()).isEqualTo(ConnectionState.CONNECTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aWelcomeThatIsMerelySlowIsStillWaitedFor(int gateways) {
        SimulatedClient client = dialAfterAnOutageOf(gateways);
        Runnable mend = story.cluster.network().cut(host -> true, client.name()::equals);
        story.passMillis(2_500);
        mend.run();

        story.passMillis(200);

        assertThat(client.hawser().state()).isEqualTo(ConnectionState.CONNECTED);
    }

    /** Returns when the process has a link again, on which nothing has arrived yet. */
    private SimulatedClient dialAfterAnOutageOf(int gateways) {
        while (story.cluster.gateways().size() < gateways) {
            story.cluster.addServer(false, true).start();
        }
        story.cluster.awaitReady();
        assertThat(story.cluster.gateways()).hasSize(gateways);
        SimulatedClient client = story.connect();
        story.cluster.gateways().forEach(SimulatedServer::cutPower);
        story.passMillis(15_000);
        story.cluster.gateways().forEach(SimulatedServer::start);
        var answering = new CompletableFuture<Boolean>();
        story.cluster.links().addTap((from, to, fromDialler, message) -> {
            if (to.equals(client.name())) {
                answering.complete(true);
            }
        });
        story.await(answering);
        return client;
    }
}
