package dev.hawser.simulation.acts;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.Lease;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.LiveScan;
import dev.hawser.client.feed.Rewind;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One process does one thing after another, in three groups. One of those has a hot object whose writers also watch a slow one, so it stamps
 * its batches in the past. Whatever takes or reports a time must follow all that had returned before it began.
 */
public final class Succession {
    private static final int SPELLS = 4;
    private static final int STEPS_PER_SPELL = 6;
    private static final int HOT_WRITERS = 4;

    /** What the process can do, besides committing. */
    public enum Step {
        END_A_LEASE,
        REPLACE_A_SHARE,
        BEGIN_A_WATCH,
        READ_THE_PRESENT
    }

    /** Something that has a commit in the feed. The end of a lease does not return, so nothing need follow it. */
    private record Deed(String name, boolean returns, Predicate<FeedCommit> isItsCommit) {}

    private final Dice dice;
    private final SimulatedCluster cluster;
    private final Stage stage;
    private final SimulatedClient actor;
    private final List<Deed> deeds = new ArrayList<>();
    private int lastNumber;
    private boolean isStorming;

    public Succession(Dice dice, Timeline timeline) {
        this.dice = dice;
        timeline.note(() -> "act: a succession");
        int replicas = dice.oneOf(1, 3);
        cluster = new SimulatedCluster(Shape.plain(replicas, 3, 3), dice.fork(), timeline);
        stage = Stage.set(cluster, 3, dice.fork());
        actor = cluster.newClient(0);
    }

    public void play(List<Step> steps) {
        FeedReader feed = await(actor.hawser().feeds().create("judge", "*", Feed.Start.NOW));
        List<String> hotAndSlow = dice.some(2, stage.shares());
        delayFeedOf(stage.groupOf(hotAndSlow.get(1)));
        for (int spell = 0; spell < SPELLS; spell++) {
            storm(hotAndSlow);
            for (int step = 0; step < STEPS_PER_SPELL; step++) {
                switch (dice.pick(steps)) {
                    case END_A_LEASE -> endALease(dice.chance(0.7) ? hotAndSlow.get(0) : dice.pick(stage.shares()));
                    case REPLACE_A_SHARE -> replaceAShare();
                    case BEGIN_A_WATCH -> beginAWatch();
                    case READ_THE_PRESENT -> readThePresent();
                }
            }
        }
        stage.timeline().runFor(Micros.ofSeconds(1));
        judge(feed);
    }

    private void delayFeedOf(int group) {
        long lateMicros = dice.between(15_000, 40_000);
        cluster.meshes().tap((from, to, parcel) -> {
            boolean isLate = Wiretap.unpack(to, parcel).stream()
                    .anyMatch(message -> (message instanceof ToHub.Feed feed && feed.group() == group)
                            || (message instanceof ToHub.Pledge pledge && pledge.group() == group));
            if (isLate) {
                stage.timeline().after(lateMicros, () -> cluster.meshes().deliverLate(from, to, parcel));
            }
            return !isLate;
        });
    }

    /** The lag outlasts the storm, whose own commits would otherwise bring each new time to the hot group at once. */
    private void storm(List<String> hotAndSlow) {
        List<SimulatedClient> writers = new ArrayList<>();
        while (writers.size() < HOT_WRITERS) {
            writers.add(cluster.connect(hotAndSlow));
        }
        isStorming = true;
        writers.forEach(
                writer -> keepRewriting(writer, writer.share(hotAndSlow.get(0)).counter("hot")));
        stage.timeline().runFor(Micros.ofMillis(500));
        isStorming = false;
        writers.forEach(writer -> writer.hawser().close());
    }

    private void keepRewriting(SimulatedClient writer, SharedCounter hot) {
        writer.when(writer.hawser().runAsync(tx -> hot.set(tx, hot.get(tx) + 1)), (outcome, failure) -> {
            if (isStorming) {
                keepRewriting(writer, hot);
            }
        });
    }

