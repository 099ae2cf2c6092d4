package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator deletes the folder of a server that has been removed, so no group may still count on it. */
class RemovingAServerTest {
    @Test
    void aLeaderThatHasBeenDeposedEndsNoMove() {
        // With three replicas, no move would go on without the sleeper.
        var story = new Scenario(5, 6, 1);
        var operator = new Operator(story);
        SimulatedServer sleeper = story.leaderOf("share0");
        assertThat(operator.status().groups().get(1).wanted()).containsExactly(1, 2, 3, 4, 5);
        assertThat(sleeper.id()).isEqualTo(1);
        cutOffInGroupOne(story, 1);
        sleeper.process().stall("store-0", Micros.ofSeconds(60));
        story.passMillis(3_000);
        operator.order("drain", Order.forServer(5));
        story.passMillis(15_000);
        assertThat(operator.replica(story.cluster.server(2), 1).orElseThrow().voters())
                .containsExactlyInAnyOrder(1, 2, 3, 4, 6);

        // The voters that the sleeper remembers are wanted again, but server 5 cannot get its copy.
        cutOffInGroupOne(story, 5);
        operator.order("undrain", Order.forServer(5));
        operator.order("remove", Order.forServer(6));
        story.passMillis(50_000);

        assertThat(operator.status().servers()).anyMatch(server -> server.id() == 6);
    }

    /** Server 3 is dead, and server 2 restarts at some point in the move that replaces it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 100, 150, 200})
    void aGroupThatStopsDuringTheMoveIsNotSaidToBeElecting(int millis) {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        story.cluster.server(3).cutPower();
        SimulatedServer newcomer = story.cluster.addServer(true, false);
        newcomer.start();
        story.passMillis(6_000);
        operator.order("remove", Order.forServer(3));
        while (operator.replica(newcomer, 0)
                .filter(status -> status.leader() != 0)
                .isEmpty()) {
            story.passMillis(1);
        }
        story.passMillis(millis);
        story.cluster.server(2).cutPower();
        story.cluster.server(2).start();
        story.passMillis(10_000);

        ClusterStatus status = new Operator(story, story.cluster.newOperatorsTool()).status();

        assertThat(status.problems()).noneMatch(problem -> problem.contains("is electing"));
        if (status.groups().get(0).leader() == 0) {
            assertThat(status.problems())
                    .anyMatch(problem -> problem.startsWith("group 0") && problem.contains("hawser recover"));
        }
    }

    private static void cutOffInGroupOne(Scenario story, int server) {
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT
                        || to.number() != 1
                        || (from != server && to.server() != server));
    }
}
