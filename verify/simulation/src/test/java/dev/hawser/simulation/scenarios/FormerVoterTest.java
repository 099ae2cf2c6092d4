package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.ListId;
import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server comes back from a snapshot of its volume, whose directory is as old as its replica. */
class FormerVoterTest {
    @Test
    void aFormerSoleVoterDoesNotLeadWhileTheDirectoryIsOutOfReach() {
        var story = new Scenario(1, 2, 2);
        var operator = new Operator(story);
        SimulatedClient client = story.connect();
        List<ListId> lists = story.newLists(story.shares);
        SimulatedServer former = story.cluster.server(2);
        int group = operator.status().groups().stream()
                .filter(status -> status.group() > 0 && status.leader() == 2)
                .mapToInt(GroupStatus::group)
                .findFirst()
                .orElseThrow();
        SimulatedDisk old = former.disk().copy();
        operator.order("drain", Order.forServer(2));
        operator.awaitStatus(status -> status.groups().stream().allMatch(any -> any.leader() == 1 && !any.moving()));
        story.append(client, lists);

        Runnable heal = story.cluster.network().partition(former.host()::equals, host -> true);
        former.swapDisk(old);
        former.start();
        story.passMillis(3_000);

        assertThat(operator.replica(former, group))
                .as("a replica that has heard no witness")
                .isEmpty();
        heal.run();
        story.passMillis(3_000);
        assertThat(operator.replica(former, group).filter(status -> status.role() == Role.LEADER))
                .isEmpty();
        story.cluster.retire(former);
        story.recoverAndJudge(client);
    }
}
