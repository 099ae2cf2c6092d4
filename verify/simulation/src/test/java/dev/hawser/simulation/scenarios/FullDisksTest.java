package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores go away and come back while their disks have no room for history. The property {@code disks.seeds} searches further. */
class FullDisksTest extends FeedStory {
    private static final long DISK_BYTES = 60 << 20;

    /** This leaves the history room for its last few commits. */
    private static final long TIGHT_DISK_BYTES = 130 << 20;

    record Plan(int step, String pad) {}

    @Test
    void aConsumerReadsTheLastCopy() {
        readTheLastCopyAfterACutOf(0, TIGHT_DISK_BYTES);
    }

    @Test
    void aConsumerReadsTheLastCopyThoughItsStoreWasAway() {
        readTheLastCopyAfterACutOf(15_000, TIGHT_DISK_BYTES);
    }

    @Test
    void aConsumerReadsTheLastCopyThoughTheOtherStoresKeepNothing() {
        readTheLastCopyAfterACutOf(0, DISK_BYTES);
    }

    private void readTheLastCopyAfterACutOf(int millis, long diskBytes) {
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        List<SimulatedServer> stores = story.cluster.stores();
        write(client, 20, 100_000);
        for (SimulatedServer store : stores) {
            store.disk().setCapacity(diskBytes);
            story.passMillis(5_000);
        }

        Runnable mend = cutOff(stores.get(2));
        story.passMillis(millis);
        mend.run();
        story.passMillis(10_000);

        assertThatCode(() -> assertThat(pages(feed, 20)).hasSize(20)).doesNotThrowAnyException();
    }

    @Test
    void whatTheStoreWithRoomHasMissedIsKeptByTheOthers() {
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        SimulatedServer roomy = story.cluster.server(story.leaderOf("share0").id() % 3 + 1);
        story.cluster.stores().forEach(store -> store.disk().setCapacity(store == roomy ? Long.MAX_VALUE : DISK_BYTES));
        story.passMillis(2_000);

        roomy.kill();
        int confirmed = tryWriting(client, 150, 2_000).size();
        roomy.start();
        story.passMillis(10_000);

        assertThat(pages(feed, 3)).hasSize(confirmed).hasSizeGreaterThan(100);
        write(client, 1, 10);
    }

