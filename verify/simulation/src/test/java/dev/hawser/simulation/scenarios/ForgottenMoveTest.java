package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The directory is forced to go on without moves that the groups have made, as every server that knew of them is off at the time. */
class ForgottenMoveTest {
    private static final String SHARE = "share1";

    /** The directory shares its server with group 1, so the stories keep to the other groups. */
    private final Scenario story = new Scenario(1, 4, 4);

    private final List<SimulatedServer> stores = new ArrayList<>();
    private final SimulatedDisk gatewaysOldDisk;

    ForgottenMoveTest() {
        story.connect().process().kill();
        story.shares.forEach(share -> stores.add(story.leaderOf(share)));
        add(100);
        gatewaysOldDisk = story.gateway().disk().copy();
    }

    @Test
    void aSealedCopyDoesNotGoToASecondTarget() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskHolding);
        moveTo(3);
        add(10);
        forceTheDirectory();
        mend.run();
        order(4);
        // The new target gets to ask for the copy before the source has corrected the directory.
        Runnable hear = story.cluster.meshes().tap((from, to, parcel) -> !recallsMoves(to, parcel));
        start(2, 4);
        hear.run();
        start(3);

        moveTo(4);

        assertThat(add(1)).isEqualTo(111);
    }

    @Test
    void aShareThatHasMovedSeveralTimesIsFoundAndCanMoveOn() {
        moveTo(3);
        moveTo(4);
        add(10);
        forceTheDirectory();
        start(2, 3, 4);

        assertThat(entry().group()).isEqualTo(4);
        moveTo(3);
        assertThat(add(1)).isEqualTo(111);
    }

    @Test
    void aMoveThatHadReachedItsSealIsFinished() {
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) ->
                        message instanceof ToGroup.Piece piece && piece.piece().sealed());
        order(3);
        forceTheDirectory();
        mend.run();
        start(2, 3, 4);

        assertThat(add(1)).isEqualTo(101);
        assertThat(entry().group()).isEqualTo(3);
    }

    @Test
    void aMoveThatItsSourceHasLostTooIsFoundBeforeTheSourceServes() {
        moveTo(3);
        add(10);
        forceTheDirectory();
        stores.get(1).swapDisk(new SimulatedDisk(new Dice(2)));
        start(2);
        admin("force-rejoin", Order.forGroup(2));
        story.passMillis(7_000);
        var opening = story.cluster.newClient(0).open(List.of(SHARE));
        story.passMillis(2_000);
        assertThat(opening.isDone() && !opening.isCompletedExceptionally()).isFalse();
        assertThat(admin("status", Order.forGroup(null))).contains("until groups [3, 4] have a leader");

        start(3, 4);

        assertThat(add(1)).isEqualTo(111);
        moveTo(2);
        assertThat(add(1)).isEqualTo(112);
    }

    /** The share's new group and a gateway are cut off, and go on with the history that the force has lost. */
    @Test
    void aShareIsNotDeletedInItsOldGroupWhileTheNewOneGivesItToACreator() {
        SimulatedServer stale = story.cluster.addServer(false, true);
        stale.start();
        moveTo(3);
        SimulatedClient creator = story.cluster.connect(story.cluster.newClient(0, List.of(stale)), List.of());
        List<String> apart = List.of(stale.host(), stores.get(2).host(), creator.name());
        Runnable meet = story.cluster.network().partition(apart::contains, host -> !apart.contains(host));
        forceTheDirectory(story.cluster.servers().stream()
                .filter(server -> !apart.contains(server.host()))
                .toList());
        Runnable hear = story.cluster.meshes().tap((from, to, parcel) -> !recallsMoves(to, parcel));
        start(2, 4);
        SimulatedClient deleter =
                story.cluster.connect(story.cluster.newClient(0, List.of(story.gateway())), List.of());
        var deletion = deleter.hawser().deleteAsync(SHARE).handle((done, failure) -> String.valueOf(failure));
        story.passMillis(15_000);

        var boxes =
                story.await(creator.hawser().createAsync(List.of(SHARE))).get(0).counter("boxes");
        assertThat(story.await(creator.hawser().runAsync(tx -> boxes.add(tx, 10))))
                .isInstanceOf(Outcome.Committed.class);
        hear.run();
        meet.run();
        story.passMillis(5_000);

        assertThat(add(1)).isEqualTo(111);
        assertThat(story.await(deletion)).contains("since the directory was forced");
        assertThat(story.await(deleter.hawser().deleteAsync(SHARE))).isTrue();
    }

    @Test
    void aShareThatWasSealedForALostGroupGoesOnWhereItWasAndCanMove() {
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskHolding && to.number() == 5);
        growToFive();
        moveTo(5);
        forceTheDirectory();
        start(2, 3, 4);

        assertThat(add(1)).isEqualTo(101);
        moveTo(3);
        assertThat(add(1)).isEqualTo(102);
    }

    @Test
    void aShareWhoseOnlyCopyIsInALostGroupIsNamedAndCanBeDeleted() {
        growToFive();
        moveTo(5);
        forceTheDirectory();
        start(2, 3, 4);

        assertThat(admin("status", Order.forGroup(null))).contains("'" + SHARE + "'");
        assertThat(story.await(story.cluster.connect(List.of()).hawser().deleteAsync(SHARE)))
                .isTrue();
        assertThat(add(1)).isOne();
    }

    @Test
    void aShareThatHasPassedThroughALostGroupIsNotTakenBackByItsFirst() {
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskHolding && to.number() != 2);
        growToFive();
        moveTo(5);
        moveTo(3);
        add(10);
        forceTheDirectory();
        start(2, 4);
        assertThat(entry().moves()).isZero();

        start(3);

        assertThat(entry().group()).isEqualTo(3);
        assertThat(add(1)).isEqualTo(111);
    }

    @Test
    void ofTwoCopiesThatWereSealedForALostGroupTheLaterGoesOn() {
        Runnable mend = Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.AskHolding ask && ask.asker() != 5);
        growToFive();
        moveTo(5);
        moveTo(3);
        add(10);
        moveTo(5);
        forceTheDirectory();
        mend.run();
        start(2, 3, 4);

        assertThat(add(1)).isEqualTo(111);
        moveTo(3);
        assertThat(add(1)).isEqualTo(112);
    }

    /** Group 5 gets a server of its own, which the stories leave off after the force. */
    private void growToFive() {
        story.cluster.addServer(true, false).start();
        story.passMillis(3_000);
        admin("grow", Order.forGroups(5));
        story.passMillis(3_000);
    }

    private static boolean recallsMoves(Mailbox to, byte[] parcel) {
        if (to.kind() != Mailbox.Kind.GROUP || to.number() != 0) {
            return false;
        }
        var in = new ByteReader(parcel);
        // The sender's time, which in a parcel that was passed on follows its id.
        if (in.readLong() < 0) {
            in.skip(Long.BYTES);
        }
        while (in.hasMore()) {
            in.skip(Long.BYTES);
            Bookmark.read(in);
            in.readVarint();
            if (Command.read(in) instanceof Command.RecallMoves) {
                return true;
            }
        }
        return false;
    }

    /** The directory's server has lost its disk, and only an old copy on the gateway is left to go on from. */
    private void forceTheDirectory() {
        forceTheDirectory(story.cluster.servers());
    }

    private void forceTheDirectory(List<SimulatedServer> stopped) {
        stopped.forEach(SimulatedServer::cutPower);
        story.gateway().swapDisk(gatewaysOldDisk);
        story.gateway().start();
        stores.get(0).swapDisk(new SimulatedDisk(new Dice(1)));
        stores.get(0).start();
        story.passMillis(3_000);
        admin("force-rejoin", Order.forGroup(0));
        admin("force-rejoin", Order.forGroup(1));
        story.passMillis(7_000);
        assertThat(entry().moves()).isZero();
    }

    private void start(int... groups) {
        for (int group : groups) {
            stores.get(group - 1).start();
        }
        story.passMillis(5_000);
    }

    /** Returns the count that a new process sees after its own commit. */
    private long add(int count) {
        SimulatedClient client = story.connect(SHARE);
        var boxes = client.share(SHARE).counter("boxes");
        assertThat(story.await(client.hawser().runAsync(tx -> boxes.add(tx, count))))
                .isInstanceOf(Outcome.Committed.class);
        long sum = boxes.get(client.hawser().snapshot());
        client.process().kill();
        return sum;
    }

    /** It also restarts the gateway, which then has no copy of its own. */
    private void moveTo(int group) {
        order(group);
        story.cluster.await(() -> entry().group() == group, Micros.ofSeconds(15), () -> "it has moved: " + entry());
        story.gateway().kill();
        story.gateway().start();
        story.passMillis(2_000);
    }

    private void order(int group) {
        admin("move", Order.forMove(SHARE, group));
        story.passMillis(1_500);
    }

    private ShareEntry entry() {
        return Objects.requireNonNull(story.gateway().catalog().share(SHARE));
    }

    private String admin(String command, Order order) {
        SimulatedClient console = story.cluster.newOperatorsTool();
        String answer = story.cluster.await(
                console.hawser().adminAsync(command, Json.write(order)), Micros.ofSeconds(20), command);
        console.process().kill();
        return answer;
    }
}
