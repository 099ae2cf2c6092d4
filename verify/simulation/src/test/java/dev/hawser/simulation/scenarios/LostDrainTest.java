package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With one replica, the directory is forced to go on without a drain, while the servers that knew of that are off. */
class LostDrainTest {
    private final Scenario story = new Scenario(1, 4, 5);
    private final int heir;

    LostDrainTest() {
        admin("stop-balancing", Order.forGroup(null));
        story.passMillis(3_000);
        SimulatedServer keeper = story.cluster.server(1);
        SimulatedDisk keepersOld = keeper.disk().copyOfFiles();
        SimulatedDisk gatewaysOld = story.gateway().disk().copy();
        admin("drain", Order.forServer(3));
        story.passMillis(15_000);
        heir = status().groups().get(3).leader();
        assertThat(heir).isIn(2, 4);

        story.cluster.servers().forEach(SimulatedServer::cutPower);
        keeper.swapDisk(keepersOld);
        story.gateway().swapDisk(gatewaysOld);
        keeper.start();
        story.gateway().start();
        story.passMillis(3_000);
        for (int group : List.of(0, 1, 5)) {
            admin("force-rejoin", Order.forGroup(group));
        }
        story.passMillis(7_000);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(10_000);
    }

    @Test
    void statusSaysToRestartTheStoreThatHasStoppedAndNotToEmptyIt() {
        assertThat(status().problems())
                .anyMatch(problem -> problem.startsWith("server %d has stopped".formatted(heir))
                        && problem.endsWith("Restart it with the same data folder"))
                .noneMatch(problem -> problem.contains("empty"));
    }

    @Test
    void theGroupsWhoseDisksAreSoundGoOnAfterThatRestart() {
        story.cluster.server(heir).cutPower();
        story.cluster.server(heir).start();
        story.passMillis(10_000);

        assertThat(status().groups()).allMatch(group -> group.leader() != 0);
    }

    private ClusterStatus status() {
        return Json.read(admin("status", Order.forGroup(null)), ClusterStatus.class);
    }

    private String admin(String command, Order order) {
        SimulatedClient console = story.cluster.newOperatorsTool();
        String answer = story.cluster.await(
                console.hawser().adminAsync(command, Json.write(order)), Micros.ofSeconds(20), command);
        console.process().kill();
        return answer;
    }
}
