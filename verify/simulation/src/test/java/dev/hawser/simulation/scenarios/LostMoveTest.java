package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.ReadContext;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups go on without the ends of their logs, while the directory knows of the moves that those held. */
class LostMoveTest {
    private static final String SHARE = "share1";

    /** The directory shares its server with group 1, so the stories keep to the other groups. */
    private final Scenario story = new Scenario(1, 5, 4);

    private final SimulatedClient writer = story.connect();
    private final List<SimulatedServer> stores =
            story.shares.stream().map(story::leaderOf).toList();
    private final Map<Integer, SimulatedDisk> oldDisks = new TreeMap<>();

    @BeforeEach
    void fill() {
        add(writer, 100);
    }

    @Test
    void aShareWhoseMoveBothGroupsHaveLostKeepsWhatItsSourceHas() {
        saveDisksOf(2, 3);
        moveTo(3);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void aSealedCopyIsNotFreedOnTheDirectorysWordAlone() {
        Runnable mend = loseSealedPieces();
        saveDisksOf(3);
        order(3);
        saveDisksOf(2);
        mend.run();
        moveTo(3);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void ofSeveralCopiesThatHaveSurvivedTheNewestIsTaken() {
        saveDisksOf(2, 4);
        moveTo(3);
        add(writer, 10);
        saveDisksOf(3);
        moveTo(4);
        moveTo(2);

        assertThat(countAfterTheLoss()).isEqualTo(110);
    }

    @Test
    void aShareThatHasBeenAwayKeepsWhatItsOwnGroupHas() {
        saveDisksOf(2, 3);
        moveTo(3);
        moveTo(2);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void anOldCopyInTheSourceDoesNotReplaceWhatTheTargetHas() {
        saveDisksOf(2);
        moveTo(3);
        add(writer, 10);

        assertThat(countAfterTheLoss()).isEqualTo(110);
    }

    @Test
    void aShareOfWhichNoWholeCopyIsLeftIsUnavailableAndNamedUntilItIsDeleted() {
        saveDisksOf(3);
        moveTo(3);
        loseAndForce(stores);
        SimulatedClient office = story.connect("share2");

        var opening = office.hawser().openAsync(List.of(SHARE));
        story.passMillis(3_000);

        assertThat(opening.isDone() && !opening.isCompletedExceptionally()).isFalse();
        assertThat(problems(office)).singleElement().asString().contains("no whole copy", SHARE);
        assertThat(story.await(office.hawser()
                        .runAsync(tx -> office.share("share2").counter("boxes").add(tx, 1))))
                .isInstanceOf(Outcome.Committed.class);

        order(4);
        story.await(office.hawser().deleteAsync(SHARE));
        story.passMillis(1_000);

        assertThat(problems(office)).isEmpty();
    }

    @Test
    void aTargetThatHasLostOnlyTheLastPassGoesOnFromTheOneBefore() {
        Runnable mend = loseSealedPieces();
        order(3);
        saveDisksOf(3);
        mend.run();
        moveTo(3);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void aShareThatWasEmptyWhereBothGroupsGoOnIsServedSo() {
        String fresh = "share2";
        saveDisksOf(3, 4);
        story.await(writer.hawser().adminAsync("move", Json.write(Order.forMove(fresh, 4))));
        story.passMillis(1_500);
        loseAndForce(stores);

        SimulatedClient restarted = story.connect(fresh);

        assertThat(problems(restarted)).isEmpty();
    }

    @Test
    void aTargetDoesNotMixWhatItsSourceHasLostWithWhatThatCommitsLater() {
        moveBox(writer, "A-1");
        saveDisksOf(2);
        moveBox(writer, "A-2");
        Runnable mend =
                Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece ask && ask.sealing());
        order(3);
        stores.get(2).kill();
        mend.run();
        loseAndForce(List.of(stores.get(1)));

        var early = openForAWhile();
        early.ifPresent(client -> moveBox(client, "A-3"));
        stores.get(2).start();
        awaitArrivalIn(3);
        restartGateway();

        SimulatedClient restarted = story.connect(SHARE);
        assertThat(slotsOfTheBox(restarted, restarted.hawser().snapshot()))
                .containsExactly(early.isPresent() ? "A-3" : "A-1");
    }

    @Test
    void aSourceThatHasLostItsSealConfirmsNothingThatItsTargetLacks() {
        saveDisksOf(2);
        loseTargetAsTheShareArrives();
        loseAndForce(List.of(stores.get(1)));
        assertThat(Objects.requireNonNull(story.gateway().catalog().share(SHARE))
                        .isMoving())
                .isTrue();

        assertNothingIsLostWhenTheTargetReturns();
    }

    @Test
    void norDoesOneThatRestartsBetweenItsForceAndItsReadingOfTheDirectory() {
        SimulatedServer source = stores.get(1);
        saveDisksOf(2);
        loseTargetAsTheShareArrives();
        writer.process().kill();
        oldDisks.values().forEach(source::swapDisk);
        source.start();
        story.passMillis(3_000);
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) -> from != source.id() || to.number() != 0 || to.kind() != Mailbox.Kind.GROUP);
        force(List.of(source));
        story.passMillis(2_000);
        source.kill();
        mend.run();
        source.start();
        restartGateway();

        assertNothingIsLostWhenTheTargetReturns();
    }

    @Test
    void norDoesOneThatHasAlsoLostTheCallingOffOfTheMoveBefore() {
        var late = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        for (int i = 0; i < 100; i++) {
            var unused = writer.hawser()
                    .runAsync(tx -> writer.share(SHARE).counter("boxes").add(tx, 10));
            story.passMillis(1);
        }
        List<Runnable> attempts = List.copyOf(late);
        saveDisksOf(2);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        order(3);
        order(2);
        mend.run();
        loseTargetAsTheShareArrives();
        var confirmations = Wiretap.keep(
                story.cluster,
                (to, message) -> message instanceof ToLane.Voted voted && voted.vote() instanceof Vote.Committed);
        // The source takes its own copy back for the first move, and only then sets it aside for the second.
        for (int i = 0; i < attempts.size(); i++) {
            story.cluster.timeline().after(Micros.ofMillis(3_000 + 20 * i), attempts.get(i));
        }

        loseAndForce(List.of(stores.get(1)));

        assertThat(confirmations).isEmpty();
    }

    /** The source has sealed the share since, so the directory's word that it has stayed must not bring that copy back. */
    @Test
    void aLateWordThatTheMoveWasCalledOffTakesNoCommitFromItsTarget() {
        Runnable mendPieces = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        order(3);
        saveDisksOf(2);
        List<Runnable> late = new ArrayList<>();
        Runnable mendSource = holdBackRequestsToTheDirectory(2, late);
        order(2);
        mendSource.run();
        loseAndForce(List.of(stores.get(1)));
        Runnable mendTarget = holdBackRequestsToTheDirectory(3, new ArrayList<>());
        mendPieces.run();
        story.passMillis(3_000);
        add(story.connect(SHARE), 10);

        late.forEach(Runnable::run);
        story.passMillis(1_000);
        mendTarget.run();
        restartGateway();

        assertThat(count(story.connect(SHARE))).isEqualTo(110);
    }

    private Runnable holdBackRequestsToTheDirectory(int group, List<Runnable> deliveries) {
        var meshes = story.cluster.meshes();
        return meshes.tap((from, to, parcel) -> from != stores.get(group - 1).id()
                || to.kind() != Mailbox.Kind.GROUP
                || to.number() != 0
                || !deliveries.add(() -> meshes.deliverLate(from, to, parcel)));
    }

    private void assertNothingIsLostWhenTheTargetReturns() {
        var early = openForAWhile();
        early.ifPresent(client -> add(client, 10));
        stores.get(2).start();
        awaitArrivalIn(3);
        restartGateway();

        assertThat(count(story.connect(SHARE))).isEqualTo(early.isPresent() ? 110 : 100);
    }

    @Test
    void aSourceThatHasLostAMoveConfirmsNoAttemptThatReachesItAsItTakesOffice() {
        var late = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var unused = writer.hawser()
                .runAsync(tx -> writer.share(SHARE).counter("boxes").add(tx, 10));
        saveDisksOf(2);
        writer.process().kill();
        story.passMillis(5_000);
        mend.run();
        moveTo(3);
        var confirmations = Wiretap.keep(
                story.cluster,
                (to, message) -> message instanceof ToLane.Voted voted && voted.vote() instanceof Vote.Committed);
        stores.get(1).kill();
        for (int millis = 0; millis < 5_000; millis++) {
            story.cluster.timeline().after(Micros.ofMillis(millis), late.get(0));
        }

        loseAndForce(stores);

        assertThat(count(story.connect(SHARE))).isEqualTo(confirmations.isEmpty() ? 100 : 110);
    }

    @Test
    void aWatcherFollowsAShareThatItsSourceHasSetAside() {
        SimulatedClient watcher = story.connect(SHARE);
        saveDisksOf(2);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> to.kind() == Mailbox.Kind.HUB);
        loseTargetAsTheShareArrives();
        oldDisks.forEach((group, disk) -> stores.get(group - 1).swapDisk(disk));
        story.passMillis(100);
        mend.run();
        force(List.of(stores.get(1)));
        story.passMillis(3_000);
        stores.get(2).start();
        awaitArrivalIn(3);

        add(story.connect(SHARE), 10);
        story.passMillis(1_000);

        assertThat(count(watcher)).isEqualTo(110);
    }

