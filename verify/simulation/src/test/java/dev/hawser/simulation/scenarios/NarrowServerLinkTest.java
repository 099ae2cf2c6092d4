package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Direction;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages have their shipped sizes, and the links between servers take seconds for one. */
class NarrowServerLinkTest {
    private static final int MEGABYTE = 1_000_000;
    private static final int ITEM_BYTES = 20_000;

    private final Scenario story = new Scenario(Shapes.with(
            Shape.plain(3, 3, 3),
            ReplicationSettings.defaults().withSizes(1 << 20, 512 << 10).withCheckpointsAfter(1 << 20, 100_000)));
    private final Writer writer = new Writer(story, story.shares);

    /** On the second link, a piece waits behind the others for longer than a fetch outlasts a silent leader. */
    @ParameterizedTest
    @CsvSource({"1000000, 20", "100000, 150"})
    void anEmptyServerFetchesItsCheckpoints(int bytesPerSecond, int seconds) {
        story.shares.forEach(share -> fill(share, 3));
        SimulatedServer emptied = story.cluster.server(3);

        story.cluster.meshes().narrow(emptied.id(), Direction.INWARDS, bytesPerSecond);
        emptied.swapDisk(new SimulatedDisk(new Dice(1)));
        emptied.start();

        awaitSeconds(emptied::isReady, seconds);
    }

    @Test
    void aGroupThatNeedsTheReplicaWhichIsFetchingComesBack() {
        SimulatedServer leader = story.leaderOf("share0");
        SimulatedServer behind = story.cluster.server(leader.id() % 3 + 1);
        SimulatedServer other = story.cluster.server(behind.id() % 3 + 1);
        Runnable mend = story.cluster.network().partition(behind.host()::equals, host -> true);
        fill("share0", 6);

        story.cluster.meshes().narrow(behind.id(), Direction.INWARDS, MEGABYTE / 2);
        other.kill();
        mend.run();
        story.passMillis(25_000);

        assertThat(story.await(writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", "n"))))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aNewGatewayFetchesALargeDirectoryOnce() {
        createShares(5_000);
        SimulatedServer gateway = story.cluster.addServer(false, true);
        story.cluster.meshes().narrow(gateway.id(), Direction.INWARDS, MEGABYTE / 10);

        gateway.start();

        awaitSeconds(gateway::isReady, 15);
    }

    @Test
    void manySharesAreCreatedAtOnce() {
        story.cluster.meshes().narrow(story.gateway().id(), Direction.OUTWARDS, MEGABYTE);

        createShares(4_000);
    }

    @Test
    void aNewGatewayCopiesItsShares() {
        story.shares.forEach(share -> fill(share, 2));
        SimulatedServer gateway = story.cluster.addServer(false, true);
        story.cluster.meshes().narrow(gateway.id(), Direction.INWARDS, MEGABYTE);
        gateway.start();
        story.cluster.awaitReady();
        SimulatedClient reader = story.cluster.newClient(20, List.of(gateway));
        story.cluster.network().partition(reader.name()::equals, story.gateway().host()::equals);

        var opened = reader.open(story.shares);

        awaitSeconds(opened::isDone, 20);
        assertThat(opened).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"2500000, 15", "1000000, 40"})
    void aLargeCommitSetsOffNoElection(int bytesPerSecond, int seconds) {
        story.passMillis(5_000);
        story.cluster
                .servers()
                .forEach(server -> story.cluster.meshes().narrow(server.id(), Direction.OUTWARDS, bytesPerSecond));
        Set<String> terms = watchTerms();

        var commit = writer.client
                .hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(100)),
                        tx -> IntStream.range(0, 5 * MEGABYTE / ITEM_BYTES)
                                .forEach(key -> items("share0").put(tx, key, "x".repeat(ITEM_BYTES))));

        awaitSeconds(commit::isDone, seconds);
        assertThat(commit.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(terms).as("one term for each group and the directory").hasSize(4);
    }

    @Test
    void aLeaderWhoseLinkAloneIsNarrowGivesWayToAnother() {
        story.passMillis(5_000);
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.meshes().narrow(leader.id(), Direction.OUTWARDS, MEGABYTE / 4);

        var commit = commitMegabytes(3);
        story.passMillis(10_000);

        assertThat(commit).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
    }

    @Test
    void aLeaderThatHasGivenWayGetsItsLeadBackOnlyAfterARest() {
        story.passMillis(5_000);
        SimulatedServer leader = story.leaderOf("share0");
        Runnable widen = story.cluster.meshes().narrow(leader.id(), Direction.OUTWARDS, MEGABYTE / 4);

        awaitSeconds(commitMegabytes(1)::isDone, 5);
        widen.run();
        story.passMillis(30_000);
        assertThat(story.leaderOf("share0")).isNotEqualTo(leader);
        story.passMillis(40_000);

        assertThat(story.leaderOf("share0")).isEqualTo(leader);
    }

