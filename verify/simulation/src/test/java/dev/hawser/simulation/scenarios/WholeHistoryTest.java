package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.NotRetainedException;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.client.feed.Rewind;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers and the status agree on where the history is whole. A gap is an error, and a hole that can be mended is waited for. */
class WholeHistoryTest extends FeedStory {
    /** Seed 53020151 of 0.4.0. */
    @Test
    void aNewConsumerDoesNotStartOnTheWordOfAStoreThatHearsNoOther() {
        SimulatedClient client = story.connect();
        Runnable fetch = leaveAHoleInEachStore(client);
        Runnable hear = deafenAFollower();
        var opening = client.hawser().feeds().create("billing", "share*", Feed.Start.OLDEST);
        story.passMillis(3_000);
        hear.run();
        fetch.run();
        story.passMillis(60_000);

        assertThat(readAll(opening.isCompletedExceptionally() ? open(client, "billing") : story.await(opening)))
                .hasSize(450);
    }

    /** Seed 53007863 of 0.4.0. */
    @Test
    void theFeedAddsUpToTheSharesWhileCommitsGoOn() {
        SimulatedClient straggler = story.connect();
        var moves = straggler.share("share0").counter("moves");
        straggler.loop().every(2_000, () -> {
            var unused = straggler.hawser().runAsync(tx -> moves.add(tx, 1));
        });
        story.passMillis(200);

        assertThat(judge()).isNotEmpty();
    }

    @Test
    void storesThatCannotHearEachOtherReportNoLossThatTheyCouldMend() {
        story = new Scenario(3, 3, 2);
        SimulatedClient client = story.connect("share0");
        FeedReader feed = open(client, "billing");
        // The page with this commit needs all that is applied until it is decided, and each store misses some of that.
        Runnable decide = story.loseBallotsOf("share1");
        story.startAppending(story.connect(), story.newLists(List.of("share0", "share1")));
        story.passMillis(3_000);
        Runnable fetch = leaveAHoleInEachStore(client);
        decide.run();
        story.passMillis(3_000);
        Runnable hear = deafen(List.of(1, 2, 3));
        CompletableFuture<ToProcess> page = feed.askForPage(HistoryPage.MAX_BYTES);
        for (story.passMillis(3_000); page.isDone(); story.passMillis(3_000)) {
            assertThat(page.join()).isInstanceOf(ToProcess.FeedPage.class);
            assertThat(feed.take(page.join()).commits()).isEmpty();
            page = feed.askForPage(HistoryPage.MAX_BYTES);
        }

        hear.run();
        fetch.run();
        story.passMillis(70_000);
        assertThat(readAll(open(client, "billing"))).hasSize(451);
    }

    @Test
    void theOldFilesOfAFormerHolderAreNotTheStartOfTheHistory() {
        story = new Scenario(3, 4, 1);
        restartWith(new HistorySettings(Micros.ofSeconds(3_600), 400_000));
        SimulatedClient client = story.connect();
        write(client, 1, 10);
        var operator = new Operator(story);
        operator.order("drain", Order.forServer(holdersOf(1).get(2)));
        operator.awaitStatus(ClusterStatus::settled);
        write(client, 60, 5_000);
        story.passMillis(12_000);

        assertThat(story.await(client.hawser().feeds().startBy(Long.MAX_VALUE))).isPositive();
        assertThat(readAll(open(client, "newcomer"))).hasSizeBetween(30, 40);
    }

    @ParameterizedTest
    @CsvSource({"3, 4", "1, 2"})
    void theStatusWarnsOfAConsumerThatFallsBehindInAnyGroup(int replicas, int stores) {
        story = new Scenario(replicas, stores, 2);
        restartWith(new HistorySettings(Micros.ofSeconds(3_600), 400_000));
        SimulatedClient client = story.connect();
        open(client, "billing");

        write(client, "share1", 30, 5_000);
        story.passMillis(1_500);
        assertThat(story.cluster.status().problems()).singleElement().asString().contains("'billing' is behind by 7");
        write(client, "share1", 30, 5_000);
        story.passMillis(1_500);
        assertThat(story.cluster.status().problems()).singleElement().asString().contains("no longer retained");
    }

