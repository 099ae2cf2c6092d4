package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of a group's three stores is down, and a second restarts with its disk intact. */
class RestartBesideALostServerTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void afterAPlannedRestartTheTwoThatRunServe(int groups) {
        var story = new Scenario(3, 3, groups);
        SimulatedClient client = story.connect();
        story.cluster.server(1).cutPower();
        story.passMillis(3_000);

        for (int id : List.of(2, 3, 2)) {
            SimulatedServer server = story.cluster.server(id);
            server.stop();
            story.cluster.await(() -> !server.isUp(), Micros.ofSeconds(2), () -> server + " stops");
            server.cutPower();
            story.passMillis(3_000);
            server.start();
            story.passMillis(2_000);
            assertThat(add(story, client)).isInstanceOf(Outcome.Committed.class);
            story.append(client, story.newLists(story.shares));
            story.cluster.await(server::isReady, Micros.ofSeconds(20), () -> server + " is ready");
        }
        story.recoverAndJudge(client);
    }

    /** Nothing tells this from a disk that was rolled back to before a commit of servers 1 and 2. */
    @Test
    void afterACrashTheGroupServesOnlyOnceTheFirstIsBack() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient client = story.connect();
        story.cluster.server(1).cutPower();
        story.passMillis(3_000);
        assertThat(add(story, client)).isInstanceOf(Outcome.Committed.class);

        story.cluster.server(2).cutPower();
        story.cluster.server(2).start();
        story.passMillis(10_000);
        assertThat(add(story, client)).isInstanceOf(Outcome.Refused.class);

        story.cluster.server(1).start();
        story.passMillis(10_000);
        assertThat(add(story, client)).isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSpareTakesALostStoresPlaceSoThatTheNextCrashStopsNothing(int groups) {
        var story = new Scenario(3, 4, groups);
        var operator = new Operator(story);
        story.append(operator.client(), story.newLists(story.shares));
        SimulatedServer lost = story.leaderOf("share0");
        lost.cutPower();

        story.passMillis(170_000);
        assertThat(operator.status().groups()).anyMatch(group -> group.wanted().contains(lost.id()));
        story.passMillis(20_000);
        assertThat(operator.status().groups())
                .allMatch(group -> !group.moving() && !group.wanted().contains(lost.id()));

        SimulatedServer second = story.leaderOf("share0");
        second.cutPower();
        second.start();
        story.passMillis(5_000);
        assertThat(add(story, operator.client())).isInstanceOf(Outcome.Committed.class);

        story.recoverAndJudge(operator.client());
        assertThat(operator.awaitStatus(ClusterStatus::settled).problems()).isEmpty();
    }

    private static Outcome<?> add(Scenario story, SimulatedClient client) {
        return story.await(client.hawser()
                .runAsync(tx -> story.shares.forEach(
                        share -> client.share(share).counter("n").add(tx, 1))));
    }
}
