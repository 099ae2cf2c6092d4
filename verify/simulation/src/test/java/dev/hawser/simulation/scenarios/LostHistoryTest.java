package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.ShareEntry;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Putting all disks back loses commits. Nothing that is lost may be shown, or built upon, afterwards. */
class LostHistoryTest {
    private static final List<String> YARD = List.of("yard");

    private Dice dice = new Dice(1);
    private SimulatedCluster cluster = start(Shape.plain(3, 3, 2));

    @Test
    void aGatewayThatRunsOnServesOnlyWhatSurvived() {
        SimulatedClient old = connectWithABox();
        lose(() -> {
            move(old, "A-2");
            for (int i = 0; i < 500; i++) {
                move(old, "B-" + i);
            }
        });

        SimulatedClient restarted = connect();

        assertThat(entries(restarted)).containsOnlyKeys("A-1");
        assertThat(move(restarted, "A-3")).isInstanceOf(Outcome.Committed.class);
        assertThat(entries(connect())).containsOnlyKeys("A-3");
    }

    @Test
    void aProcessThatRunsOnIsClosedAndCommitsNothingOnWhatWasLost() {
        SimulatedClient old = connectWithABox();
        List<Snapshot> watched = new ArrayList<>();
        old.hawser().watch(old.loop(), (snapshot, changes) -> watched.add(snapshot));
        lose(() -> move(old, "A-2"));

        assertThat(move(old, "A-3")).isNotInstanceOf(Outcome.Committed.class);
        assertThat(watched.get(watched.size() - 1).unavailableShares()).containsExactly("yard");

        assertIsClosedAndShowsNothing(old);
        assertThat(entries(connect())).containsOnlyKeys("A-1");
    }

    @Test
    void aProcessThatReturnsLateToRestartedGatewaysIsClosed() {
        SimulatedClient old = connectWithABox();
        lose(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
            cluster.gateways().forEach(SimulatedServer::cutPower);
        });
        cluster.gateways().forEach(SimulatedServer::start);
        SimulatedClient planner = connect();
        for (int i = 0; i < 300; i++) {
            move(planner, "C-" + i);
        }
        passSeconds(10);

        old.process().resume();

