package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The next server is restarted or wiped as soon as one says that it is ready, so that must be true. */
class ReadinessTest {
    @Test
    void aServerIsNotReadyBeforeItHasCaughtUpInAGroupWhoseMoveIsStuck() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        story.shares.forEach(share -> operator.fill(share, 100));
        SimulatedServer newcomer = story.cluster.addServer(true, false);
        newcomer.start();
        int moving =
                operator.awaitStatus(status -> status.groups().stream().anyMatch(GroupStatus::moving)).groups().stream()
                        .filter(GroupStatus::moving)
                        .findFirst()
                        .orElseThrow()
                        .group();
        story.cluster.retire(newcomer);
        story.passMillis(5_000);
        operator.fill(story.shares.get(moving - 1), 400);

        for (int id = 1; id <= 3; id++) {
            wipeAndDemandThatReadyMeansCaughtUp(operator, id, moving);
        }
    }

    @Test
    void aServerIsNotReadyBeforeItHasCaughtUpInAGroupThatIsMoving() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        operator.fill("share0", 400);
        story.cluster.addServer(true, false).start();
        operator.awaitStatus(status -> status.groups().get(1).moving());

        wipeAndDemandThatReadyMeansCaughtUp(operator, 3, 1);
    }

    @Test
    void aServerStaysReadyWhileItTakesOnAReplicaButNotIfItRestartsMeanwhile() {
        var story = new Scenario(3, 4, 1);
        var operator = new Operator(story);
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT || to.number() != 1 || to.server() != 4);
        operator.order("drain", Order.forServer(3));
        operator.awaitStatus(status -> status.groups().get(1).moving());
        story.passMillis(3_000);
        SimulatedServer newcomer = story.cluster.server(4);
        assertThat(newcomer.isReady()).isTrue();

        // It cannot know whether its last run had become a voter.
        newcomer.swapDisk(new SimulatedDisk(new Dice(4)));
        newcomer.start();
        story.passMillis(10_000);

        assertThat(newcomer.isReady()).isFalse();
    }

    private static void wipeAndDemandThatReadyMeansCaughtUp(Operator operator, int id, int group) {
        SimulatedServer server = operator.story().cluster.server(id);
        server.swapDisk(new SimulatedDisk(new Dice(id)));
        server.start();
        operator.story().cluster.await(server::isReady, Micros.ofSeconds(300), () -> server + " is ready");

        assertThat(operator.replica(server, group).map(ReplicaStatus::role))
                .as("the replica of group %d on %s, which says that it is ready", group, server)
                .isNotEqualTo(Optional.of(ReplicaStatus.Role.REJOINING));
    }
}
