package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Append;
import dev.hawser.checker.history.Fate;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.recovery.Losses;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Lists;
import dev.hawser.simulation.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds a cluster that was recovered with a loss against the recovery's report, and then has it go on. */
final class LossCheck {
    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Losses losses;
    private final List<String> closed;
    private final boolean sharesMove;

    LossCheck(Stage stage, Losses losses, boolean sharesMove) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.losses = losses;
        this.closed = losses.closed().stream().map(ShareEntry::name).toList();
        this.sharesMove = sharesMove;
    }

    void play() {
        cluster.awaitReady();
        SimulatedClient operator = cluster.newOperatorsTool();
        List<String> found = await(operator.hawser().listAsync(""));
        Violation.require(
                found.containsAll(stage.firstShares()) || losses.groupNumbers().contains(Directory.GROUP),
                () -> "only " + found + " are left");
        if (!found.isEmpty()) {
            cluster.connect(operator, found);
        }
        Snapshot snapshot = operator.hawser().snapshot();
        List<Job> jobs = stage.audit().jobs();
        List<CompletableFuture<Resolution>> answers = jobs.stream()
                .map(job -> job.appended().isEmpty()
                        ? CompletableFuture.<Resolution>completedFuture(new Resolution.Expired())
                        : operator.hawser().resolveAsync(job.id()))
                .toList();
        for (int i = 0; i < jobs.size(); i++) {
            Job job = jobs.get(i);
            List<Append> missing = job.appended().stream()
                    .filter(append -> !found.contains(append.list().share())
                            || !Lists.read(
                                            snapshot,
                                            operator.share(append.list().share()),
                                            append.list())
                                    .contains(append.value()))
                    .toList();
            check(job, missing, found, await(answers.get(i)));
        }
        checkThatItGoesOn(operator);
    }

    private void check(Job job, List<Append> missing, List<String> found, Resolution answer) {
        Violation.require(
                !(answer instanceof Resolution.NothingWritten),
                () -> job + " resolves as nothing written after a loss");
        boolean isPartlyThere = missing.size() < job.appended().size();
        if (missing.isEmpty() || !(job.fate() == Fate.COMMITTED || isPartlyThere)) {
            return;
        }
        boolean lacksShares = false;
        for (Append append : missing) {
            String share = append.list().share();
            lacksShares |= !found.contains(share);
            Violation.require(
                    found.contains(share)
                            ? losses.shares().stream()
                                    .anyMatch(named -> named.name().equals(share))
                            : losses.groupNumbers().contains(Directory.GROUP),
                    () -> "%s is missing from %s, which the recovery did not name in %s".formatted(job, share, losses));
        }
        for (Append append : job.appended()) {
            String share = append.list().share();
            Violation.require(
                    lacksShares || closed.contains(share),
                    () -> "%s is torn, and its part in %s is served after %s".formatted(job, share, losses));
        }
        // A share that has moved takes commits along, or loses them, without its group's outcomes.
        if (!sharesMove && !lacksShares) {
            Violation.require(
                    job.fate() != Fate.COMMITTED
                            || losses.groups().stream()
                                    .anyMatch(group ->
                                            group.number() != Directory.GROUP && job.time() > group.completeThrough()),
                    () -> "%s at %d is missing, and is earlier than all in %s".formatted(job, job.time(), losses));
            Violation.require(
                    !isPartlyThere
                            || cluster.shape().forgetsSoon()
                            || (job.mayBeForgotten() && admitsUnnamedTears())
                            || losses.torn().stream()
                                    .anyMatch(torn -> torn.id().origin()
                                                    == job.id().origin()
                                            && torn.id().birth() == job.id().birth()),
                    () -> "%s lacks %s, and is not among the torn in %s".formatted(job, missing, losses));
        }
    }

    private boolean admitsUnnamedTears() {
        return losses.groups().stream().anyMatch(group -> group.reasons().contains(Losses.UNNAMED_TEARS));
    }

    private void checkThatItGoesOn(SimulatedClient operator) {
        SimulatedClient planner = cluster.newClient(0);
        if (!closed.isEmpty()) {
            ClusterStatus status = Json.read(await(operator.hawser().adminAsync("status", "{}")), ClusterStatus.class);
            Violation.require(
                    status.problems().stream().anyMatch(problem -> problem.contains("recover reopen")),
                    () -> "the status names only " + status.problems());
            var refused = planner.open(List.of(stage.dice().pick(closed)));
            stage.timeline().runFor(Micros.ofMillis(300));
            Violation.require(
                    !refused.isDone() || refused.isCompletedExceptionally(),
                    () -> "a planner has opened a closed share");
            await(operator.hawser().adminAsync("reopen", "{}"));
        }
        cluster.connect(planner, stage.shares());
        // It conflicts with any mark or doubt that is left over.
        Outcome<?> outcome = await(planner.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT,
                        tx -> stage.shares().forEach(share -> {
                            stage.audit()
                                    .lists()
                                    .all(List.of(share))
                                    .forEach(list -> Lists.read(tx, planner.share(share), list));
                            planner.share(share).counter("after the recovery").add(tx, 1);
                        })));
        Violation.require(outcome instanceof Outcome.Committed, () -> "the first commit ends as " + outcome);
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Stage.RECOVERY_MICROS, "the recovered cluster answers");
    }
}
