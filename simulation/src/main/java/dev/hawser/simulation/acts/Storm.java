package dev.hawser.simulation.acts;

import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Fate;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.model.MapSubject;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * With no fault, several processes fight over the same objects: some with slow bodies, some with many transactions in
 * flight, and one that needs the hot objects of all shares at once. Every one must commit, and soon.
 */
public final class Storm {
    private static final int ROUNDS = 6;

    /** A transaction may wait for this many commits of each rival's transactions. */
    private static final int PATIENCE = 3;

    private final Stage stage;
    private final List<String> hotShares;
    private int inFlight;
    private int commits;
    private int contenders;

    public Storm(Stage stage) {
        this.stage = stage;
        this.hotShares = stage.dice().some(stage.dice().between(1, 3), stage.shares());
    }

    public void play() {
        stage.timeline().note(() -> "act: a storm on " + hotShares);
        List<SimulatedClient> writers = new ArrayList<>();
        for (int left = stage.dice().between(3, 6); left > 0; left--) {
            SimulatedClient writer = stage.cluster().newClient(stage.dice().oneOf(0, 0, 50, 5_000));
            stage.cluster().await(writer.open(hotShares), Stage.RECOVERY_MICROS, writer + " opens " + hotShares);
            writers.add(writer);
        }
        contend(writers.get(0), hotShares);
        for (SimulatedClient writer : writers.subList(1, writers.size())) {
            for (int left = stage.dice().oneOf(1, 1, 1, 3); left > 0; left--) {
                contend(writer, stage.dice().some(stage.dice().oneOf(1, 1, 2), hotShares));
            }
        }
        stage.cluster().await(() -> inFlight == 0, Micros.ofSeconds(20), () -> "the storm ends");
        writers.forEach(writer -> writer.hawser().close());
    }

    private void contend(SimulatedClient writer, List<String> shares) {
        contenders++;
        increment(writer, shares);
    }

    private void increment(SimulatedClient writer, List<String> shares) {
        int commitsBefore = commits;
        Plan plan = Plan.of(shares.stream()
                .<Operation<?>>map(share -> new MapSubject(share).increment(0))
                .toList());
        Job job = stage.audit().start(writer, plan, TransactionOptions.DEFAULT);
        inFlight++;
        writer.when(job.ended(), (ended, failure) -> {
            int overtakers = commits++ - commitsBefore;
            inFlight--;
            Violation.require(job.fate() == Fate.COMMITTED, () -> job + " starved in a storm: " + job.outcome());
            Violation.require(
                    overtakers <= PATIENCE * contenders * hotShares.size(),
                    () -> "%s waited for %d commits of %d contenders".formatted(job, overtakers, contenders));
            if (commits < ROUNDS * contenders * hotShares.size()) {
                increment(writer, shares);
            }
        });
    }
}
