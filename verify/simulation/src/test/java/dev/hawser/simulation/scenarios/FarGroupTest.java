package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Outcome.Visibility;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One store has a group to itself, and is a second away from the others. A console holds a share of that group, and a healthy one. */
class FarGroupTest {
    private final Scenario story = new Scenario(Shape.plain(1, 3, 3).withGatewaysOnStores());
    private final SimulatedServer far = story.leaderOf("share2");
    private final SimulatedClient console = connect(story.leaderOf("share1"), "share1", "share2");

    @Test
    void theConsoleSeesItsCommitsOnTheHealthyShare() {
        story.cluster.meshes().makeLateBothWays(far.id(), Micros.ofSeconds(1));
        story.passMillis(5_000);

        assertTheConsoleSeesItsCommit();
    }

    @Test
    void alsoWhileAProcessWritesThroughThatStore() {
        SimulatedClient crane = connect(far, "share2");
        story.cluster.meshes().makeLateBothWays(far.id(), Micros.ofSeconds(1));
        for (int millis = 0; millis < 20_000; millis += 500) {
            story.cluster.timeline().after(Micros.ofMillis(millis), () -> {
                var unused = crane.hawser()
                        .runAsync(tx -> crane.share("share2").counter("n").add(tx, 1));
            });
        }
        story.passMillis(5_000);

        assertTheConsoleSeesItsCommit();
    }

    private void assertTheConsoleSeesItsCommit() {
        Outcome<?> outcome = story.cluster.await(
                console.hawser()
                        .runAsync(tx -> console.share("share1").counter("n").add(tx, 1)),
                Micros.ofSeconds(11),
                "the call ends");

        assertThat(outcome).hasFieldOrPropertyWithValue("visibility", Visibility.IN_VIEW);
    }

    private SimulatedClient connect(SimulatedServer gateway, String... shares) {
        SimulatedClient client = story.cluster.newClient(20, List.of(gateway));
        story.cluster.network().partition(client.name()::equals, host -> !host.equals(gateway.host()));
        return story.cluster.connect(client, List.of(shares));
    }
}
