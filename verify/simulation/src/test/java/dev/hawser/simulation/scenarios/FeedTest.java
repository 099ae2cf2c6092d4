package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.NoSuchConsumerException;
import dev.hawser.NotRetainedException;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.client.backup.IncrementReader;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.FeedAudit;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer misses nothing that is retained, and is told of all that is not. */
class FeedTest extends FeedStory {
    @Test
    void theHistoryOutlivesEveryDiskIfTheyAreReplacedInTurn() {
        SimulatedClient writer = story.connect();
        for (SimulatedServer store : story.cluster.stores()) {
            write(writer, 20, 5_000);
            store.swapDisk(new SimulatedDisk(new Dice(store.id())));
            store.start();
            story.cluster.awaitReady();
        }

        assertThat(judge()).hasSize(60);
    }

    @Test
    void aSoleReplicaLosesNothingWithThePowerThoughCheckpointsCutItsLog() {
        story = new Scenario(1, 1, 1);
        SimulatedClient writer = story.connect();
        for (int round = 0; round < 10; round++) {
            write(writer, 15, 2_000);
            story.cluster.server(1).cutPower();
            story.cluster.server(1).start();
            story.cluster.awaitReady();
        }

        assertThat(story.cluster.server(1).disk().bytesIn(".checkpoint")).isPositive();
        assertThat(judge()).hasSize(150);
    }

    @Test
    void aSoleReplicaLosesNothingThatAFailedSyncLeftOnlyInTheCache() {
        story = new Scenario(1, 1, 1);
        SimulatedServer store = story.cluster.server(1);
        SimulatedClient writer = story.connect();
        write(writer, 3, 10);
        story.passMillis(100);
        store.kill();
        store.disk().failSyncOfAll("history-");
        store.start();
        story.cluster.awaitReady();
        write(writer, 150, 2_000);
        story.passMillis(1_000);
        store.cutPower();
        store.start();
        story.cluster.awaitReady();

        assertThat(store.disk().bytesIn(".checkpoint")).isPositive();
        assertThat(judge()).hasSize(153);
    }

    @Test
    void aSoleReplicaTakesItsHistoryAlongBeforeItsServerMayGo() {
        story = new Scenario(1, 1, 1);
        write(story.connect(), 30, 100_000);
        var operator = new Operator(story);
        story.cluster.addServer(true, false).start();
        story.passMillis(8_000);
        operator.order("remove", Order.forServer(1));
        finishRemoval(operator);

        assertThat(judge()).hasSize(30);
    }

    @Test
    void aRemovalWaitsForTheOnlyStoreThatHasTheHistory() {
        Operator operator = killSoleStoreLateInItsRemoval();
        story.cluster.server(1).start();
        finishRemoval(operator);

        assertThat(judge()).hasSize(30);
    }

