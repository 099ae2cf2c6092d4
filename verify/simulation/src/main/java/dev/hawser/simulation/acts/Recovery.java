package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.model.MapSubject;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.model.Subject;
import dev.hawser.simulation.workload.Audit;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** After the faults: every unknown resolves, nothing stays blocked, and all copies come to hold the same. */
public final class Recovery {
    /** Within a tick and a trip, every leader has announced itself to every gateway. */
    private static final long ANNOUNCED_MICROS = Micros.ofMillis(120);

    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Audit audit;

    public Recovery(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.audit = stage.audit();
    }

    /** Plays it from the moment at which all faults have been undone. The survivors are the processes still alive. */
    public void play(List<SimulatedClient> survivors) {
        cluster.awaitReady();
        stage.timeline().note(() -> "act: recovery");
        long healedAtMicros = stage.timeline().nowMicros();
        boolean sharesAreMoving = isAnyShareMoving();
        SimulatedClient auditor = cluster.newClient(0);
        learnAllOutcomes(auditor);

        cluster.await(auditor.open(stage.shares()), Stage.RECOVERY_MICROS, "a new process opens all shares");
        Job last = commitEverything(auditor, healedAtMicros + ANNOUNCED_MICROS, sharesAreMoving);
        audit.settle(auditor);
        viewEverything(auditor);
        for (SimulatedClient survivor : survivors) {
            cluster.await(
                    () -> survivor.openShares().isEmpty()
                            || survivor.hawser().snapshot().time() >= last.time(),
                    Stage.RECOVERY_MICROS,
                    () -> survivor + " catches up with time " + last.time());
            cluster.await(
                    () -> survivor.hawser().snapshot().unavailableShares().isEmpty(),
                    Stage.RECOVERY_MICROS,
                    () -> survivor + " has all its shares back");
            viewEverything(survivor);
        }
        auditor.hawser().close();
    }

    /**
     * Demands a commit at once. The open has shown that the gateway hears the shares' groups again, but not a group that a share was about
     * to arrive in, nor that a leader reaches its keepers again. So until the given time, one refusal for either reason is right.
     */
    private Job commitEverything(SimulatedClient auditor, long allHeardAtMicros, boolean sharesAreMoving) {
        long dueMicros = stage.timeline().nowMicros() + Stage.RECOVERY_MICROS;
        Job job = audit.start(auditor, touchEverything(), TransactionOptions.DEFAULT);
        cluster.await(job.ended(), Stage.RECOVERY_MICROS, job + " commits");
        if (job.hasOutlivedItsId()) {
            // A tiny retention may be shorter than the time that recovery is allowed.
            return audit.commit(
                    auditor, touchEverything(), dueMicros - stage.timeline().nowMicros());
        }
        long untilHeardMicros = allHeardAtMicros - stage.timeline().nowMicros();
        if (untilHeardMicros > 0
                && job.outcome() instanceof Outcome.Refused<?> refused
                && refused.reason() == RefusalReason.UNAVAILABLE
                && (sharesAreMoving || refused.message().equals(TimeRounds.NO_MAJORITY.text()))) {
            stage.timeline().runFor(untilHeardMicros);
            return audit.commit(auditor, touchEverything(), Stage.RECOVERY_MICROS);
        }
        Violation.require(
                job.outcome() instanceof Outcome.Committed<?> committed && committed.inView(),
                () -> "expected that " + job + " commits, but it ended as " + job.outcome());
        return job;
    }

    private boolean isAnyShareMoving() {
        return cluster.gateways().stream()
                .flatMap(gateway -> stage.shares().stream().map(gateway.catalog()::share))
                .anyMatch(share -> share != null && share.isMoving());
    }

    void learnAllOutcomes(SimulatedClient auditor) {
        resolveAll(auditor);
        cluster.await(
                () -> audit.inFlight().isEmpty(),
                Stage.RECOVERY_MICROS,
                () -> "these end, their deadlines being past: " + audit.inFlight());
        resolveAll(auditor);
    }

    private void resolveAll(SimulatedClient auditor) {
        List<Job> unresolved = audit.unresolved();
        unresolved.forEach(job -> job.resolveFrom(auditor));
        cluster.await(
                () -> unresolved.stream().allMatch(job -> job.fate() != Fate.UNKNOWN),
                Stage.RECOVERY_MICROS,
                () -> "these resolve: "
                        + unresolved.stream()
                                .filter(job -> job.fate() == Fate.UNKNOWN)
                                .toList());
    }

    /** Conflicts with any mark or turn that is left over, of a reader or of a writer. */
    private Plan touchEverything() {
        List<Operation<?>> operations = new ArrayList<>();
        subjectsIn(stage.shares()).forEach(subject -> operations.add(subject.readAll()));
        stage.shares().forEach(share -> operations.addAll(new MapSubject(share).incrementAll()));
        List<ListId> inUse = audit.lists().inUse(stage.shares());
        Set<ListId> lists = new LinkedHashSet<>(audit.lists().all(stage.shares()));
        lists.addAll(inUse);
        return new Plan(List.of(), List.copyOf(lists), operations);
    }

    private void viewEverything(SimulatedClient client) {
        long askedNanos = audit.nowNanos();
        Snapshot snapshot = client.hawser().snapshot();
        List<String> shares = client.sharesIn(snapshot);
        audit.view(client, snapshot, askedNanos, audit.lists().all(shares), subjectsIn(shares));
    }

    private static List<Subject<?>> subjectsIn(List<String> shares) {
        return shares.stream().flatMap(share -> Subject.in(share).stream()).toList();
    }
}