    @Test
    void aShareWhoseDeletionIsAmongTheLostCommitsKeepsItsName() {
        SimulatedClient client = story.connect("share0", "share1");
        open(client, "billing");
        write(client, "share1", 1, 10);
        write(client, "share0", 1, 10);
        story.passMillis(2_000);
        story.cluster.server(1).kill();
        story.passMillis(3_000);
        story.await(client.hawser().deleteAsync("share1", story.idOf("share1")));
        story.passMillis(3_000);
        client.process().kill();
        recover(List.of(story.cluster.server(1), story.cluster.server(4)));

        assertThat(next(open(story.cluster.newOperatorsTool(), "billing")).commits())
                .flatExtracting(FeedCommit::changes)
                .extracting(FeedChange::share)
                .containsExactly("share1", "share0");
    }

    @Test
    void theCommitsOfAShareWhoseNameIsLostAreNotSkipped() {
        SimulatedServer holder = story.cluster.server(story.leaderOf("share0").id() % 3 + 1);
        SimulatedClient client = story.connect();
        open(client, "billing");
        write(client, 1, 10);
        story.passMillis(2_000);
        holder.process().stall("disk-chores", Micros.ofSeconds(60));
        Runnable hear = story.cluster
                .meshes()
                .tap((from, to, parcel) -> !to.equals(new Mailbox(holder.id(), Mailbox.Kind.RAFT, Directory.GROUP)));
        story.passMillis(3_000);
        SimulatedClient founder = story.connect("share9");
        write(founder, "share9", 1, 10);
        write(client, 1, 10);
        List.of(client, founder).forEach(each -> each.process().kill());
        story.passMillis(500);
        holder.kill();
        hear.run();
        recover(List.of(holder));

        FeedReader feed = open(story.cluster.newOperatorsTool(), "billing");
        assertThat(next(feed).commits()).hasSize(1);
        assertThatThrownBy(() -> next(feed)).isInstanceOf(NotRetainedException.class);
    }

    @Test
    void whatSurvivedALossyRecoveryIsStillPartOfTheHistory() {
        SimulatedClient client = story.connect();
        write(client, 4, 10);
        story.passMillis(2_000);
        List<FeedCommit> commits = readAll(open(client, "billing"));
        client.process().kill();
        recover(1);
        SimulatedClient tool = withTrueClock(story.cluster.newClient(0));

        assertThat(story.await(tool.hawser().feeds().startBy(Long.MAX_VALUE)))
                .isLessThan(commits.get(0).time());
        assertThat(timeAt(tool, commits.get(1).timeOfDay()))
                .isBetween(commits.get(1).time(), commits.get(2).time() - 1);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false"})
    void aTimeOfDayHasAllCommitsStampedByThenThoughTheClocksWentBack(int groups, boolean restarts) {
        story = new Scenario(3, 3, groups);
        var settings = new HistorySettings(Micros.ofSeconds(3_600), 400_000);
        restartWith(settings);
        SimulatedClient client = withTrueClock(story.connect());
        for (int seconds : List.of(30, -20, 15, -22, 10)) {
            story.cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(seconds)));
            for (int commit = 0; commit < 4; commit++) {
                write(client, "share" + commit % groups, 1, 400);
                story.passMillis(300);
            }
        }
        if (restarts) {
            restartWith(settings);
        }

