package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each group has one replica, and the volume of one store is rolled back to a time before a commit. */
class SoleVoterTest {
    private final Scenario story = new Scenario(1, 3, 3);
    private final SimulatedClient client = story.connect();
    private final SimulatedServer store = story.cluster.server(2);
    private final String share = story.shares.stream()
            .filter(name -> story.leaderOf(name).equals(store))
            .findFirst()
            .orElseThrow();

    private final List<SimulatedDisk> oldDisks =
            story.cluster.servers().stream().map(server -> server.disk().copy()).toList();

    @BeforeEach
    void rollBack() {
        SimulatedDisk old = store.disk().copy();
        assertThat(add()).isInstanceOf(Outcome.Committed.class);
        story.passMillis(500);
        store.swapDisk(old);
    }

    @Test
    void itStaysStoppedIfOthersKnowBetter() {
        for (int start = 0; start < 2; start++) {
            store.cutPower();
            store.start();
            story.passMillis(5_000);
            assertThat(problems()).anyMatch(problem -> problem.contains("stays stopped"));
        }
        assertThat(add()).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void itServesNothingBeforeItsFirstContactWithAServerThatKnowsBetter() {
        Runnable reconnect =
                story.cluster.network().partition(store.host()::equals, host -> !host.equals(store.host()));
        store.start();
        story.passMillis(60_000);
        assertThat(story.await(store.report()).replicas()).isEmpty();

        reconnect.run();
        story.passMillis(5_000);

        assertThat(problems()).anyMatch(problem -> problem.contains("stays stopped"));
        assertThat(add()).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void itStaysStoppedThoughTheOthersHaveRestartedToo() {
        story.passMillis(1_000);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(10_000);

        assertThat(problems()).anyMatch(problem -> problem.contains("stays stopped"));
    }

    @Test
    void itStopsThoughOnlyAProcessRemembersMore() {
        rollBackAll();

        assertThat(problems()).anyMatch(problem -> problem.contains("stays stopped"));
        assertThat(add()).isInstanceOf(Outcome.Refused.class);
    }

    /** This is the edge of the fault model: the servers cannot tell this from a loss of power before the commit. */
    @Test
    void itServesTheOldStateIfNobodyRemembersMore() {
        client.process().kill();
        rollBackAll();

        assertThat(problems()).isEmpty();
        SimulatedClient fresh = story.connect();
        assertThat(fresh.share(share).counter("count").get(fresh.hawser().snapshot()))
                .isZero();
    }

    private void rollBackAll() {
        for (int i = 0; i < oldDisks.size(); i++) {
            story.cluster.servers().get(i).swapDisk(oldDisks.get(i));
        }
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(10_000);
    }

    private List<String> problems() {
        var status = story.cluster.newOperatorsTool().hawser().adminAsync("status", "{}");
        return Json.read(story.await(status), ClusterStatus.class).problems();
    }

    private Outcome<?> add() {
        var call = client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT,
                        tx -> client.share(share).counter("count").add(tx, 1));
        story.cluster.timeline().runUntil(call::isDone, 15_000_000);
        return story.await(call);
    }
}
