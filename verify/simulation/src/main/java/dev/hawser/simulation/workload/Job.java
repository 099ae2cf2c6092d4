package dev.hawser.simulation.workload;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareNotOpenException;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Append;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.model.Model;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.model.Step;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One transaction, from its start to the last word on it. */
public final class Job {
    private final Audit audit;
    private final SimulatedClient client;
    private final Plan plan;
    private final @Nullable TransactionId given;
    private final long beganNanos;
    private final CompletableFuture<Job> ended = new CompletableFuture<>();
    private @Nullable TransactionId id;
    private Model.@Nullable Attempt lastAttempt;
    private @Nullable Outcome<?> outcome;
    private Fate fate = Fate.UNKNOWN;
    private List<Append> appended = List.of();
    private long time;
    private long firstRunNanos = Long.MAX_VALUE;
    private long lastRunNanos;
    private long decidedNanos = Long.MAX_VALUE;

    Job(Audit audit, SimulatedClient client, Plan plan, @Nullable TransactionId given) {
        this.audit = audit;
        this.client = client;
        this.plan = plan;
        this.given = given;
        this.beganNanos = audit.nowNanos();
    }

    public TransactionId id() {
        return Objects.requireNonNull(id);
    }

    /** Tells whether the cluster may have forgotten it at once: the library made its id, and has given the caller a definite outcome. */
    public boolean mayBeForgotten() {
        return given == null && ended.isDone() && !(outcome instanceof Outcome.Unknown);
    }

    /** Completes when the sender hears an outcome, which a sender that dies never does. */
    public CompletableFuture<Job> ended() {
        return ended;
    }

    /** Returns what the sender heard, or null if it has heard nothing or the body failed. */
    public @Nullable Outcome<?> outcome() {
        return outcome;
    }

    /** Returns what is known of it by now, from the sender or from a resolution. */
    public Fate fate() {
        return fate;
    }

    /** Tells whether it has just been refused for the age of its id, and rightly so. */
    public boolean hasOutlivedItsId() {
        var cluster = audit.cluster();
        return cluster.shape().forgetsSoon()
                && outcome() instanceof Outcome.Refused<?> refused
                && refused.message().contains("older than the cluster keeps outcomes")
                && cluster.highestClockMicros() - refused.id().birth()
                        > cluster.shape().store().shortRetentionMicros();
    }

    /** Returns the commit's time, if it has committed. */
    public long time() {
        return time;
    }

    /** Returns what its last run appended. */
    public List<Append> appended() {
        return appended;
    }

    /** Tells whether the other was decided between this one's first run and its own decision. */
    public boolean wasOvertakenBy(Job other) {
        return firstRunNanos < other.decidedNanos && other.decidedNanos < decidedNanos;
    }

    public boolean isInFlight() {
        return !ended.isDone() && client.process().isAlive();
    }

    /** Tells whether it writes for certain. A transaction that only reads leaves nothing to resolve. */
    public boolean appends() {
        return !plan.appends().isEmpty();
    }

    void start(TransactionOptions options) {
        if (given != null) {
            takeId(given);
        }
        audit.note(() -> this + " begins " + plan);
        plan.appends().forEach(audit.lists()::countAppend);
        TransactionOptions all =
                (given == null ? options : options.withId(given)).onDurable(at -> client.guarded(() -> durable(at)));
        client.when(client.hawser().runAsync(all, this::attempt), this::end);
    }

    /** The library gives a call a new id only when nothing has been written under the last. */
    private void takeId(TransactionId next) {
        if (id == null) {
            audit.add(this);
        } else if (!id.equals(next)) {
            Violation.require(fate != Fate.COMMITTED, () -> this + " has committed, and goes on as " + next);
            audit.record(new Event.Ended(client.name(), audit.nowNanos(), id.toString(), Fate.ABORTED, 0, false));
            fate = Fate.UNKNOWN;
            decidedNanos = Long.MAX_VALUE;
        } else {
            return;
        }
        id = next;
        audit.record(new Event.Began(client.name(), beganNanos, next.toString()));
    }

    /** Asks any process, and records the answer. */
    public CompletableFuture<Resolution> resolveFrom(SimulatedClient resolver) {
        TransactionId asked = id();
        CompletableFuture<Resolution> answer = resolver.hawser().resolveAsync(asked);
        var recorded = new CompletableFuture<Resolution>();
        resolver.when(answer, (resolution, failure) -> {
            audit.note(() -> resolver + " resolves " + asked + ": " + (failure == null ? resolution : failure));
            if (resolution == null) {
                throw new Violation("resolving " + this + " failed: " + failure);
            }
            if (asked.equals(id)) {
                resolved(resolver, resolution);
            } else {
                Violation.require(
                        !(resolution instanceof Resolution.Committed), () -> this + " has also committed as " + asked);
            }
            recorded.complete(resolution);
        });
        return recorded;
    }

    @Override
    public String toString() {
        return id + " of " + client;
    }

