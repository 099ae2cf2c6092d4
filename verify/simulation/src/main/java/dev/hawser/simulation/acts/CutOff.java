package dev.hawser.simulation.acts;

import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Fate;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Direction;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.List;

/**
 * A process is cut off, or its gateway is. From two seconds later on it is never left wondering: its commits are
 * refused, or go through another gateway. It reads on meanwhile, with an honest age.
 *
 * <p>It is played twice. The second process is tuned at random, and must meet every demand but one: that another gateway serves it
 * in time.
 */
public final class CutOff {
    private static final long NOTICE_MICROS = Micros.ofSeconds(2);
    private static final Duration DEADLINE = Duration.ofMillis(500);

    private final Stage stage;
    private final SimulatedCluster cluster;

    public CutOff(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
    }

    public void play() {
        cutOff(cluster.connect(stage.shares()), true);
        cutOff(cluster.connect(cluster.newClientOfDrawnTuning(0), stage.shares()), false);
    }

    private void cutOff(SimulatedClient client, boolean boundsProgress) {
        boolean gatewaysAreSpare =
                cluster.shape().minority() > 0 || cluster.stores().stream().noneMatch(cluster.gateways()::contains);
        boolean behindGateway = gatewaysAreSpare && stage.dice().chance(0.5);
        String host = behindGateway ? cluster.links().peerOf(client.name()).orElseThrow() : client.name();
        Runnable mend = cutFromServers(host);
        stage.timeline().runFor(NOTICE_MICROS);

        Plan plan = Plan.appending(stage.audit().lists().inUse(stage.shares()));
        Job job = stage.audit().start(client, plan, TransactionOptions.DEFAULT.withDeadline(DEADLINE));
        cluster.await(job.ended(), 2 * Micros.of(DEADLINE), job + " ends by its deadline");
        boolean hasAnotherGateway = behindGateway && cluster.gateways().size() > 1;
        Violation.require(
                job.fate() == Fate.REFUSED || (hasAnotherGateway && job.fate() == Fate.COMMITTED),
                () -> "two seconds after " + host + " was cut off, " + job + " ended as " + job.outcome());
        if (hasAnotherGateway && boundsProgress) {
            cluster.await(
                    () -> client.hawser().snapshot().age().toMillis() < 1_000,
                    Stage.RECOVERY_MICROS,
                    () -> client + " moves to a gateway that works");
            stage.audit().commit(client, plan, Stage.RECOVERY_MICROS);
        }
        long askedNanos = stage.audit().nowNanos();
        stage.audit().view(client, client.hawser().snapshot(), askedNanos, plan.appends(), List.of());
        mend.run();
        new Recovery(stage).play(List.of(client));
    }

    private Runnable cutFromServers(String host) {
        Direction direction = stage.dice().pick(List.of(Direction.values()));
        stage.timeline().note(() -> "act: " + host + " is cut off " + direction);
        return cluster.network().sever(host::equals, SimulatedServer::isServer, direction);
    }
}
