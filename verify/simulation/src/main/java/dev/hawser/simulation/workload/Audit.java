package dev.hawser.simulation.workload;

import dev.hawser.Commit;
import dev.hawser.InDoubtException;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.checker.Checker;
import dev.hawser.checker.Report;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import dev.hawser.client.raw.Fetching;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.model.Model;
import dev.hawser.simulation.model.Subject;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Everything that is done through it is recorded for both oracles. */
public final class Audit {
    private final SimulatedCluster cluster;
    private final Lists lists;
    private final Checker checker = new Checker();
    private final Model model = new Model();
    private final Rivalries rivalries = new Rivalries();
    private final TwoPrograms twoPrograms = new TwoPrograms();
    private final List<Job> jobs = new ArrayList<>();
    private final List<Job> started = new ArrayList<>();
    private final Map<TransactionId, Long> toldTimes = new HashMap<>();
    private long lastValue;
    private List<Read> finalState = List.of();

    public Audit(SimulatedCluster cluster, Lists lists) {
        this.cluster = cluster;
        this.lists = lists;
    }

    TwoPrograms twoPrograms() {
        return twoPrograms;
    }

    /** Tells whether the transactions have ended that can outlast the applications that began them. */
    boolean areRacesOver() {
        return rivalries.areOver() && twoPrograms.areOver();
    }

    Rivalries rivalries() {
        return rivalries;
    }

    public Lists lists() {
        return lists;
    }

    public Job start(SimulatedClient client, Plan plan, TransactionOptions options) {
        return start(new Job(this, client, plan, client.hawser().newTransactionId()), options);
    }

    /** Leaves the id to the library. The job is among the {@link #jobs} only once it has learned that. */
    public Job startUnderLibrarysId(SimulatedClient client, Plan plan, TransactionOptions options) {
        return start(new Job(this, client, plan, null), options);
    }

    private Job start(Job job, TransactionOptions options) {
        finalState = List.of();
        started.add(job);
        job.start(options);
        return job;
    }

    void add(Job job) {
        jobs.add(job);
    }

    /** Starts a transaction, and runs the cluster until it has committed and is in the view, as it must in time. */
    public Job commit(SimulatedClient client, Plan plan, long limitMicros) {
        Job job = start(client, plan, TransactionOptions.DEFAULT);
        cluster.await(job.ended(), limitMicros, job + " commits");
        Violation.require(
                job.outcome() instanceof Outcome.Committed<?> committed && committed.inView(),
                () -> "expected that " + job + " commits, but it ended as " + job.outcome());
        return job;
    }

    /** Opens shares. They must join with every commit that was confirmed by now, which is a claim about their age. */
    public CompletableFuture<List<Share>> open(SimulatedClient client, List<String> shares) {
        long askedNanos = nowNanos();
        note(() -> client + " opens " + shares);
        CompletableFuture<List<Share>> opened = client.open(shares);
        client.when(opened, (handles, failure) -> {
            note(() -> client + " has opened " + shares + (failure == null ? "" : " in vain: " + failure));
            if (failure == null) {
                long takenNanos = nowNanos();
                Snapshot snapshot = client.hawser().snapshot();
                // A share may have left the view again while the news of its opening waited for a thread.
                List<String> available = shares.stream()
                        .filter(share -> !snapshot.unavailableShares().contains(share))
                        .toList();
                List<Read> reads = readLists(client, snapshot, lists.all(available));
                long atNanos = nowNanos();
                record(new Event.Viewed(
                        client.name(), takenNanos, atNanos, snapshot.time(), atNanos - askedNanos, reads));
            } else if (!(failure instanceof UnavailableException)) {
                throw new Violation(client + " could not open " + shares, failure);
            }
        });
        return opened;
    }

    /** Reads remote shares outside a transaction. That is judged like the first snapshot of a new process. */
    public CompletableFuture<?> fetch(SimulatedClient client, List<ListId> of, List<Subject<?>> subjects) {
        record Seen(long time, List<Read> reads, List<String> contents) {}
        long askedNanos = nowNanos();
        String name = client.name() + "/fetch" + askedNanos;
        Function<String, Share> shares =
                share -> Objects.requireNonNull(client.remotes().get(share));
        CompletableFuture<Seen> fetched = client.hawser().fetchAsync(context -> {
            // The lists of one share come by one fetch of several keys.
            for (ListId list : of) {
                var keys = of.stream()
                        .filter(other -> other.share().equals(list.share()))
                        .map(ListId::key)
                        .toList();
                var unused = Lists.in(shares.apply(list.share())).getAll(context, keys);
            }
            List<Read> reads = of.stream()
                    .map(list -> Read.of(list, Lists.read(context, shares.apply(list.share()), list)))
                    .toList();
            List<String> contents = subjects.stream()
                    .map(subject ->
                            subject.read(context, shares.apply(subject.share())).toString())
                    .toList();
            return new Seen(((Fetching) context).snapshotTime(), reads, contents);
        });
        client.when(fetched, (seen, failure) -> {
            note(() -> name + " ends: " + (seen == null ? failure : "at " + seen.time()));
            if (seen != null) {
                long atNanos = nowNanos();
                record(new Event.Viewed(name, askedNanos, atNanos, seen.time(), atNanos - askedNanos, seen.reads()));
                for (int i = 0; i < subjects.size(); i++) {
                    model.viewed(
                            name, subjects.get(i), seen.time(), seen.contents().get(i));
                }
            } else if (!(failure instanceof UnavailableException)) {
                throw new Violation(name + " failed: " + failure);
            }
        });
        return fetched;
    }

