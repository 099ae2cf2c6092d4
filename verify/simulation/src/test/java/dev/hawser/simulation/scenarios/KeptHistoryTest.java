package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** History within its retention is confirmed data. No planned change loses it, nor does one lost disk, nor do full ones. */
class KeptHistoryTest extends FeedStory {
    @Test
    void aRemovalWaitsUntilTheNewFollowerHasTheHistory() {
        write(story.connect(), 150, 2_000);
        var operator = new Operator(story);
        SimulatedServer successor = story.cluster.addServer(true, false);
        successor.start();
        story.passMillis(8_000);
        int follower = story.leaderOf("share0").id() % 3 + 1;
        Runnable fetch = holdUpFetching();
        operator.order("remove", Order.forServer(follower));
        story.passMillis(30_000);

        assertThat(isMember(operator.status(), follower)).isTrue();
        fetch.run();
        operator.awaitStatus(status -> !isMember(status, follower));
        story.passMillis(1_000);
        assertThat(operator.status().history().stores()).hasSize(3).allMatch(store -> store.bytes() > 398_000);
        assertThat(commitsOn(successor)).hasSize(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRemovalAfterAMergeWaitsForTheRetiredGroupsHistory(int replicas) {
        story = new Scenario(replicas, 2 * replicas, 2);
        write(story.connect(), "share1", 20, 2_000);
        List<Integer> former = holdersOf(2);
        var operator = new Operator(story);
        Runnable fetch = holdUpFetching();
        operator.order("merge", Order.forGroups(1));
        operator.awaitStatus(status -> status.merge() == null);
        former.forEach(store -> operator.order("remove", Order.forServer(store)));
        story.passMillis(20_000);

        assertThat(former).allMatch(store -> isMember(operator.status(), store));
        fetch.run();
        awaitRemoval(operator, former);
        assertThat(judge()).hasSize(20);
    }

    @ParameterizedTest
    @CsvSource({"1, remove", "3, drain"})
    void alsoIfTheClusterHasGrownAgainAndTheFormerHoldersAreDown(int replicas, String order) {
        story = new Scenario(replicas, 2 * replicas, 2);
        write(story.connect(), "share1", 20, 2_000);
        List<Integer> former = holdersOf(2);
        var operator = new Operator(story);
        story.cluster.addServer(true, false).start();
        story.passMillis(8_000);
        Runnable fetch = holdUpFetching();
        operator.order("merge", Order.forGroups(1));
        operator.awaitStatus(status -> status.merge() == null);
        former.forEach(store -> operator.order(order, Order.forServer(store)));
        story.passMillis(10_000);
        operator.order("grow", Order.forGroups(2));
        story.passMillis(5_000);
        former.forEach(store -> story.cluster.server(store).kill());
        story.passMillis(20_000);
        assertThat(former).allMatch(store -> isMember(operator.status(), store));
        former.forEach(store -> story.cluster.server(store).start());
        story.passMillis(5_000);
        former.forEach(store -> operator.order("remove", Order.forServer(store)));
        story.passMillis(5_000);

        assertThat(former).allMatch(store -> isMember(operator.status(), store));
        fetch.run();
        awaitRemoval(operator, former);
        assertThat(readAll(open(story.connect(), "billing"))).hasSize(20);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void aRemovalAfterARecoveryWaitsForTheHistoryThatWasOnItsWay(int replicas, boolean merges) {
        story = new Scenario(replicas, 2 * replicas, 2);
        write(story.connect(), "share1", 150, 2_000);
        List<Integer> former = holdersOf(2);
        var before = new Operator(story);
        Runnable fetch = holdUpFetching();
        if (merges) {
            before.order("merge", Order.forGroups(1));
            before.awaitStatus(status -> status.merge() == null);
        } else {
            former.forEach(store -> before.order("remove", Order.forServer(store)));
            story.passMillis(10_000);
        }
        installRecovery(story.cluster.servers());
        story.cluster.servers().stream()
                .filter(server -> former.contains(server.id()))
                .forEach(SimulatedServer::kill);
        story.passMillis(20_000);
        former.forEach(store -> story.cluster.server(store).start());
        story.passMillis(5_000);
        var operator = new Operator(story);
        former.forEach(store -> operator.order("remove", Order.forServer(store)));
        story.passMillis(30_000);

        assertThat(former).allMatch(store -> isMember(operator.status(), store));
        fetch.run();
        awaitRemoval(operator, former);
        assertThat(readAll(open(story.connect(), "billing"))).hasSize(150);
    }

    @Test
    void andForASoleFormerHolderThatHasYetToStart() {
        story = new Scenario(1, 3, 3);
        write(story.connect(), "share2", 150, 2_000);
        List<Integer> former = holdersOf(3);
        Order removal = Order.forServer(former.get(0));
        Runnable fetch = holdUpFetching();
        new Operator(story).order("remove", removal);
        story.passMillis(10_000);
        installRecovery(story.cluster.servers());
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.server(former.get(0)).kill();
        fetch.run();
        story.passMillis(10_000);
        var operator = new Operator(story);
        operator.order("remove", removal);
        story.passMillis(30_000);

        assertThat(isMember(operator.status(), former.get(0))).isTrue();
        story.cluster.server(former.get(0)).start();
        awaitRemoval(operator, former);
        assertThat(readAll(open(story.connect(), "billing"))).hasSize(150);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void aFullStoreDropsItsOldestHistoryForAnotherGroupsNewest(int replicas, boolean merges) {
        story = new Scenario(replicas, 2 * replicas, 2);
        restartWith(new HistorySettings(Micros.ofSeconds(3_600), 400_000));
        SimulatedClient client = story.connect();
        write(client, "share1", 150, 2_000);
        write(client, "share0", 60, 5_000);
        story.passMillis(1_500);
        story.await(client.hawser().feeds().create("billing", "share*", Feed.Start.NOW));
        write(client, "share1", 70, 2_000);
        var operator = new Operator(story);
        List<Integer> former = holdersOf(2);
        if (merges) {
            operator.order("merge", Order.forGroups(1));
        }
        former.forEach(store -> operator.order("remove", Order.forServer(store)));
        awaitRemoval(operator, former);

        FeedReader feed = open(story.connect(), "billing");
        assertThat(story.await(feed.askForPage(1))).isInstanceOf(ToProcess.FeedPage.class);
        assertThat(readAll(feed)).hasSize(70);
    }

    /** Seed 1053000390 of 0.4.0. */
    @Test
    void aReplicaRecordsItsOwnLogBeforeACheckpointReplacesThat() {
        SimulatedClient client = story.connect();
        open(client, "billing");
        SimulatedServer wiped = story.leaderOf("share0");
        SimulatedServer unplugged = story.cluster.server(wiped.id() % 3 + 1);
        SimulatedServer lagging = story.cluster.server(unplugged.id() % 3 + 1);
        Runnable fetch = holdUpFetching();
        Runnable mend = cutOff(lagging);
        story.passMillis(2_000);
        write(client, 150, 2_000);
        unplugged.process().stall("disk-history", Micros.ofSeconds(600));
        write(client, 12, 2_000);
        unplugged.cutPower();
        // The next leader does not know how far that log is right.
        story.passMillis(3_000);
        mend.run();
        story.passMillis(5_000);
        write(client, 150, 2_000);
        unplugged.start();
        story.passMillis(5_000);
        wiped.swapDisk(new SimulatedDisk(new Dice(1)));
        wiped.start();
        fetch.run();
        story.passMillis(70_000);

        assertThat(story.cluster.status().problems()).isEmpty();
        assertThat(readAll(open(client, "billing"))).hasSize(312);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "3, 3, 1", "1, 2, 2"})
    void fullDisksKeepWhatAConsumerHasNotReadAndHaveWritesRefused(int replicas, int stores, int groups) {
        story = new Scenario(replicas, stores, groups);
        String share = "share" + (groups - 1);
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, share, 5, 5_000);
        holdersOf(groups).forEach(store -> story.cluster.server(store).disk().setCapacity(100 << 20));
        story.passMillis(300);
        write(client, share, 5, 5_000);
        story.passMillis(2_000);

        SharedMap<String, String> blobs = client.share(share).map("blobs", String.class);
        assertThat(story.await(client.hawser().runAsync(tx -> blobs.put(tx, "more", "x"))))
                .isInstanceOf(Outcome.Refused.class)
                .asString()
                .contains("history that a consumer has yet to read");
        assertThat(story.cluster.status().problems())
                .anyMatch(problem -> problem.contains("all writes but deletes are refused"));
        assertThat(story.await(client.hawser().runAsync(tx -> blobs.delete(tx, "key"))))
                .isInstanceOf(Outcome.Committed.class);

        FeedReader feed = open(client, "billing");
        assertThat(readAll(feed)).hasSize(11);
        story.await(feed.acknowledgeAsync(feed.position()));
        story.passMillis(3_000);
        write(client, share, 1, 10);
        assertThat(readAll(open(client, "billing"))).hasSize(1);
    }

    @Test
    void fullDisksStopNoCommitWhileAnotherStoreHasRoom() {
        SimulatedClient client = story.connect();
        open(client, "billing");
        for (int store = 1; store <= 2; store++) {
            story.cluster.server(store).disk().setCapacity(100 << 20);
            for (int round = 0; round < 10; round++) {
                write(client, 1, 5_000);
                story.passMillis(300);
            }
        }

        assertThat(historyBytesOf(1)).isZero();
        assertThat(readAll(open(client, "billing"))).hasSize(20);
    }

    /** Seed 71000160. */
    @Test
    void aStoreDoesNotWaitForTheAnswersOfStoresThatHaveGone() {
        story = new Scenario(3, 7, 1);
        List<Integer> holders = holdersOf(1);
        SimulatedServer behind = story.cluster.server(holders.get(2));
        Runnable fetch = holdUpFetching();
        behind.kill();
        write(story.connect(), 150, 2_000);
        behind.start();
        story.passMillis(10_000);
        story.cluster.stores().stream()
                .filter(store -> !holders.contains(store.id()))
                .forEach(SimulatedServer::kill);
        fetch.run();
        story.passMillis(20_000);

        assertThat(historyBytesOf(behind.id())).isGreaterThan(398_000);
        assertThat(commitsOn(behind)).hasSize(150);
    }

    /** Reads the feed from this store alone, as the size of packed files cannot show that no commit is missing. */
    private List<FeedCommit> commitsOn(SimulatedServer store) {
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHistory.Read && to.server() != store.id());
        return readAll(open(story.connect(), "billing"));
    }

    private long historyBytesOf(int server) {
        return story.cluster.status().history().stores().stream()
                .filter(store -> store.server() == server)
                .findAny()
                .orElseThrow()
                .bytes();
    }

    private void awaitRemoval(Operator operator, List<Integer> stores) {
        operator.awaitStatus(status -> stores.stream().noneMatch(store -> isMember(status, store)));
        stores.forEach(store -> story.cluster.server(store).kill());
    }

    private static boolean isMember(ClusterStatus status, int id) {
        return status.servers().stream().anyMatch(server -> server.id() == id);
    }
}
