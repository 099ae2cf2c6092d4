package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.FeedCommit;
import dev.hawser.HistoryQuery;
import dev.hawser.NotRetainedException;
import dev.hawser.SharedMap;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.HistorySearch;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.client.feed.Rewind;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Member;
import dev.hawser.server.recovery.LeftHistory;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery keeps the history of every folder that is known to belong to the recovered log, and says what it leaves behind. */
class RecoveredHistoryTest extends FeedStory {
    @Test
    void aRecoveryWithALossKeepsWhatTheBestLogsStoreLacks() {
        story = new Scenario(5, 5, 1);
        SimulatedClient client = story.connect();
        open(client, "billing");
        SimulatedServer best = story.cluster.server(2);
        SimulatedServer whole = story.cluster.server(3);
        Runnable fetch = holdUpFetching();
        best.kill();
        write(client, 150, 2_000);
        best.start();
        story.passMillis(5_000);
        whole.kill();
        write(client, 5, 10);
        story.passMillis(1_000);
        client.process().kill();

        fetch.run();
        recover(List.of(best, whole));
        story.passMillis(10_000);

        assertThat(readUpToTheGap()).hasSize(155);
    }

    @Test
    void butNothingThatAnotherStoreHasOfAFork() {
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, 5, 10);
        client.process().kill();
        story.passMillis(2_000);
        List<SimulatedServer> servers = List.copyOf(story.cluster.servers());
        List<SimulatedDisk> volumes =
                servers.stream().map(server -> server.disk().copy()).toList();
        servers.forEach(SimulatedServer::kill);
        startAndWrite(20);
        SimulatedDisk ofTheFork = servers.get(2).disk().copy();
        servers.forEach(server -> server.swapDisk(volumes.get(server.id() - 1)));
        List<FeedCommit> kept = startAndWrite(150);
        servers.get(2).swapDisk(ofTheFork);

        recover(List.of(servers.get(0), servers.get(2)));
        story.passMillis(10_000);

        List<String> positions = kept.stream().map(FeedCommit::position).toList();
        assertThat(readUpToTheGap()).extracting(FeedCommit::position).isEqualTo(positions);
        for (SimulatedServer away : servers.subList(0, 2)) {
            away.process().stall("disk-history", Micros.ofSeconds(600));
        }
        FeedReader fromTheThird = open(story.connect(), "billing");
        assertThat(next(fromTheThird).commits())
                .extracting(FeedCommit::position)
                .isEqualTo(positions);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void fullDisksKeepWhatAConsumerHasYetToReadBeforeTheGap(int fullDisks) {
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, 20, 2_000);
        story.passMillis(1_000);
        client.process().kill();
        recover(1);
        story.passMillis(5_000);
        story.cluster
                .stores()
                .subList(0, fullDisks)
                .forEach(store -> store.disk().setCapacity(60 << 20));
        story.passMillis(10_000);