        assertThat(move(old, "A-3")).isNotInstanceOf(Outcome.Committed.class);
        assertIsClosedAndShowsNothing(old);
        assertThat(entries(planner)).containsOnlyKeys("C-299");
    }

    @Test
    void aProcessThatIsHoursAheadOfItsClusterIsClosed() {
        SimulatedClient old = connectWithABox();
        lose(() -> {
            cluster.jumpClock(cluster.stores().get(0).process(), Micros.ofSeconds(7_200));
            passSeconds(10);
            move(old, "A-2");
            cluster.gateways().get(0).swapDisk(new SimulatedDisk(dice.fork()));
        });
        cluster.gateways().forEach(SimulatedServer::start);
        passSeconds(5);

        assertIsClosedAndShowsNothing(old);
    }

    /** The lost commit lies so close to the last that survives that no time could tell it from a pledge. */
    @Test
    void theLossOfASingleMomentIsNoticed() {
        SimulatedClient old = connectWithABox();
        List<SimulatedDisk> copies = copyDisks();
        move(old, "A-2");
        putBack(copies);

        assertThat(move(old, "A-3")).isNotInstanceOf(Outcome.Committed.class);
        assertThat(entries(connect())).containsOnlyKeys("A-1");
    }

    @Test
    void aProcessThatSawNothingOfTheLossCarriesOn() {
        SimulatedClient other = connectWithABox();
        SimulatedClient away = connect();
        Runnable mend = cluster.network().partition(away.name()::equals, SimulatedServer::isServer);
        passSeconds(12);
        lose(() -> move(other, "A-2"));

        mend.run();
        passSeconds(10);

        assertThat(move(away, "A-3")).isInstanceOf(Outcome.Committed.class);
        assertThat(entries(away)).containsOnlyKeys("A-3");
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
        lose(() -> {
            move(old, "A-2");
            old.process().pause(Micros.ofSeconds(600));
        });
        moveYardToTheOtherGroup(cluster.stores().get(1));
        cluster.silenceGroup(1);

        old.process().resume();

        assertBuildsOnlyOnWhatSurvived(old);
    }

    @Test
    void aGatewayServesNothingThatWasLostOfAShareThatHasMovedSince() {
        SimulatedClient old = connectWithABox();
        SimulatedServer gateway = cluster.gateways().get(0);
        lose(() -> {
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
        lose(() -> {
            move(office, "A-2");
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

        if (cab.hawser().state() != ConnectionState.CLOSED) {
            await(cab.open(YARD));
            assertThat(entries(cab)).containsOnlyKeys("A-1");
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

        forgery.claim(new Bookmark(1, 7, Long.MAX_VALUE));
        var unused = forgery.submit(id, "count");
        cluster.timeline().runFor(Micros.ofMillis(10));

        long startMicros = cluster.timeline().nowMicros();
        await(bystander.hawser().runAsync(tx -> trucks.put(tx, "T-1", "in")));
        assertThat(cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofMillis(100));
    }

    /** Processes keep moving one box, at any moment of the loss and of the recovery. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aBoxIsNeverInTwoSlots(long seed) {
        dice = new Dice(seed);
        Shape shape = Shape.plain(3, 3, 2);
        cluster = start(dice.chance(0.5) ? shape : shape.withGatewaysOnStores());
        List<SimulatedClient> processes = List.of(connectWithABox(), connect(), connect());
        processes.forEach(process -> keepMoving(process, 0));
        cluster.timeline().runFor(dice.scaled(1_000, 500_000));

        lose(() -> {
            cluster.timeline().runFor(dice.scaled(100, 500_000));
            if (dice.chance(0.5)) {
                cluster.gateways().get(0).process().pause(dice.scaled(100_000, 10_000_000));
            }
            processes.get(0).process().pause(dice.scaled(100_000, 10_000_000));
        });
        SimulatedClient witness = connect();
        for (int second = 0; second < 12; second++) {
            passSeconds(1);
            assertThat(slots(witness).entries(witness.hawser().snapshot())).hasSize(1);
        }

        for (SimulatedClient process : processes) {
            if (process.hawser().state() != ConnectionState.CLOSED) {
                assertThat(slots(process).entries(process.hawser().snapshot())).hasSize(1);
                assertThat(process.hawser().snapshot().age()).hasSeconds(0);
            }
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("loss.seeds", 8));
    }

    private void keepMoving(SimulatedClient process, int count) {
        process.when(startMoving(process, process.name() + count), (outcome, failure) -> {
            if (process.hawser().state() != ConnectionState.CLOSED) {
                process.loop().schedule(20_000, () -> keepMoving(process, count + 1));
            }
        });
    }

    private void lose(Runnable work) {
        List<SimulatedDisk> copies = copyDisks();
        work.run();
        putBack(copies);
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

    private List<SimulatedDisk> copyDisks() {
        return cluster.stores().stream().map(store -> store.disk().copy()).toList();
    }

    private void putBack(List<SimulatedDisk> copies) {
        for (int i = 0; i < copies.size(); i++) {
            cluster.stores().get(i).swapDisk(copies.get(i));
        }
        // Other servers would notice the old disks and stop the groups. So they are heard only after the elections,
        // and their questions about what they have seen committed never arrive.
        Wiretap.lose(cluster, (to, message) -> message instanceof ToGroup.AskKept);
        List<String> stores =
                cluster.stores().stream().map(SimulatedServer::host).toList();
        Runnable reconnect = cluster.network().partition(stores::contains, host -> !stores.contains(host));
        cluster.stores().forEach(SimulatedServer::start);
        passSeconds(3);
        reconnect.run();
        passSeconds(5);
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

    private static void assertIsClosedAndShowsNothing(SimulatedClient process) {
        assertThat(process.hawser().state()).isEqualTo(ConnectionState.CLOSED);
        assertThat(process.hawser().snapshot().unavailableShares()).containsExactly("yard");
    }

    private void passSeconds(int seconds) {
        cluster.timeline().runFor(Micros.ofSeconds(seconds));
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Micros.ofSeconds(30), "the story goes on");
    }
}