    private void endALease(String share) {
        String key = newName("claim");
        Lease<String> lease = actor.hawser().lease(find(share).map("claims", String.class), key, Duration.ofSeconds(9));
        commit("the acquire of " + key, tx -> lease.acquire(tx, "held"));
        stage.timeline().runFor(dice.between(100_000, 200_000));
        write(dice.pick(stage.shares()));
        lease.close();
        deeds.add(new Deed(
                "the end of " + key,
                false,
                commit -> commit.changes().stream()
                        .anyMatch(change -> change.key().equals(key) && change.afterJson() == null)));
        stage.timeline().runFor(Micros.ofMillis(60));
    }

    private void replaceAShare() {
        String name = newName("ship");
        create(name);
        write(name);
        write(dice.pick(stage.shares()));
        int id = await(actor.hawser().locateAsync(name)).id();
        await(actor.hawser().deleteAsync(name, id));
        deeds.add(new Deed(
                "the deletion of " + name,
                true,
                commit -> commit.deletedShares().contains(name)));
        if (dice.chance(0.5)) {
            create(name);
            write(name);
        } else {
            write(dice.pick(stage.shares()));
        }
    }

    private void beginAWatch() {
        String name = newName("watched");
        LiveScan watch = await(LiveScan.start(actor.hawser().feeds(), name + "*", null));
        create(name);
        long time = write(name);
        boolean hasItem = false;
        for (long whole = 0; whole < time; ) {
            for (LiveScan.Lot lot : await(watch.next(actor.loop(), bytes -> {}))) {
                hasItem |= !lot.items().isEmpty();
                whole = lot.whole() == null ? whole : lot.whole().time();
            }
        }
        Violation.require(hasItem, () -> "a watch has passed the first commit of " + name + " without it");
    }

    /** The share is created while the snapshot is being taken. */
    private void readThePresent() {
        String name = newName("late");
        SimulatedClient reader = cluster.newClient(0);
        long now = await(reader.hawser().feeds().present("*", ToGateway.AskPresent.TIMES_ONLY))
                .latest();
        CompletableFuture<Snapshot> past =
                Rewind.to(now, name + "*", reader.hawser().feeds(), reader.loop());
        create(name);
        long time = write(name);
        Snapshot snapshot = await(past);
        Violation.require(
                time > snapshot.time() || snapshot.shares().contains(name),
                () -> "the snapshot at %d lacks %s, which was written at %d".formatted(snapshot.time(), name, time));
        reader.hawser().close();
    }

    private void judge(FeedReader feed) {
        List<FeedCommit> commits = new ArrayList<>();
        for (FeedBatch batch = null; batch == null || !batch.isCaughtUp(); ) {
            batch = feed.take(await(feed.askForPage(HistoryPage.MAX_BYTES)));
            commits.addAll(batch.commits());
        }
        String returned = "the start";
        long returnedAt = 0;
        for (Deed deed : deeds) {
            long time = commits.stream()
                    .filter(deed.isItsCommit)
                    .findFirst()
                    .orElseThrow(() -> new Violation("the feed lacks " + deed.name))
                    .time();
            if (time <= returnedAt) {
                throw new Violation("%s has the time %d, but began after %s had returned with %d"
                        .formatted(deed.name, time, returned, returnedAt));
            } else if (deed.returns) {
                returned = deed.name;
                returnedAt = time;
            }
        }
    }

    private String newName(String kind) {
        return kind + "-" + ++lastNumber + "-";
    }

    /** The actor keeps nothing open, as its views would ask the hot group to catch up. */
    private void create(String name) {
        await(actor.hawser().createAsync(List.of(name))).forEach(Share::close);
    }

    private Share find(String share) {
        return await(actor.hawser().remoteAsync(share));
    }

    private long write(String share) {
        SharedCounter counter = find(share).counter("writes");
        return commit("a write to " + share, tx -> counter.add(tx, 1));
    }

    private long commit(String name, Consumer<Transaction> body) {
        Outcome<?> outcome = await(actor.hawser().runAsync(body));
        if (!(outcome instanceof Outcome.Committed<?> committed)) {
            throw new Violation(name + " ended as " + outcome);
        }
        deeds.add(new Deed(name, true, commit -> commit.id().equals(committed.id())));
        return committed.time();
    }

    private <T> T await(CompletableFuture<T> call) {
        return cluster.await(call, Stage.RECOVERY_MICROS, "a step of the succession ends");
    }
}