        List<FeedCommit> commits = readAll(open(client, "billing"));
        for (FeedCommit moment : commits) {
            ToProcess.TimeFound found = story.await(client.hawser().feeds().find(moment.timeOfDay()));
            assertThat(commits)
                    .hasSize(20)
                    .allMatch(commit -> commit.timeOfDay().isAfter(moment.timeOfDay())
                            ? commit.time() > found.laterAfter()
                            : commit.time() <= found.time());
        }
    }

    @Test
    void aCommitAcrossGroupsIsNotDatedAfterTheOutageThatPutsOffItsDecision() {
        story = new Scenario(3, 3, 2);
        SimulatedClient client = withTrueClock(story.connect());
        story.passMillis(1_000);
        Instant before = now(client);
        Runnable thaw = Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.Ballot || message instanceof ToGroup.Detour);
        var move = client.hawser()
                .runAsync(tx -> story.shares.forEach(
                        share -> client.share(share).counter("moves").add(tx, 1)));
        story.passMillis(100);
        Instant voted = now(client);
        story.passMillis(1_500);
        write(story.connect("share0"), 1, 10);
        thaw.run();
        story.await(move);

        List<FeedCommit> commits = readAll(open(client, "billing"));
        assertThat(commits.get(0).changes()).hasSize(2);
        assertThat(commits.get(0).timeOfDay()).isBetween(before, voted);
        assertThat(timeAt(client, voted))
                .isBetween(commits.get(0).time(), commits.get(1).time() - 1);
    }

    @Test
    void aQuietClusterServesTheRecentPastOnceAMergedGroupsHistoryHasExpired() {
        story = new Scenario(3, 3, 2);
        restartWith(new HistorySettings(Micros.ofSeconds(3), 1 << 30));
        SimulatedClient client = withTrueClock(story.connect());
        Instant before = now(client);
        write(client, "share1", 1, 10);
        var operator = new Operator(story);
        operator.order("merge", Order.forGroups(1));
        operator.awaitStatus(status -> status.merge() == null);

        for (int seconds = 0; seconds < 8; seconds++) {
            story.passMillis(1_000);
            assertThat(catchThrowable(() -> timeAt(client, now(client).minusMillis(500))))
                    .isNull();
        }
        assertThatThrownBy(() -> timeAt(client, before)).hasStackTraceContaining("does not reach back so far");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void thePastBeforeTheEndOfARestoreIsRefused(boolean clockGoesBack) {
        var cluster = new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));
        long patience = Micros.ofSeconds(10);
        cluster.awaitReady();
        SimulatedClient tool = cluster.newClient(0);
        tool.process().setTimeOfDay(cluster.timeline()::nowMicros);
        Feeds feeds = tool.hawser().feeds();
        long backupTime = Micros.ofSeconds(1_000);
        String order = Json.write(Order.forBackup(5, backupTime));
        List<Instant> moments = new ArrayList<>(List.of(Instant.EPOCH.plusMillis(1), now(tool)));
        cluster.await(tool.hawser().adminAsync("begin-restore", order), patience, "it begins");
        String name = Provenance.restoringName("yard", 0);
        SimulatedClient restorer = cluster.connect(List.of(name));
        SharedMap<String, String> slots = restorer.share(name).map("slots", String.class);
        for (String key : List.of("A-1", "A-2")) {
            moments.add(now(tool));
            cluster.timeline().runFor(Micros.ofSeconds(1));
            assertThat(cluster.await(
                            restorer.hawser().runAsync(tx -> slots.put(tx, key, "box")), patience, "it writes"))
                    .isInstanceOf(Outcome.Committed.class);
        }
        cluster.await(tool.hawser().adminAsync("finish-restore", order), patience, "it ends");

        long opened = cluster.await(MomentSearch.timeAt(now(tool), "*", feeds), patience, "the present is found");
        cluster.timeline().runFor(Micros.ofSeconds(2));
        assertThat(cluster.await(Rewind.to(opened, "yard", feeds, tool.loop()), patience, "it is read")
                        .shares())
                .containsExactly("yard");
        if (clockGoesBack) {
            cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(-4)));
            SimulatedClient writer = cluster.connect(List.of("yard"));
            var moves = writer.share("yard").counter("moves");
            cluster.await(writer.hawser().runAsync(tx -> moves.add(tx, 1)), patience, "it writes");
        }
        List<CompletableFuture<?>> earlier = new ArrayList<>();
        moments.forEach(moment -> earlier.add(MomentSearch.timeAt(moment, "*", feeds)));
        earlier.add(Rewind.to(backupTime, "yard", feeds, tool.loop()));
        for (CompletableFuture<?> read : earlier) {
            assertThatThrownBy(() -> cluster.await(read, patience, "it is read"))
                    .hasStackTraceContaining("does not reach back so far");
        }
    }

    @Test
    void theStatusCountsTheHistoryFromTheEndOfARestore() {
        var cluster = new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));
        cluster.awaitReady();
        SimulatedClient tool = cluster.newClient(0);
        String order = Json.write(Order.forBackup(5, Micros.ofSeconds(30 * 24 * 3_600)));
        for (String step : List.of("begin-restore", "finish-restore")) {
            cluster.await(tool.hawser().adminAsync(step, order), Micros.ofSeconds(10), step);
        }
        cluster.timeline().runFor(Micros.ofSeconds(5));

        assertThat(cluster.status().history().stores().get(0).wholeMicros())
                .isBetween(Micros.ofSeconds(3), Micros.ofSeconds(6));
    }

    @Test
    void aRestoredConsumerIsToldOfTheGapAndThenGetsOnlyNewCommits() {
        var cluster = new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));
        long patience = Micros.ofSeconds(10);
        cluster.awaitReady();
        SimulatedClient tool = cluster.newClient(0);
        Feeds feeds = tool.hawser().feeds();
        String order = Json.write(Order.forBackup(5, Micros.ofSeconds(1_000)));
        var billing = new ConsumerEntry("billing", 9, "yard", 7, "ann", HistoryPosition.after(300));
        Consumer<String> writeTo = name -> {
            SimulatedClient writer = cluster.connect(List.of(name));
            var moves = writer.share(name).counter("moves");
            cluster.await(writer.hawser().runAsync(tx -> moves.add(tx, 1)), patience, "it writes");
        };
        cluster.await(tool.hawser().adminAsync("begin-restore", order), patience, "it begins");
        writeTo.accept(Provenance.restoringName("yard", 0));
        cluster.await(feeds.restore(5, billing), patience, "the consumer is restored");
        cluster.await(tool.hawser().adminAsync("finish-restore", order), patience, "it ends");
        writeTo.accept("yard");
        cluster.timeline().runFor(Micros.ofSeconds(2));

        assertThat(cluster.status().problems()).singleElement().asString().contains("'billing' has missed commits");
        assertThat(cluster.await(feeds.list(), patience, "it lists"))
                .allMatch(each -> each.identity().equals("ann"));
        FeedReader feed = cluster.await(feeds.open("billing", "yard"), patience, "it opens");
        Supplier<FeedBatch> next =
                () -> feed.take(cluster.await(feed.askForPage(HistoryPage.MAX_BYTES), patience, "it reads"));
        feed.seek(catchThrowableOfType(NotRetainedException.class, next::get).oldestPosition());
        assertThat(next.get().commits())
                .singleElement()
                .satisfies(commit ->
                        assertThat(commit.changes().get(0).afterJson()).isEqualTo("2"));
        assertThatThrownBy(() -> cluster.await(feeds.restore(5, billing), patience, "a stalled run wakes"))
                .hasStackTraceContaining("restored by another run");
    }

    @Test
    void thePositionAfterASeekToASnapshotIsRefusedAfterARollback() {
        assertThat(resumeAfterARollback(true)).hasStackTraceContaining("a history that this cluster has lost");
    }

    @Test
    void aSnapshotFromBeforeARollbackIsRefusedAfterIt() {
        assertThat(resumeAfterARollback(false)).hasMessageContaining("of another connection");
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "2, 1"})
    void oneEarlyStampAddsNoLaterCommitToAMoment(int groups, int commitsAfterIt) {
        story = new Scenario(3, 3, groups);
        SimulatedClient client = withTrueClock(story.connect("share0", "share1"));
        story.cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(30)));
        for (String share : List.of("share0", "share1", "share0", "share1")) {
            write(client, share, 1, 10);
            story.passMillis(2_000);
        }
        story.cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(-20)));
        write(client, "share1", 1, 10);
        story.cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(20)));
        story.passMillis(25_000);
        write(client, "share1", commitsAfterIt, 10);
        List<FeedCommit> commits = readAll(open(client, "billing"));
        Instant moment = commits.get(1).timeOfDay();

        assertThat(story.await(
                        MomentSearch.timeAt(moment, "share0", client.hawser().feeds())))
                .isBetween(commits.get(0).time(), commits.get(2).time() - 1);
        assertThatThrownBy(() -> timeAt(client, moment))
                .hasStackTraceContaining(
                        "%d has no commit that was stamped later, and %d has all",
                        commits.get(2).time() - 1, commits.get(4).time());
        Instant early = commits.get(4).timeOfDay();
        assertThatThrownBy(() -> timeAt(client, early)).hasStackTraceContaining("is ambiguous");
    }

    @Test
    void aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalOfAMoment() {
        assertThat(askBesideASlowLeader(1)).hasStackTraceContaining("is ambiguous");
    }

    @Test
    void aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalForAQuietShare() {
        assertThat(askBesideASlowLeader(0)).hasStackTraceContaining("is ambiguous");
    }

    /** All clocks fall behind for three commits, of which the last is stamped after the moment. Only the share's leader is put right. */
    private Throwable askBesideASlowLeader(int rightStampsAfterwards) {
        story = new Scenario(3, 3, 2);
        SimulatedClient client = withTrueClock(story.connect("share0", "share1"));
        write(client, "share1", 1, 10);
        story.passMillis(3_000);
        Instant moment = now(client);
        story.passMillis(14_000);
        write(client, "share1", 1, 10);
        story.cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(-15)));
        write(client, "share1", 2, 10);
        story.passMillis(2_000);
        write(client, "share1", 1, 10);
        story.leaderOf("share1").shiftTimeOfDay(Micros.ofSeconds(15));
        write(client, "share1", rightStampsAfterwards, 10);
        story.passMillis(1_000);
        return catchThrowable(() -> timeAt(client, moment));
    }

    private Throwable resumeAfterARollback(boolean fromPosition) {
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        story.passMillis(2_000);
        List<SimulatedDisk> volumes = story.cluster.servers().stream()
                .map(server -> server.disk().copy())
                .toList();
        write(client, 2, 10);
        story.passMillis(10_000);
        Snapshot copied = client.hawser().snapshot();
        feed.seekAfter(copied);
        String position = story.await(feed.namedPosition());
        write(client, 1, 10);
        story.passMillis(500);
        feed.seek(position);
        assertThat(next(feed).commits()).hasSize(1);
        client.process().kill();

        story.cluster.servers().forEach(server -> server.swapDisk(volumes.get(server.id() - 1)));
        story.passMillis(1_000);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        SimulatedClient later = story.connect();
        write(later, 2, 10);
        story.passMillis(30_000);
        FeedReader resumed = open(later, "billing");
        return catchThrowable(() -> {
            if (fromPosition) {
                resumed.seek(position);
            } else {
                resumed.seekAfter(copied);
            }
            next(resumed);
        });
    }

    private Runnable deafenAFollower() {
        return deafen(List.of(story.leaderOf("share0").id() % 3 + 1));
    }

    /** The stores take all other servers for dead, though those hear them. */
    private Runnable deafen(List<Integer> stores) {
        Runnable hear = story.cluster
                .meshes()
                .tap((from, to, parcel) -> !stores.contains(to.server()) || to.kind() != Mailbox.Kind.SERVER);
        story.passMillis(3_000);
        return hear;
    }

    private long timeAt(SimulatedClient client, Instant timeOfDay) {
        return story.await(MomentSearch.timeAt(timeOfDay, "*", client.hawser().feeds()));
    }

    private static Instant now(SimulatedClient client) {
        return Instant.EPOCH.plus(client.loop().wallMicros(), ChronoUnit.MICROS);
    }
}
