package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.faults.Operator;
import dev.hawser.simulation.workload.Plan;
import java.util.List;
import java.util.function.Supplier;

/** An operator changes a healthy cluster, and a process that commits all the while notices nothing but delay. */
public final class Maintenance {
    private static final long MAX_MICROS = Micros.ofSeconds(60);

    private final Stage stage;

    public Maintenance(Stage stage) {
        this.stage = stage;
    }

    public void play() {
        SimulatedCluster cluster = stage.cluster();
        if (cluster.shape().minority() == 0 || cluster.gateways().size() == 1) {
            return;
        }
        stage.timeline().note(() -> "act: maintenance");
        playWith(() -> new Operator(cluster, stage.dice().fork(), true, stage::planShares));
    }

    void playWith(Supplier<Operator> work) {
        SimulatedCluster cluster = stage.cluster();
        List<String> shares = List.copyOf(stage.shares());
        SimulatedClient client = cluster.connect(shares);
        Operator operator = work.get();
        long endMicros = stage.timeline().nowMicros() + MAX_MICROS;
        while (!operator.isDone() && stage.timeline().nowMicros() < endMicros) {
            Plan plan =
                    Plan.appending(stage.dice().some(2, stage.audit().lists().inUse(shares)));
            stage.audit().commit(client, plan, Stage.RECOVERY_MICROS);
            stage.timeline().runFor(stage.dice().between(0, 200_000));
        }
        operator.finish();
        new Recovery(stage).play(List.of(client));
    }
}
