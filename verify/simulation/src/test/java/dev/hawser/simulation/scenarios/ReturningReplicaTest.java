package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReturningReplicaTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final SimulatedClient client = story.connect();
    private final List<ListId> lists = story.newLists(story.shares);

    @Test
    void anOldDiskAndALaggingReplicaDoNotOutvoteTheOnlyCopyOfACommit() {
        SimulatedServer leader = story.leaderOf("share0");
        List<SimulatedServer> followers =
                story.cluster.stores().stream().filter(store -> store != leader).toList();
        SimulatedDisk oldDisk = followers.get(0).disk().copy();
        Runnable reconnectLaggard =
                story.cluster.network().partition(followers.get(1).host()::equals, host -> true);
        story.append(client, lists);

        leader.cutPower();
        followers.get(0).swapDisk(oldDisk);
        followers.get(0).start();
        reconnectLaggard.run();
        story.passMillis(3_000);

        Job tooEarly = story.await(story.startAppending(client, lists).ended());
        assertThat(tooEarly.fate()).isEqualTo(Fate.REFUSED);
        story.recoverAndJudge(client);
        assertThat(story.length(client, lists.get(0)))
                .as("that commit and the recovery's")
                .isEqualTo(2);
    }

    @Test
    void everyDiskCanBeReplacedInTurn() {
        for (SimulatedServer store : story.cluster.stores()) {
            story.append(client, lists);
            store.swapDisk(new SimulatedDisk(new Dice(store.id())));
            store.start();
            story.cluster.awaitReady();
        }

        story.recoverAndJudge(client);

        assertThat(story.length(story.connect(), lists.get(0))).isEqualTo(4);
    }
}