    @Test
    void aGatewayFindsAShareThatHasLeftAGroupWhichHasLostAllTraceOfIt() {
        saveDisksOf(3);
        moveTo(3);
        var sealed = Wiretap.keep(story.cluster, (to, message) -> isSealedPiece(message));
        var unused = writer.hawser().adminAsync("move", Json.write(Order.forMove(SHARE, 4)));
        story.cluster.await(() -> !sealed.isEmpty(), Micros.ofSeconds(5), () -> "it is sealed");
        story.passMillis(20);
        stores.get(3).kill();
        loseAndForce(List.of(stores.get(2)));
        SimulatedClient client = story.cluster.newClient(0);
        var opening = client.open(List.of(SHARE));
        story.passMillis(1_000);

        stores.get(3).start();
        awaitArrivalIn(4);

        story.await(opening);
        assertThat(count(client)).isEqualTo(100);
    }

    @Test
    void aTargetConfirmsNothingBeforeTheFirstPieceOfAShareThatWasSetAside() {
        assertThat(countAfterAnAddThatComesBeforeTheFirstPiece(() -> {})).isEqualTo(110);
    }

    @Test
    void norDoesOneWhoseCopyOfTheDirectoryLacksTheShare() {
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.server() != stores.get(2).id() || to.kind() != Mailbox.Kind.SERVER);