        assertThat(readUpToTheGap()).hasSize(20);
        assertThat(story.cluster.status().problems()).noneMatch(problem -> problem.contains("has missed"));
        assertThat(story.cluster.status().history().stores().stream().anyMatch(store -> store.refusesWrites()))
                .isEqualTo(fullDisks == 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSpanThatEndsAmongTheLostCommitsMeetsTheGap(int groups) {
        story = new Scenario(3, 3, groups);
        SimulatedClient client = story.connect();
        write(client, 2, 10);
        Instant sound = amidAPause();
        story.cluster.server(1).kill();
        Instant beforeTheLost = amidAPause();
        write(client, 1, 10);
        Instant afterTheLost = amidAPause();
        client.process().kill();
        Feeds feeds = recoverFromTheFirst();
        HistoryQuery all = HistoryQuery.of("share0");

        assertThat(HistorySearch.run(feeds, all.until(sound))).hasSize(2);
        List<FeedCommit> listed = new ArrayList<>();
        for (HistoryQuery query : List.of(
                all.until(afterTheLost),
                all.since(beforeTheLost),
                all.since(beforeTheLost).until(afterTheLost))) {
            assertThatThrownBy(() -> HistorySearch.run(feeds, query).forEach(listed::add))
                    .isInstanceOf(NotRetainedException.class);
        }
        assertThat(listed).hasSize(2);
        assertThatThrownBy(() -> story.await(MomentSearch.timeAt(afterTheLost, "share0", feeds)
                        .thenCompose(time -> Rewind.to(time, "share0", feeds, feeds.loop()))))
                .hasStackTraceContaining("NotRetainedException");
    }

    @Test
    void soDoesOneThatEndsAtTheClusterTimeOfALostCommit() {
        SimulatedClient client = story.connect();
        story.cluster.server(1).kill();
        story.passMillis(3_000);
        write(client, 1, 10);
        long lost = client.hawser().snapshot().time();
        client.process().kill();
        Feeds feeds = recoverFromTheFirst();

        assertThatThrownBy(() -> HistorySearch.run(feeds, HistoryQuery.of("share0"), null, lost)
                        .forEach(commit -> {}))
                .isInstanceOf(NotRetainedException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aClusterTimeBeforeTheLossIsWholeAndALaterOneGivesWhatSurvived(int groups) {
        story = new Scenario(3, 3, groups);
        SimulatedClient client = story.connect();
        write(client, 2, 10);
        long sound = client.hawser().snapshot().time();
        write(client, 1, 10);
        story.passMillis(3_000);
        story.cluster.server(1).kill();
        story.passMillis(3_000);
        write(client, 1, 10);
        long lost = client.hawser().snapshot().time();
        client.process().kill();
        Feeds feeds = recoverFromTheFirst();
        write(story.connect(), 1, 10);
        HistoryQuery all = HistoryQuery.of("share0");

        assertThat(HistorySearch.run(feeds, all, null, sound)).hasSize(2);
        assertThat(HistorySearch.run(feeds, all, null, lost, true)).hasSize(3);
        List<FeedCommit> listed = new ArrayList<>();
        assertThatThrownBy(() -> HistorySearch.run(feeds, all, sound, lost).forEach(listed::add))
                .isInstanceOf(NotRetainedException.class);
        assertThat(listed).hasSize(1);
    }

    @Test
    void aTimeOfDayMeetsTheGapThoughTheGroupHasGoneOnAfterItsLoss() {
        SimulatedClient witness = story.connect();
        story.passMillis(1_100);
        List<SimulatedServer> servers = List.copyOf(story.cluster.servers());
        List<SimulatedDisk> volumes =
                servers.stream().map(server -> server.disk().copy()).toList();
        write(witness, 1, 10);
        Instant afterTheLost = amidAPause();
        witness.process().pause(Micros.ofSeconds(15));
        servers.forEach(server -> server.swapDisk(volumes.get(server.id() - 1)));
        servers.forEach(SimulatedServer::start);
        story.passMillis(25_000);
        witness.process().kill();
        recover(3);
        Feeds feeds = reopen();

        assertThatThrownBy(
                        () -> HistorySearch.run(feeds, HistoryQuery.of("share0").until(afterTheLost))
                                .forEach(commit -> {}))
                .isInstanceOf(NotRetainedException.class);
    }

    record Slot(String block, int row) {}

    /** The operator needs this history to mend the share, and its reader fetches the share's notes on keys. */
    @Test
    void aClosedShareWithTupleKeysShowsItsHistoryButNotItsEntries() {
        SimulatedClient client = story.connect();
        SharedMap<Slot, String> slots = client.share("share0").map("slots", Slot.class, String.class);
        var slot = new Slot("A", 1);
        story.await(client.hawser().runAsync(tx -> slots.put(tx, slot, "MSKU1")));
        story.passMillis(3_000);
        long end = client.hawser().snapshot().time();
        client.process().kill();
        recover(1);
        story.passMillis(5_000);
        Feeds feeds = waitingFeeds(story.cluster.newClient(0));

        assertThat(HistorySearch.run(feeds, HistoryQuery.of("share0"), null, end, true)
                        .flatMap(commit -> commit.changes().stream())
                        .map(change -> change.key(Slot.class)))
                .containsExactly(slot);
        var entries = feeds.fetcher()
                .fetch("share0", ToGateway.Fetch.ANY_GENERATION, 0, true, Selection.of(KeyRange.ORDINARY));
        story.passMillis(60_000);
        assertThatThrownBy(() -> story.await(entries)).hasStackTraceContaining("hawser recover reopen");
    }

    private Feeds recoverFromTheFirst() {
        recover(1);
        return reopen();
    }

    private Feeds reopen() {
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        story.passMillis(5_000);
        return waitingFeeds(story.connect());
    }

    /** Returns feeds whose calls let the story go on while they wait. */
    private Feeds waitingFeeds(SimulatedClient client) {
        Feeds real = withTrueClock(client).hawser().feeds();
        return new Feeds(
                real.loop(),
                real.asker(),
                real.fetcher(),
                real.speaks(),
                new Feeds.Waiter() {
                    @Override
                    public <T> T await(Supplier<CompletableFuture<T>> question) {
                        return story.await(question.get());
                    }
                },
                real.origin());
    }

    private Instant amidAPause() {
        story.passMillis(3_000);
        Instant now = Instant.EPOCH.plus(story.cluster.timeline().nowMicros(), ChronoUnit.MICROS);
        story.passMillis(3_000);
        return now;
    }

    @Test
    void aServerThatAloneHasSomeHistoryIsNotLeftOutInSilence() {
        story = new Scenario(1, 2, 2);
        write(story.connect(), "share1", 150, 2_000);
        int holder = holdersOf(2).get(0);
        List<Member> members =
                story.cluster.servers().stream().map(SimulatedServer::member).toList();

        Rebuild rebuild = build(story.cluster.servers());

        assertThat(rebuild.historyLeftBy(members).isEmpty()).isTrue();
        LeftHistory left = rebuild.historyLeftBy(
                members.stream().filter(member -> member.id() != holder).toList());
        assertThat(left.parts()).extracting(LeftHistory.Part::server).containsExactly(holder);
        assertThat(left.groupsOfDroppedServers()).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnsealedStoreIsNamedIfTheOthersLackHistory(boolean lack) {
        write(story.connect(), 150, 2_000);
        story.passMillis(1_000);
        List<SimulatedServer> sealed = List.copyOf(story.cluster.servers().subList(0, 2));
        var unused = holdUpFetching();
        for (SimulatedServer store : lack ? sealed : List.<SimulatedServer>of()) {
            store.swapDisk(new SimulatedDisk(new Dice(1)));
            store.start();
            story.passMillis(10_000);
        }

        Rebuild rebuild = build(sealed);

        assertThat(rebuild.losses().isEmpty()).isTrue();
        LeftHistory left = rebuild.historyLeftBy(List.of(sealed.get(0).member()));
        assertThat(left.unsealed()).isEqualTo(lack ? List.of(3) : List.of());
        assertThat(left.isEmpty()).isEqualTo(!lack);
    }

    @Test
    void amidTheMoveOfASoleReplicaTheOldServersFolderKeepsTheHistoryWhole() {
        LeftHistory left = recoverAmidTheMoveOfASoleReplica(true);

        assertThat(readAll(open(story.connect(), "billing"))).hasSize(30);
        assertThat(left.isEmpty()).isTrue();
    }

    @Test
    void andWithoutThatFolderItsServerIsNamed() {
        LeftHistory left = recoverAmidTheMoveOfASoleReplica(false);

        FeedReader feed = open(story.connect(), "billing");
        assertThatThrownBy(() -> readAll(feed)).isInstanceOf(NotRetainedException.class);
        assertThat(left.unsealed()).containsExactly(1);
    }

    /** The successor has the group by a checkpoint, and has yet to fetch any history. */
    private LeftHistory recoverAmidTheMoveOfASoleReplica(boolean sealsOldServer) {
        story = new Scenario(1, 1, 1);
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, 30, 100_000);
        client.process().kill();
        var operator = new Operator(story);
        SimulatedServer successor = story.cluster.addServer(true, false);
        successor.start();
        story.passMillis(8_000);
        Runnable fetch = holdUpFetching();
        operator.order("remove", Order.forServer(1));
        story.passMillis(2_000);
        assertThat(story.leaderOf("share0")).isEqualTo(successor);
        assertThat(operator.status().settled()).isFalse();
        List<SimulatedServer> servers = List.copyOf(story.cluster.servers());
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        servers.subList(sealsOldServer ? 0 : 1, servers.size()).forEach(recovery::seal);
        if (!sealsOldServer) {
            servers.get(0).swapDisk(new SimulatedDisk(new Dice(1)));
        }
        fetch.run();
        Rebuild rebuild = Objects.requireNonNull(recovery.build());
        assertThat(rebuild.losses().isEmpty()).isTrue();
        List<Member> members = servers.stream().map(SimulatedServer::member).toList();
        LeftHistory left = rebuild.historyLeftBy(members);
        recovery.install(rebuild, servers);
        story.cluster.awaitReady();
        story.passMillis(10_000);
        return left;
    }

    @Test
    void anInstallationThatCannotFitChangesNothing() {
        story = new Scenario(1, 1, 1);
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, 10, 2_000);
        client.process().kill();
        List<SimulatedServer> servers = List.copyOf(story.cluster.servers());
        SimulatedDisk disk = servers.get(0).disk();
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        servers.forEach(recovery::seal);
        long bytes = disk.bytesIn("");
        // The shares would fit. The history after the last checkpoint does not, wherever that was taken.
        disk.setCapacity(bytes + 8_000);

        assertThatThrownBy(() -> recovery.install(Objects.requireNonNull(recovery.build()), servers))
                .hasMessageContaining("needs at least 1 MB");
        assertThat(disk.bytesIn("")).isEqualTo(bytes);

        disk.setCapacity(Long.MAX_VALUE);
        recovery.install(Objects.requireNonNull(recovery.build()), servers);
        story.cluster.awaitReady();
        assertThat(readAll(open(story.connect(), "billing"))).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"604800, 0", "604800, 5000", "2, 34359738368"})
    void noStoreReliesOnOneThatIsSetToKeepLess(long seconds, long bytes) {
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, 10, 2_000);
        client.process().kill();
        List<SimulatedServer> servers = List.copyOf(story.cluster.servers());
        story.passMillis(3_000);
        servers.get(2).setHistory(new HistorySettings(Micros.ofSeconds(seconds), bytes));
        servers.subList(0, 2).forEach(store -> store.disk().setCapacity(120 << 20));

        installRecovery(servers);
        servers.forEach(store -> store.disk().setCapacity(Long.MAX_VALUE));
        story.cluster.awaitReady();
        story.passMillis(20_000);

        assertThat(readAll(open(story.connect(), "billing"))).hasSize(10);
    }

    private Rebuild build(List<SimulatedServer> survivors) {
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        List.copyOf(survivors).forEach(recovery::seal);
        return Objects.requireNonNull(recovery.build());
    }

    /** Returns all commits that the cluster then has. */
    private List<FeedCommit> startAndWrite(int commits) {
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        SimulatedClient client = story.connect();
        write(client, commits, 2_000);
        story.passMillis(1_000);
        List<FeedCommit> all = readAll(open(client, "billing"));
        client.process().kill();
        return all;
    }

    private List<FeedCommit> readUpToTheGap() {
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        FeedReader feed = open(story.connect(), "billing");
        List<FeedCommit> commits = new ArrayList<>();
        assertThatThrownBy(() -> {
                    for (int page = 0; page < 10; page++) {
                        commits.addAll(next(feed).commits());
                    }
                })
                .isInstanceOf(NotRetainedException.class);
        return commits;
    }
}
