package dev.hawser.simulation.workload;

import dev.hawser.FeedCommit;
import dev.hawser.Snapshot;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.client.feed.Rewind;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes snapshots of the past through the faults. Each must be what the feed adds up to by its time. */
public final class PastAudit {
    private static final long PATIENCE_MICROS = Micros.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final List<Snapshot> taken = new ArrayList<>();
    private @Nullable SimulatedClient client;
    private long firstTime = Long.MAX_VALUE;

    public PastAudit(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    /** Takes a snapshot now and then, until {@link #stop}. */
    public void follow() {
        client = cluster.newClient(0);
        takeSoon(client);
    }

    public void stop() {
        Objects.requireNonNull(client).process().kill();
    }

    private void takeSoon(SimulatedClient run) {
        Runnable again = () -> takeSoon(run);
        long agoMicros = dice.scaled(1, Micros.ofSeconds(20));
        run.loop()
                .schedule(
                        dice.scaled(Micros.ofMillis(300), Micros.ofSeconds(5)),
                        () -> FeedAudit.whenAnswered(
                                run,
                                run.hawser()
                                        .feeds()
                                        .present("*", 0)
                                        .thenCompose(present -> Rewind.to(
                                                timeBefore(present, agoMicros),
                                                "*",
                                                run.hawser().feeds(),
                                                run.loop())),
                                again,
                                snapshot -> {
                                    taken.add(snapshot);
                                    again.run();
                                }));
    }

    /** A group's history may begin only with its second batch, so nothing is asked for from before the first answer. */
    private long timeBefore(ToProcess.Present present, long agoMicros) {
        firstTime = Math.min(firstTime, present.latest());
        return Math.max(firstTime, present.latest() - agoMicros);
    }

    /** Takes all commits of a cluster that is well and quiet. */
    public void judge(List<FeedCommit> commits) {
        stop();
        SimulatedClient run = cluster.newClient(0);
        Instant now = Instant.EPOCH.plus(run.loop().wallMicros(), ChronoUnit.MICROS);
        FeedCommit commit = commits.isEmpty() ? null : dice.pick(commits);
        if (commit != null && commit.timeOfDay().isBefore(now)) {
            FeedCommit last = commits.stream()
                    .filter(other -> !other.timeOfDay().isAfter(commit.timeOfDay()))
                    .reduce((earlier, later) -> later)
                    .orElseThrow();
            long needed = last.time();
            boolean isAmbiguous = isAmbiguous(commit.timeOfDay(), commits);
            long time = cluster.await(
                    MomentSearch.timeAt(commit.timeOfDay(), "*", run.hawser().feeds())
                            .thenApply(found -> {
                                Violation.require(
                                        !isAmbiguous,
                                        () -> commit.timeOfDay() + " is ambiguous, but is found at " + found);
                                return found;
                            })
                            .exceptionallyCompose(failure -> isAmbiguous
                                            && failure.toString()
                                                    .contains(" and " + needed + " has all that were stamped")
                                    ? CompletableFuture.completedFuture(needed)
                                    : CompletableFuture.failedFuture(failure)),
                    PATIENCE_MICROS,
                    "a time of day is found");
            for (FeedCommit other : commits) {
                Violation.require(
                        other.time() <= time || other.timeOfDay().isAfter(commit.timeOfDay()),
                        () -> commit.timeOfDay() + " is found at " + time + ", and so lacks " + other);
            }
            Violation.require(
                    commits.stream().noneMatch(other -> needed < other.time() && other.time() <= time),
                    () -> commit.timeOfDay() + " is found at " + time + ", though all after " + needed
                            + " was stamped later");
            taken.add(cluster.await(
                    Rewind.to(time, "*", run.hawser().feeds(), run.loop()), PATIENCE_MICROS, "the past is read"));
        }
        run.process().kill();
        taken.forEach(snapshot -> check((RawSnapshot) snapshot, commits));
    }

    private static boolean isAmbiguous(Instant moment, List<FeedCommit> commits) {
        Map<Long, Instant> highestByTime = new TreeMap<>();
        Instant highest = Instant.MIN;
        for (FeedCommit commit : commits) {
            highest = commit.timeOfDay().isAfter(highest) ? commit.timeOfDay() : highest;
            highestByTime.put(commit.time(), highest);
        }
        return commits.stream()
                .filter(commit -> !commit.timeOfDay().isAfter(moment))
                .anyMatch(commit -> {
                    Instant before = Objects.requireNonNull(highestByTime.get(commit.time()));
                    return before.isAfter(moment)
                            && before.isAfter(commit.timeOfDay().plusSeconds(10));
                });
    }

    private static void check(RawSnapshot snapshot, List<FeedCommit> commits) {
        Map<String, Pages> shares = new TreeMap<>();
        snapshot.shares()
                .forEach(share -> shares.put(share, snapshot.reader(share).pages()));
        BackupAudit.requireSame(
                "the past",
                shares,
                commits,
                snapshot.time(),
                share -> !snapshot.unavailableShares().contains(share));
    }
}
