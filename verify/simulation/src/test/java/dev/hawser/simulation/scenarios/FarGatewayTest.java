package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each of two groups has three of six stores. A further gateway reaches the first group's leader, but no majority of the stores. */
class FarGatewayTest {
    private final Scenario story = new Scenario(Shape.plain(3, 6, 2).withGatewaysOnStores());
    private final SimulatedServer far = addGateway();
    private final SimulatedServer leader = story.leaderOf("share0");
    private final List<SimulatedServer> near = halfOf(leader);
    private final List<SimulatedServer> other = halfOf(story.leaderOf("share1"));
    private final SimulatedClient atFar = connect(far, "share0");

    @Test
    void itStopsNoViewAtTheOtherGateways() {
        SimulatedClient healthy = connect(other.get(0), "share0", "share1");
        leaveOnly(far, List.of(near.get(0)));
        leaveOnly(near.get(0), List.of(far, near.get(1), near.get(2)));
        story.passMillis(3_000);
        commit(atFar, "share0");

        assertPrompt(healthy, "share1");
        assertPrompt(healthy, "share0");
        assertPrompt(atFar, "share0");
    }

    @Test
    void itCommitsThoughItReachesNoOtherReplica() {
        leaveOnly(far, List.of(other.get(0)));
        leaveOnly(other.get(0), List.of(far, leader));
        story.passMillis(3_000);
        commit(atFar, "share0");

        assertPrompt(atFar, "share0");
    }

    @Test
    void itsCommitsFollowRealTime() {
        SimulatedClient healthy = connect(other.get(0), "share1");
        leaveOnly(far, List.of(near.get(0)));
        leaveOnly(near.get(0), List.of(far, near.get(1), near.get(2)));
        story.passMillis(3_000);

        for (int round = 0; round < 10; round++) {
            story.cluster.jumpClock(far.process(), Micros.ofMillis(100));
            long earlier = commit(atFar, "share0");
            assertThat(commit(healthy, "share1")).isGreaterThan(earlier);
        }
    }

    private void assertPrompt(SimulatedClient client, String share) {
        long startMicros = story.cluster.timeline().nowMicros();
        for (int call = 0; call < 10; call++) {
            commit(client, share);
        }
        assertThat(story.cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofMillis(500));
    }

    private SimulatedServer addGateway() {
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        story.passMillis(10_000);
        return gateway;
    }

    private List<SimulatedServer> halfOf(SimulatedServer store) {
        return story.cluster.stores().stream()
                .filter(each -> (each.id() <= 3) == (store.id() <= 3))
                .toList();
    }

    private void leaveOnly(SimulatedServer server, List<SimulatedServer> neighbours) {
        Set<String> hosts = neighbours.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        story.cluster
                .network()
                .partition(server.host()::equals, host -> SimulatedServer.isServer(host) && !hosts.contains(host));
    }

    private SimulatedClient connect(SimulatedServer gateway, String... shares) {
        SimulatedClient client = story.cluster.newClient(20, List.of(gateway));
        story.cluster.network().partition(client.name()::equals, host -> !host.equals(gateway.host()));
        return story.cluster.connect(client, List.of(shares));
    }

    private long commit(SimulatedClient client, String share) {
        Outcome<?> outcome = story.await(client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(3)),
                        tx -> client.share(share).counter("n").add(tx, 1)));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return ((Outcome.Committed<?>) outcome).time();
    }
}