        assertThat(countAfterAnAddThatComesBeforeTheFirstPiece(mend)).isEqualTo(110);
    }

    /** The second of two new shares lies in group 2, which is forced as that share begins to move to group 3. */
    private long countAfterAnAddThatComesBeforeTheFirstPiece(Runnable afterTheAdd) {
        String name = "fresh1";
        SimulatedServer source = stores.get(1);
        story.await(writer.hawser().createAsync(List.of("fresh0", name)));
        writer.process().kill();
        SimulatedClient client = story.connect(name);
        var boxes = client.share(name).counter("boxes");
        story.await(client.hawser().runAsync(tx -> boxes.add(tx, 100)));
        Runnable mendPieces = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        story.await(story.cluster.newClient(0).hawser().adminAsync("move", Json.write(Order.forMove(name, 3))));
        saveDisksOf(2);
        Runnable mendFeeds = Wiretap.lose(story.cluster, (to, message) -> to.kind() == Mailbox.Kind.HUB);
        source.kill();
        source.start();
        story.passMillis(3_000);
        oldDisks.values().forEach(source::swapDisk);
        story.passMillis(100);
        mendFeeds.run();
        force(List.of(source));
        story.passMillis(5_000);

        var confirmations = Wiretap.keep(
                story.cluster,
                (to, message) -> message instanceof ToLane.Voted voted && voted.vote() instanceof Vote.Committed);
        var adding = client.hawser().runAsync(tx -> boxes.add(tx, 10));
        story.passMillis(2_000);
        assertThat(confirmations).as("confirmations before the first piece").isEmpty();
        afterTheAdd.run();
        mendPieces.run();

        assertThat(story.await(adding)).isInstanceOf(Outcome.Committed.class);
        return boxes.get(client.hawser().snapshot());
    }

    /** The directory does not hear that the move has ended. */
    private void loseTargetAsTheShareArrives() {
        var sealed = Wiretap.keep(story.cluster, (to, message) -> isSealedPiece(message));
        var unused = writer.hawser().adminAsync("move", Json.write(Order.forMove(SHARE, 3)));
        story.cluster.await(() -> !sealed.isEmpty(), Micros.ofSeconds(5), () -> "it is sealed");
        story.passMillis(20);
        stores.get(2).kill();
    }

    private Runnable loseSealedPieces() {
        return Wiretap.lose(story.cluster, (to, message) -> isSealedPiece(message));
    }

    private static boolean isSealedPiece(Message message) {
        return message instanceof ToGroup.Piece piece && piece.piece().sealed();
    }

    private Optional<SimulatedClient> openForAWhile() {
        SimulatedClient client = story.cluster.newClient(0);
        var opening = client.hawser().openAsync(List.of(SHARE));
        story.passMillis(3_000);
        client.process().kill();
        return opening.isDone() && !opening.isCompletedExceptionally()
                ? Optional.of(story.connect(SHARE))
                : Optional.empty();
    }

    private void moveBox(SimulatedClient client, String slot) {
        var slots = client.share(SHARE).map("slots", String.class);
        assertThat(story.await(client.hawser().runAsync(tx -> {
                    slotsOfTheBox(client, tx).forEach(from -> slots.delete(tx, from));
                    slots.put(tx, slot, "box");
                })))
                .isInstanceOf(Outcome.Committed.class);
    }

    private static List<String> slotsOfTheBox(SimulatedClient client, ReadContext context) {
        var slots = client.share(SHARE).map("slots", String.class);
        return Stream.of("A-1", "A-2", "A-3")
                .filter(slot -> slots.containsKey(context, slot))
                .toList();
    }

    private List<String> problems(SimulatedClient client) {
        return Json.read(story.await(client.hawser().adminAsync("status", "{}")), ClusterStatus.class)
                .problems();
    }

    private static long count(SimulatedClient client) {
        return client.share(SHARE).counter("boxes").get(client.hawser().snapshot());
    }

    private void saveDisksOf(int... groups) {
        story.passMillis(200);
        for (int group : groups) {
            oldDisks.put(group, stores.get(group - 1).disk().copy());
        }
    }

    /** Also checks that the share takes commits again, and can move on. */
    private long countAfterTheLoss() {
        loseAndForce(stores);
        story.cluster.awaitReady();

        SimulatedClient restarted = story.connect(SHARE);
        add(restarted, 1);
        moveTo(1);
        return count(restarted) - 1;
    }

    private void loseAndForce(List<SimulatedServer> running) {
        writer.process().kill();
        oldDisks.forEach((group, disk) -> stores.get(group - 1).swapDisk(disk));
        force(running);
        restartGateway();
    }

    /** It then has no copies of its own. */
    private void restartGateway() {
        story.gateway().kill();
        story.gateway().start();
        story.passMillis(3_000);
    }

    private void force(List<SimulatedServer> running) {
        running.forEach(SimulatedServer::start);
        story.passMillis(3_000);
        Integer group = running.size() == 1 ? stores.indexOf(running.get(0)) + 1 : null;
        var forcing = story.cluster.newClient(0).hawser().adminAsync("force-rejoin", Json.write(Order.forGroup(group)));
        // It is refused if the groups have gone on by themselves.
        story.cluster.await(forcing::isDone, Micros.ofSeconds(15), () -> "the force is answered");
    }

    private void add(SimulatedClient client, int boxes) {
        assertThat(story.await(client.hawser()
                        .runAsync(tx -> client.share(SHARE).counter("boxes").add(tx, boxes))))
                .isInstanceOf(Outcome.Committed.class);
    }

    private void moveTo(int group) {
        order(group);
        awaitArrivalIn(group);
    }

    private void awaitArrivalIn(int group) {
        story.cluster.await(
                () -> Objects.requireNonNull(story.gateway().catalog().share(SHARE))
                                .group()
                        == group,
                Micros.ofSeconds(15),
                () -> "it has moved: " + story.gateway().catalog().share(SHARE));
    }

    private void order(int group) {
        story.await(story.cluster.newClient(0).hawser().adminAsync("move", Json.write(Order.forMove(SHARE, group))));
        story.passMillis(1_500);
    }
}