    @Test
    void aRemovalEndsOnceTheOnlyHistoryIsKnownToBeGone() {
        Operator operator = killSoleStoreLateInItsRemoval();
        story.cluster.server(1).swapDisk(new SimulatedDisk(new Dice(1)));
        story.cluster.server(1).start();
        finishRemoval(operator);

        assertThat(operator.status().settled()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noCheckpointCutsTheLogAfterTheHistoryCouldNotBeSaved(boolean failsSync) {
        story = new Scenario(1, 1, 1);
        SimulatedServer store = story.cluster.server(1);
        SimulatedClient writer = story.connect();
        write(writer, 3, 10);
        story.passMillis(100);
        if (failsSync) {
            store.disk().failNextSyncOf("history-");
        } else {
            store.disk().failNextWriteOf("history-");
        }
        SharedMap<String, String> blobs = writer.share("share0").map("blobs", String.class);
        for (int i = 0; i < 150 && store.isReady(); i++) {
            String value = i + "x".repeat(2_000);
            var unused = writer.hawser().runAsync(TransactionOptions.DEFAULT, tx -> blobs.put(tx, "key", value));
            story.passMillis(100);
        }
        store.kill();
        store.start();
        story.cluster.awaitReady();
        story.passMillis(5_000);

        assertThat(judge()).hasSizeGreaterThan(3);
    }

    @Test
    void noLossIsReportedWhileTheStoresHaveTheHistoryBetweenThem() {
        story = new Scenario(3, 3, 2);
        SimulatedClient client = story.connect("share0");
        new FeedAudit(story.cluster, new Dice(1)).follow();
        // The page with this commit needs all that is applied until it is decided, and each store misses some of that.
        Runnable decide = story.loseBallotsOf("share1");
        story.startAppending(story.connect(), story.newLists(List.of("share0", "share1")));
        story.passMillis(3_000);
        Runnable fetch = leaveAHoleInEachStore(client);
        decide.run();
        story.passMillis(3_000);
        fetch.run();
        story.passMillis(60_000);

        assertThat(judge()).hasSize(451);
    }

    @Test
    void theHistoryIsPackedOnlyOnceAllServersCanReadThatAndAnEmptyDiskGetsBothForms() {
        story = new Scenario(Shape.plain(3, 3, 1), 1, 10);
        SimulatedServer first = story.cluster.server(1);
        upgrade(List.of(first));
        assertThat(growthOfHistory(first)).isGreaterThan(40 * 2_000);

        upgrade(story.cluster.servers());
        assertThat(growthOfHistory(first)).isLessThan(40 * 2_000 * 2 / 3);

        for (SimulatedServer store : story.cluster.stores()) {
            store.swapDisk(new SimulatedDisk(new Dice(1)));
            store.start();
            story.cluster.awaitReady();
        }
        assertThat(judge()).hasSize(80);
    }

    private void upgrade(List<SimulatedServer> servers) {
        for (SimulatedServer server : servers) {
            server.kill();
            server.install(Versions.CLUSTER);
            server.start();
            story.cluster.awaitReady();
        }
        story.passMillis(3_000);
    }

    /** Each commit's record has a value of 2,000 bytes, which is the same in all. */
    private long growthOfHistory(SimulatedServer store) {
        long before = store.disk().bytesOfHistory();
        SimulatedClient client = story.connect();
        SharedMap<String, String> blobs = client.share("share0").map("blobs", String.class);
        for (int i = 0; i < 40; i++) {
            String key = "key" + story.audit.uniqueValue();
            story.await(client.hawser()
                    .runAsync(TransactionOptions.DEFAULT, tx -> blobs.put(tx, key, "x".repeat(2_000))));
        }
        story.passMillis(500);
        return store.disk().bytesOfHistory() - before;
    }

    @Test
    void damagedFilesAreMendedFromTheOtherStores() {
        write(story.connect(), 40, 2_000);
        story.passMillis(500);
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.stores().stream()
                .filter(store -> !store.equals(leader))
                .forEach(store -> store.disk().corruptAll("history-"));
        story.passMillis(60_000);
        leader.swapDisk(new SimulatedDisk(new Dice(1)));
        leader.start();
        story.cluster.awaitReady();

        assertThat(judge()).hasSize(40);
    }

    @Test
    void aCommitThatFillsManyPagesInTwoGroupsComesWhole() {
        story = new Scenario(1, 1, 2);
        SimulatedClient writer = story.connect();
        story.await(writer.hawser().runAsync(TransactionOptions.DEFAULT, tx -> {
            for (int key = 0; key < 40; key++) {
                writer.share("share" + key % 2).map("blobs", String.class).put(tx, "key" + key, "x".repeat(30_000));
            }
        }));

        assertThat(judge())
                .singleElement()
                .satisfies(commit -> assertThat(commit.changes()).hasSize(40));
    }

    @Test
    void aConsumerIsWarnedOfTheRetentionAndThenToldThatItHasMissedCommits() {
        restartWith(new HistorySettings(Micros.ofSeconds(3_600), 400_000));
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        write(client, 25, 5_000);
        story.passMillis(1_500);
        assertThat(story.cluster.status().problems())
                .singleElement()
                .asString()
                .contains("consumer 'billing' is behind by 6");

        write(client, 40, 5_000);
        story.passMillis(15_000);
        assertThat(story.cluster.status().problems()).singleElement().asString().contains("no longer retained");
        assertThat(story.cluster.status().history().stores())
                .allSatisfy(store -> assertThat(store.bytes()).isBetween(350_000L, 400_000L));
        assertThatThrownBy(() -> next(feed)).isInstanceOf(NotRetainedException.class);

        feed.seek(catchThrowableOfType(NotRetainedException.class, () -> next(feed))
                .oldestPosition());
        assertThat(open(client, "newcomer").position()).isEqualTo(feed.position());
        assertThat(next(feed).commits()).hasSizeBetween(30, 40);
    }

    @Test
    void oldCommitsGoAndAConsumerThatKeepsUpWithAnIdleClusterStaysWithinTheRetention() {
        restartWith(new HistorySettings(Micros.ofSeconds(10), 1 << 30));
        SimulatedClient client = story.connect();
        FeedReader away = open(client, "away");
        FeedReader present = open(client, "present");
        write(client, 3, 10);
        for (int round = 0; round < 10; round++) {
            next(present);
            story.passMillis(3_000);
        }
        write(client, 1, 10);
        story.passMillis(500);

        assertThat(next(present).commits()).hasSize(1);
        assertThatThrownBy(() -> next(away)).isInstanceOf(NotRetainedException.class);
    }

    @Test
    void disksThatFillUpCostHistoryThatNoConsumerNeedsAndNoCommit() {
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        story.await(client.hawser().feeds().remove("billing"));
        write(client, 5, 5_000);
        story.cluster.stores().forEach(store -> store.disk().setCapacity(100 << 20));
        write(client, 30, 5_000);
        story.passMillis(1_500);

        assertThat(story.cluster.status().problems())
                .filteredOn(problem -> problem.contains("disk is nearly full"))
                .hasSize(3);
        assertThatThrownBy(() -> next(feed)).isInstanceOf(NotRetainedException.class);

        story.cluster.stores().forEach(store -> store.disk().setCapacity(Long.MAX_VALUE));
        story.passMillis(1_500);
        FeedReader later = open(client, "later");
        write(client, 2, 10);
        story.passMillis(500);
        assertThat(next(later).commits()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 150})
    void consumersGoOnFromTheirPositionsAfterRecoveriesAndAreNotYearsBehind(int commits) {
        SimulatedClient client = story.connect();
        FeedReader running = open(client, "billing");
        write(client, 1, 10);
        story.passMillis(500);
        String stored = next(running).position();
        for (int round = 0; round < 2; round++) {
            write(client, commits, 2_000);
            recover(2);
            story.passMillis(10_000);
        }

        assertThat(story.cluster.status().problems()).isEmpty();
        assertThat(story.cluster.status().history().consumers())
                .singleElement()
                .satisfies(
                        consumer -> assertThat(consumer.lagMicros() / 1_000_000).isBetween(20L, 100L));
        assertThat(story.await(client.hawser().feeds().list()).get(0).lag().toSeconds())
                .isBetween(15L, 100L);
        assertThat(pages(running, 2)).hasSize(2 * commits);
        assertThat(running.position()).isGreaterThan(stored);
        FeedReader restarted = open(story.connect(), "billing");
        restarted.seek(stored);
        assertThat(pages(restarted, 2)).hasSize(2 * commits);
        restarted.seek(running.position());
        assertThat(next(restarted).commits()).isEmpty();
        assertThat(judge()).hasSize(1 + 2 * commits);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 16", "2, 8"})
    void aRecoveryKeepsTheHistoryThatOnlyAShorterLogHas(int groups, int commits) {
        story = new Scenario(3, 3, groups);
        SimulatedClient client = story.connect();
        SimulatedServer late = story.cluster.server(1);
        SimulatedServer shorter = story.cluster.server(3);
        Runnable fetch = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHistory.Blocks);
        write(client, 100, 2_000);
        late.kill();
        story.passMillis(3_000);
        write(client, 150, 2_000);
        // Its files lack the next commits, and its checkpoint waits for them.
        shorter.process().stall("disk-history", Micros.ofSeconds(600));
        write(client, commits, 2_000);
        late.start();
        story.passMillis(6_000);
        shorter.cutPower();
        story.passMillis(100);

        recover(List.of(late, shorter));
        fetch.run();
        story.passMillis(60_000);

        assertThat(judge()).hasSize(commits + 250);
    }

    @Test
    void aRecoveryKeepsTheHistoryThatOnlyTheLogsOfARetiredGroupHave() {
        story = new Scenario(3, 3, 2);
        SimulatedClient client = story.connect();
        SimulatedServer leader = story.leaderOf("share1");
        List<SimulatedServer> followers = story.cluster.stores().stream()
                .filter(store -> !store.equals(leader))
                .toList();
        followers.forEach(store -> store.process().stall("disk-history", Micros.ofSeconds(600)));
        write(client, "share1", 10, 10);
        var unused = new Operator(story).send("merge", Order.forGroups(1));
        story.cluster.await(
                () -> story.cluster.stores().stream()
                        .anyMatch(store -> store.catalog().dataGroups().size() == 1),
                Micros.ofSeconds(60),
                () -> "the merge ends");
        story.cluster.servers().forEach(SimulatedServer::cutPower);

        recover(followers);
        story.passMillis(20_000);

        assertThat(judge()).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"OLDEST, 1", "NOW, 0"})
    void aConsumerThatARecoveryHasLostIsToldSo(Feed.Start start, int afterTheGap) {
        SimulatedClient client = story.connect();
        write(client, 5, 10);
        story.passMillis(2_000);
        story.cluster.server(1).kill();
        story.passMillis(3_000);
        String kept = next(open(client, "lost")).commits().get(1).position();
        client.process().kill();
        recover(1);
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        SimulatedClient successor = story.connect();
        write(successor, 1, 10);
        story.passMillis(500);

        assertThat(story.await(successor.hawser().feeds().list())).isEmpty();
        assertThatThrownBy(() -> story.await(successor.hawser().feeds().open("lost", "share*")))
                .hasMessageContaining(NoSuchConsumerException.class.getName());
        FeedReader feed = story.await(successor.hawser().feeds().create("lost", "share*", start));
        assertThat(pages(feed, 2)).as("a new consumer starts after the gap").hasSize(afterTheGap);
        feed.seek(kept);
        assertThat(next(feed).commits()).hasSize(3);
        assertThatThrownBy(() -> next(feed)).isInstanceOf(NotRetainedException.class);
    }

    @Test
    void alsoIfItReturnsOnlyAfterTheGapHasExpired() {
        restartWith(new HistorySettings(Micros.ofSeconds(10), 1 << 30));
        SimulatedClient client = story.connect();
        story.passMillis(2_000);
        story.cluster.server(1).kill();
        story.passMillis(3_000);
        open(client, "lost");
        write(client, 5, 10);
        client.process().kill();
        recover(1);
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        SimulatedClient successor = story.connect();
        for (int seconds = 0; seconds < 30; seconds++) {
            write(successor, 1, 10);
            story.passMillis(1_000);
        }

        Feeds feeds = successor.hawser().feeds();
        assertThatThrownBy(() -> story.await(feeds.open("lost", "share*")))
                .hasMessageContaining(NoSuchConsumerException.class.getName());
        assertThatThrownBy(() -> story.await(feeds.asker()
                        .ask(number -> new ToGateway.OpenFeed(number, "lost", "share*", false), ToProcess.class)))
                .as("nor does a client of 0.5.0 create it")
                .hasMessageContaining("hawser consumers --create lost 'share*'");
        assertThat(story.await(feeds.list())).isEmpty();
    }

    @Test
    void afterALossyRecoveryAConsumerGetsWhatSurvivedAndIsThenToldOfTheLoss() {
        SimulatedClient client = story.connect();
        open(client, "behind");
        write(client, 150, 2_000);
        story.passMillis(2_000);
        story.cluster.server(1).kill();
        story.passMillis(3_000);
        write(client, 2, 10);
        story.passMillis(500);
        String beyond = next(open(client, "ahead")).position();
        client.process().kill();
        recover(1);
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        SimulatedClient successor = story.connect();
        write(successor, 3, 10);
        story.passMillis(500);

        FeedReader ahead = open(successor, "ahead");
        ahead.seek(beyond);
        assertThatThrownBy(() -> next(ahead)).hasStackTraceContaining("a history that this cluster has lost");
        FeedReader behind = open(successor, "behind");
        assertThat(next(behind).commits()).hasSize(150);
        behind.seek(catchThrowableOfType(NotRetainedException.class, () -> next(behind))
                .oldestPosition());
        assertThat(next(behind).commits()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 2", "1, 0, 2", "1, 2, 0", "2, 2, 2", "2, 0, 2"})
    void aPositionIsRefusedIfTheCommitsBeforeItHaveChangedInARollback(int groups, int lost, int made) {
        story = new Scenario(3, 3, groups);
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        write(client, 1, 10);
        story.passMillis(2_000);
        String sound = next(feed).position();
        story.passMillis(2_000);
        List<SimulatedDisk> snapshots = story.cluster.servers().stream()
                .map(server -> server.disk().copy())
                .toList();
        story.passMillis(20_000);
        write(client, lost, 10);
        story.passMillis(2_000);
        FeedBatch gone = next(feed);
        client.process().kill();
        story.cluster.servers().forEach(server -> server.swapDisk(snapshots.get(server.id() - 1)));
        story.passMillis(1_000);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        SimulatedClient later = story.connect();
        write(later, made, 10);
        story.passMillis(30_000);

        FeedReader resumed = open(later, "billing");
        assertThat(Stream.concat(gone.commits().stream().map(FeedCommit::position), Stream.of(gone.position())))
                .hasSize(lost + 1)
                .allSatisfy(position -> {
                    resumed.seek(position);
                    assertThatThrownBy(() -> next(resumed))
                            .hasStackTraceContaining("a history that this cluster has lost");
                });
        resumed.seek(sound);
        assertThat(next(resumed).commits()).hasSize(made);
    }

    @Test
    void aNewConsumerDoesNotStartAfterAHoleThatIsAboutToBeFilled() {
        SimulatedClient client = story.connect();
        Runnable fetch = leaveAHoleInEachStore(client);
        var opening = client.hawser().feeds().create("billing", "share*", Feed.Start.OLDEST);
        story.passMillis(500);
        fetch.run();
        story.passMillis(60_000);

        FeedReader feed = opening.isCompletedExceptionally() ? open(client, "billing") : story.await(opening);
        assertThat(pages(feed, 4)).hasSize(450);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norOnTheWordOfAStoreThatHasYetToHearTheOthers(int restarted) {
        SimulatedClient client = story.connect();
        Runnable fetch = leaveAHoleInEachStore(client);
        story.passMillis(3_000);
        Runnable hear = Wiretap.lose(
                story.cluster, (to, message) -> to.server() == restarted && message instanceof ToServer.Alive);
        story.cluster.server(restarted).kill();
        story.cluster.server(restarted).start();
        var opening = client.hawser().feeds().create("billing", "share*", Feed.Start.OLDEST);
        story.passMillis(1_200);
        hear.run();
        fetch.run();
        story.passMillis(60_000);

        FeedReader feed = opening.isCompletedExceptionally() ? open(client, "billing") : story.await(opening);
        assertThat(pages(feed, 4)).hasSize(450);
    }

    /** A search of the history that has no start asks this to find where to begin. */
    @Test
    void aTimeOfDayBeforeAHoleThatIsAboutToBeFilledIsFound() {
        SimulatedClient client = story.connect();
        Runnable fetch = leaveAHoleInEachStore(client);
        story.passMillis(3_000);

        assertThat(story.await(client.hawser().feeds().startBy(Long.MAX_VALUE))).isZero();
        var finding = MomentSearch.timeAt(
                Instant.EPOCH.plusMillis(1), "*", client.hawser().feeds());
        story.passMillis(500);
        assertThat(finding).isNotDone();

        fetch.run();
        story.passMillis(60_000);
        assertThat(story.await(
                        MomentSearch.timeAt(Instant.EPOCH, "*", client.hawser().feeds())))
                .isLessThan(pages(open(client, "billing"), 1).get(0).time());
    }

    @Test
    void aDiskWithRoomForLessThanOneSegmentIsReported() {
        restartWith(HistorySettings.DEFAULT);
        write(story.connect(), 40, 50_000);
        story.passMillis(1_500);
        for (SimulatedServer store : story.cluster.stores()) {
            store.disk().setCapacity(store.disk().bytesIn("") + (127 << 20));
        }
        story.passMillis(3_000);

        assertThat(story.cluster.status().problems())
                .filteredOn(problem -> problem.contains("disk is nearly full"))
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 40000", "2, 0", "2, 40000"})
    void aCopyIsNotDatedBeforeItsLastCommitThoughTheClocksAreNowBehind(int groups, int idleMillis) {
        story = new Scenario(3, 3, groups);
        restartWith(new HistorySettings(Micros.ofSeconds(3_600), 4 << 20));
        SimulatedClient client = story.connect();
        write(client, 100, 50_000);
        FeedReader feed = story.await(client.hawser().feeds().create("billing", "*", Feed.Start.NOW));
        write(client, 1, 10);
        story.passMillis(idleMillis);

        story.cluster.servers().forEach(server -> server.shiftTimeOfDay(-Micros.ofSeconds(3_600)));

        assertThat(dateOfACopyBy(clientWithClockAhead(-3_600)))
                .isEqualTo(pages(feed, 2).get(0).timeOfDay());
    }

    @ParameterizedTest
    @CsvSource({"1, -3600", "1, 3600", "2, -3600", "2, 3600"})
    void anIdleClustersCopyAndIncrementsAreDatedByTheServers(int groups, int secondsAhead) {
        story = new Scenario(3, 3, groups);
        write(story.connect(), 1, 10);
        story.passMillis(10_000);
        SimulatedClient backup = clientWithClockAhead(secondsAhead);
        long before = story.cluster.timeline().nowMicros();

        long copied = ChronoUnit.MICROS.between(Instant.EPOCH, dateOfACopyBy(backup));
        var reader = new IncrementReader(backup.hawser().feeds(), "*", HistoryPosition.START);
        List<Long> followed = Stream.generate(() -> story.await(reader.next()).wholeAtMicros())
                .limit(20)
                .filter(micros -> micros != 0)
                .toList();

        long after = story.cluster.timeline().nowMicros();
        assertThat(copied).isBetween(before, after);
        assertThat(followed)
                .isNotEmpty()
                .allSatisfy(micros -> assertThat(micros).isBetween(before, after));
    }

    private SimulatedClient clientWithClockAhead(int seconds) {
        SimulatedClient client = story.cluster.newClient(0);
        client.process().setTimeOfDay(() -> story.cluster.timeline().nowMicros() + Micros.ofSeconds(seconds));
        return client;
    }

    private Instant dateOfACopyBy(SimulatedClient backup) {
        Spool.Scratch memory = bytes -> {
            Slice kept = Slice.of(Values.copy(bytes));
            return () -> kept;
        };
        var copy =
                new RollingCopy(backup.hawser().feeds(), "*", new Spool(memory, 1 << 20, name -> true), backup.loop());
        while (!copy.isDone()) {
            story.await(copy.step());
        }
        return story.await(copy.findTimeOfDay());
    }

    @Test
    void followersServeTheFeed() {
        write(story.connect(), 20, 5_000);
        SimulatedClient client = story.connect();
        Set<Integer> asked = new TreeSet<>();
        var unused = Wiretap.lose(story.cluster, (to, message) -> {
            if (message instanceof ToHistory.Read) {
                asked.add(to.server());
            }
            return false;
        });

        assertThat(next(open(client, "billing")).commits()).isNotEmpty();
        assertThat(asked).isNotEmpty().doesNotContain(story.leaderOf("share0").id());
    }

    /** It has handed over its replica, but none of its history. */
    private Operator killSoleStoreLateInItsRemoval() {
        story = new Scenario(1, 1, 1);
        write(story.connect(), 30, 100_000);
        var operator = new Operator(story);
        SimulatedServer successor = story.cluster.addServer(true, false);
        successor.start();
        story.passMillis(8_000);
        Runnable heal = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHistory.Blocks);
        operator.order("remove", Order.forServer(1));
        story.passMillis(2_000);
        assertThat(story.leaderOf("share0")).isEqualTo(successor);
        story.cluster.server(1).kill();
        heal.run();
        story.passMillis(10_000);
        return operator;
    }

    private void finishRemoval(Operator operator) {
        for (int seconds = 0; seconds < 60 && !operator.status().settled(); seconds++) {
            story.passMillis(1_000);
        }
        story.cluster.server(1).kill();
    }
}
