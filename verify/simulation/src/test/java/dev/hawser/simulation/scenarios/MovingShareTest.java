package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Plan;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The share {@code share0} moves from group 1 to group 2, which has {@code share1}. Group 3 has {@code share2}, and looks on. */
class MovingShareTest {
    private static final String MOVING = "share0";
    private static final int MOVING_ID = 1;
    private static final int SOURCE = 1;
    private static final int TARGET = 2;

    private final Scenario story = new Scenario(3, 5, 3);
    private final SimulatedClient operator = story.cluster.newClient(0);
    private final SimulatedClient sender = story.connect();
    private final SimulatedClient witness = story.connect();

    @Test
    void writersPauseBrieflyAndASubscriberIsSentEveryCommitAndNoCopy() {
        fill(story, sender, 2_000_000);
        Writers blind = new Writers(story, 3)
                .repeat("add", (writer, tx) -> writer.share(MOVING).counter("n").add(tx, 1));
        Writers wide = new Writers(story, 3)
                .repeat(
                        "wide",
                        (writer, tx) -> story.shares.forEach(
                                share -> writer.share(share).counter("n").add(tx, 1)));
        Writers hot = new Writers(story, 4).repeat("hot", (writer, tx) -> writer.rewrite(tx, MOVING, "hot"));
        Set<Section.Kind> kindsSent = new TreeSet<>();
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            for (Message message : Wiretap.unpack(fromProcess, bytes)) {
                if (message instanceof ToProcess.FramePart part && to.equals(witness.name())) {
                    kindsSent.add(part.section().kind());
                }
            }
        });
        List<Runnable> copies = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);

        for (int group : List.of(TARGET, 3, SOURCE)) {
            move(group);
        }
        List.of(blind, wide, hot).forEach(Writers::finish);
        story.passMillis(200);

        assertThat(List.of(blind, wide, hot))
                .allSatisfy(writers -> assertThat(writers.longestWaitMillis()).isLessThan(200));
        assertThat(kindsSent).containsExactly(Section.Kind.ENTRIES);
        assertThat(copies).isEmpty();
        assertThat(count(witness, "n")).isEqualTo(blind.commits() + wide.commits());
        assertThat(count(witness, "hot")).isEqualTo(hot.commits());
    }

    @Test
    void writersOfAHotKeyTakeAShortcutToItsNewLeader() {
        var near = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
        SimulatedServer apart = near.cluster.addServer(false, true);
        apart.start();
        near.cluster.awaitReady();
        Writers crowd =
                new Writers(near, 8, List.of(apart)).repeat("hot", (writer, tx) -> writer.rewrite(tx, MOVING, "hot"));
        near.passMillis(2_000);
        crowd.resetScore();
        near.passMillis(1_000);
        int before = crowd.commits();

        near.await(near.cluster.newClient(0).hawser().adminAsync("move", Json.write(Order.forMove(MOVING, TARGET))));
        near.passMillis(2_000);
        assertThat(crowd.longestWaitMillis()).isLessThan(200);
        crowd.resetScore();
        Set<String> submittedTo = new TreeSet<>();
        near.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            if (Wiretap.unpack(fromProcess, bytes).stream().anyMatch(ToGateway.Submit.class::isInstance)) {
                submittedTo.add(to);
            }
        });
        near.passMillis(1_000);

        assertThat(submittedTo).containsExactly(near.leaderOf("share1").host());
        assertThat(crowd.commits()).isGreaterThan(before * 9 / 10);
    }

    /** A small share takes two passes of one piece, and then the seal's feed and the gateway's question and answer follow. */
    static Stream<Arguments> stepsAndVictims() {
        return IntStream.rangeClosed(1, 7)
                .boxed()
                .flatMap(step -> Stream.of(MOVING, "share1", "everybody").map(victim -> Arguments.of(step, victim)));
    }

    @ParameterizedTest
    @MethodSource("stepsAndVictims")
    void itIsFinishedByWhoeverLeadsNext(int step, String victim) {
        List<ListId> lists = story.newLists(story.shares);
        story.append(sender, lists);
        List<SimulatedServer> victims =
                victim.equals("everybody") ? story.cluster.servers() : List.of(story.leaderOf(victim));
        var struck = story.atStep(
                step, MovingShareTest::isStepOfAMove, sending -> victims.forEach(SimulatedServer::cutPower));

        var ordered = order(TARGET);
        while (!struck.isDone() && story.cluster.timeline().nowMicros() < Micros.ofSeconds(20)) {
            story.startAppending(sender, story.newLists(story.shares));
            story.passMillis(5);
        }
        assertThat(struck).isDone();
        assertThat(ordered).isDone();
        if (victims.size() > 1) {
            victims.forEach(SimulatedServer::start);
            story.cluster.awaitReady();
            story.passMillis(2_000);
        }

        awaitMove(TARGET);
        story.append(story.connect(), lists);
        story.recoverAndJudge(sender, witness);
    }

    /** A share that is sealed serves nobody until it has arrived. */
    @Test
    void itGoesOnSoonAfterALongOutageOfItsSource() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        story.await(order(TARGET));
        story.passMillis(6_500);

        mend.run();
        long mendedAtMicros = story.cluster.timeline().nowMicros();
        awaitMove(TARGET);

        assertThat(story.cluster.timeline().nowMicros() - mendedAtMicros).isLessThan(Micros.ofMillis(1_500));
    }

    @Test
    void aGatewayThatHasLongAskedForACopyInVainHasItSoonAfterItCan() {
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        SimulatedClient reader = story.cluster.newClient(20, List.of(gateway));
        story.cluster.network().partition(reader.name()::equals, host -> !host.equals(gateway.host()));
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskCopy);
        var opened = reader.open(List.of(MOVING));
        story.passMillis(7_200);
        assertThat(opened).isNotDone();

        mend.run();

        story.cluster.await(opened, Micros.ofSeconds(1), "the share opens");
    }

    @Test
    void aCommitInDoubtKeepsTheShareWhereItIsButNotItsWritersWaiting() {
        SimulatedClient writer = story.connect(MOVING);
        Runnable mend = story.loseBallotsTo(MOVING);
        List<ListId> lists = story.newLists(List.of(MOVING, "share2"));
        Job inDoubt = story.startAppending(sender, lists);
        story.passMillis(50);
        story.await(order(TARGET));
        for (int i = 0; i < 40; i++) {
            // Until the commit is parked, it holds the view back whether or not the share is moving.
            Job job = story.startAppending(writer, story.newLists(List.of(MOVING)));
            story.cluster.await(
                    () -> job.fate() == Fate.COMMITTED,
                    i < 20 ? Micros.ofSeconds(3) : Micros.ofMillis(50),
                    job::toString);
            story.passMillis(130);
        }
        assertThat(status().movingShares())
                .containsExactly(new ClusterStatus.MovingShare(MOVING, SOURCE, TARGET, false));

        mend.run();
        awaitMove(TARGET);
        assertThat(story.await(inDoubt.resolveFrom(story.connect()))).isNotNull();
        assertThat(inDoubt.fate()).isEqualTo(Fate.COMMITTED);
        assertThat(lists).allMatch(list -> story.length(witness, list) == 1);
        story.recoverAndJudge(sender, witness);
    }

    @ParameterizedTest
    @ValueSource(strings = {MOVING, "share1", "share2"})
    void anAttemptThatIsSentAgainAfterTheMoveIsAppliedOnce(String otherShare) {
        List<ListId> lists =
                story.newLists(Stream.of(MOVING, otherShare).distinct().toList());
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        Job job = story.audit.start(sender, Plan.appending(lists), TransactionOptions.DEFAULT);
        move(TARGET);
        story.gateway().kill();
        assertThat(job.isInFlight()).isTrue();
        mend.run();
        story.gateway().start();

        assertThat(story.await(job.ended()).fate()).isEqualTo(Fate.COMMITTED);
        assertThat(lists).allMatch(list -> story.length(sender, list) == 1);
        story.recoverAndJudge(sender, witness);
    }

    @ParameterizedTest
    @ValueSource(ints = {SOURCE, 3})
    void aGatewayThatHasSleptThroughTwoMovesCatchesUp(int lastGroup) {
        SimulatedServer sleeper = story.gateway();
        SimulatedServer awake = story.cluster.addServer(false, true);
        awake.start();
        story.cluster.awaitReady();
        SimulatedClient writer = story.cluster.connect(story.cluster.newClient(0, List.of(awake)), story.shares);
        SimulatedClient console = story.cluster.newClient(0, List.of(awake));
        List<ListId> lists = story.newLists(story.shares);
        Runnable wake = Wiretap.lose(
                story.cluster, (to, message) -> to.server() == sleeper.id() && message instanceof ToHub.Feed);
        Runnable tell = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.server() != sleeper.id() || to.kind() != Mailbox.Kind.SERVER);

        for (int group : List.of(TARGET, lastGroup)) {
            story.await(console.hawser().adminAsync("move", Json.write(Order.forMove(MOVING, group))));
            story.passMillis(500);
            story.append(writer, lists);
        }
        wake.run();
        story.append(sender, lists);
        tell.run();

        assertThat(lists).allMatch(list -> story.length(sender, list) == 3);
        story.recoverAndJudge(sender, witness, writer);
    }

    @Test
    void aMoveToAGroupThatIsLostCanBeCalledOff() {
        SimulatedClient writer = story.connect(MOVING);
        List<ListId> lists = story.newLists(List.of(MOVING));
        story.append(writer, lists);
        Runnable mend =
                Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece ask && ask.sealing());
        story.await(order(TARGET));
        story.passMillis(500);
        Runnable bringBack = story.cluster.silenceGroup(TARGET);
        story.passMillis(1_000);
        story.append(writer, lists);

        move(SOURCE);
        mend.run();
        bringBack.run();
        story.passMillis(3_000);
        move(TARGET);
        story.append(writer, lists);
        story.recoverAndJudge(sender, witness, writer);
    }

    @Test
    void aSourceThatIsLostRightAfterTheSealHoldsUpNoOtherShare() {
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) ->
                        message instanceof ToGroup.Piece piece && piece.piece().sealed());
        Runnable mendMissed = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Missed);
        story.await(order(TARGET));
        story.passMillis(500);
        Runnable bringBack = story.cluster.silenceGroup(SOURCE);
        story.passMillis(3_000);

        assertThat(sender.hawser().snapshot().unavailableShares()).containsExactly(MOVING);
        story.append(sender, story.newLists(List.of("share1", "share2")));

        List.of(mend, mendMissed, bringBack).forEach(Runnable::run);
        awaitMove(TARGET);
        story.recoverAndJudge(sender, witness);
    }

    @Test
    void aGatewayThatHasMissedTheSealOfAGroupThatIsNowLostGoesByTheDirectory() {
        SimulatedClient writer = story.connect(MOVING);
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) ->
                        message instanceof ToHub.Feed feed && !feed.seals().isEmpty());
        move(TARGET);
        Runnable bringBack = story.cluster.silenceGroup(SOURCE);
        story.passMillis(1_000);

        story.append(writer, story.newLists(List.of(MOVING)));

        mend.run();
        bringBack.run();
        story.recoverAndJudge(sender, witness, writer);
    }

    @Test
    void theSourceFreesTheShare() {
        fill(story, sender, 1_000_000);
        long before = dataBytes();
        move(TARGET);
        story.passMillis(1_500);

        // A share that has been loaded has smaller gaps in its pages than one that has been written.
        assertThat(dataBytes()).isBetween(before * 95 / 100, before * 105 / 100);
    }

    private static boolean isStepOfAMove(Message message) {
        return message instanceof ToGroup.AskPiece
                || message instanceof ToGroup.Piece
                || (message instanceof ToHub.Feed feed && !feed.seals().isEmpty())
                || (message instanceof ToGroup.AskCopy ask && (ask.extent() == ToGroup.AskCopy.Extent.SINCE_ARRIVAL))
                || message instanceof ToHub.Missed;
    }

    private static void fill(Scenario story, SimulatedClient client, int bytes) {
        SharedMap<String, String> map = client.share(MOVING).map("filling", String.class, String.class);
        story.await(client.hawser().runAsync(tx -> {
            for (int i = 0; i < bytes / 1_000; i++) {
                map.put(tx, "key" + i, "x".repeat(1_000));
            }
        }));
        story.passMillis(1_500);
    }

    private static long count(SimulatedClient client, String counter) {
        return client.share(MOVING).counter(counter).get(client.hawser().snapshot());
    }

    private long dataBytes() {
        return status().servers().stream()
                .mapToLong(ClusterStatus.ServerStatus::dataBytes)
                .sum();
    }

    private CompletableFuture<String> order(int group) {
        return operator.hawser().adminAsync("move", Json.write(Order.forMove(MOVING, group)));
    }

    private void move(int group) {
        story.await(order(group));
        awaitMove(group);
    }

    private void awaitMove(int group) {
        Catalog catalog = story.gateway().catalog();
        story.cluster.await(
                () -> {
                    ShareEntry share = catalog.share(MOVING_ID);
                    return share != null && share.group() == group && !share.isMoving();
                },
                Stage.RECOVERY_MICROS,
                () -> catalog.share(MOVING_ID) + " comes to rest in group " + group);
    }

    private ClusterStatus status() {
        return Json.read(story.await(operator.hawser().adminAsync("status", "{}")), ClusterStatus.class);
    }
}