    private void attempt(Transaction tx) {
        takeId(tx.id());
        List<Read> reads = new ArrayList<>();
        List<Append> appends = new ArrayList<>();
        var attempt = new Model.Attempt(id(), tx.snapshotTime(), new ArrayList<>());
        try {
            for (ListId list : plan.reads()) {
                reads.add(Read.of(list, Lists.read(tx, share(list.share()), list)));
            }
            for (ListId list : plan.appends()) {
                Share share = share(list.share());
                List<Long> values = new ArrayList<>(Lists.read(tx, share, list));
                reads.add(Read.of(list, values));
                long value = audit.uniqueValue();
                values.add(value);
                Lists.in(share).put(tx, list.key(), new Lists.Values(values));
                appends.add(new Append(list, value));
            }
            for (Operation<?> operation : plan.operations()) {
                attempt.steps()
                        .add(Step.take(operation, tx, share(operation.subject().share())));
            }
        } finally {
            audit.note(() -> "%s reads at %d, appends %s and does %s"
                    .formatted(this, attempt.snapshotTime(), appends, attempt.steps()));
            audit.record(new Event.Attempted(
                    client.name(), audit.nowNanos(), id().toString(), attempt.snapshotTime(), reads, appends));
            audit.model().attempted(attempt);
            lastAttempt = attempt;
            appended = appends;
            lastRunNanos = audit.nowNanos();
            firstRunNanos = Math.min(firstRunNanos, audit.nowNanos());
        }
    }

    private Share share(String name) {
        return plan.isRemote() ? Objects.requireNonNull(client.remotes().get(name)) : client.share(name);
    }

    private List<Step<?>> returningSteps() {
        return Objects.requireNonNull(lastAttempt).steps().stream()
                .filter(step -> step.pending() != null)
                .toList();
    }

    private void durable(long commitTime) {
        returningSteps().forEach(step -> step.hear(Objects.requireNonNull(step.pending())));
        audit.record(
                new Event.Ended(client.name(), audit.nowNanos(), id().toString(), Fate.COMMITTED, commitTime, false));
        learn(Fate.COMMITTED, commitTime);
    }

    private void end(@Nullable Outcome<?> heard, @Nullable Throwable failure) {
        audit.note(() -> this + " ends: " + (failure == null ? heard : failure));
        if (failure != null && !(failure instanceof ShareNotOpenException)) {
            throw new Violation(this + " failed: " + failure, failure);
        }
        outcome = heard;
        if (heard != null) {
            takeId(heard.id());
        }
        if (heard instanceof Outcome.Committed<?> committed) {
            report(Fate.COMMITTED, committed.time(), committed.inView());
        } else if (heard instanceof Outcome.Unknown) {
            report(Fate.UNKNOWN, 0, false);
        } else {
            report(heard instanceof Outcome.Refused ? Fate.REFUSED : Fate.ABORTED, 0, false);
        }
        if (heard instanceof Outcome.Aborted<?> aborted
                && (aborted.reason() == AbortReason.GUARD_FAILED || aborted.reason() == AbortReason.OUT_OF_BOUNDS)) {
            audit.model().rejected(Objects.requireNonNull(lastAttempt), lastRunNanos);
        }
        ended.complete(this);
    }

    private void report(Fate heard, long commitTime, boolean inView) {
        audit.record(new Event.Ended(client.name(), audit.nowNanos(), id().toString(), heard, commitTime, inView));
        learn(heard, commitTime);
    }

    private void resolved(SimulatedClient resolver, Resolution resolution) {
        Fate answer = Fate.UNKNOWN;
        long commitTime = 0;
        if (resolution instanceof Resolution.Committed committed) {
            answer = Fate.COMMITTED;
            commitTime = committed.time();
            List<Step<?>> steps = returningSteps();
            Violation.require(
                    committed.results().size() == steps.size(),
                    () -> this + " did " + steps + ", and is resolved as " + committed);
            for (int i = 0; i < steps.size(); i++) {
                steps.get(i).hear(committed.results().get(i));
            }
        } else if (resolution instanceof Resolution.NothingWritten) {
            answer = Fate.ABORTED;
        } else if (resolution instanceof Resolution.Expired) {
            Violation.require(
                    mayBeForgotten() || audit.cluster().shape().forgetsSoon(),
                    () -> this + " expired before its outcome was delivered, and long before the retention was over");
            // A commit that its sender never heard of is kept for the long retention, so this was none.
            boolean wouldBeKept = fate == Fate.UNKNOWN
                    && !mayBeForgotten()
                    && !audit.cluster().shape().forgetsUnheardCommits();
            answer = wouldBeKept ? Fate.ABORTED : Fate.EXPIRED;
        }
        audit.record(new Event.Resolved(resolver.name(), audit.nowNanos(), id().toString(), answer, commitTime));
        learn(answer, commitTime);
    }

    /** Keeps the first definite word. Whether later ones agree is for the checker to say. */
    private void learn(Fate heard, long commitTime) {
        if (heard == Fate.UNKNOWN || (fate != Fate.UNKNOWN && fate != Fate.EXPIRED)) {
            return;
        }
        fate = heard;
        time = commitTime;
        decidedNanos = audit.nowNanos();
        Violation.require(
                time <= audit.cluster().highestClockMicros(),
                () -> this + " committed at " + time + ", which no server's clock has reached");
        if (heard == Fate.COMMITTED) {
            audit.model().committed(Objects.requireNonNull(lastAttempt), time, beganNanos, decidedNanos);
        } else if (heard == Fate.EXPIRED && lastAttempt != null) {
            audit.model().forgotten(lastAttempt);
        }
    }
}
