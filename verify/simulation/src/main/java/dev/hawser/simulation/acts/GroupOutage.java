package dev.hawser.simulation.acts;

import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Plan;
import java.time.Duration;
import java.util.List;

/**
 * One group loses its majority in the middle of commits that span it and the others. A process that uses neither its
 * shares nor the objects in doubt must keep committing, and another must keep seeing that.
 */
public final class GroupOutage {
    private static final int COMMITS = 4;
    private static final long SLACK_MICROS = Micros.ofSeconds(1);

    private final Stage stage;

    public GroupOutage(Stage stage) {
        this.stage = stage;
    }

    public void play() {
        SimulatedCluster cluster = stage.cluster();
        int group = stage.dice().between(0, cluster.shape().groups());
        List<String> spared = stage.firstShares().stream()
                .filter(share -> stage.groupOf(share) != group)
                .toList();
        if (spared.isEmpty()) {
            return;
        }
        stage.timeline().note(() -> "act: an outage of group " + group);
        SimulatedClient victim = cluster.connect(stage.shares());
        SimulatedClient bystander = cluster.connect(spared);
        SimulatedClient onlooker = cluster.connect(spared);

        startWideCommits(victim);
        Runnable bringBack = cluster.silenceGroup(group);
        long limitMicros = cluster.shape().store().parkAfterMicros() + SLACK_MICROS;
        for (int i = 0; i < COMMITS; i++) {
            Plan plan = Plan.appending(
                    spared.stream().map(stage.audit().lists()::fresh).toList());
            Job job = stage.audit().commit(bystander, plan, limitMicros);
            cluster.await(
                    () -> onlooker.hawser().snapshot().time() >= job.time(),
                    limitMicros,
                    () -> onlooker + " sees " + job);
            stage.timeline().runFor(Micros.ofMillis(300));
        }
        cluster.await(
                () -> onlooker.hawser().snapshot().age().toMillis() < 1_000,
                limitMicros,
                () -> onlooker + " is current");
        if (cluster.shape().forgetsUnheardCommits()) {
            // The others must still know their votes when the group comes back to ask.
            stage.timeline().runFor(cluster.shape().store().longRetentionMicros() + SLACK_MICROS);
        }
        bringBack.run();
        new Recovery(stage).play(List.of(victim, bystander, onlooker));
    }

    private void startWideCommits(SimulatedClient victim) {
        TransactionOptions options = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2));
        for (int i = 0; i < COMMITS; i++) {
            List<ListId> lists =
                    stage.shares().stream().map(stage.audit().lists()::fresh).toList();
            stage.audit().start(victim, Plan.appending(lists), options);
            stage.timeline()
                    .runFor(stage.dice().between(0, 2 * stage.cluster().shape().latencyMicros()));
        }
    }
}
