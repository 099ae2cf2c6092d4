package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Whatever its clients do, a server refuses or sheds work before its heap runs out. Heaps are small here, and so are the tails that a real
 * server sizes by its heap. A story may have any of its requests refused.
 */
class BoundedMemoryTest {
    private static final int HEAP_BYTES = 8 << 20;
    private static final GatewaySettings SMALL_TAILS = GatewaySettings.DEFAULT
            .withTail(Micros.ofSeconds(10), 64 << 10)
            .withTailBudget(HEAP_BYTES / 32)
            .withOldCopies(HEAP_BYTES / 5);

    @Test
    void subscribersOnSlowLinksDoNotEachPinAnOldCopyAndAllGetTheirsInTheEnd() {
        var story = new Scenario(small());
        SimulatedServer gateway = shrinkHeap(story, story.gateway());
        SimulatedClient office = story.connect();
        List<CompletableFuture<?>> opens = new ArrayList<>();

        // A copy takes 16 s on such a link, and the share is rewritten in one and a half.
        for (int rewrites = 0; rewrites < 20; rewrites++) {
            run(story, office, tx -> fill(office, tx, "share0", 0, 1_000));
            story.passMillis(1_200);
            opens.add(openSlowly(story));
            story.passMillis(300);
            assertThat(gateway.liveBytes()).as("beside 1 MB of data").isLessThan(HEAP_BYTES);
        }
        assertThat(opens.get(0)).as("the oldest download").isCompleted();
        story.connect();

        story.passMillis(40_000);
        assertThat(opens).allSatisfy(open -> assertThat(open).isCompleted());
    }

    @Test
    void subscribersThatOpenJustAfterABulkWriteOfLargeObjectsShareThemAndKeepTheirSessions() {
        assertThat(sessionsDroppedAfterABulkWrite(100, 10_000)).isZero();
    }

    @Test
    void subscribersThatOpenJustAfterABulkWriteOfSmallObjectsDoNotAllFoldItAtOnce() {
        sessionsDroppedAfterABulkWrite(4_000, 1);
    }

    private static long sessionsDroppedAfterABulkWrite(int objects, int bytesEach) {
        var story = new Scenario(with(
                Shape.plain(1, 1, 1),
                StoreSettings.DEFAULT,
                SMALL_TAILS.withTail(Micros.ofSeconds(10), 2 << 20),
                ReplicationSettings.tiny()));
        SimulatedServer gateway = shrinkHeap(story, story.gateway());
        SimulatedClient office = story.connect();
        SharedMap<Integer, String> items = office.share("share0").map("items", Integer.class, String.class);
        run(story, office, tx -> IntStream.range(0, objects).forEach(key -> items.put(tx, key, "x".repeat(bytesEach))));

        List<CompletableFuture<?>> opens = new ArrayList<>();
        IntStream.range(0, 30).forEach(subscriber -> opens.add(openSlowly(story)));
        for (int looks = 0; looks < 6; looks++) {
            story.passMillis(300);
            assertThat(gateway.liveBytes()).isLessThan(HEAP_BYTES);
        }

        story.passMillis(40_000);
        assertThat(opens).allSatisfy(open -> assertThat(open).isCompleted());
        return Objects.requireNonNull(story.await(gateway.report()).gateway())
                .totals()
                .sessionsDropped();
    }

    @Test
    void slowSubscribersOfAShareThatHardlyChangesAllKeepTheirSessions() {
        var story = new Scenario(small());
        SimulatedServer gateway = shrinkHeap(story, story.gateway());
        SimulatedClient office = story.connect();
        run(story, office, tx -> fill(office, tx, "share0", 0, 1_000));
        story.passMillis(12_000);
        List<CompletableFuture<?>> opens = new ArrayList<>();

        for (int subscribers = 0; subscribers < 30; subscribers++) {
            opens.add(openSlowly(story));
            run(story, office, tx -> fill(office, tx, "share0", opens.size(), 1));
            story.passMillis(500);
        }
        story.passMillis(20_000);

        assertThat(opens).allSatisfy(open -> assertThat(open).isCompleted());
        assertThat(Objects.requireNonNull(story.await(gateway.report()).gateway())
                        .totals()
                        .sessionsDropped())
                .isZero();
    }