    @Test
    void aConsumerThatHasMissedCommitsHoldsNothingBackThoughAStoreIsAway() {
        restartWith(new HistorySettings(Micros.ofSeconds(3_600), 400_000));
        SimulatedClient client = story.connect();
        open(client, "forgotten");
        write(client, 10, 50_000);
        story.passMillis(3_000);

        story.cluster.server(3).kill();
        story.cluster.stores().forEach(store -> store.disk().setCapacity(DISK_BYTES));
        story.passMillis(10_000);

        write(client, 1, 10);
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 1, NOW", "3, 4, 2, OLDEST", "1, 2, 2, NOW"})
    void aConsumerThatIsCreatedOnFullDisksGetsAllLaterCommits(int replicas, int stores, int groups, Feed.Start start) {
        story = new Scenario(replicas, stores, groups);
        SimulatedClient client = story.connect();
        story.cluster.stores().forEach(store -> store.disk().setCapacity(DISK_BYTES));
        for (int millis = 3_000; millis < 3_500; millis += 70) {
            story.passMillis(millis);
            FeedReader feed = story.await(client.hawser().feeds().create("billing", "share*", start));
            List<String> confirmed = tryWriting(client, 4, 10);
            story.passMillis(3_000);

            assertThat(pages(feed, 2)).extracting(FeedCommit::label).hasSize(4).isEqualTo(confirmed);
            story.await(client.hawser().feeds().remove("billing"));
        }
    }

    @Test
    void soDoesAProcessThatOpensItWhileAnotherIsCreatingIt() {
        SimulatedClient first = story.connect();
        SimulatedClient second = story.connect();
        story.cluster.stores().forEach(store -> store.disk().setCapacity(DISK_BYTES));
        for (int millis = 3_000; millis < 3_500; millis += 130) {
            story.passMillis(millis);
            var creation = first.hawser().feeds().create("billing", "share*", Feed.Start.NOW);
            story.passMillis(30);
            FeedReader feed = story.await(second.hawser().feeds().openOrCreate("billing", "share*", Feed.Start.NOW));
            List<String> confirmed = tryWriting(second, 4, 10);
            story.passMillis(3_000);

            for (FeedReader each : List.of(open(second, "billing"), feed, story.await(creation))) {
                assertThat(pages(each, 2))
                        .extracting(FeedCommit::label)
                        .hasSize(4)
                        .isEqualTo(confirmed);
            }
            story.await(first.hawser().feeds().remove("billing"));
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("disks.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aConsumerMissesNothingWhicheverDisksFillAndWhicheverStoresAreAway(long seed) {
        var dice = new Dice(seed);
        story = new Scenario(3, dice.between(3, 4), dice.between(1, 2));
        SimulatedClient client = story.connect();
        open(client, "billing");
        List<String> unread = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            for (SimulatedServer store : dice.some(dice.between(1, 3), story.cluster.stores())) {
                store.disk().setCapacity(dice.pick(List.of(DISK_BYTES, DISK_BYTES, TIGHT_DISK_BYTES, Long.MAX_VALUE)));
                unread.addAll(tryWriting(client, 3, 100_000));
                story.passMillis(dice.oneOf(0, 300, 2_000));
            }
            List<Runnable> returns = dice.some(dice.oneOf(1, 1, 3), story.cluster.stores()).stream()
                    .map(store -> sendAway(store, dice))
                    .toList();
            unread.addAll(tryWriting(client, returns.size() == 1 ? dice.oneOf(5, 150) : 0, 2_000));
            story.passMillis(dice.oneOf(1_000, 8_000));
            returns.forEach(Runnable::run);
            story.passMillis(8_000);

            if (round == 5 || dice.chance(0.3)) {
                FeedReader feed = open(client, "billing");
                assertThat(readAll(feed)).extracting(FeedCommit::label).containsAll(unread);
                story.await(feed.acknowledgeAsync(feed.position()));
                story.passMillis(3_000);
                unread = tryWriting(client, 1, 10);
                assertThat(unread).as("writes once all is read").hasSize(1);
            }
        }
    }

    /** Returns what brings it back. */
    private Runnable sendAway(SimulatedServer store, Dice dice) {
        if (dice.chance(0.3)) {
            return cutOff(store);
        }
        dice.pick(List.<Runnable>of(store::kill, store::cutPower)).run();
        return store::start;
    }

    /** Returns the labels of the commits that are confirmed. */
    private List<String> tryWriting(SimulatedClient client, int commits, int bytes) {
        List<String> confirmed = new ArrayList<>();
        while (confirmed.size() < commits) {
            String label = "write " + story.audit.uniqueValue();
            SharedMap<String, String> blobs = client.share(story.shares.get(confirmed.size() % story.shares.size()))
                    .map("blobs", String.class);
            var call = client.hawser()
                    .runAsync(
                            TransactionOptions.DEFAULT.labelled(label), tx -> blobs.put(tx, "key", "x".repeat(bytes)));
            if (!(story.await(call) instanceof Outcome.Committed)) {
                break;
            }
            confirmed.add(label);
        }
        return confirmed;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplayKeepsTheHistoryWithinTheDisk(boolean hasConsumer) {
        story = new Scenario(Shape.plain(1, 1, 1).with(ReplicationSettings.defaults()));
        SimulatedServer store = story.cluster.stores().get(0);
        SimulatedClient client = story.connect();
        FeedReader feed = hasConsumer ? open(client, "billing") : null;
        store.disk().setCapacity(DISK_BYTES);
        SharedMap<String, Plan> plans = withALargePlan(client);
        for (int i = 0; i < 150; i++) {
            if (feed != null && i % 29 == 0) {
                story.passMillis(300);
                story.await(feed.acknowledgeThrough(client.hawser().snapshot().time()));
                story.passMillis(3_000);
            }
            Update patch = Update.set("step", i);
            assertThat(story.await(
                            client.hawser().runAsync(TransactionOptions.DEFAULT, tx -> plans.update(tx, "p", patch))))
                    .isInstanceOf(Outcome.Committed.class);
        }
        assertThat(mostBytesSoonOn(store)).as("before the restart").isLessThan(DISK_BYTES);

        store.kill();
        store.start();
        assertThat(mostBytesSoonOn(store)).as("during the replay").isLessThan(DISK_BYTES);

        store.kill();
        store.start();
        assertThat(mostBytesSoonOn(store))
                .as("with one more segment of the log")
                .isLessThan(DISK_BYTES + (16 << 20));
    }

    @Test
    void soDoesAReplayOfCommitsThatWereNeverRecorded() {
        story = new Scenario(Shape.plain(1, 1, 1).with(ReplicationSettings.defaults()));
        SimulatedServer store = story.cluster.stores().get(0);
        store.disk().setCapacity(DISK_BYTES);
        SimulatedClient client = story.connect();
        SharedMap<String, Plan> plans = withALargePlan(client);
        store.process().stall("disk-history", Micros.ofSeconds(60));
        for (int i = 0; i < 150; i++) {
            Update patch = Update.set("step", i);
            var unused = client.hawser().runAsync(TransactionOptions.DEFAULT, tx -> plans.update(tx, "p", patch));
        }
        story.passMillis(500);
        client.process().kill();

        store.kill();
        store.start();

        assertThat(mostBytesSoonOn(store)).isLessThan(DISK_BYTES);
    }

    @Test
    void soDoesCatchingUpWithWhatOthersKeepForAConsumer() {
        story = new Scenario(Shape.plain(3, 3, 1).with(ReplicationSettings.defaults()));
        SimulatedServer store = story.cluster.server(story.leaderOf("share0").id() % 3 + 1);
        store.disk().setCapacity(100 << 20);
        SimulatedClient client = story.connect();
        open(client, "billing");
        SharedMap<String, Plan> plans = withALargePlan(client);
        store.kill();
        patchOften(client, plans);

        store.start();
        List.of("objects-0", "objects-1").forEach(loop -> store.process().stall(loop, Micros.ofSeconds(2)));

        assertThat(mostBytesSoonOn(store)).isLessThan(100 << 20);
    }

    @Test
    void soDoesARecovery() {
        story = new Scenario(Shape.plain(1, 1, 1).with(ReplicationSettings.defaults()));
        SimulatedServer store = story.cluster.stores().get(0);
        store.disk().setCapacity(DISK_BYTES);
        SimulatedClient client = story.connect();
        patchOften(client, withALargePlan(client));

        assertThatARecoveryFitsOn(store);
    }

    @Test
    void soDoesARecoveryOfWhatOthersKeepForAConsumer() {
        story = new Scenario(Shape.plain(3, 3, 1).with(ReplicationSettings.defaults()));
        SimulatedServer store = story.cluster.server(story.leaderOf("share0").id() % 3 + 1);
        store.disk().setCapacity(DISK_BYTES);
        SimulatedClient client = story.connect();
        open(client, "billing");
        patchOften(client, withALargePlan(client));

        assertThatARecoveryFitsOn(store);
        client.process().kill();
        story.cluster.awaitReady();
        assertThat(readAll(open(story.connect(), "billing"))).hasSize(151);
    }

    private void assertThatARecoveryFitsOn(SimulatedServer store) {
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        List<SimulatedServer> servers = story.cluster.servers();
        servers.forEach(recovery::seal);

        recovery.install(Objects.requireNonNull(recovery.build()), servers);

        assertThat(store.disk().bytesIn("")).isLessThan(DISK_BYTES);
    }

    private void patchOften(SimulatedClient client, SharedMap<String, Plan> plans) {
        for (int i = 0; i < 150; i++) {
            Update patch = Update.set("step", i);
            assertThat(story.await(client.hawser().runAsync(tx -> plans.update(tx, "p", patch))))
                    .isInstanceOf(Outcome.Committed.class);
        }
    }

    private SharedMap<String, Plan> withALargePlan(SimulatedClient client) {
        SharedMap<String, Plan> plans = client.share("share0").map("plans", Plan.class);
        story.await(client.hawser()
                .runAsync(TransactionOptions.DEFAULT, tx -> plans.put(tx, "p", new Plan(0, "x".repeat(500_000)))));
        story.passMillis(3_000);
        return plans;
    }

    private long mostBytesSoonOn(SimulatedServer store) {
        long most = 0;
        for (int millis = 0; millis < 5_000; millis++) {
            story.passMillis(1);
            most = Math.max(most, store.disk().bytesIn(""));
        }
        return most;
    }
}
