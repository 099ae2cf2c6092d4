package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group is forced to go on without a commit of which one replica has the last copy. */
class OutlivedReplicaTest {
    private final Scenario story = new Scenario(3, 4, 2);
    private final SimulatedClient office = story.connect("share1");
    private final List<Integer> voters = status().groups().get(1).wanted();
    private final SimulatedServer keeper = story.cluster.server(voters.get(0));

    @Test
    void itIsKeptAndReportedThoughItsServerIsDrainedAndRestarted() {
        forceWithoutTheKeeper().run();
        story.passMillis(3_000);
        assertReported();

        drainTheKeeper();
        keeper.cutPower();
        keeper.start();
        story.passMillis(10_000);

        assertReported();
    }

    @Test
    void itIsKeptAndReportedThoughItsServerWasDrainedBeforeItHeardFromTheGroup() {
        Runnable mend = forceWithoutTheKeeper();
        drainTheKeeper();

        mend.run();
        story.passMillis(10_000);

        assertReported();
    }

    /** Returns what lets the keeper hear its group again. */
    private Runnable forceWithoutTheKeeper() {
        SimulatedServer emptied = story.cluster.server(voters.get(1));
        Runnable mend = cutOffInGroupOne(voters.get(2));
        story.append(story.connect("share0"), story.newLists(List.of("share0")));
        story.passMillis(500);
        mend.run();
        mend = cutOffInGroupOne(keeper.id());
        emptied.swapDisk(new SimulatedDisk(new Dice(2)));
        emptied.start();
        story.passMillis(8_000);
        // A force gives up no commit of which its survey has heard.
        Runnable answer = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.SERVER || from != keeper.id());
        admin("force-rejoin", Order.forGroup(1));
        answer.run();
        story.passMillis(15_000);
        return mend;
    }

    private void drainTheKeeper() {
        admin("drain", Order.forServer(keeper.id()));
        story.passMillis(30_000);
        assertThat(status().groups().get(1).wanted()).doesNotContain(keeper.id());
    }

    private void assertReported() {
        String problem = "server %d has stopped its replicas of groups [1]".formatted(keeper.id());
        assertThat(status().problems()).anyMatch(text -> text.startsWith(problem));
    }

    private Runnable cutOffInGroupOne(int server) {
        return story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT
                        || to.number() != 1
                        || (from != server && to.server() != server));
    }

    private ClusterStatus status() {
        return Json.read(admin("status", Order.forGroup(null)), ClusterStatus.class);
    }

    private String admin(String command, Order order) {
        return story.await(office.hawser().adminAsync(command, Json.write(order)));
    }
}