    @Test
    void gatewaysOnSlowLinksDoNotEachPinAnOldCopyInTheLeaderAndAllGetTheirsWhileItChanges() {
        var story = new Scenario(small());
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));
        SimulatedClient office = story.connect();
        List<SimulatedServer> gateways = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            gateways.add(story.cluster.addServer(false, true));
            gateways.get(i).start();
        }
        story.cluster.awaitReady();
        run(story, office, tx -> fill(office, tx, "share0", 0, 1_000));
        List<Runnable> chunks = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        List<SimulatedClient> cabs = new ArrayList<>();
        List<CompletableFuture<?>> opens = new ArrayList<>();

        // Each gateway gets one chunk in each round, and a copy has eight.
        for (int rounds = 0; rounds < 10 || !opens.stream().allMatch(CompletableFuture::isDone); rounds++) {
            int round = rounds;
            if (round < gateways.size()) {
                cabs.add(story.cluster.newClient(0, List.of(gateways.get(round))));
                opens.add(cabs.get(round).open(story.shares));
            }
            assertThat(run(story, office, tx -> churn(office, tx, round))).isInstanceOf(Outcome.Committed.class);
            story.passMillis(700);
            chunks.forEach(Runnable::run);
            chunks.clear();
            assertThat(store.liveBytes()).as("beside 1 MB of data").isLessThan(HEAP_BYTES);
            assertThat(rounds).as("rounds before all have their copies").isLessThan(30);
        }

        story.passMillis(1_000);
        assertThat(cabs).allSatisfy(cab -> assertThat(contents(cab)).isEqualTo(contents(office)));
    }

    @Test
    void gatewaysOnSlowLinksAllGetAShareWhoseKeysRiseFasterThanItsChunksGo() {
        var story = new Scenario(small());
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));
        SimulatedClient office = story.connect();
        List<SimulatedServer> gateways = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            gateways.add(story.cluster.addServer(false, true));
            gateways.get(i).start();
        }
        story.cluster.awaitReady();
        run(story, office, tx -> fill(office, tx, "share0", 0, 500));
        List<Runnable> chunks = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        List<SimulatedClient> cabs = new ArrayList<>();
        List<CompletableFuture<?>> opens = new ArrayList<>();

        // In each round a gateway gets one chunk of 128 KB, and 200 KB are added ahead of it.
        for (int rounds = 0; rounds < 10 || !opens.stream().allMatch(CompletableFuture::isDone); rounds++) {
            int oldest = 200 * rounds;
            if (rounds < gateways.size()) {
                cabs.add(story.cluster.newClient(0, List.of(gateways.get(rounds))));
                opens.add(cabs.get(rounds).open(story.shares));
            }
            assertThat(run(story, office, tx -> slide(office, tx, oldest))).isInstanceOf(Outcome.Committed.class);
            story.passMillis(300);
            chunks.forEach(Runnable::run);
            chunks.clear();
            assertThat(store.liveBytes()).isLessThan(HEAP_BYTES);
            assertThat(rounds).as("rounds before all have their copies").isLessThan(80);
        }

        story.passMillis(1_000);
        assertThat(opens).allSatisfy(open -> assertThat(open).isCompleted());
        assertThat(cabs).allSatisfy(cab -> assertThat(contents(cab)).isEqualTo(contents(office)));
    }

    @Test
    void sharesAreRefusedBeforeTheirNamesFillAHeapAndAreTakenAgainOnceSomeAreDeleted() {
        var story = new Scenario(with(Shape.plain(3, 3, 1), StoreSettings.DEFAULT, ReplicationSettings.tiny()));
        story.cluster.stores().forEach(store -> shrinkHeap(story, store));
        SimulatedClient office = story.connect();
        run(story, office, tx -> fill(office, tx, "share0", 0, 10));

        // They all come at once, before any heartbeat can tell of the first.
        List<CompletableFuture<?>> creations = new ArrayList<>();
        for (int call = 0; call < 20; call++) {
            creations.add(story.connect().hawser().createAsync(longNames(call, 400)));
        }
        creations.forEach(creation -> awaitAnyAnswer(story, creation));
        story.passMillis(3_000);
        shrinkHeap(story, story.cluster.stores().get(0));

        for (SimulatedServer store : story.cluster.stores()) {
            assertThat(store.liveBytes()).isLessThan(HEAP_BYTES);
            assertThat(story.await(store.report()).heap().dataBytes()).isBetween(HEAP_BYTES / 3L, HEAP_BYTES / 2L);
        }
        assertThatThrownBy(creations.get(19)::join).hasMessageContaining("too full for these shares");
        SimulatedClient late = story.connect();
        story.await(late.hawser().createAsync(longNames(0, 400)));
        assertThat(run(story, late, tx -> items(late).delete(tx, 0))).isInstanceOf(Outcome.Committed.class);

        longNames(0, 400).forEach(name -> story.await(late.hawser().deleteAsync(name, story.idOf(name))));
        story.await(late.hawser().createAsync(longNames(9, 400)));
    }

    private static List<String> longNames(int call, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> "%02d/%03d/%s".formatted(call, i, "x".repeat(190)))
                .toList();
    }

    /** Rewrites a megabyte, deletes another tenth of it, and adds to counters at both ends of the share. */
    private static void churn(SimulatedClient client, Transaction tx, int round) {
        for (int key = 0; key < 1_000; key++) {
            if (key % 10 == round % 10) {
                items(client).delete(tx, key);
            } else {
                items(client).overwrite(tx, key, round + "x".repeat(1_000));
            }
        }
        client.share("share0").counter("a").add(tx, 1);
        client.share("share0").counter("zzzzzz").add(tx, 1);
    }

    /** Replaces the oldest 200 of 500 items by new ones with higher keys, and adds to counters at both ends of the share. */
    private static void slide(SimulatedClient client, Transaction tx, int oldest) {
        IntStream.range(oldest, oldest + 200).forEach(key -> items(client).delete(tx, key));
        fill(client, tx, "share0", oldest + 500, 200);
        client.share("share0").counter("a").add(tx, 1);
        client.share("share0").counter("zzzzzz").add(tx, 1);
    }

    private static List<Object> contents(SimulatedClient client) {
        return client.hawser()
                .read(view -> List.of(
                        items(client).entries(view),
                        client.share("share0").counter("a").get(view),
                        client.share("share0").counter("zzzzzz").get(view)));
    }

    private static SharedMap<Integer, String> items(SimulatedClient client) {
        return client.share("share0").map("items", Integer.class, String.class);
    }

    @Test
    void theOutcomesOfManyShortConnectionsAreCounted() {
        var story = new Scenario(small());
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));
        long idleBytes = store.liveBytes();
        long countedBytes = story.await(store.report()).heap().dataBytes();

        for (int connections = 0; connections < 1_000; connections++) {
            SimulatedClient script = story.connect();
            run(story, script, tx -> script.share("share0").counter("n").add(tx, 1));
            script.hawser().close();
        }
        // This ends the sessions, and lets the feed's tail go.
        story.passMillis(5_000);

        assertThat(story.await(store.report()).heap().dataBytes() - countedBytes)
                .as("what the server counts of its growth")
                .isGreaterThan((store.liveBytes() - idleBytes) / 2);
    }

    @Test
    void steadyOverwritesAreRefusedBeforeTheirOutcomesFillTheHeapAndAreTakenAgainOnceThoseExpire() {
        overwriteUntilRefused(4 << 20, /* mustTakeDeletes= */ true);
    }

    /** The writes that are taken before the gateway has heard fill half of so tiny a heap, and so pass every limit. */
    @Test
    void aHeapWhoseOutcomesHaveOvershotEveryLimitIsStillReadAndResolvedAndRecovers() {
        overwriteUntilRefused(256 << 10, /* mustTakeDeletes= */ false);
    }

    private static void overwriteUntilRefused(int heapBytes, boolean mustTakeDeletes) {
        StoreSettings usual = StoreSettings.DEFAULT;
        var story = new Scenario(Shapes.of(
                Shape.plain(1, 1, 1),
                1,
                500,
                Shapes.store(Micros.ofSeconds(20), usual.deleteRetentionMicros(), usual.chunkBytes())));
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0), heapBytes);
        SimulatedClient office = story.connect();
        SharedCounter counter = office.share("share0").counter("n");
        SharedMap<Integer, String> items = office.share("share0").map("items", Integer.class, String.class);
        Outcome<?> first = story.await(office.hawser().runAsync(withOwnId(office), tx -> items.put(tx, 1, "x")));

        Outcome<?> last = first;
        for (int bursts = 0; bursts < heapBytes / 524 && last instanceof Outcome.Committed<?>; bursts++) {
            IntStream.range(0, 100)
                    .forEach(call -> office.hawser().runAsync(withOwnId(office), tx -> counter.add(tx, 1)));
            last = run(story, office, tx -> counter.add(tx, 1));
        }

        assertThat(last).isInstanceOf(Outcome.Refused.class).asString().contains("full of recent outcomes");
        assertThat(status(story, office).problems()).singleElement().asString().contains("expire by themselves");
        store.kill();
        store.start();
        story.passMillis(3_000);
        assertThat(run(story, office, tx -> counter.add(tx, 1))).isInstanceOf(Outcome.Refused.class);
        assertThat(run(story, office, counter::get)).isInstanceOf(Outcome.Committed.class);
        if (mustTakeDeletes) {
            assertThat(story.await(store.report()).heap().historyBytes()).isLessThan(heapBytes / 3 * 2L);
            assertThat(run(story, office, tx -> items.delete(tx, 1))).isInstanceOf(Outcome.Committed.class);
        }
        assertThat(story.await(office.hawser().resolveAsync(first.id()))).isInstanceOf(Resolution.Committed.class);

        story.passMillis(25_000);
        assertThat(run(story, office, tx -> counter.add(tx, 1))).isInstanceOf(Outcome.Committed.class);
    }

    /** Only the outcomes of such ids are kept once they have been delivered. */
    private static TransactionOptions withOwnId(SimulatedClient client) {
        return TransactionOptions.DEFAULT.withId(client.hawser().newTransactionId());
    }

    @Test
    void aLoadWhoseOutcomesFitForTheirRetentionIsNeverRefused() {
        assertThat(lastOfASteadyLoad(/* besideALostGroup= */ false, BoundedMemoryTest::withOwnId))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void norIsItWhileAnotherGroupIsDown() {
        assertThat(lastOfASteadyLoad(/* besideALostGroup= */ true, client -> TransactionOptions.DEFAULT))
                .isInstanceOf(Outcome.Committed.class);
    }

    private static Outcome<?> lastOfASteadyLoad(
            boolean besideALostGroup, Function<SimulatedClient, TransactionOptions> options) {
        StoreSettings usual = StoreSettings.DEFAULT;
        var story = new Scenario(Shapes.of(
                Shape.plain(3, 3, 2),
                1,
                500,
                Shapes.store(Micros.ofSeconds(10), usual.deleteRetentionMicros(), usual.chunkBytes())));
        story.cluster.stores().forEach(store -> shrinkHeap(story, store, 512 << 10));
        SimulatedClient office = story.connect("share0");
        SharedCounter counter = office.share("share0").counter("n");
        int other = story.stage.groupOf("share1");
        if (besideALostGroup) {
            story.cluster.meshes().tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT || to.number() != other);
        }

        Outcome<?> last = run(story, office, tx -> counter.add(tx, 1));
        for (int bursts = 0; bursts < 400 && last instanceof Outcome.Committed<?>; bursts++) {
            IntStream.range(0, 100)
                    .forEach(call -> office.hawser().runAsync(options.apply(office), tx -> counter.add(tx, 1)));
            last = run(story, office, tx -> counter.add(tx, 1));
            story.passMillis(250);
        }
        String outcome = last.toString();
        Violation.require(
                last instanceof Outcome.Committed<?> || outcome.contains("full of recent outcomes"), () -> outcome);
        return last;
    }

    @Test
    void theLogThatIsKeptForAFollowerWhichFetchesACheckpointFits() {
        Shape plain = Shape.plain(3, 3, 1);
        ReplicationSettings longLogs = ReplicationSettings.defaults().withSizes(1 << 20, 512 << 10);
        var story = new Scenario(with(plain, plain.store(), longLogs.withCheckpointsAfter(32 << 20, 1_000)));
        story.cluster.stores().forEach(store -> shrinkHeap(story, store));
        SimulatedClient office = story.connect();
        SimulatedServer leader = story.leaderOf("share0");
        SimulatedServer follower = story.cluster.server(leader.id() % 3 + 1);
        follower.kill();
        for (int round = 0; round < 50; round++) {
            int first = round % 24 * 100;
            run(story, office, tx -> fill(office, tx, "share0", first, 100));
        }
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        to.server() != follower.id() || to.kind() != Mailbox.Kind.RAFT || parcel.length < 50_000);
        follower.start();
        story.passMillis(3_000);

        long mostBytes = 0;
        for (int round = 0; round < 100; round++) {
            int first = round % 24 * 100;
            assertThat(run(story, office, tx -> fill(office, tx, "share0", first, 100)))
                    .isInstanceOf(Outcome.Committed.class);
            mostBytes = Math.max(mostBytes, leader.liveBytes());
        }
        assertThat(mostBytes).as("beside 2.4 MB of data").isLessThan(HEAP_BYTES);
        mend.run();
        story.cluster.awaitReady();
    }

    @Test
    void theLogsAndFeedsOfManyGroupsFit() {
        Shape plain = Shape.plain(1, 1, 8);
        ReplicationSettings longLogs = ReplicationSettings.defaults().withSizes(1 << 20, 512 << 10);
        var story = new Scenario(with(plain, plain.store(), longLogs.withCheckpointsAfter(32 << 20, 1_000)));
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));
        SimulatedClient office = story.connect();

        for (int rounds = 0; rounds < 60; rounds++) {
            story.shares.forEach(share -> run(story, office, tx -> fill(office, tx, share, 0, 20)));
        }

        assertThat(store.liveBytes()).as("beside 160 KB of data").isLessThan(HEAP_BYTES);
    }

    @Test
    void deletesThatAreRememberedFit() {
        var story = new Scenario(small());
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));
        SimulatedClient office = story.connect();
        SharedMap<String, String> jobs = office.share("share0").map("jobs", String.class);

        for (int next = 0; next < 100; next++) {
            String suffix = "/%03d".formatted(next) + "x".repeat(900);
            run(story, office, tx -> {
                jobs.keys(tx).forEach(key -> jobs.delete(tx, key));
                IntStream.range(0, 100).forEach(job -> jobs.put(tx, job + suffix, ""));
            });
            story.passMillis(300);
        }

        assertThat(store.liveBytes()).as("beside 100 KB of data").isLessThan(HEAP_BYTES);
    }

    /** Real servers died under this load, though the live heap that was sampled on one fitted. A collector needs room too. */
    @Test
    void deletesThatAreRememberedLeaveAThirdOfTheHeapToTheCollector() {
        ReplicationSettings longLogs = ReplicationSettings.defaults().withSizes(64 << 10, 32 << 10);
        var story = new Scenario(with(
                Shape.plain(1, 1, 1).withGatewaysOnStores(),
                StoreSettings.DEFAULT,
                longLogs.withCheckpointsAfter(32 << 20, 1_000)));
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));
        SimulatedClient office = story.connect();
        SharedMap<String, String> jobs = office.share("share0").map("jobs", String.class);
        long mostBytes = 0;

        for (int next = 0; next < 50; next++) {
            String suffix = "/%03d".formatted(next) + "x".repeat(900);
            run(story, office, tx -> {
                jobs.keys(tx).forEach(key -> jobs.delete(tx, key));
                IntStream.range(0, 100).forEach(job -> jobs.put(tx, job + suffix, ""));
            });
            story.passMillis(300);
            mostBytes = Math.max(mostBytes, store.liveBytes());
        }

        assertThat(mostBytes).as("beside 100 KB of data").isLessThan(HEAP_BYTES / 3 * 2);
    }

    @Test
    void theOutcomesOfScriptsThatOnlyDeleteFitInAClusterWithoutTokens() {
        var story = new Scenario(small());
        int heapBytes = 256 << 10;
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0), heapBytes);

        for (int connections = 0; connections < 1_000; connections++) {
            SimulatedClient script = story.connect();
            SharedMap<String, String> jobs = script.share("share0").map("jobs", String.class);
            run(story, script, tx -> jobs.delete(tx, "job"));
            script.hawser().close();
        }
        story.passMillis(1_000);

        assertThat(story.await(store.report()).heap().historyBytes())
                .as("history")
                .isLessThan(heapBytes);
    }

    @Test
    void resolvesGoOnAfterTheLastDeleteIsRefusedAndAreBoundedToo() {
        var story = new Scenario(small());
        int heapBytes = 256 << 10;
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0), heapBytes);
        SimulatedClient office = story.connect();
        TransactionId id = null;
        for (int scripts = 0; id == null; scripts++) {
            Violation.require(scripts < 1_000, () -> "deletes are never refused");
            SimulatedClient script = story.connect();
            SharedMap<String, String> jobs = script.share("share0").map("jobs", String.class);
            Outcome<?> outcome = run(story, script, tx -> jobs.delete(tx, "job"));
            id = outcome instanceof Outcome.Refused<?> ? outcome.id() : null;
            script.hawser().close();
            story.passMillis(50);
        }
        assertThat(story.await(office.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);

        for (int origin = 1; origin <= 300; origin++) {
            var unused = office.hawser().resolveAsync(new TransactionId(id.owner(), origin, id.birth()));
            story.passMillis(50);
        }

        assertThat(story.await(store.report()).heap().historyBytes()).isLessThan(heapBytes / 4 * 3L);
    }

    @Test
    void idsAreStillResolvedForGoodWhenThereIsNoRoomForTheirFences() {
        var story = new Scenario(small());
        int heapBytes = 256 << 10;
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0), heapBytes);
        SimulatedClient office = story.connect();
        SharedCounter moves = office.share("share0").counter("moves");
        TransactionId committed = run(story, office, tx -> moves.add(tx, 1)).id();
        List<Runnable> parts = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        TransactionId unknown = run(story, office, tx -> moves.add(tx, 1)).id();

        for (int origin = 1; origin <= 1_000; origin++) {
            var other = new TransactionId(committed.owner(), origin, committed.birth());
            assertThat(story.await(office.hawser().resolveAsync(other))).isInstanceOf(Resolution.NothingWritten.class);
            story.passMillis(50);
        }
        assertThat(story.await(store.report()).heap().level()).isEqualTo(Heap.Level.CLOSED);
        assertThat(story.await(store.report()).heap().historyBytes()).isLessThan(heapBytes / 4 * 3L);

        assertThat(story.await(office.hawser().resolveAsync(committed))).isInstanceOf(Resolution.Committed.class);
        assertThat(story.await(office.hawser().resolveAsync(unknown))).isInstanceOf(Resolution.NothingWritten.class);
        shrinkHeap(story, store, HEAP_BYTES);
        parts.get(0).run();
        story.passMillis(1_000);
        assertThat(moves.get(office.hawser().snapshot())).isEqualTo(1);
    }

    @Test
    void commitsInProgressTakeOnlyAPartOfWhatTheDataLeavesOfTheSmallestHeap() {
        var story = new Scenario(small());
        shrinkHeap(story, story.cluster.stores().get(0), 64 << 20);
        SimulatedClient office = story.connect();

        assertThat(run(story, office, tx -> fill(office, tx, "share0", 0, 5_000)))
                .isInstanceOf(Outcome.Refused.class)
                .asString()
                .contains("too large for the memory");
        assertThat(run(story, office, tx -> fill(office, tx, "share0", 0, 2_000)))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aGatewayOfAClusterThatIsShortOfMemoryIsNotSentTheRememberedDeletes() {
        var story = new Scenario(small());
        shrinkHeap(story, story.cluster.stores().get(0));
        SimulatedClient office = story.connect();
        SharedMap<String, String> jobs = office.share("share0").map("jobs", String.class);
        for (int next = 0; next < 15; next++) {
            String suffix = "/%03d".formatted(next) + "x".repeat(900);
            run(story, office, tx -> {
                jobs.keys(tx).forEach(key -> jobs.delete(tx, key));
                IntStream.range(0, 100).forEach(job -> jobs.put(tx, job + suffix, ""));
            });
        }

        SimulatedServer gateway = shrinkHeap(story, story.gateway(), 1 << 20);

        assertThat(run(story, office, tx -> assertThat(jobs.keys(tx)).hasSize(100)))
                .isInstanceOf(Outcome.Committed.class);
        story.connect();
        assertThat(story.await(gateway.report()).heap().dataBytes()).isLessThan(200 << 10);
    }

    @Test
    void outcomesAreKeptForTheirRetentionThoughOneClockIsFastAndServersAreRestarted() {
        StoreSettings usual = StoreSettings.DEFAULT;
        var story = new Scenario(Shapes.of(
                Shape.plain(3, 3, 1),
                1,
                500,
                Shapes.store(Micros.ofSeconds(40), usual.deleteRetentionMicros(), usual.chunkBytes())));
        SimulatedClient office = story.connect();
        TransactionId id = run(story, office, tx -> {}).id();
        story.cluster.stores().get(0).setClockRate(3);

        for (int restarts = 1; restarts <= 8; restarts++) {
            story.cluster.stores().forEach(SimulatedServer::kill);
            story.cluster.stores().forEach(SimulatedServer::start);
            story.passMillis(13_000);
            if (restarts == 3) {
                assertThat(story.await(office.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);
            }
        }

        assertThat(story.await(office.hawser().resolveAsync(id))).isInstanceOf(Resolution.Expired.class);
    }

    @Test
    void theLoggedAgesOfOutcomesStandStillWhileNoGatewayCanResolveThem() {
        StoreSettings usual = StoreSettings.DEFAULT;
        var story = new Scenario(Shapes.of(
                Shape.plain(3, 3, 2),
                1,
                500,
                Shapes.store(Micros.ofSeconds(40), usual.deleteRetentionMicros(), usual.chunkBytes())));
        SimulatedClient office = story.connect();
        TransactionId id = run(story, office, tx -> {}).id();
        story.passMillis(20_000);
        SimulatedServer gateway = story.gateway();
        gateway.kill();

        for (SimulatedServer store : story.cluster.stores()) {
            store.cutPower();
            store.start();
            story.passMillis(20_000);
        }
        gateway.start();
        story.cluster.awaitReady();
        story.passMillis(10_000);

        assertThat(story.await(office.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);
        story.passMillis(30_000);
        assertThat(story.await(office.hawser().resolveAsync(id))).isInstanceOf(Resolution.Expired.class);
    }

    @Test
    void outcomesExpireThoughTheirServerIsRestartedOften() {
        StoreSettings usual = StoreSettings.DEFAULT;
        var story = new Scenario(Shapes.of(
                Shape.plain(1, 1, 1),
                1,
                500,
                Shapes.store(Micros.ofSeconds(20), usual.deleteRetentionMicros(), usual.chunkBytes())));
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0), 256 << 10);
        SimulatedClient office = story.connect();
        SharedCounter counter = office.share("share0").counter("n");
        for (int bursts = 0; run(story, office, tx -> counter.add(tx, 1)) instanceof Outcome.Committed<?>; bursts++) {
            Violation.require(bursts < 500, () -> "the heap does not fill");
            IntStream.range(0, 100)
                    .forEach(call -> office.hawser().runAsync(withOwnId(office), tx -> counter.add(tx, 1)));
        }

        for (int restarts = 0; restarts < 8; restarts++) {
            store.kill();
            store.start();
            story.passMillis(15_000);
        }

        assertThat(run(story, office, tx -> counter.add(tx, 1)))
                .as("after six times the retention")
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void theTailsOfAGatewayThatIsShortOfProcessorTimeFit() {
        var story = new Scenario(small());
        SimulatedClient office = story.connect();
        SimulatedServer starved = story.cluster.addServer(false, true);
        starved.setHeapBytes(HEAP_BYTES);
        starved.start();
        story.cluster.awaitReady();
        SimulatedClient console = story.cluster.newClient(0, List.of(starved));
        story.cluster
                .network()
                .partition(console.name()::equals, story.gateway().host()::equals);
        story.cluster.connect(console, story.shares);
        starved.process().starve(4_000);

        SharedMap<Integer, String> items = office.share("share0").map("items", Integer.class, String.class);
        for (int commits = 0; commits < 200; commits++) {
            run(story, office, tx -> IntStream.range(0, 2_000).forEach(key -> items.put(tx, key, "x".repeat(20))));
            story.passMillis(30);
        }

        assertThat(starved.liveBytes()).as("beside 100 KB of data").isLessThan(HEAP_BYTES);
    }

    @Test
    void theReplicasOfManyGroupsFit() {
        ReplicationSettings shipped = ReplicationSettings.defaults().withSizes(8 << 10, 512);
        var story = new Scenario(with(Shape.plain(1, 1, 1), StoreSettings.DEFAULT, shipped));
        SimulatedServer store = shrinkHeap(story, story.cluster.stores().get(0));

        awaitAnyAnswer(story, story.connect().hawser().adminAsync("grow", Json.write(Order.forGroups(32))));
        story.passMillis(5_000);

        assertThat(store.liveBytes()).as("without any data").isLessThan(HEAP_BYTES);
    }

    @Test
    void aFoundingStoreWithLessMemoryThanTheOthersOpensNoMoreReplicasThanFit() {
        ReplicationSettings shipped = ReplicationSettings.defaults().withSizes(8 << 10, 512);
        var story = new Scenario(with(Shape.plain(3, 3, 8), StoreSettings.DEFAULT, shipped));
        SimulatedServer store = story.cluster.stores().get(2);

        store.setHeapBytes(HEAP_BYTES);
        store.kill();
        store.start();
        story.passMillis(3_000);

        assertThat(store.liveBytes()).as("without any data").isLessThan(HEAP_BYTES);
        var operator = new Operator(story);
        assertThat(operator.status().problems()).anyMatch(problem -> problem.contains("a 'memory' of over 53m"));
        assertThat(run(story, operator.client(), tx -> fill(operator.client(), tx, "share0", 0, 10)))
                .isInstanceOf(Outcome.Committed.class);

        store.setHeapBytes(64 << 20);
        store.kill();
        store.start();
        operator.awaitStatus(status -> status.problems().isEmpty());
    }

    @Test
    void aStoreThatIsTooSmallForItsReplicasCanBeRemoved() {
        ReplicationSettings shipped = ReplicationSettings.defaults().withSizes(8 << 10, 512);
        var story = new Scenario(with(Shape.plain(3, 3, 8), StoreSettings.DEFAULT, shipped));
        SimulatedServer store = story.cluster.stores().get(2);
        store.setHeapBytes(HEAP_BYTES);
        store.kill();
        store.start();
        story.cluster.addServer(true, false).start();
        story.passMillis(3_000);
        var operator = new Operator(story);

        operator.order("remove", Order.forServer(store.id()));

        operator.awaitStatus(status -> status.problems().isEmpty() && status.settled());
        assertThat(operator.status().servers()).noneMatch(server -> server.id() == store.id());
    }

    @Test
    void theSharesThatAGatewayIsAskedToOpenFit() {
        var story = new Scenario(small());
        SimulatedClient office = story.connect();
        List<String> names = IntStream.range(0, 10).mapToObj(i -> "yard/" + i).toList();
        story.cluster.connect(office, names);
        names.forEach(name -> run(story, office, tx -> fill(office, tx, name, 0, 1_000)));
        SimulatedServer small = story.cluster.addServer(false, true);
        small.setHeapBytes(HEAP_BYTES);
        small.start();
        story.cluster.awaitReady();
        story.cluster.retire(story.gateway());

        SimulatedClient reader = story.cluster.newClient(0, List.of(small));
        var all = reader.open(names);
        awaitAnyAnswer(story, all);
        assertThat(small.liveBytes()).isLessThan(HEAP_BYTES);
        assertThatThrownBy(all::join).hasMessageContaining("no memory left for a copy");

        story.passMillis(3_000);
        story.cluster.connect(reader, names.subList(0, 3));
    }

    @Test
    void aDrainDoesNotMakeTheClusterFull() {
        var story = new Scenario(Shapes.inZones(Shape.plain(3, 6, 6), 3));
        story.cluster.stores().forEach(store -> shrinkHeap(story, store));
        SimulatedClient office = story.connect();
        story.shares.forEach(share -> run(story, office, tx -> fill(office, tx, share, 0, 500)));
        story.passMillis(20_000);
        ClusterStatus before = status(story, office);
        Violation.require(
                before.problems().isEmpty()
                        && before.servers().stream().allMatch(server -> server.dataBytes() < server.heapBytes() / 3),
                () -> "the story does not begin with room to spare: " + before.servers());

        awaitAnyAnswer(story, office.hawser().adminAsync("drain", Json.write(Order.forServer(6))));
        story.passMillis(60_000);

        assertThat(run(story, office, tx -> fill(office, tx, "share0", 1_000, 1)))
                .as("with %s", status(story, office).problems())
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aDrainWaitsWhileNoOtherStoreHasRoomAndTheStatusSaysSo() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient office = story.connect();
        run(story, office, tx -> fill(office, tx, "share0", 0, 4_000));
        story.passMillis(1_000);
        SimulatedServer small = story.cluster.addServer(true, false);
        small.setHeapBytes(HEAP_BYTES);
        small.start();
        story.cluster.awaitReady();

        story.await(office.hawser().adminAsync("drain", Json.write(Order.forServer(3))));
        story.passMillis(15_000);

        ClusterStatus status = status(story, office);
        assertThat(status.problems()).singleElement().asString().contains("server 3 keeps its replicas of groups [1]");
        assertThat(status.settled()).isTrue();

        shrinkHeap(story, small, 4 * HEAP_BYTES);
        story.passMillis(15_000);
        assertThat(status(story, office).groups().get(1).wanted()).containsExactlyInAnyOrder(1, 2, small.id());
    }

    private static ClusterStatus status(Scenario story, SimulatedClient client) {
        return Json.read(story.await(client.hawser().adminAsync("status", "{}")), ClusterStatus.class);
    }

    private static Shape small() {
        return with(Shape.plain(1, 1, 1), StoreSettings.DEFAULT, ReplicationSettings.tiny());
    }

    private static Shape with(Shape plain, StoreSettings store, ReplicationSettings replication) {
        return with(plain, store, SMALL_TAILS, replication);
    }

    private static Shape with(
            Shape plain, StoreSettings store, GatewaySettings gateway, ReplicationSettings replication) {
        return new Shape(
                plain.replicas(),
                plain.stores(),
                plain.gatewaysApart(),
                plain.zones(),
                plain.groups(),
                plain.loops(),
                plain.latencyMicros(),
                plain.diskLagMicros(),
                plain.clockTickMicros(),
                plain.congestedBytes(),
                store,
                gateway,
                replication);
    }

    private static SimulatedServer shrinkHeap(Scenario story, SimulatedServer server) {
        return shrinkHeap(story, server, HEAP_BYTES);
    }

    private static SimulatedServer shrinkHeap(Scenario story, SimulatedServer server, int bytes) {
        server.setHeapBytes(bytes);
        server.kill();
        server.start();
        story.cluster.awaitReady();
        story.passMillis(3_000);
        return server;
    }

    private static CompletableFuture<?> openSlowly(Scenario story) {
        SimulatedClient cab = story.cluster.newClient(0);
        story.cluster.links().throttle(cab.name(), 64_000);
        return cab.open(story.shares);
    }

    private static void fill(SimulatedClient client, Transaction tx, String share, int first, int kilobytes) {
        SharedMap<Integer, String> items = client.share(share).map("items", Integer.class, String.class);
        IntStream.range(first, first + kilobytes).forEach(key -> items.put(tx, key, "x".repeat(1_000)));
    }

    private static Outcome<?> run(Scenario story, SimulatedClient client, Consumer<Transaction> body) {
        return story.cluster.await(client.hawser().runAsync(body), Micros.ofSeconds(15), "the call ends");
    }

    private static void awaitAnyAnswer(Scenario story, CompletableFuture<?> call) {
        story.cluster.await(call::isDone, Micros.ofSeconds(15), () -> "the call ends");
    }
}
