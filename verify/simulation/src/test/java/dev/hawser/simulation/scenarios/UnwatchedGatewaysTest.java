package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Servers that are only gateways hear of each other from a store, until something is wrong. */
class UnwatchedGatewaysTest {
    private Scenario story = new Scenario(Shape.plain(1, 2, 2));
    private List<SimulatedServer> gateways = List.of();
    private final List<Message> betweenGateways = new ArrayList<>();

    @Test
    void theySendEachOtherNothingAndYetKnowWhoIsUp() {
        begin(6);

        story.passMillis(10_000);

        assertThat(betweenGateways).isEmpty();
        assertThat(statusAt(gateways.get(0)).servers()).hasSize(9).allMatch(ClusterStatus.ServerStatus::up);
    }

    @Test
    void untilTheClusterHasSwitchedTheyAllTalk() {
        story = new Scenario(Shape.plain(1, 2, 2), 1, 10);
        begin(2);

        story.passMillis(1_000);

        assertThat(betweenGateways)
                .anyMatch(ToServer.Alive.class::isInstance)
                .noneMatch(ToServer.Watching.class::isInstance);
    }

    @Test
    void aCutBetweenTwoOfThemHarmsNothing() {
        begin(2);
        cut(gateways.get(0), List.of(gateways.get(1)));

        assertThat(statusAt(gateways.get(0)).servers()).allMatch(ClusterStatus.ServerStatus::up);
    }

    @Test
    void oneThatHasDiedIsNotWaitedForAndTheyFallSilentOnceItIsBack() {
        begin(3);

        gateways.get(1).cutPower();
        story.passMillis(2_000);
        long beganMicros = story.cluster.timeline().nowMicros();
        assertThat(statusAt(gateways.get(0)).servers())
                .filteredOn(server -> !server.up())
                .hasSize(1);
        assertThat(story.cluster.timeline().nowMicros() - beganMicros).isLessThan(1_000_000);

        gateways.get(1).start();
        story.passMillis(6_000);
        betweenGateways.clear();
        story.passMillis(2_000);
        assertThat(betweenGateways).isEmpty();
    }

    @Test
    void oneIsTheOthersWayToAStoreThatNobodyElseReaches() {
        begin(2);
        SimulatedServer stranded = gateways.get(0);
        SimulatedServer relay = story.cluster.stores().get(stranded.id() % 2);
        SimulatedServer far = story.cluster.stores().get((stranded.id() + 1) % 2);
        String share = story.leaderOf("share0").equals(far) ? "share0" : "share1";
        SimulatedClient client = story.cluster.connect(pinnedTo(stranded), List.of(share));

        cut(far, List.of(stranded, relay));
        story.passMillis(1_200);

        assertThat(story.await(client.hawser()
                        .runAsync(tx -> client.share(share).counter("n").add(tx, 1))))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void oneThatReachesNoStoreGetsTheDirectoryFromAnother() {
        begin(2);
        SimulatedServer stranded = gateways.get(0);
        cut(stranded, story.cluster.stores());

        SimulatedClient operator = story.cluster.connect(pinnedTo(gateways.get(1)), List.of());
        story.await(operator.hawser().adminAsync("start-read-only", Json.write(Order.forServer(0))));
        long version = gateways.get(1).catalog().bookmark().index();
        story.passMillis(1_200);

        assertThat(stranded.catalog().bookmark().index()).isGreaterThanOrEqualTo(version);
    }

    @Test
    void beginningToWatchRefusesNoTokenThoughTheDirectoryIsChanging() {
        begin(2);
        SimulatedServer watcher = gateways.get(0);
        SimulatedClient operator = story.cluster.connect(pinnedTo(gateways.get(1)), List.of());
        Runnable feed = Wiretap.starveOfDirectory(story.cluster, watcher.id());
        var unused = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.server() != watcher.id()
                        || Wiretap.unpackForServer(to, parcel).stream()
                                .noneMatch(ToServer.OthersAlive.class::isInstance));
        story.passMillis(300);
        story.await(operator.hawser().adminAsync("start-read-only", "{}"));

        for (int millis = 0; millis < 800; millis += 20) {
            assertThat(watcher.catalog().mayLackRevocations()).isFalse();
            story.passMillis(20);
        }
        assertThat(betweenGateways).anyMatch(ToServer.Watching.class::isInstance);
        story.passMillis(1_000);
        assertThat(watcher.catalog().mayLackRevocations())
                .as("once it is overdue")
                .isTrue();
        feed.run();
    }

    private void begin(int count) {
        gateways = IntStream.range(0, count)
                .mapToObj(unused -> story.cluster.addServer(false, true))
                .toList();
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.passMillis(4_000);
        Set<Integer> ids = gateways.stream().map(SimulatedServer::id).collect(Collectors.toSet());
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (from != to.server() && ids.contains(from) && ids.contains(to.server())) {
                betweenGateways.addAll(Wiretap.unpackForServer(to, parcel));
            }
            return true;
        });
    }

    private void cut(SimulatedServer one, List<SimulatedServer> others) {
        Set<String> hosts = others.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        story.cluster.network().partition(one.host()::equals, hosts::contains);
    }

    private SimulatedClient pinnedTo(SimulatedServer gateway) {
        SimulatedClient client = story.cluster.newClient(0, List.of(gateway));
        story.cluster
                .network()
                .partition(
                        client.process().host()::equals,
                        host -> SimulatedServer.isServer(host) && !host.equals(gateway.host()));
        return client;
    }

    private ClusterStatus statusAt(SimulatedServer gateway) {
        return Json.read(story.await(pinnedTo(gateway).hawser().adminAsync("status", "{}")), ClusterStatus.class);
    }
}
