package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group goes on from old disks without a commit of which one replica has the last copy. */
class OutlivedReplicaTest {
    private final Scenario story = new Scenario(3, 6, 2);
    private final SimulatedClient office = story.connect("share0");
    private final List<Integer> voters = status().groups().get(2).wanted();
    private final SimulatedServer keeper = story.cluster.server(voters.get(0));

    @Test
    void itIsKeptAndReportedThoughItsServerIsDrainedAndRestarted() {
        rollBackWithoutTheKeeper().run();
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
        Runnable mend = rollBackWithoutTheKeeper();
        drainTheKeeper();

        mend.run();
        story.passMillis(10_000);

        assertReported();
    }

    /** No witness remembers, and the keeper gets its true disk back. Returns what lets it hear its group again. */
    private Runnable rollBackWithoutTheKeeper() {
        List<SimulatedServer> holders =
                voters.stream().map(story.cluster::server).toList();
        SimulatedClient writer = story.connect("share1");
        story.passMillis(3_000);
        List<SimulatedDisk> old =
                holders.stream().map(server -> server.disk().copy()).toList();
        story.append(writer, story.newLists(List.of("share1")));
        writer.process().kill();
        story.passMillis(1_500);
        SimulatedDisk whole = keeper.disk().copy();
        for (int i = 0; i < holders.size(); i++) {
            holders.get(i).swapDisk(old.get(i));
        }
        story.restartWithoutWitnesses();
        story.passMillis(8_000);
        Runnable mend = cutOffInGroupTwo(keeper.id());
        whole.remove("witness");
        keeper.swapDisk(whole);
        keeper.start();
        story.passMillis(8_000);
        return mend;
    }

    private void drainTheKeeper() {
        admin("drain", Order.forServer(keeper.id()));
        story.passMillis(30_000);
        assertThat(status().groups().get(2).wanted()).doesNotContain(keeper.id());
    }

    private void assertReported() {
        String problem = "server %d has stopped its replicas of groups [2]".formatted(keeper.id());
        assertThat(status().problems()).anyMatch(text -> text.startsWith(problem));
    }

    private Runnable cutOffInGroupTwo(int server) {
        return story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT
                        || to.number() != 2
                        || (from != server && to.server() != server));
    }

    private ClusterStatus status() {
        return Json.read(admin("status", Order.forServer(0)), ClusterStatus.class);
    }

    private String admin(String command, Order order) {
        return story.await(office.hawser().adminAsync(command, Json.write(order)));
    }
}
