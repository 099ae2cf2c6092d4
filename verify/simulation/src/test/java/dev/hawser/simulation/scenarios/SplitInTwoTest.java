package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Direction;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The servers split in two, and each side has a group. The processes reach both sides, but were given only gateways of the first. */
class SplitInTwoTest {
    private final Scenario story = new Scenario(Shape.plain(1, 2, 2).withGatewaysOnStores());

    @Test
    void aProcessSoonMovesToTheSideThatHasItsShareAndOneWithSharesOnBothStays() {
        List<SimulatedServer> gateways = Stream.generate(() -> story.cluster.addServer(false, true))
                .limit(6)
                .toList();
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        SimulatedClient crane = story.cluster.connect(story.cluster.newClient(0, gateways), List.of("share1"));
        SimulatedClient planner = story.cluster.connect(story.cluster.newClient(0, gateways), story.shares);
        SimulatedClient newcomer = story.cluster.connect(story.cluster.newClient(0, gateways), List.of());
        story.passMillis(3_000);
        assertThat(story.leaderOf("share1")).isNotSameAs(story.leaderOf("share0"));

        Predicate<String> farSide = story.leaderOf("share1").host()::equals;
        Predicate<String> server =
                story.cluster.servers().stream().map(SimulatedServer::host).toList()::contains;
        story.cluster.network().sever(farSide, server.and(farSide.negate()), Direction.BOTH_WAYS);
        var opening = newcomer.open(List.of("share1"));
        story.passMillis(8_000);

        assertThat(crane.hawser().state()).isEqualTo(ConnectionState.CONNECTED);
        assertThat(opening).isCompleted();
        story.passMillis(30_000);
        assertThat(planner.hawser().snapshot().unavailableShares()).containsExactly("share1");
    }
}
