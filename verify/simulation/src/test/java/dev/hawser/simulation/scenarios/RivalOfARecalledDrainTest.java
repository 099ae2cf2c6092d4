package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With one replica, a drained server and the directory both go back to old copies, and are forced apart from each other. */
class RivalOfARecalledDrainTest {
    private static final String SHARE = "share2";

    private final Scenario story = new Scenario(1, 4, 5);

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-forced-old-replica-beats-a-recalled-one.md",
            withExceptions = AssertionError.class)
    void whatIsConfirmedAfterBothForcesSurvivesTheReturnOfTheDrainedServer() {
        admin("stop-balancing", Order.forGroup(null));
        story.passMillis(3_000);
        SimulatedServer keeper = story.cluster.server(1);
        SimulatedServer drained = story.cluster.server(3);
        SimulatedDisk keepersOld = keeper.disk().copyOfFiles();
        SimulatedDisk drainedsOld = drained.disk().copyOfFiles();
        SimulatedDisk gatewaysOld = story.gateway().disk().copy();
        admin("drain", Order.forServer(3));
        story.passMillis(15_000);
        SimulatedServer heir = story.leaderOf(SHARE);
        story.cluster.servers().forEach(SimulatedServer::cutPower);

        story.gateway().swapDisk(gatewaysOld);
        startAndForce(drained, drainedsOld, List.of(3));
        Runnable heal = story.cluster.network().partition(drained.host()::equals, host -> true);
        startAndForce(keeper, keepersOld, List.of(0, 1, 5));
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(10_000);
        heir.cutPower();
        heir.start();
        story.passMillis(10_000);
        Outcome<Long> before = addOne();
        heal.run();
        story.passMillis(15_000);
        Outcome<Long> after = addOne();

        if (before instanceof Outcome.Committed<Long> first && after instanceof Outcome.Committed<Long> second) {
            assertThat(second.value()).isGreaterThan(first.value());
        }
    }

    private void startAndForce(SimulatedServer server, SimulatedDisk disk, List<Integer> groups) {
        server.swapDisk(disk);
        server.start();
        story.gateway().start();
        story.passMillis(3_000);
        groups.forEach(group -> admin("force-rejoin", Order.forGroup(group)));
        story.passMillis(7_000);
    }

    private Outcome<Long> addOne() {
        SimulatedClient client = story.connect(SHARE);
        var count = client.share(SHARE).counter("count");
        Outcome<Long> outcome = story.await(client.hawser().transactAsync(tx -> {
            count.add(tx, 1);
            return count.get(tx);
        }));
        client.process().kill();
        return outcome;
    }

    private String admin(String command, Order order) {
        SimulatedClient console = story.cluster.newOperatorsTool();
        String answer = story.cluster.await(
                console.hawser().adminAsync(command, Json.write(order)), Micros.ofSeconds(20), command);
        console.process().kill();
        return answer;
    }
}
