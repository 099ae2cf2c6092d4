package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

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

    private static void cutOffInGroupOne(Scenario story, int server) {
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT
                        || to.number() != 1
                        || (from != server && to.server() != server));
    }
}
