package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator deals with a server that runs, but whose disk does not work. */
class AilingDiskTest {
    @Test
    void aServerWhoseDiskHangsStillTellsTheStatus() {
        var story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
        SimulatedServer ailing = story.cluster.server(3);
        SimulatedClient console = story.cluster.connect(story.cluster.newClient(0, List.of(ailing)), story.shares);
        for (String loop : List.of("disk-log", "disk-checkpoints", "disk-chores")) {
            ailing.process().stall(loop, Micros.ofSeconds(600));
        }
        story.passMillis(8_000);

        CompletableFuture<String> status = console.hawser().adminAsync("status", "{}");
        story.passMillis(15_000);

        assertThat(status).isCompletedWithValueMatching(json -> json.contains("hangs"));
    }

    @Test
    void groupsAreNotAddedWhileAStoresDiskHasFailed() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        story.cluster.server(3).disk().setAilment(SimulatedDisk.Ailment.FULL);
        story.passMillis(20_000);

        var reply = operator.send("grow", Order.forGroups(3)).exceptionally(Throwable::getMessage);

        assertThat(story.await(reply)).contains("bad disk");
    }
}
