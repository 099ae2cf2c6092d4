package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.lane.Bookmarks;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Forgery;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes are rolled back, which no store notices. Whoever has seen a lost commit stops its group, and builds nothing on it. */
class LostHistoryTest {
    private static final List<String> YARD = List.of("yard");

    private final Dice dice = new Dice(1);
    private SimulatedCluster cluster = start(Shape.plain(3, 3, 2));

    @Test
    void aGatewayThatRunsOnStopsTheGroup() {
        SimulatedClient old = connectWithABox();
        rollBackStores(() -> {
            for (int i = 0; i < 500; i++) {
                move(old, "B-" + i);
            }
            old.process().kill();
        });

        assertStaysStopped(1, "gateway 4");
    }

    /** The lost commit lies so close to the last that survives that no time could tell it from a pledge. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aProcessThatRunsOnStopsTheGroupThoughEveryServerWasRolledBack(int commits) {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> IntStream.range(0, commits).forEach(i -> move(old, "B-" + i)));

        assertThat(move(old, "A-3")).isNotInstanceOf(Outcome.Committed.class);
        assertThat(entries(old)).containsOnlyKeys("B-" + (commits - 1));
        old.process().kill();
        assertStaysStopped(1, "a client of gateway 4");
    }

    @Test
    void aProcessThatReturnsLateStopsTheGroupAndCommitsNothing() {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
        });
        SimulatedClient planner = connect();
        for (int i = 0; i < 300; i++) {
            move(planner, "C-" + i);
        }
        passSeconds(10);

        old.process().resume();

        assertThat(move(old, "A-3")).isNotInstanceOf(Outcome.Committed.class);
        assertThat(entries(old)).containsOnlyKeys("A-2");
        assertThat(move(planner, "A-4")).isNotInstanceOf(Outcome.Committed.class);
        assertThat(entries(planner)).containsOnlyKeys("C-299");
        assertStaysStopped(1, "a client of gateway 4");
    }

    /** Each loss of power comes a little later after the question, so one falls between the verdict and its flush. */
    @Test
    void theProofOutlastsALossOfPowerWhileTheGroupStops() {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
        });
        List<Runnable> questions = Wiretap.keep(
                cluster,
                (to, message) ->
                        message instanceof ToGroup.Judge judge && judge.asked().group() == 1);
        old.process().resume();
        for (int millis = 0; millis < 12; millis++) {
            questions.clear();
            cluster.timeline().runUntil(() -> !questions.isEmpty(), Micros.ofSeconds(5));
            cluster.timeline().runFor(Micros.ofMillis(millis));
            restartAll();
        }
        passSeconds(10);

        old.process().kill();
        assertStaysStopped(1, "");
    }

    @Test
    void aProcessThatIsHoursAheadOfItsClusterStopsTheGroup() {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> {
            cluster.jumpClock(cluster.stores().get(0).process(), Micros.ofSeconds(7_200));
            passSeconds(10);
            move(old, "A-2");
        });

        assertThat(move(old, "A-3")).isNotInstanceOf(Outcome.Committed.class);
        assertStaysStopped(1, "a client of gateway 4");
    }

    @Test
    void aProcessThatHasSeenALostShareStopsTheDirectory() {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> await(old.open(List.of("gate"))));

        old.process().kill();
        assertStaysStopped(0, "a client of gateway 4");
    }

    /** This is the edge of the fault model. */
    @Test
    void aProcessThatSawNothingOfTheLossCarriesOn() {
        SimulatedClient other = connectWithABox();
        SimulatedClient away = connect();
        Runnable mend = cluster.network().partition(away.name()::equals, SimulatedServer::isServer);
        passSeconds(12);
        rollBackAll(() -> {
            move(other, "A-2");
            other.process().kill();
        });

        mend.run();
        passSeconds(10);

        assertThat(move(away, "A-3")).isInstanceOf(Outcome.Committed.class);
        assertThat(entries(away)).containsOnlyKeys("A-3");
    }

    private enum Forged {
        FURTHER,
        OF_ANOTHER_ERA,
        OF_ANOTHER_GROUP,
        OF_ANOTHER_CLUSTER_WITH_THE_SAME_SECRET,
        OF_THE_DIRECTORY
    }

    @ParameterizedTest
    @EnumSource
    void aForgedBookmarkEndsOnlyItsOwnSession(Forged kind) {
        SimulatedClient honest = connectWithABox();
        Forgery forgery = await(cluster.newClient(0).prepareForgery(YARD));
        passSeconds(1);
        SignedBookmark told = forgery.bookmarkIn(1);
        var further = new Bookmark(1, told.era(), told.index() + 1_000_000);
        Catalog catalog = cluster.gateways().get(0).catalog();
        SignedBookmark forged = switch (kind) {
            case FURTHER -> new SignedBookmark(further, told.signature());
            case OF_ANOTHER_ERA -> new SignedBookmark(new Bookmark(1, 7, further.index()), told.signature());
            case OF_ANOTHER_GROUP -> new SignedBookmark(new Bookmark(2, told.era(), told.index()), told.signature());
            case OF_ANOTHER_CLUSTER_WITH_THE_SAME_SECRET ->
                Objects.requireNonNull(catalog.secret()).sign(catalog.cluster() + 1, further);
            case OF_THE_DIRECTORY -> new SignedBookmark(new Bookmark(0, told.era(), told.index()), told.signature());
        };

        Forgery next = await(cluster.newClient(0).greetWith(forged));
        passSeconds(3);

        assertThat(next.dismissal()).isEqualTo(Bookmarks.FORGED);
        assertThat(move(honest, "A-2")).isInstanceOf(Outcome.Committed.class);
        assertThat(cluster.status().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aColdStartDisturbsNoProcess(boolean withTheGateways) {
        SimulatedClient process = connectWithABox();
        for (int round = 0; round < 3; round++) {
            List<SimulatedServer> servers = withTheGateways ? cluster.servers() : cluster.stores();
            servers.forEach(SimulatedServer::cutPower);
            passSeconds(1);
            servers.forEach(SimulatedServer::start);
            cluster.awaitReady();
            passSeconds(5);

            assertThat(move(process, "B-" + round)).isInstanceOf(Outcome.Committed.class);
        }
    }

    /** The share's new group knows nothing of the loss, and the group that does is out of reach. */
    @Test
    void aProcessBuildsNothingOnWhatWasLostOfAShareThatHasMovedSince() {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
        });
        moveYardToTheOtherGroup(cluster.stores().get(1));
        cluster.silenceGroup(1);

        old.process().resume();

        assertBuildsOnlyOnWhatSurvived(old);
    }

    @Test
    void aShareThatHasMovedSinceStopsWithItsFormerGroup() {
        SimulatedClient old = connectWithABox();
        rollBackAll(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
        });
        moveYardToTheOtherGroup(cluster.stores().get(1));
        SimulatedClient planner = connect();

        old.process().resume();
        passSeconds(15);

        assertThat(entries(old)).containsOnlyKeys("A-2");
        assertThat(move(planner, "A-4")).isNotInstanceOf(Outcome.Committed.class);
        old.process().kill();
        assertStaysStopped(1, "a client of gateway 4");
        assertThat(move(planner, "A-5")).isNotInstanceOf(Outcome.Committed.class);
        var opened = cluster.newClient(0).open(YARD);
        passSeconds(60);
        assertThat(opened).isCompletedExceptionally();
    }

    @Test
    void aGatewayServesNothingThatWasLostOfAShareThatHasMovedSince() {
        SimulatedClient old = connectWithABox();
        SimulatedServer gateway = cluster.gateways().get(0);
        rollBackStores(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
            gateway.process().pause(Micros.ofSeconds(600));
        });
        moveYardToTheOtherGroup(cluster.stores().get(1));
        cluster.silenceGroup(1);

        gateway.process().resume();
        old.process().resume();

        assertBuildsOnlyOnWhatSurvived(old);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDownloadDoesNotGoOnFromWhatWasLost(boolean hasMovedSince) {
        SimulatedClient office = connectWithABox();
        SharedMap<Integer, String> photos = office.share("yard").map("zz-photos", Integer.class, String.class);
        await(office.hawser()
                .runAsync(tx -> IntStream.range(0, 300).forEach(i -> photos.put(tx, i, "x".repeat(1_000)))));
        SimulatedClient cab = cluster.connect(List.of());
        cluster.links().throttle(cab.name(), 32_000);
        rollBackAll(() -> {
            move(office, "A-2");
            office.process().kill();
            var unused = cab.open(YARD);
            passSeconds(5);
            cab.process().pause(Micros.ofSeconds(600));
        });
        if (hasMovedSince) {
            moveYardToTheOtherGroup(cluster.stores().get(1));
            cluster.silenceGroup(1);
            passSeconds(3);
        }

        cab.process().resume();
        passSeconds(15);

        if (hasMovedSince) {
            await(cab.open(YARD));
            assertThat(entries(cab)).containsOnlyKeys("A-1");
        } else {
            assertStaysStopped(1, "a client of gateway 4");
        }
    }

    private void assertBuildsOnlyOnWhatSurvived(SimulatedClient old) {
        move(old, "A-3");
        passSeconds(5);
        move(old, "A-4");
        Map<String, String> truth = entries(connect());
        assertThat(truth).hasSize(1);
        if (old.hawser().state() != ConnectionState.CLOSED) {
            assertThat(entries(old)).isEqualTo(truth);
        }
    }

    private void moveYardToTheOtherGroup(SimulatedServer via) {
        admin(via, "move", Json.read("{\"share\": \"yard\", \"group\": 2}", Order.class));
        passSeconds(3);
        assertThat(via.catalog().share("yard")).returns(2, ShareEntry::group);
    }

    /** The gateway has seen an election that the process has missed, and no leader is left to say that nothing was lost. */
    @Test
    void aBookmarkThatCannotBeJudgedHoldsUpNoShareOfAnotherGroup() {
        connectWithABox();
        SimulatedClient process = cluster.connect(List.of("yard", "gate"));
        process.process().pause(Micros.ofSeconds(600));
        cluster.stores().forEach(SimulatedServer::cutPower);
        cluster.stores().forEach(SimulatedServer::start);
        passSeconds(15);
        cluster.silenceGroup(1);
        process.process().resume();
        passSeconds(5);

        SharedMap<String, String> trucks = process.share("gate").map("trucks", String.class);
        for (int i = 0; i < 20; i++) {
            String truck = "T-" + i;
            assertThat(await(process.hawser().runAsync(tx -> trucks.put(tx, truck, "in"))))
                    .isInstanceOf(Outcome.Committed.class);
            passSeconds(1);
            assertThat(process.hawser().snapshot().age()).hasSeconds(0);
        }
    }

    /** The gateway's machine has slept, so its clock is hours behind, and it has yet to hear of that. */
    @Test
    void aGatewayWhoseClockIsBehindClosesNoProcess() {
        SimulatedServer sleeper = cluster.gateways().get(0);
        SimulatedServer other = cluster.addServer(false, true);
        other.start();
        cluster.awaitReady();
        SimulatedClient process = cluster.connect(cluster.newClient(0, List.of(other, sleeper)), YARD);
        await(process.hawser().runAsync(tx -> slots(process).put(tx, "A-1", "MSKU1")));
        passSeconds(1);
        Runnable meet = cluster.network()
                .partition(
                        sleeper.host()::equals, host -> SimulatedServer.isServer(host) && !host.equals(sleeper.host()));
        sleeper.process().suspend(Micros.ofSeconds(600));
        cluster.jumpClock(cluster.stores().get(0).process(), Micros.ofSeconds(7_200));
        passSeconds(5);
        move(process, "A-2");

        other.cutPower();
        passSeconds(2);
        sleeper.process().resume();
        passSeconds(2);
        meet.run();
        passSeconds(5);

        assertThat(move(process, "A-3")).isInstanceOf(Outcome.Committed.class);
    }

    /** One group ignores its part of the attempt, while the other has prepared its own. */
    @Test
    void anAttemptWithAMadeUpBookmarkHoldsUpNobodysView() {
        connectWithABox();
        SimulatedClient bystander = cluster.connect(List.of("gate"));
        SharedMap<String, String> trucks = bystander.share("gate").map("trucks", String.class);
        Forgery forgery = await(cluster.newClient(0).prepareForgery(List.of("yard", "gate")));
        TransactionId id = bystander.hawser().newTransactionId();
        passSeconds(1);

        forgery.claim(new SignedBookmark(new Bookmark(1, 7, Long.MAX_VALUE), 0));
        var unused = forgery.submit(id, "count");
        cluster.timeline().runFor(Micros.ofMillis(10));

        long startMicros = cluster.timeline().nowMicros();
        await(bystander.hawser().runAsync(tx -> trucks.put(tx, "T-1", "in")));
        assertThat(cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofMillis(100));
    }

    /** The gateway runs on, and is heard only after the elections. What it has saved as a witness never arrives. */
    private void rollBackStores(Runnable work) {
        Wiretap.lose(cluster, (to, message) -> message instanceof ToGroup.AskKept);
        putBack(cluster.stores(), work);
        List<String> stores =
                cluster.stores().stream().map(SimulatedServer::host).toList();
        Runnable reconnect = cluster.network().partition(stores::contains, host -> !stores.contains(host));
        cluster.stores().forEach(SimulatedServer::start);
        passSeconds(3);
        reconnect.run();
        passSeconds(5);
    }

    private void rollBackAll(Runnable work) {
        putBack(cluster.servers(), work);
        cluster.servers().forEach(SimulatedServer::start);
        passSeconds(8);
    }

    private static void putBack(List<SimulatedServer> servers, Runnable work) {
        List<SimulatedDisk> copies =
                servers.stream().map(server -> server.disk().copy()).toList();
        work.run();
        for (int i = 0; i < copies.size(); i++) {
            servers.get(i).swapDisk(copies.get(i));
        }
    }

    private void restartAll() {
        cluster.servers().forEach(SimulatedServer::cutPower);
        cluster.servers().forEach(SimulatedServer::start);
    }

    private void assertStaysStopped(int group, String witness) {
        String stopped = "group " + group + " stays stopped";
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.startsWith(stopped) && problem.contains(witness));
        restartAll();
        passSeconds(10);
        assertThat(cluster.status().groups().get(group).leader()).isZero();
        assertThat(cluster.status().problems()).anyMatch(problem -> problem.startsWith(stopped));
    }

    private String admin(SimulatedServer via, String command, Order order) {
        var result = new CompletableFuture<String>();
        via.catalog()
                .admin(
                        command,
                        Json.write(order),
                        cluster.newClient(0).loop(),
                        Answer.of(result::complete, problem -> result.complete(problem.text())));
        return await(result);
    }

    private SimulatedCluster start(Shape shape) {
        var started = new SimulatedCluster(shape, dice.fork(), new Timeline(null));
        started.awaitReady();
        return started;
    }

    private SimulatedClient connect() {
        return cluster.connect(YARD);
    }

    private SimulatedClient connectWithABox() {
        SimulatedClient process = connect();
        await(process.hawser().runAsync(tx -> slots(process).put(tx, "A-1", "MSKU1")));
        passSeconds(1);
        return process;
    }

    private Outcome<?> move(SimulatedClient process, String to) {
        return await(startMoving(process, to));
    }

    private static CompletableFuture<? extends Outcome<?>> startMoving(SimulatedClient process, String to) {
        SharedMap<String, String> slots = slots(process);
        return process.hawser().runAsync(tx -> slots.moveTo(tx, slots.keys(tx).get(0), slots, to));
    }

    private Map<String, String> entries(SimulatedClient process) {
        passSeconds(1);
        return slots(process).entries(process.hawser().snapshot());
    }

    private static SharedMap<String, String> slots(SimulatedClient process) {
        return process.share("yard").map("slots", String.class);
    }

    private void passSeconds(int seconds) {
        cluster.timeline().runFor(Micros.ofSeconds(seconds));
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Micros.ofSeconds(30), "the story goes on");
    }
}
