package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Up to eighteen stores lose power. Each group has three of its own, and the rest are spares. Some stay dead or come back with a full disk:
 * any one, or with four groups any two. Every group that has all its stores must then commit, after all that came before.
 */
public final class ColdStart {
    private static final int REPLICAS = 3;
    private static final long START_MICROS = Micros.ofSeconds(10);

    private final Dice dice;
    private final SimulatedCluster cluster;
    private final Stage stage;

    public ColdStart(Dice dice, Timeline timeline) {
        this(dice, timeline, dice.between(2, 5), dice.between(0, 3));
    }

    public ColdStart(Dice dice, Timeline timeline, int groups, int spares) {
        this.dice = dice;
        timeline.note(() -> "act: a cold start of " + groups + " groups and " + spares + " spares");
        cluster =
                new SimulatedCluster(Shape.plain(REPLICAS, REPLICAS * groups + spares, groups), dice.fork(), timeline);
        stage = Stage.set(cluster, groups, dice.fork());
    }

    /** The directory's stores all come back, since no group starts without the directory. */
    public void play() {
        ClusterStatus status = awaitSettled();
        List<Integer> directory = status.groups().get(0).wanted();
        playWithout(status, store -> !directory.contains(store));
    }

    /** Harms some of the stores that pass the test. */
    public void playWithout(ClusterStatus status, IntPredicate mayBeHarmed) {
        int groups = cluster.shape().groups();
        List<Integer> harmed = dice.some(
                groups >= 4 ? 2 : 1,
                IntStream.rangeClosed(1, cluster.stores().size())
                        .filter(mayBeHarmed)
                        .boxed()
                        .toList());
        stage.timeline().note(() -> "the stores " + harmed + " are harmed");
        cluster.jumpClock(dice.pick(cluster.stores()).process(), Micros.ofSeconds(60));
        long earlier = commit(dice.pick(stage.shares()));

        cluster.servers().forEach(SimulatedServer::cutPower);
        for (SimulatedServer server : cluster.servers()) {
            if (!harmed.contains(server.id())) {
                server.start();
            } else if (dice.chance(0.3)) {
                server.disk().setAilment(SimulatedDisk.Ailment.FULL);
                server.start();
            }
        }
        stage.timeline().runFor(START_MICROS);

        for (String share : stage.shares()) {
            if (Collections.disjoint(status.groups().get(stage.groupOf(share)).wanted(), harmed)) {
                long time = commit(share);
                Violation.require(time > earlier, () -> "a commit at " + time + " follows one at " + earlier);
            }
        }
    }

    public ClusterStatus awaitSettled() {
        long endMicros = stage.timeline().nowMicros() + START_MICROS;
        ClusterStatus status = cluster.status();
        for (; !status.settled(); status = cluster.status()) {
            Violation.require(stage.timeline().nowMicros() < endMicros, () -> "a new cluster does not settle");
            stage.timeline().runFor(Micros.ofMillis(200));
        }
        return status;
    }

    private long commit(String share) {
        SimulatedClient client = cluster.connect(List.of(share));
        Outcome<?> outcome = cluster.await(
                client.hawser().runAsync(tx -> client.share(share).counter("n").add(tx, 1)),
                START_MICROS + Stage.RECOVERY_MICROS,
                "a commit ends");
        client.hawser().close();
        if (outcome instanceof Outcome.Committed<?> committed) {
            return committed.time();
        }
        throw new Violation("a commit to " + share + ", whose group has all its stores, ended as " + outcome);
    }
}
