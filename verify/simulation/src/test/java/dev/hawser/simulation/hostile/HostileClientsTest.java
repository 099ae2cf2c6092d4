package dev.hawser.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.acts.Recovery;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fuzzes whole simulated servers with {@link HostileMessages}, sent with the admin right. The simulation ends the run at
 * any exception on a server's loop, which would halt a real server. For a longer search, set {@code -Dhostile.seeds=500}.
 */
class HostileClientsTest {
    private static final List<String> THEIR_SHARES = List.of("theirs/1", "theirs/2", "theirs/3", "theirs/4");
    private static final int INTRUDERS = 4;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("hostile.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noMessageHaltsAServerOrHarmsAnotherClientsData(long seed) {
        assertThat(attackBusyCluster(seed))
                .as("the messages got as far as the stores and the directory")
                .containsKeys("Committed", "Denied", "Refused", "TurnGranted", "Resolved", "AdminReply", "Failed");
    }

    /** A cluster without shares takes the commands of a restore, which any other turns down. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noCommandHaltsAServerOfAnUnusedCluster(long seed) {
        var dice = new Dice(seed);
        SimulatedCluster cluster = newCluster(dice);
        var messages = new HostileMessages(dice.fork(), THEIR_SHARES);
        Map<String, Integer> heard = new TreeMap<>();

        var intruder = new Intruder(
                cluster, dice.fork(), messages, messages::command, messages::command, reply -> count(reply, heard));
        cluster.timeline().runFor(Micros.ofSeconds(3));
        intruder.stop();
        restartFromTheDisks(cluster);

        assertThat(heard).containsKeys("AdminReply", "Failed");
    }

    @Test
    void aSeedAlwaysGivesTheSameRun() {
        assertThat(attackBusyCluster(1)).isEqualTo(attackBusyCluster(1));
    }

    /** Returns how many messages of each kind the intruders were sent. */
    private static Map<String, Integer> attackBusyCluster(long seed) {
        var dice = new Dice(seed);
        SimulatedCluster cluster = newCluster(dice);
        if (seed % 3 == 0) {
            // The intruders soon fill this, and from then on the stores try out every write.
            cluster.server(1).setHeapBytes(200_000);
            restartFromTheDisks(cluster);
        }
        Stage stage = Stage.set(cluster, cluster.shape().groups(), dice);
        SimulatedClient bystander = cluster.connect(stage.shares());
        var messages = new HostileMessages(dice.fork(), THEIR_SHARES);
        Map<String, Integer> heard = new TreeMap<>();

        List<Intruder> intruders = Stream.generate(() -> new Intruder(
                        cluster, dice.fork(), messages, messages::openAll, messages::any, reply -> count(reply, heard)))
                .limit(INTRUDERS)
                .toList();
        commitForTwoSeconds(stage, bystander);
        // A group that is silent for so long leaves attempts in doubt.
        Runnable heal = cluster.silenceGroup(dice.between(0, cluster.shape().groups()));
        cluster.timeline().runFor(Micros.ofSeconds(3));
        heal.run();
        commitForTwoSeconds(stage, bystander);
        intruders.forEach(Intruder::stop);

        cluster.timeline().runFor(Micros.ofSeconds(3));
        cluster.server(1).setHeapBytes(Long.MAX_VALUE);
        restartFromTheDisks(cluster);
        new Recovery(stage).play(List.of(bystander));
        stage.audit().judge();
        // The library must be able to take whatever the intruders have stored.
        cluster.connect(THEIR_SHARES);
        return heard;
    }

    private static SimulatedCluster newCluster(Dice dice) {
        var cluster =
                new SimulatedCluster(Shape.plain(3, 3, 3).withGatewaysOnStores(), dice.fork(), new Timeline(null));
        cluster.awaitReady();
        return cluster;
    }

    private static void commitForTwoSeconds(Stage stage, SimulatedClient client) {
        for (int count = 0; count < 10; count++) {
            Plan plan = Plan.appending(
                    stage.shares().stream().map(stage.audit().lists()::fresh).toList());
            stage.audit().start(client, plan, TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(3)));
            stage.timeline().runFor(Micros.ofMillis(200));
        }
    }

    /** What was logged must not halt a server that applies it again either. */
    private static void restartFromTheDisks(SimulatedCluster cluster) {
        cluster.servers().forEach(SimulatedServer::kill);
        cluster.servers().forEach(SimulatedServer::start);
        cluster.awaitReady();
    }

    private static void count(ToProcess reply, Map<String, Integer> heard) {
        heard.merge(reply.getClass().getSimpleName(), 1, Integer::sum);
    }
}
