package dev.hawser.torture.referee;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.TransactionId;
import dev.hawser.checker.history.HistoryFile;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Operator;
import dev.hawser.rig.Waits;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.torture.workload.Lists;
import dev.hawser.torture.workload.Witness;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One run, as seen from the process that no fault touches. For one thread. */
public final class Referee implements Closeable {
    private static final String PROCESS = "referee";

    /** A question that a fault has swallowed is soon asked again. */
    private static final Duration QUESTION_DEADLINE = Duration.ofSeconds(3);

    private static final Duration OVERLOAD_SHOWS_WITHIN = Duration.ofSeconds(5);

    private final Supplier<String> addresses;
    private final Load load;
    private final Diary diary;
    private final long startNanos = System.nanoTime();
    private final Lists lists =
            new Lists("torture-%06x".formatted(ThreadLocalRandom.current().nextInt(1 << 24)));
    private final HistoryFile history;
    private final Hawser hawser;
    private final Operator operator;
    private final Resolver resolver;
    private final Clients clients;
    private Duration slowestResolution = Duration.ZERO;
    private boolean isLoadTooMuch;
    private boolean excusesOverload = true;

    /** Connects to a cluster that is up, and creates the run's shares. The addresses are those of its gateways at the time. */
    public Referee(Supplier<String> addresses, Load load, Diary diary) throws IOException {
        this.addresses = addresses;
        this.load = load;
        this.diary = diary;
        HawserBuilder builder = Hawser.builder(addresses.get()).connectTimeout(load.patience());
        try (Hawser creator = builder.deadline(load.patience()).connect()) {
            creator.create(lists.shares());
        }
        history = HistoryFile.create(load.history(), PROCESS);
        hawser = builder.deadline(QUESTION_DEADLINE).connect();
        operator = new Operator(hawser);
        resolver = new Resolver(new Witness(PROCESS, hawser, history), diary);
        clients = new Clients(load, lists, resolver, diary);
    }

    public Clients clients() {
        return clients;
    }

    public List<String> shares() {
        return lists.shares();
    }

    /** Returns a connection that no fault cuts. */
    public Hawser hawser() {
        return hawser;
    }

    /** Watches the load before any fault, for as long as an overload takes to show. One that comes by itself will come again. */
    public void noteWhetherTheLoadIsTooMuch() {
        isLoadTooMuch =
                operator.await(OVERLOAD_SHOWS_WITHIN, Operator::isOverloaded).isPresent();
    }

    /** Must be called before faults. A busy machine can turn any load into an overload, but no fault may leave one behind. */
    public void noteWhetherOverloaded() {
        excusesOverload =
                isLoadTooMuch || operator.ask().filter(Operator::isOverloaded).isPresent();
    }

    /** Demands that every replica and leader gets to where it belongs. */
    public void demandSettled() {
        demand(ClusterStatus::settled, "the cluster has not settled");
    }

    /** Demands that every group and every client works, though some servers are out. */
    public void demandService() {
        if (demand(
                status -> Operator.hasMajorities(status)
                        && status.groups().stream().allMatch(group -> group.leader() != 0),
                "a group does not work")) {
            clients.demandCommits();
            demandOutcomes(resolver.takeUnknown());
        }
    }

    /** Demands all that is promised once the faults are over, up to every replica having caught up. */
    public void demandRecovery() {
        long healedNanos = System.nanoTime();
        Set<TransactionId> unknown = resolver.takeUnknown();
        if (!demand(Operator::hasMajorities, "a group has no majority")) {
            return;
        }
        Duration untilMajorities = Waits.since(healedNanos);
        Duration untilResolved = demandOutcomes(unknown);
        if (demand(status -> isNothingInDoubtSince(healedNanos, status), "a commit is still in doubt")
                && demand(
                        excusesOverload ? Operator::isWholeButForOverload : Operator::isWhole,
                        "the cluster is not whole")) {
            diary.note("majorities after %s, %d unknown resolved %s later, whole after %s"
                    .formatted(
                            Diary.seconds(untilMajorities),
                            unknown.size(),
                            Diary.seconds(untilResolved),
                            Diary.seconds(Waits.since(healedNanos))));
        }
    }

    /** Ends the load, resolves all that is unknown, and records the final state. */
    public void finish() {
        clients.finish();
        diary.note("the load has ended: " + clients.progress());
        demandRecovery();
        demand(status -> status.problems().isEmpty(), "the cluster has a problem, though the load has ended,");
        new FinalState(lists, startNanos, load.patience(), diary).record(addresses.get(), history);
        diary.note("the slowest unknown resolved %s after the majorities were back"
                .formatted(Diary.seconds(slowestResolution)));
    }

    @Override
    public void close() throws IOException {
        clients.killAll();
        hawser.close();
        history.close();
    }

    private Duration demandOutcomes(Set<TransactionId> unknown) {
        long majoritiesNanos = System.nanoTime();
        Set<TransactionId> left = resolver.resolveAll(unknown, load.patience());
        Duration taken = Waits.since(majoritiesNanos);
        if (!left.isEmpty()) {
            diary.violation("%d transactions cannot be resolved, such as %s"
                    .formatted(left.size(), left.iterator().next()));
        } else if (!unknown.isEmpty() && taken.compareTo(load.resolveWithin()) > 0) {
            diary.violation("resolving took " + Diary.seconds(taken) + " after the majorities were back");
        }
        slowestResolution = Collections.max(List.of(slowestResolution, taken));
        return taken;
    }

    private boolean demand(Predicate<ClusterStatus> condition, String otherwise) {
        boolean met = operator.await(load.patience(), condition).isPresent();
        if (!met) {
            diary.violation("%s after %s without faults. Status: %s"
                    .formatted(otherwise, Diary.seconds(load.patience()), operator.lastAnswer()));
        }
        return met;
    }

    private static boolean isNothingInDoubtSince(long sinceNanos, ClusterStatus status) {
        long elapsedMicros = TimeUnit.MICROSECONDS.convert(Waits.since(sinceNanos));
        return status.inDoubt().stream().noneMatch(commit -> commit.parked() || commit.ageMicros() > elapsedMicros);
    }
}
