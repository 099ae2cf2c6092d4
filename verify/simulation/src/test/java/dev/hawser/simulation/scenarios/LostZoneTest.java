package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two groups have four stores in three zones. The stores 1 and 4 share a zone. */
class LostZoneTest {
    private final Scenario story = new Scenario(Shapes.inZones(Shape.plain(3, 4, 2), 3));
    private final SimulatedClient client = story.connect();

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void allGroupsGoOnInOrderWithoutASmallZone(int zone) {
        assertAllGoOnInOrderWithout(zone);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/half-of-the-stores-stop-every-group.md",
            withExceptions = AssertionError.class)
    void allGroupsGoOnInOrderWithoutTheLargeZone() {
        assertAllGoOnInOrderWithout(1);
    }

    private void assertAllGoOnInOrderWithout(int zone) {
        new Operator(story, client).awaitStatus(ClusterStatus::settled);
        story.cluster.jumpClock(story.leaderOf("share0").process(), Micros.ofSeconds(60));
        long before = commit("share0");

        story.cluster.stores().stream().filter(store -> store.id() % 3 == zone).forEach(SimulatedServer::cutPower);

        assertThat(commit("share1")).isGreaterThan(before).isLessThan(commit("share0"));
        story.recoverAndJudge(client);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void anyDeadStoreCanBeRemoved(int store) {
        var operator = new Operator(story, client);
        operator.awaitStatus(ClusterStatus::settled);
        story.cluster.server(store).cutPower();
        story.passMillis(3_000);

        operator.order("remove", Order.forServer(store));
        story.passMillis(30_000);

        assertThat(story.gateway().catalog().storeSet().members()).hasSize(3).doesNotContain(store);
        assertThat(commit("share1")).isLessThan(commit("share0"));
    }

    /** A group is lost while one of its stores is down and another has crashed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void threeOfTheStoresServeTheGroupThatIsNotLost(int down) {
        new Operator(story, client).awaitStatus(ClusterStatus::settled);
        String share = down == 1 ? "share1" : "share0";
        long before = commit(share);
        story.cluster.server(down).cutPower();
        story.passMillis(3_000);

        story.cluster.server(2).cutPower();
        story.cluster.server(2).start();
        story.passMillis(10_000);

        assertThat(commit(share)).isGreaterThan(before);
    }

    private long commit(String share) {
        Outcome<?> outcome = story.cluster.await(
                client.hawser().runAsync(tx -> client.share(share).counter("n").add(tx, 1)),
                Micros.ofSeconds(11),
                "the call ends by its deadline");
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return ((Outcome.Committed<?>) outcome).time();
    }
}
