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
import java.util.ArrayList;
import java.util.List;

/**
 * The path between a gateway and one store breaks, while a third server reaches both. Every group keeps a majority, so no
 * transaction may fail, and no process needs to move. Only a retention of outcomes that is shorter than the hold-up can end one, which
 * must then commit under a new id.
 */
public final class PartialCut {
    private static final int ROUNDS = 16;
    private static final long ROUND_MICROS = Micros.ofMillis(250);

    private final Stage stage;
    private final SimulatedCluster cluster;

    public PartialCut(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
    }

    public void play() {
        if (cluster.servers().size() >= 3) {
            SimulatedClient client = cluster.connect(stage.shares());
            String gateway = cluster.links().peerOf(client.name()).orElseThrow();
            List<String> stores = cluster.stores().stream()
                    .map(SimulatedServer::host)
                    .filter(host -> !host.equals(gateway))
                    .toList();
            if (!stores.isEmpty()) {
                play(client, stage.dice().pick(stores), stage.dice().pick(List.of(Direction.values())));
            }
        }
    }

    /** Cuts the client's gateway from the store. */
    public void play(SimulatedClient client, String store, Direction direction) {
        String gateway = cluster.links().peerOf(client.name()).orElseThrow();
        stage.timeline().note(() -> "act: " + gateway + " is cut " + direction + " from " + store);
        Runnable mend = cluster.network().sever(gateway::equals, store::equals, direction);
        List<Job> jobs = new ArrayList<>();
        List<Job> outlived = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            // Beyond the session's limit, which may be tiny here, a refusal is what is promised.
            int limit = cluster.shape().gateway().commitsPerSession();
            cluster.await(
                    () -> jobs.stream().filter(Job::isInFlight).count() < limit,
                    Stage.RECOVERY_MICROS,
                    () -> "some commit of " + client + " ends during a partial cut");
            Job job = start(client);
            jobs.add(job);
            var unused = job.ended().thenRun(() -> {
                if (job.hasOutlivedItsId()) {
                    outlived.add(job);
                }
            });
            stage.timeline().runFor(ROUND_MICROS);
        }
        for (Job job : jobs) {
            awaitEnd(job);
            if (!outlived.contains(job)) {
                requireCommit(job);
            }
        }
        for (int i = 0; i < outlived.size(); i++) {
            requireCommit(awaitEnd(start(client)));
        }
        mend.run();
        new Recovery(stage).play(List.of(client));
    }

    private Job start(SimulatedClient client) {
        Plan plan = Plan.appending(
                stage.shares().stream().map(stage.audit().lists()::fresh).toList());
        return stage.audit().start(client, plan, TransactionOptions.DEFAULT);
    }

    private Job awaitEnd(Job job) {
        return cluster.await(job.ended(), Stage.RECOVERY_MICROS, job + " ends during a partial cut");
    }

    private static void requireCommit(Job job) {
        Violation.require(
                job.fate() == Fate.COMMITTED, () -> "during a partial cut, " + job + " ended as " + job.outcome());
    }
}