    /** A link that is shaped to a low rate may still let a burst through at once. */
    @Test
    void linksThatAreQuickOnlyForTrialsCostOneElection() {
        story.passMillis(5_000);
        story.cluster
                .servers()
                .forEach(server -> story.cluster.meshes().narrow(server.id(), Direction.OUTWARDS, MEGABYTE));
        Set<String> terms = watchTerms();
        story.cluster.meshes().tap((from, to, message) -> {
            boolean isBallast =
                    to.kind() == Mailbox.Kind.RAFT && Envelope.decode(message).message() instanceof Message.Ballast;
            if (isBallast) {
                story.cluster.meshes().deliverLate(from, to, message);
            }
            return !isBallast;
        });

        var commit = commitMegabytes(3);

        awaitSeconds(commit::isDone, 40);
        assertThat(commit.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(terms).as("one more than the groups and the directory").hasSize(5);
    }

    @Test
    void aLeaderKeepsItsPlaceIfItsFollowersReceiveSlowly() {
        story.passMillis(5_000);
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.servers().stream()
                .filter(server -> !server.equals(leader))
                .forEach(server -> story.cluster.meshes().narrow(server.id(), Direction.INWARDS, MEGABYTE / 2));
        Set<String> terms = watchTerms();

        awaitSeconds(commitMegabytes(2)::isDone, 40);

        assertThat(terms).as("one term for each group and the directory").hasSize(4);
    }

    @Test
    void aLargeCommitIsNotRepeatedOnARelayedPath() {
        cutGatewayFromLeader();
        story.cluster.meshes().narrow(story.gateway().id(), Direction.OUTWARDS, MEGABYTE / 2);
        AtomicLong sentBytes = countBytesFromGateway();

        var commit = commitMegabytes(2);
        story.passMillis(15_000);

        assertThat(sentBytes).as("while the commit is %s", commit).hasValueLessThan(4L * 2 * MEGABYTE);
    }

    @Test
    void aLargeCommitIsNotRepeatedWhileTheThirdServerPassesItOn() {
        SimulatedServer leader = cutGatewayFromLeader();
        story.cluster.meshes().narrow(leader.id(), Direction.INWARDS, MEGABYTE / 4);
        AtomicLong sentBytes = countBytesFromGateway();

        var commit = commitMegabytes(2);
        story.passMillis(15_000);

        assertThat(commit).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
        assertThat(sentBytes).hasValueLessThan(3L * 2 * MEGABYTE);
    }

    private SimulatedServer cutGatewayFromLeader() {
        story.passMillis(5_000);
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.network().partition(story.gateway().host()::equals, leader.host()::equals);
        story.passMillis(3_000);
        return leader;
    }

    private AtomicLong countBytesFromGateway() {
        var sentBytes = new AtomicLong();
        story.cluster.meshes().tap((from, to, message) -> {
            sentBytes.addAndGet(from == story.gateway().id() ? message.length : 0);
            return true;
        });
        return sentBytes;
    }

    private Set<String> watchTerms() {
        Set<String> terms = new TreeSet<>();
        story.cluster.meshes().tap((from, to, message) -> {
            if (to.kind() == Mailbox.Kind.RAFT) {
                terms.add("group " + to.number() + " in term "
                        + Envelope.decode(message).term());
            }
            return true;
        });
        return terms;
    }

    private CompletableFuture<? extends Outcome<?>> commitMegabytes(int megabytes) {
        return writer.client
                .hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(100)),
                        tx -> IntStream.range(0, megabytes * MEGABYTE / ITEM_BYTES)
                                .forEach(key -> items("share0").put(tx, key, "x".repeat(ITEM_BYTES))));
    }

    private SharedMap<Integer, String> items(String share) {
        return writer.share(share).map("items", Integer.class, String.class);
    }

    private void fill(String share, int megabytes) {
        IntStream.range(0, megabytes * MEGABYTE / ITEM_BYTES)
                .forEach(key -> story.await(writer.client
                        .hawser()
                        .runAsync(tx -> items(share).put(tx, key, "x".repeat(ITEM_BYTES)))));
    }

    private void createShares(int count) {
        for (int first = 0; first < count; first += 4_000) {
            var client = story.cluster.newClient(20);
            var created = client.open(IntStream.range(first, Math.min(count, first + 4_000))
                    .mapToObj(number -> "x".repeat(190) + number)
                    .toList());
            awaitSeconds(created::isDone, 5);
            assertThat(created).isCompleted();
            client.process().kill();
        }
    }

    private void awaitSeconds(BooleanSupplier condition, int seconds) {
        story.cluster.await(condition, Micros.ofSeconds(seconds), () -> "the transfer ends");
    }
}