    /** Returns the transactions so far, oldest first. */
    public List<Job> jobs() {
        return Collections.unmodifiableList(jobs);
    }

    /** Returns the transactions under way, even those that still wait for their first run and so have no id. */
    public List<Job> inFlight() {
        return started.stream().filter(Job::isInFlight).toList();
    }

    /** Returns the transactions that ended as unknown or lost their sender, and have not been resolved. */
    public List<Job> unresolved() {
        return jobs.stream()
                .filter(job -> job.fate() == Fate.UNKNOWN && !job.isInFlight())
                .toList();
    }

    /** Reads a snapshot that was taken at an instant, leaving out what is in doubt. */
    public void view(
            SimulatedClient client, Snapshot snapshot, long askedNanos, List<ListId> of, List<Subject<?>> subjects) {
        long atNanos = nowNanos();
        long ageMicros = client.process().trueMicros(Math.min(Micros.of(snapshot.age()), Long.MAX_VALUE / 10_000));
        List<Read> reads = readLists(client, snapshot, of);
        record(new Event.Viewed(client.name(), askedNanos, atNanos, snapshot.time(), (ageMicros + 1) * 1_000, reads));
        subjects.forEach(subject -> viewSubject(client, snapshot, subject));
    }

    /** Takes the client's view as the final state, unless more transactions follow. Nothing may be in doubt in it. */
    public void settle(SimulatedClient client) {
        Snapshot snapshot = client.hawser().snapshot();
        List<Read> reads = new ArrayList<>();
        for (ListId list : lists.all(client.openShares())) {
            reads.add(Read.of(list, Lists.read(snapshot, client.share(list.share()), list)));
        }
        finalState = reads;
        rivalries.check(client, snapshot);
        twoPrograms.check(client, snapshot);
    }

    /** Judges what has been recorded. If some outcomes are still unknown, the model cannot be replayed. */
    public Report judge() {
        record(new Event.Settled(finalState));
        Report report = checker.check();
        Violation.require(report.isClean(), report::toString);
        jobs.forEach(this::checkToldTime);
        model.checkOrderOfTimes();
        if (jobs.stream().allMatch(job -> job.fate() != Fate.UNKNOWN)) {
            model.check();
        }
        return report;
    }

    public long nowNanos() {
        return cluster.timeline().instantNanos();
    }

    List<Read> readLists(SimulatedClient client, Snapshot snapshot, List<ListId> of) {
        List<Read> reads = new ArrayList<>();
        for (ListId list : of) {
            try {
                reads.add(Read.of(list, Lists.read(snapshot, client.share(list.share()), list)));
            } catch (InDoubtException e) {
                note(() -> client + " finds " + list + " in doubt at " + snapshot.time());
            }
        }
        return reads;
    }

    void viewSubject(SimulatedClient client, Snapshot snapshot, Subject<?> subject) {
        try {
            Object contents = subject.read(snapshot, client.share(subject.share()));
            model.viewed(client.name(), subject, snapshot.time(), contents.toString());
        } catch (InDoubtException e) {
            note(() -> client + " finds " + subject + " in doubt at " + snapshot.time());
        }
    }

    /** Every watcher must be given a commit under one time, even if it was in doubt in some shares and not in others. */
    void told(SimulatedClient client, Commit commit) {
        long first = toldTimes.computeIfAbsent(commit.id(), unused -> commit.time());
        Violation.require(
                first == commit.time(), () -> client + " was told of " + commit + ", and another watcher of " + first);
    }

    private void checkToldTime(Job job) {
        Long told = toldTimes.get(job.id());
        Violation.require(
                told == null || job.fate() != Fate.COMMITTED || told == job.time(),
                () -> job + " committed at " + job.time() + ", but watchers were told " + told);
    }

    void record(Event event) {
        checker.record(event);
    }

    void note(Supplier<String> line) {
        cluster.timeline().note(line);
    }

    public long uniqueValue() {
        return ++lastValue;
    }

    Model model() {
        return model;
    }

    SimulatedCluster cluster() {
        return cluster;
    }
}
