package dev.hawser.simulation.scenarios;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message.Synced;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.scenarios.Scenario.Sending;
import dev.hawser.simulation.world.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One data group has three stores that are gateways too, and four more gateways. Each gateway has one process. */
class FollowersFeedTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
    private final List<Writer> writers = new ArrayList<>();
    private final List<Sending> sent = new ArrayList<>();
    private final int leader;
    private final SimulatedServer follower;
    private boolean isFinished;

    FollowersFeedTest() {
        for (int count = 0; count < 4; count++) {
            story.cluster.addServer(false, true).start();
        }
        story.cluster.awaitReady();
        for (SimulatedServer gateway : story.cluster.gateways()) {
            writers.add(new Writer(story, story.shares, List.of(gateway)));
        }
        leader = story.leaderOf("share0").id();
        follower = story.cluster.stores().stream()
                .filter(store -> store.id() != leader)
                .findFirst()
                .orElseThrow();
        story.cluster.meshes().tap((from, to, parcel) -> {
            Wiretap.unpack(to, parcel).forEach(message -> sent.add(new Sending(from, to, message)));
            return true;
        });
    }

    @Test
    void underLoadEachFollowerFeedsItsOwnHubAndHalfOfTheOthers() {
        crowd();

        assertThat(of(ToHub.Crowded.class)).isNotEmpty().allMatch(word -> ((ToHub.Crowded) word.message()).isPaced());
        Map<Integer, Integer> sources = sources();
        story.cluster.stores().forEach(store -> assertThat(sources).containsEntry(store.id(), store.id()));
        assertThat(sources.values().stream()
                        .collect(groupingBy(source -> source, counting()))
                        .values())
                .containsExactlyInAnyOrder(1L, 3L, 3L);
        assertThat(of(ToLane.Voted.class))
                .isNotEmpty()
                .allMatch(vote -> vote.from() == sources.getOrDefault(vote.to().server(), 0));
        assertThat(of(ToHub.Latest.class)).isNotEmpty().allMatch(latest -> latest.from() == leader);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aCopyComesFromTheFollowerThatFeedsTheHubOrFromTheLeaderIfThatIsSilent(boolean isSilent) {
        crowd();
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        var late = new Writer(story, List.of("share1"), List.of(gateway));
        story.passMillis(300);
        sent.removeIf(sending -> sending.message() instanceof ToHub.CopyChunk);
        int source = sources().getOrDefault(gateway.id(), leader);
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> !isSilent
                        || to.server() == leader
                        || Wiretap.unpack(to, parcel).stream().noneMatch(ToGroup.AskCopy.class::isInstance));

        story.await(late.client.open(List.of("share0")));
        finish();
        story.passMillis(100);

        assertThat(source).isNotEqualTo(leader);
        assertThat(of(ToHub.CopyChunk.class).filter(chunk -> chunk.to().server() == gateway.id()))
                .isNotEmpty()
                .allMatch(chunk -> chunk.from() == (isSilent ? leader : source));
        Writer first = writers.get(0);
        assertThat(late.share("share0").counter("0-0").get(late.client.hawser().snapshot()))
                .isPositive()
                .isEqualTo(first.share("share0")
                        .counter("0-0")
                        .get(first.client.hawser().snapshot()));
    }

    @Test
    void aCopyThatALostFollowerOwesComesFromTheOtherAndNotFromTheLeader() {
        crowd();
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        var late = new Writer(story, List.of("share1"), List.of(gateway));
        story.passMillis(300);
        sent.removeIf(sending -> sending.message() instanceof ToHub.CopyChunk);
        int source = sources().getOrDefault(gateway.id(), leader);
        var isLost = new AtomicBoolean();
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.AskCopy.class::isInstance)) {
                isLost.set(true);
            }
            return !isLost.get() || from != source || to.server() != gateway.id();
        });

        story.await(late.client.open(List.of("share0")));

        assertThat(of(ToHub.CopyChunk.class).map(Sending::from))
                .contains(source)
                .doesNotContain(leader);
    }

    @Test
    void aLoneWriterIsFedByTheLeaderAndGetsNoPledges() {
        Writer writer = writers.get(writers.size() - 1);
        writer.repeat("alone", tx -> writer.rewrite(tx, "share0", "n"));
        story.passMillis(1_000);

        assertThat(writer.commits).isGreaterThan(100);
        assertThat(of(ToHub.Feed.class)).isNotEmpty().allMatch(feed -> feed.from() == leader);
        assertThat(of(ToHub.Crowded.class)).isEmpty();
        assertThat(of(ToHub.Pledge.class)).isEmpty();
    }

    @Test
    void onlyTheGatewayOfALoneWriterGetsAPacketForEachCommit() {
        List<Integer> fed = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (Wiretap.unpack(to, parcel).stream().anyMatch(ToHub.Feed.class::isInstance)) {
                fed.add(to.server());
            }
            return true;
        });
        Writer writer = writers.get(6);
        writer.repeat("alone", tx -> writer.rewrite(tx, "share0", "n"));
        story.passMillis(1_000);
        finish();
        story.passMillis(9);

        int own = story.cluster.gateways().get(6).id();
        int other = story.cluster.gateways().get(5).id();
        assertThat(Collections.frequency(fed, own)).isGreaterThanOrEqualTo(writer.commits);
        assertThat(Collections.frequency(fed, other)).isBetween(120, writer.commits * 2 / 3);
        assertThat(feeds().filter(feed -> feed.to().server() == other))
                .filteredOn(feed -> ((ToHub.Feed) feed.message()).entries().length() > 0)
                .hasSize(writer.commits);
    }

    @Test
    void hubsReturnToTheLeaderWhenTheLoadEnds() {
        crowd();
        finish();
        story.passMillis(600);

        assertThat(sources().values()).containsOnly(leader);
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
    }

    @Test
    void aFollowerThatDiesCostsItsGatewaysNoCopyAndNoRepeatedAttempt() {
        crowd();
        stopWriterOn(follower);
        follower.cutPower();
        story.passMillis(100);
        finish();

        assertThat(writers).allMatch(writer -> writer.longestWaitMillis() < 50);
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
    }

    @Test
    void aFollowerThatFallsSlowlyBehindIsLeftThoughItIsNeverSilent() {
        crowd();
        Timeline timeline = story.cluster.timeline();
        long startMicros = timeline.nowMicros();
        story.cluster.meshes().tap((from, to, parcel) -> {
            boolean isLate = from == follower.id() && to.kind() == Mailbox.Kind.HUB;
            if (isLate) {
                timeline.after(
                        (timeline.nowMicros() - startMicros) / 2,
                        () -> story.cluster.meshes().deliverLate(from, to, parcel));
            }
            return !isLate;
        });
        story.passMillis(900);
        writers.forEach(Writer::resetScore);
        story.passMillis(100);

        assertThat(sources().values()).doesNotContain(follower.id());
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
        assertThat(writers).allMatch(writer -> writer.commits > 0);
    }

    @Test
    void aFollowerThatIsOftenALittleLateIsLeftForTheOtherAndNotForTheLeader() {
        crowd();
        story.cluster.meshes().tap((from, to, parcel) -> {
            boolean isLate = from == follower.id() && to.kind() == Mailbox.Kind.HUB;
            if (isLate) {
                story.cluster
                        .timeline()
                        .after(13_000, () -> story.cluster.meshes().deliverLate(from, to, parcel));
            }
            return !isLate;
        });

        story.passMillis(600);

        assertThat(sources().values()).as("only their own hubs").containsOnlyOnce(follower.id(), leader);
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
    }

    /** The host runs the follower in short slices, so that it falls behind, but is seldom silent for long. */
    @ParameterizedTest
    @CsvSource({"8, 2", "15, 5", "60, 20", "300, 50"})
    void aFollowerWhoseHostWithholdsItsCoresIsLeftSoonAndForGood(int longestPauseMillis, int longestRunMillis) {
        crowd();
        List<Integer> itsGateways = sources().entrySet().stream()
                .filter(fed -> fed.getValue() == follower.id() && fed.getKey() != follower.id())
                .map(Map.Entry::getKey)
                .toList();
        stopWriterOn(follower);
        var random = new Random(longestPauseMillis);
        follower.process().starve(1_000 * longestPauseMillis / 8);
        for (int millis = 0; millis < 2_000; ) {
            int pause = 1 + random.nextInt(longestPauseMillis);
            int slice = pause + 1 + random.nextInt(longestRunMillis);
            follower.process().pause(1_000L * pause);
            story.passMillis(slice);
            millis += slice;
        }

        assertThat(writers).allMatch(writer -> writer.longestWaitMillis() < 60);
        assertThat(itsGateways.stream().map(sources()::get)).doesNotContain(leader, follower.id());
        assertThat(itsGateways)
                .isNotEmpty()
                .allSatisfy(gateway -> assertThat(of(ToGroup.Follow.class))
                        .filteredOn(follow -> follow.from() == gateway && ((ToGroup.Follow) follow.message()).rewind())
                        .as("one change, to the other follower")
                        .hasSize(1));
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
    }

    @Test
    void aFollowerFeedsNothingThatIsNotKnownToBeCommitted() {
        crowd();
        story.cluster.meshes().tap((from, to, parcel) -> !isWord(to, parcel));
        story.passMillis(10);
        story.cluster.meshes().tap((from, to, parcel) -> to.server() != leader || to.kind() != Mailbox.Kind.RAFT);
        story.passMillis(200);

        long applied = lastIndexFedBy(leader);
        assertThat(feeds().filter(feed -> feed.from() != leader))
                .isNotEmpty()
                .allMatch(feed -> indexOf(feed) <= applied);
    }

    @Test
    void aFollowerFeedsNothingWhileItRejoins() {
        story.passMillis(500);
        assertThat(followerAnswersAHub()).isTrue();

        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        to.server() != follower.id() || to.kind() != Mailbox.Kind.RAFT || to.number() == 0);
        follower.cutPower();
        follower.start();
        story.passMillis(2_000);
        assertThat(followerAnswersAHub()).isFalse();

        mend.run();
        story.passMillis(2_000);
        assertThat(followerAnswersAHub()).isTrue();
    }

    /** Its heartbeats have not been missed for long enough yet, and the views of its hubs would stand still until they had given it up. */
    @Test
    void noHubAsksALeaderThatHasJustFallenSilentToFeedItAsAFollower() {
        crowd();
        stopWriterOn(story.cluster.server(leader));
        story.cluster.server(leader).process().pause(Micros.ofSeconds(4));
        story.passMillis(1_500);

        assertThat(of(ToGroup.FedBy.class).map(sending -> ((ToGroup.FedBy) sending.message()).source()))
                .isNotEmpty()
                .doesNotContain(leader);
    }

    /** It says at first that it is fit, and only then finds out how far behind it is. */
    @Test
    void hubsTurnToALeaderThatHasBeenFrozenOnlyOnceItHasHadTimeToCatchUp() {
        crowd();
        stopWriterOn(story.cluster.server(leader));
        story.cluster.server(leader).process().pause(Micros.ofSeconds(4));
        story.passMillis(4_100);
        sent.clear();

        story.passMillis(3_000);
        assertThat(sources().values()).filteredOn(source -> source == leader).hasSizeLessThanOrEqualTo(1);

        story.passMillis(6_000);
        assertThat(sources().values()).filteredOn(source -> source == leader).hasSize(3);
    }

    @Test
    void aNewLeaderCostsNoCopyAndNoCommit() {
        crowd();
        stopWriterOn(story.cluster.server(leader));
        story.cluster.server(leader).cutPower();
        story.passMillis(1_500);
        finish();

        assertThat(story.leaderOf("share0").id()).isNotEqualTo(leader);
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, 60", "false, 700"})
    void aNewLeaderFeedsNoOtherServersHub(boolean isPlanned, long longestWaitMillis) {
        crowd();
        stopWriterOn(story.cluster.server(leader));
        if (isPlanned) {
            story.cluster.server(leader).stop();
        } else {
            story.cluster.server(leader).cutPower();
        }
        story.passMillis(1_200);

        int successor = story.leaderOf("share0").id();
        assertThat(successor).isNotEqualTo(leader);
        assertThat(feeds().filter(feed -> feed.from() == successor
                        && feed.to().server() != successor
                        && feed.to().server() != leader))
                .as("what it feeds of its own era")
                .noneMatch(feed -> eraOf(feed) != eraOf(feeds().findFirst().orElseThrow()));
        assertThat(writers).allMatch(writer -> writer.longestWaitMillis() < longestWaitMillis);
    }

    @Test
    void besideASecondGroupTheFollowersGoOnFeeding() {
        crowd();
        story.await(writers.get(0).client.hawser().adminAsync("grow", Json.write(Order.forGroups(2))));
        story.passMillis(700);

        assertThat(sources().values()).containsOnlyOnce(story.leaderOf("share0").id());
        assertThat(of(ToGroup.AskCopy.class)).isEmpty();
        finish();
    }

    @Test
    void writersThatGoFlatOutAreFedByFollowersButNeverPaced() {
        startWriters();
        story.passMillis(500);

        assertThat(writers.stream().mapToInt(writer -> writer.commits).sum()).isGreaterThan(2_000);
        assertThat(of(ToHub.Crowded.class)).noneMatch(word -> ((ToHub.Crowded) word.message()).isPaced());
        assertThat(sources()).containsEntry(follower.id(), follower.id());
    }

    @Test
    void aTurnAtAGatewayThatAFollowerFeedsWaitsForNoClock() {
        crowd();
        List<Writer> rivals = writers.subList(3, 7).stream()
                .map(beside -> new Writer(
                        story, story.shares, List.of(story.cluster.gateways().get(writers.indexOf(beside)))))
                .toList();
        Map<Integer, Long> fedTimes = new TreeMap<>();
        List<Boolean> wereFedInTime = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpack(to, parcel)) {
                if (message instanceof ToHub.Feed feed) {
                    fedTimes.put(to.server(), feed.closed().last());
                } else if (message instanceof ToLane.TurnReady grant && to.server() != leader) {
                    story.cluster
                            .timeline()
                            .after(
                                    1_000,
                                    () -> wereFedInTime.add(fedTimes.getOrDefault(to.server(), 0L) >= grant.time()));
                }
            }
            return true;
        });
        // The key changes before it is hot, since a shortcut would bypass the followers.
        for (int key = 0; key < 15; key++) {
            String name = "contended-" + key;
            rivals.forEach(rival -> rival.client.when(
                    rival.client.hawser().runAsync(tx -> rival.rewrite(tx, "share0", name)), (outcome, failure) -> {}));
            story.passMillis(40);
        }

        assertThat(wereFedInTime).hasSizeGreaterThan(10).containsOnly(true);
    }

    @Test
    void aStallOfTheLogSendsNoHubToTheLeader() {
        crowd();
        Map<Integer, Integer> before = sources();
        Runnable mend = story.cluster.meshes().tap((from, to, parcel) -> {
            boolean isHeld = to.server() == leader && to.kind() == Mailbox.Kind.RAFT;
            if (isHeld) {
                story.cluster
                        .timeline()
                        .after(60_000, () -> story.cluster.meshes().deliverLate(from, to, parcel));
            }
            return !isHeld;
        });
        story.passMillis(50);
        mend.run();
        story.passMillis(200);

        assertThat(feeds())
                .allMatch(feed -> feed.from() == before.getOrDefault(feed.to().server(), 0));
    }

    private void startWriters() {
        for (Writer writer : writers) {
            for (int count = 0; count < 6; count++) {
                String name = writers.indexOf(writer) + "-" + count;
                writer.repeat("crowd", tx -> writer.rewrite(tx, "share0", name));
            }
        }
    }

    private void writeOccasionally(Writer writer, String name) {
        if (!isFinished) {
            writer.client.when(
                    writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", name)),
                    (outcome, failure) ->
                            story.cluster.timeline().after(40_000, () -> writeOccasionally(writer, name)));
        }
    }

    private void crowd() {
        for (int count = 0; count < 3 * writers.size(); count++) {
            writeOccasionally(new Writer(story, story.shares), "occasional-" + count);
        }
        startWriters();
        story.passMillis(500);
        sent.clear();
        writers.forEach(Writer::resetScore);
        story.passMillis(100);
        assertThat(sources()).containsEntry(follower.id(), follower.id());
    }

    /** Its process would go to another gateway, with waits of its own. */
    private void stopWriterOn(SimulatedServer gateway) {
        writers.remove(story.cluster.gateways().indexOf(gateway)).stop();
        story.passMillis(20);
    }

    private void finish() {
        isFinished = true;
        writers.forEach(Writer::stop);
        story.cluster.await(() -> writers.stream().allMatch(Writer::isIdle), 5_000_000, () -> "the writers finish");
    }

    private boolean followerAnswersAHub() {
        var parcel = new ByteWriter().writeLong(0);
        new ToGroup.Follow(1, true, new FeedFilter(0, List.of())).write(parcel);
        sent.clear();
        story.cluster.meshes().deliverLate(leader, new Mailbox(follower.id(), Mailbox.Kind.GROUP, 1), parcel.toArray());
        story.passMillis(10);
        return of(ToHub.class).anyMatch(answer -> answer.from() == follower.id());
    }

    /** Returns who has last fed each hub with the first group. */
    private Map<Integer, Integer> sources() {
        Map<Integer, Integer> sources = new TreeMap<>();
        feeds().forEach(feed -> sources.put(feed.to().server(), feed.from()));
        return sources;
    }

    private Stream<Sending> feeds() {
        return sent.stream().filter(sending -> sending.message() instanceof ToHub.Feed feed && feed.group() == 1);
    }

    private long lastIndexFedBy(int server) {
        return feeds().filter(feed -> feed.from() == server)
                .mapToLong(FollowersFeedTest::indexOf)
                .max()
                .orElseThrow();
    }

    private static long eraOf(Sending feed) {
        return ((ToHub.Feed) feed.message()).era();
    }

    private static boolean isWord(Mailbox to, byte[] parcel) {
        return to.kind() == Mailbox.Kind.RAFT && Envelope.decode(parcel).message() instanceof Synced;
    }

    private static long indexOf(Sending feed) {
        return ((ToHub.Feed) feed.message()).index();
    }

    private Stream<Sending> of(Class<? extends Message> kind) {
        return sent.stream().filter(sending -> kind.isInstance(sending.message()));
    }
}
