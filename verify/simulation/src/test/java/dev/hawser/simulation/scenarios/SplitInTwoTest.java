package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Direction;
import java.util.List;
import java.util.Set;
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

    @Test
    void aProcessMovesToAGatewayThatReachesBothOfItsShares() {
        SimulatedClient planner = cutGatewayFromTheSecondGroup(story.shares);

        story.passMillis(8_000);

        assertThat(planner.hawser().state()).isEqualTo(ConnectionState.CONNECTED);
    }

    @Test
    void soDoesOneThatIsOnlyTryingToOpenTheSecond() {
        SimulatedClient planner = cutGatewayFromTheSecondGroup(List.of("share0"));

        var opening = planner.open(List.of("share1"));
        story.passMillis(10_000);

        assertThat(opening).isCompleted();
    }

    /** Returns a process whose gateway has no way to that group, not even by another server. Another gateway still reaches both. */
    private SimulatedClient cutGatewayFromTheSecondGroup(List<String> shares) {
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        story.connect();
        SimulatedClient client = story.cluster.connect(story.cluster.newClient(0, List.of(gateway)), shares);
        SimulatedServer bridge = story.cluster.addServer(false, true);
        bridge.start();
        story.passMillis(3_000);

        String farStore = story.leaderOf("share1").host();
        story.cluster.network().partition(gateway.host()::equals, Set.of(farStore, bridge.host())::contains);
        story.cluster.network().partition(story.leaderOf("share0").host()::equals, farStore::equals);
        return client;
    }
}
