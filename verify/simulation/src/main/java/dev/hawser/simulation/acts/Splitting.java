package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * The leaders seem busy while applications keep to one share at a time, so groups split. Faults begin at any step of that, and with them
 * transactions across the boundary. No act may follow, as the shares do not go back to their groups.
 */
public final class Splitting {
    private static final long PATIENCE_MICROS = Micros.ofSeconds(1);
    private static final long SETTLING_MICROS = Micros.ofSeconds(60);

    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;

    public Splitting(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.dice = stage.dice();
    }

    public void play() {
        stage.timeline().note(() -> "act: busy groups split");
        stage.planShares(dice.between(2, 8));
        for (SimulatedServer store : cluster.stores()) {
            store.setSplitAfterMicros(PATIENCE_MICROS);
            store.setBusyPercent(100);
            store.cutPower();
            store.start();
        }
        new Recovery(stage).play(List.of());
        Mix wide = Mix.draw(dice, stage.shares(), false);
        Crowd narrow = gather(new Mix(wide.shares(), wide.kinds(), wide.listShare(), 1, 1, Micros.ofMillis(80), false));
        stage.timeline().runFor(dice.between(3_500_000, 6_500_000));
        Crowd crossing = gather(wide);
        var nemesis = new Nemesis(cluster, crossing, dice.fork(), () -> true);
        stage.timeline().runFor(dice.between(2_000_000, 5_000_000));
        cluster.stores().forEach(store -> store.setBusyPercent(0));
        nemesis.heal();
        narrow.stop();
        crossing.stop();
        cluster.awaitReady();
        awaitEnd();
        var survivors = new ArrayList<>(narrow.clients());
        survivors.addAll(crossing.clients());
        new Recovery(stage).play(survivors);
    }

    private Crowd gather(Mix mix) {
        var crowd = new Crowd(cluster, stage.audit(), mix, dice.fork());
        crowd.add();
        crowd.add();
        return crowd;
    }

    private void awaitEnd() {
        // An order that is on its way may take this long to add its group.
        stage.timeline().runFor(Stage.RECOVERY_MICROS);
        long endMicros = stage.timeline().nowMicros() + SETTLING_MICROS;
        while (true) {
            ClusterStatus status = cluster.status();
            if (status.settled()) {
                stage.timeline().note(() -> "splits: " + status.splits());
                return;
            }
            Violation.require(stage.timeline().nowMicros() < endMicros, () -> "a split does not end: " + status);
            stage.timeline().runFor(Micros.ofMillis(500));
        }
    }
}
