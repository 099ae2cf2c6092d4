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

    /** How many commits of each process, on each object, may get in between a transaction's first run and its commit. */
    private static final int PATIENCE = 3;

    private final Stage stage;
    private final List<String> hotShares;
    private final List<SimulatedClient> writers = new ArrayList<>();
    private final List<Job> jobs = new ArrayList<>();
    private int inFlight;

    public Storm(Stage stage) {
        this.stage = stage;
        this.hotShares = stage.dice().some(stage.dice().between(1, 3), stage.shares());
    }

    public void play() {
        stage.timeline().note(() -> "act: a storm on " + hotShares);
        for (int left = stage.dice().between(3, 6); left > 0; left--) {
            SimulatedClient writer = stage.cluster().newClient(stage.dice().oneOf(0, 0, 50, 5_000));
            stage.cluster().await(writer.open(hotShares), Stage.RECOVERY_MICROS, writer + " opens " + hotShares);
            writers.add(writer);
        }
        increment(writers.get(0), hotShares, 1);
        for (SimulatedClient writer : writers.subList(1, writers.size())) {
            int threads = stage.dice().oneOf(1, 1, 1, 3);
            for (int i = 0; i < threads; i++) {
                increment(writer, stage.dice().some(stage.dice().oneOf(1, 1, 2), hotShares), threads);
            }
        }
        stage.cluster().await(() -> inFlight == 0, Micros.ofSeconds(20), () -> "the storm ends");
        writers.forEach(writer -> writer.hawser().close());
    }

    /** A process gets one share of the turns however many threads it has, so each of them waits that much longer. */
    private void increment(SimulatedClient writer, List<String> shares, int threads) {
        Plan plan = Plan.of(shares.stream()
                .<Operation<?>>map(share -> new MapSubject(share).increment(0))
                .toList());
        Job job = stage.audit().start(writer, plan, TransactionOptions.DEFAULT);
        jobs.add(job);
        inFlight++;
        writer.when(job.ended(), (ended, failure) -> {
            inFlight--;
            Violation.require(job.fate() == Fate.COMMITTED, () -> job + " starved in a storm: " + job.outcome());
            long overtakers = jobs.stream().filter(job::wasOvertakenBy).count();
            int oneRound = writers.size() * hotShares.size();
            Violation.require(
                    overtakers <= (long) PATIENCE * oneRound * threads,
                    () -> "%s waited for %d commits of %d processes".formatted(job, overtakers, writers.size()));
            if (jobs.size() < 2 * ROUNDS * oneRound) {
                increment(writer, shares, threads);
            }
        });
    }
}
