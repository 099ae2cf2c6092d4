package dev.hawser.simulation.workload;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.UnavailableException;
import dev.hawser.checker.history.Fate;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of all shares, which keeps dying, and resumes from the cluster's position or from its own. What it is given must be one chain
 * of values, have exactly the transactions that committed, and add up to what the shares hold.
 */
public final class FeedAudit {
    private static final long CATCH_UP_MICROS = Micros.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final NavigableMap<String, FeedCommit> byPosition = new TreeMap<>();
    private FeedMirror mirror = new FeedMirror(true);

    /** The history is owed only for the commits after this time. */
    private long wholeAfter;

    private @Nullable SimulatedClient client;
    private String acknowledged = "";
    private String reached = "";
    private boolean isLastRun;
    private boolean isCaughtUp;

    public FeedAudit(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    /** Follows the feed until {@link #stop}. */
    public void follow() {
        SimulatedClient run = start("audit");
        cluster.timeline().after(dice.scaled(Micros.ofMillis(200), Micros.ofSeconds(6)), () -> {
            if (run.equals(client) && !cluster.gateways().isEmpty()) {
                follow();
            }
        });
    }

    public void stop() {
        if (client != null) {
            client.process().kill();
            client = null;
        }
    }

    /**
     * Takes a recovery's report that the history is whole only after this time. If it does have a gap beyond what has been read, that must
     * end by then, and a reader must be told of it. The judge then starts afresh behind the gap.
     */
    public void allowGapThrough(long time) {
        SimulatedClient run = cluster.newClient(0);
        String oldest = cluster.await(
                        run.hawser().feeds().openOrCreate("oldest", "*", Feed.Start.OLDEST),
                        CATCH_UP_MICROS,
                        "the feed opens")
                .position();
        if (timeOf(oldest) > 0 && oldest.compareTo(reached) > 0) {
            Violation.require(
                    timeOf(oldest) <= time,
                    () -> "the history is whole only after " + oldest + ", but the recovery said " + time);
            requireNewsOfALoss();
            byPosition.clear();
            mirror = new FeedMirror(false);
            reached = oldest;
            wholeAfter = timeOf(oldest);
        }
    }

    /** Reads all of the history under a new name, in a cluster that is well and quiet, and judges it. It returns the commits. */
    public List<FeedCommit> judge(Audit audit) {
        cluster.await(audit::areRacesOver, CATCH_UP_MICROS, () -> "the transactions of rivals end");
        isLastRun = true;
        isCaughtUp = false;
        SimulatedClient reader = start("judge-" + audit.uniqueValue());
        cluster.await(() -> isCaughtUp, CATCH_UP_MICROS, () -> "the feed catches up");
        Map<TransactionId, FeedCommit> byId = new HashMap<>();
        for (FeedCommit commit : byPosition.values()) {
            Violation.require(
                    !commit.deletedShares().isEmpty() || byId.put(commit.id(), commit) == null,
                    () -> "the feed has " + commit.id() + " twice");
        }
        audit.jobs().forEach(job -> check(job, byId.get(job.id())));
        List<String> shares = cluster.await(reader.hawser().listAsync(""), CATCH_UP_MICROS, "the shares are listed");
        long readThrough =
                byPosition.isEmpty() ? 0 : byPosition.lastEntry().getValue().time();
        List<Share> opened = cluster.await(reader.hawser().openAsync(shares), CATCH_UP_MICROS, "the shares open");
        // A straggler may still commit, so both sides are compared as of one time.
        Snapshot snapshot = reader.hawser().snapshot();
        Violation.require(
                opened.isEmpty() || snapshot.time() >= readThrough,
                () -> "the shares open at " + snapshot.time() + ", though the feed had a commit at " + readThrough);
        cluster.await(() -> timeOf(reached) > snapshot.time(), CATCH_UP_MICROS, () -> "the feed passes the snapshot");
        var then = new FeedMirror(mirror.isFromTheStart);
        byPosition.values().stream()
                .filter(commit -> commit.time() <= snapshot.time())
                .forEach(then::apply);
        opened.forEach(share -> then.compare(share, snapshot));
        Violation.require(shares.containsAll(mirror.shares()), () -> "the feed lacks the deletion of a share");
        stop();
        return List.copyOf(byPosition.values());
    }

    /** Reads on from its position, in a cluster that was recovered with a loss. It must get an error before it catches up. */
    public void requireNewsOfALoss() {
        if (reached.isEmpty()) {
            return;
        }
        SimulatedClient run = cluster.newClient(0);
        FeedReader feed = cluster.await(
                run.hawser().feeds().openOrCreate("told", "*", Feed.Start.NOW), CATCH_UP_MICROS, "the feed opens");
        feed.seek(reached);
        var told = new CompletableFuture<Void>();
        run.loop().execute(() -> readUntilTold(run, feed, told));
        cluster.await(told, CATCH_UP_MICROS, "the feed tells of the loss");
    }

    private static void readUntilTold(SimulatedClient run, FeedReader feed, CompletableFuture<Void> told) {
        run.when(feed.askForPage(HistoryPage.MAX_BYTES), (page, failure) -> {
            if (page instanceof ToProcess.NotRetained || String.valueOf(failure).contains("this cluster has lost")) {
                told.complete(null);
            } else {
                Violation.require(page == null || !feed.take(page).isCaughtUp(), () -> "the feed has passed a loss");
                run.loop().execute(() -> readUntilTold(run, feed, told));
            }
        });
    }

    private SimulatedClient start(String name) {
        stop();
        SimulatedClient run = cluster.newClient(0);
        client = run;
        run.loop().execute(() -> open(run, name));
        return run;
    }

    private void open(SimulatedClient run, String name) {
        String before = isLastRun ? "" : acknowledged;
        whenAnswered(
                run, run.hawser().feeds().openOrCreate(name, "*", Feed.Start.OLDEST), () -> open(run, name), feed -> {
                    Violation.require(
                            feed.position().compareTo(before) >= 0,
                            () -> "the cluster has forgotten the position " + before);
                    // A new consumer starts after the last gap. Its commits would not continue those that the mirror
                    // has.
                    Violation.require(
                            !isLastRun || reached.isEmpty() || feed.position().compareTo(reached) <= 0,
                            () -> "the history has a gap: it was read up to " + reached + ", and is whole only after "
                                    + feed.position());
                    if (!isLastRun && !reached.isEmpty() && dice.chance(0.5)) {
                        feed.seek(
                                byPosition.isEmpty() || dice.chance(0.5)
                                        ? reached
                                        : dice.pick(List.copyOf(byPosition.keySet())));
                    }
                    read(run, feed.only("*", "$leases"));
                });
    }

    private void read(SimulatedClient run, FeedReader feed) {
        int maxBytes = (int) dice.scaled(isLastRun ? 2_000 : 1, HistoryPage.MAX_BYTES);
        whenAnswered(run, feed.askForPage(maxBytes), () -> read(run, feed), page -> {
            String from = feed.position();
            FeedBatch batch = feed.take(page);
            take(from, batch);
            isCaughtUp = batch.isCaughtUp();
            if (dice.chance(0.2)) {
                whenAnswered(
                        run,
                        feed.acknowledgeAsync(batch.position()),
                        () -> {},
                        done -> acknowledged = Collections.max(List.of(acknowledged, batch.position())));
            }
            run.loop().schedule(isLastRun ? 0 : dice.scaled(100, 200_000), () -> read(run, feed));
        });
    }

    static <T> void whenAnswered(SimulatedClient run, CompletableFuture<T> answer, Runnable again, Consumer<T> next) {
        run.when(answer, (value, failure) -> {
            if (value != null) {
                next.accept(value);
            } else {
                Violation.require(failure instanceof UnavailableException, () -> "the feed failed: " + failure);
                run.loop().execute(again);
            }
        });
    }

    private void take(String from, FeedBatch batch) {
        String previous = from;
        for (FeedCommit commit : batch.commits()) {
            String position = commit.position();
            Violation.require(position.compareTo(previous) > 0, () -> commit + " is out of order in the feed");
            requireNoneSkipped(previous, position, false);
            if (position.compareTo(reached) > 0) {
                byPosition.put(position, commit);
                mirror.apply(commit);
            } else {
                FeedCommit first = byPosition.get(position);
                Violation.require(
                        first != null && describe(first).equals(describe(commit)),
                        () -> "the feed now has " + describe(commit) + " where it had " + first);
            }
            previous = position;
        }
        requireNoneSkipped(previous, batch.position(), true);
        reached = Collections.max(List.of(reached, batch.position()));
    }

    private void requireNoneSkipped(String after, String to, boolean inclusive) {
        Collection<FeedCommit> skipped =
                byPosition.subMap(after, false, to, inclusive).values();
        Violation.require(skipped.isEmpty(), () -> "the feed has skipped " + skipped);
    }

    private static String describe(FeedCommit commit) {
        return commit + " of " + commit.timeOfDay() + ": " + commit.changes() + commit.deletedShares();
    }

    private static long timeOf(String position) {
        int start = position.indexOf('-') + 1;
        return HexFormat.fromHexDigitsToLong(position, start, start + 2 * Long.BYTES);
    }

    private void check(Job job, @Nullable FeedCommit commit) {
        if (commit == null) {
            Violation.require(
                    job.fate() != Fate.COMMITTED || !job.appends() || job.time() <= wholeAfter,
                    () -> "the feed lacks " + job);
            return;
        }
        Violation.require(
                job.fate() != Fate.ABORTED && job.fate() != Fate.REFUSED,
                () -> "the feed has " + job + ", which was " + job.fate());
        Violation.require(
                commit.identity().equals("anonymous"), () -> commit + " has the identity " + commit.identity());
        if (job.fate() == Fate.COMMITTED) {
            List<String> written =
                    commit.changes().stream().map(FeedChange::share).toList();
            Violation.require(
                    commit.time() == job.time()
                            && job.appended().stream()
                                    .allMatch(append ->
                                            written.contains(append.list().share())),
                    () -> job + " appended " + job.appended() + " at " + job.time() + ", but the feed has "
                            + describe(commit));
        }
    }
}
