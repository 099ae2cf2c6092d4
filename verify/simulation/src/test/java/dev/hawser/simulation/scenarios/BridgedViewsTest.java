package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.acts.Recovery;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Direction;
import dev.hawser.simulation.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random applications miss some commits, and then come to a gateway that gets no copies. Both oracles judge all that they see. */
class BridgedViewsTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("bridge.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theirViewsGoOnAndAreRight(long seed) {
        var dice = new Dice(seed);
        var timeline = new Timeline(null);
        Shape shape = Shapes.withGatewaysApart(Shape.plain(3, 3, dice.between(1, 3)), 2);
        var cluster = new SimulatedCluster(shape, dice.fork(), timeline);
        Stage stage = Stage.set(cluster, shape.groups() + 1, dice.fork());
        List<SimulatedServer> gateways = cluster.gateways().stream()
                .filter(server -> !server.member().store())
                .toList();
        SimulatedServer cold = gateways.get(1);
        cold.kill();
        var crowd = new Crowd(cluster, stage.audit(), Mix.draw(dice, stage.shares(), false), dice.fork());
        for (int i = 0; i < 4; i++) {
            crowd.add();
        }
        var watcher = cluster.connect(stage.shares());
        timeline.runFor(Micros.ofSeconds(2));

        Runnable sendCopies =
                Wiretap.lose(cluster, (to, message) -> to.server() == cold.id() && message instanceof ToHub.CopyChunk);
        List<String> driven = List.of(
                watcher.name(),
                crowd.clients().get(0).name(),
                crowd.clients().get(1).name());
        Runnable mend = cluster.network()
                .sever(
                        driven::contains,
                        host -> SimulatedServer.isServer(host) && !host.equals(cold.host()),
                        Direction.BOTH_WAYS);
        timeline.runFor(Micros.ofMillis(dice.between(0, 2_000)));
        cold.start();
        timeline.runFor(Micros.ofSeconds(5));
        Duration age = watcher.hawser().snapshot().age();

        sendCopies.run();
        timeline.runFor(Micros.ofSeconds(4));
        mend.run();
        crowd.stop();
        new Recovery(stage).play(crowd.clients());
        assertThat(stage.audit().judge().committed()).isPositive();
        assertThat(age).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aViewFromBeforeAMoveGetsTheOldGroupsCommitsToo() {
        var story = new Scenario(Shapes.withGatewaysApart(Shape.plain(3, 3, 2), 2));
        List<SimulatedServer> gateways = story.cluster.gateways().stream()
                .filter(server -> !server.member().store())
                .toList();
        SimulatedServer cold = gateways.get(1);
        cold.kill();
        SimulatedClient writer = story.connect();
        SimulatedClient watcher = story.connect();
        story.cluster
                .network()
                .sever(
                        watcher.name()::equals,
                        host -> SimulatedServer.isServer(host) && !host.equals(cold.host()),
                        Direction.BOTH_WAYS);
        List<ListId> lists = story.newLists(story.shares);
        story.append(writer, lists);
        story.await(writer.hawser().adminAsync("move", Json.write(Order.forMove("share0", 2))));
        story.passMillis(1_500);

        Runnable sendCopies = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        List<Runnable> pages = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToHub.Past);
        cold.start();
        story.passMillis(4_000);
        sendCopies.run();
        story.passMillis(3_000);

        assertThat(pages).isNotEmpty();
        assertThat(lists.stream().map(list -> story.length(watcher, list))).containsOnly(1);
    }
}
