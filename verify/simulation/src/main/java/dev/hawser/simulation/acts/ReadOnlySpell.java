package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Fate;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ReadOnlyStatus;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.faults.Mover;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operator makes the cluster read-only amid applications, faults and moving shares. No commit may lie beyond the time that the status
 * then names, as a last backup ends there. That must outlast the faults and a blackout, and end when the operator says so.
 */
public final class ReadOnlySpell {
    private static final long RETRY_MICROS = Micros.ofMillis(20);

    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;
    private final SimulatedClient console;

    public ReadOnlySpell(Stage stage) {
        this.stage = stage;
        cluster = stage.cluster();
        dice = stage.dice();
        console = cluster.newClient(0);
    }

    public void play() {
        stage.timeline().note(() -> "act: a read-only spell");
        cluster.connect(stage.shares()).hawser().close();
        var crowd = new Crowd(cluster, stage.audit(), Mix.draw(dice, stage.shares(), false), dice.fork());
        for (int left = dice.between(2, 5); left > 0; left--) {
            crowd.add();
        }
        var nemesis = new Nemesis(cluster, crowd, dice.fork(), () -> false);
        @Nullable
        Mover mover = cluster.shape().groups() > 1 && dice.chance(0.5)
                ? new Mover(cluster, stage.firstShares(), dice.fork())
                : null;
        stage.timeline().runFor(dice.scaled(Micros.ofMillis(100), Micros.ofSeconds(2)));
        CompletableFuture<ReadOnlyStatus> stopped = turn(true);
        stage.timeline().runFor(dice.scaled(Micros.ofMillis(500), Micros.ofSeconds(4)));
        nemesis.heal();
        crowd.stop();
        if (mover != null) {
            mover.stop();
        }
        long lastTime = await(stopped).lastTime();
        if (dice.chance(0.5)) {
            cluster.awaitReady();
            cluster.servers().forEach(SimulatedServer::cutPower);
            cluster.servers().forEach(SimulatedServer::start);
        }
        cluster.awaitReady();

        var recovery = new Recovery(stage);
        recovery.learnAllOutcomes(console);
        for (Job job : stage.audit().jobs()) {
            Violation.require(
                    !job.appends() || job.fate() != Fate.COMMITTED || job.time() <= lastTime,
                    () -> job + " committed at " + job.time() + ", and the status had promised nothing after "
                            + lastTime);
        }
        if (mover != null) {
            mover.putBack(stage::groupOf);
        }
        demandRefusals();
        await(turn(false));
        recovery.play(crowd.clients());
        crowd.clients().forEach(client -> client.hawser().close());
        console.hawser().close();
    }

    private void demandRefusals() {
        SimulatedClient writer = cluster.connect(stage.shares());
        for (String share : stage.shares()) {
            Plan plan = Plan.appending(List.of(stage.audit().lists().fresh(share)));
            Job job = stage.audit().start(writer, plan, TransactionOptions.DEFAULT);
            cluster.await(job.ended(), Stage.RECOVERY_MICROS, job + " ends");
            Violation.require(
                    job.outcome() instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.READ_ONLY,
                    () -> "the cluster is read-only, but " + job + " ended as " + job.outcome());
        }
        writer.hawser().close();
    }

    private ReadOnlyStatus await(CompletableFuture<ReadOnlyStatus> reached) {
        cluster.awaitReady();
        return cluster.await(reached, 3 * Stage.RECOVERY_MICROS, "all groups follow the operator");
    }

    private CompletableFuture<ReadOnlyStatus> turn(boolean on) {
        var reached = new CompletableFuture<ReadOnlyStatus>();
        insist(
                on ? "start-read-only" : "stop-read-only",
                reply -> watch(on, Json.read(reply, Order.Done.class), reached));
        return reached;
    }

    private void watch(boolean on, Order.Done order, CompletableFuture<ReadOnlyStatus> reached) {
        insist("status", reply -> {
            ClusterStatus status = Json.read(reply, ClusterStatus.class);
            if (status.directoryVersion() >= order.directoryVersion()
                    && status.readOnly().hasReached(on)) {
                reached.complete(status.readOnly());
            } else {
                stage.timeline().after(RETRY_MICROS, () -> watch(on, order, reached));
            }
        });
    }

    private void insist(String command, Consumer<String> onReply) {
        console.when(console.hawser().adminAsync(command, "{}"), (reply, failure) -> {
            if (reply != null) {
                onReply.accept(reply);
            } else {
                stage.timeline().after(RETRY_MICROS, () -> insist(command, onReply));
            }
        });
    }
}
