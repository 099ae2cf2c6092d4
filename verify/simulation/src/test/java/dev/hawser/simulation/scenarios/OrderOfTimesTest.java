package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A call that begins after another has returned gets the later time. Each of three stores has one group to itself, and two processes each
 * use only one store's gateway and group. The first store's clock leaps ahead.
 */
class OrderOfTimesTest {
    private final Scenario story = new Scenario(Shape.plain(1, 3, 3).withGatewaysOnStores());
    private final SimulatedServer ahead = story.leaderOf("share2");
    private final SimulatedServer behind = story.leaderOf("share1");
    private final SimulatedServer third = story.leaderOf("share0");
    private final SimulatedClient first = connect(ahead, "share2");
    private final SimulatedClient second = connect(behind, "share1");

    @Test
    void thoughTheirServersCannotHearEachOther() {
        story.cluster.network().partition(ahead.host()::equals, behind.host()::equals);

        for (int round = 0; round < 20; round++) {
            long earlier = commitAfterALeap();
            assertThat(commit(second, "share1")).isGreaterThan(earlier);
        }
    }

    @Test
    void thoughTheOnlyStoreThatBothReachHasLostPowerInBetween() {
        story.cluster.network().partition(ahead.host()::equals, behind.host()::equals);
        long earlier = commitAfterALeap();

        ahead.cutPower();
        third.cutPower();
        behind.cutPower();
        third.start();
        behind.start();
        story.passMillis(2_000);

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thoughTheOnlyStoreThatBothReachHasLostItsDiskInBetween(boolean hasAnOldOne) {
        SimulatedDisk other = hasAnOldOne ? third.disk().copy() : new SimulatedDisk(new Dice(1));
        story.passMillis(3_000);
        story.cluster.network().partition(ahead.host()::equals, behind.host()::equals);
        long earlier = commitAfterALeap();

        third.swapDisk(other);
        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(500));
        third.start();

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
    }

    @Test
    void thoughNewStoresHaveMadeAMajorityOfThoseThatWereNotTold() {
        SimulatedClient beside = connect(third, "share0");
        story.cluster.network().partition(third.host()::equals, Set.of(ahead.host(), behind.host())::contains);
        long earlier = commitAfterALeap();

        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(800));
        story.cluster.meshes().makeLate(behind.id(), Micros.ofMillis(800));
        story.cluster.addServer(true, false).start();
        story.cluster.addServer(true, false).start();
        story.cluster.await(() -> third.catalog().stores().size() == 5, Micros.ofMillis(700), () -> "they have joined");

        assertThat(commit(beside, "share0")).isGreaterThan(earlier);
    }

    /** The clocks agree here. The first store answers the others promptly, but goes on without them, as it does while a cut heals. */
    @Test
    void thoughOnlyTheFirstGatewayLacksAMajorityAndTheSecondShareIsHot() {
        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(50));
        loseAnswersTo(ahead);
        heatSecondShare();

        for (int round = 0; round < 20; round++) {
            long earlier = commit(first, "share2");
            assertThat(commit(second, "share1")).isGreaterThan(earlier);
        }
    }

    @Test
    void andNeitherWaitsForAGroupThatIsLost() {
        third.cutPower();
        long startMicros = story.cluster.timeline().nowMicros();

        long earlier = commit(first, "share2");

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
        assertThat(story.cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofMillis(20));
    }

    @Test
    void aRollingRestartLeavesEveryRoundItsMajority() {
        story.passMillis(900);
        third.kill();
        third.start();
        story.cluster.await(third::isReady, Micros.ofSeconds(5), () -> "it is ready");
        behind.kill();
        long startMicros = story.cluster.timeline().nowMicros();

        commit(first, "share2");

        assertThat(story.cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofMillis(20));
    }

    @Test
    void aStoreThatCannotSaveItsTimeSaysSoUntilItCanAgain() {
        SimulatedServer spare = story.cluster.addServer(true, false);
        spare.start();
        story.cluster.awaitReady();

        spare.disk().setAilment(SimulatedDisk.Ailment.FAILING_SYNC);
        story.passMillis(1_500);
        assertThat(spare.isReady()).isFalse();
        assertThat(story.await(spare.report()).diskFailure()).isNotNull();

        spare.disk().setAilment(SimulatedDisk.Ailment.NONE);
        story.passMillis(1_500);
        assertThat(spare.isReady()).isTrue();
    }

    @Test
    void aGroupThatOutlivesMostStoresWaitsForThemOnlyOnce() {
        third.cutPower();
        behind.cutPower();
        long startMicros = story.cluster.timeline().nowMicros();

        commit(first, "share2");
        long firstMicros = story.cluster.timeline().nowMicros();
        for (int call = 1; call < 20; call++) {
            commit(first, "share2");
        }

        assertThat(firstMicros - startMicros).isLessThan(Micros.ofMillis(1_600));
        assertThat(story.cluster.timeline().nowMicros() - firstMicros).isLessThan(Micros.ofMillis(200));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/views-against-real-time.md", withExceptions = AssertionError.class)
    void thoughNoMessageCanPassBetweenTheirSides() {
        story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);

        long earlier = commitAfterALeap();

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/views-against-real-time.md", withExceptions = AssertionError.class)
    void thoughOfTheTwoStoresThatWereToldOneIsCutOffAndOneHasLostItsDisk() {
        story.cluster.network().partition(ahead.host()::equals, behind.host()::equals);
        Runnable mend = story.cluster.network().partition(third.host()::equals, behind.host()::equals);
        long earlier = commitAfterALeap();

        story.cluster.network().partition(ahead.host()::equals, third.host()::equals);
        third.swapDisk(new SimulatedDisk(new Dice(1)));
        mend.run();
        third.start();

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
    }

    /** The times are in the wrong order, as above. A short cut ends before the console sets a share aside. */
    @ParameterizedTest
    @CsvSource({"0, false", "5000, false", "0, true", "5000, true"})
    void butNoViewShowsThatOnceTheCutHasHealed(int longerMillis, boolean watchesOnTheFirstSide) {
        List<List<Long>> seen = watchAt(watchesOnTheFirstSide ? ahead : behind);
        Runnable mend = story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);
        commitAfterALeap();
        commit(second, "share1");
        story.passMillis(longerMillis);

        // The second side's clocks are the last to hear of the leap.
        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(watchesOnTheFirstSide ? 200 : 0));
        mend.run();
        story.passMillis(3_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L)).endsWith(List.of(1L, 1L));
    }

    /** Each side then has a majority of the stores that it knows of. */
    @ParameterizedTest
    @CsvSource({"0, false", "5000, false", "0, true", "5000, true"})
    void norIfMoreStoresWereAddedOnOneSideThanThereWereBefore(int longerMillis, boolean watchesOnTheFirstSide) {
        SimulatedClient beside = connect(third, "share0");
        SimulatedClient console = connect(watchesOnTheFirstSide ? ahead : third, "share0", "share2");
        List<List<Long>> seen = watch(console, "share0");
        Set<String> old = Set.of(ahead.host(), behind.host());
        Runnable mend = story.cluster
                .network()
                .partition(old::contains, host -> SimulatedServer.isServer(host) && !old.contains(host));
        for (int i = 0; i < 4; i++) {
            story.cluster.addServer(true, false).start();
        }
        story.cluster.await(() -> third.catalog().stores().size() == 7, Micros.ofSeconds(5), () -> "they have joined");
        story.passMillis(3_000);
        commitAfterALeap();
        commit(beside, "share0");
        story.passMillis(longerMillis);

        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(watchesOnTheFirstSide ? 200 : 0));
        mend.run();
        story.passMillis(5_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L)).endsWith(List.of(1L, 1L));
    }

    /** The console's gateway hears the second side all the time, but nothing of the first reaches that. */
    @Test
    void norWhileTheCutWorksOnlyOneWay() {
        List<List<Long>> seen = watchAt(ahead);
        Runnable mend = story.cluster.network().cut(ahead.host()::equals, SimulatedServer::isServer);
        commitAfterASmallLeap();
        commit(second, "share1");
        story.passMillis(200);

        mend.run();
        story.passMillis(3_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L)).endsWith(List.of(1L, 1L));
    }

    /** The console has the hot share by a shortcut from the second side, and the other share from its gateway on the first. */
    @Test
    void norToAProcessThatReachesBothSides() {
        heatSecondShare();
        var console = new Writer(story, List.of("share1", "share2"), List.of(ahead));
        console.repeat("storm", tx -> console.rewrite(tx, "share1", "hot"));
        List<List<Long>> seen = watch(console.client);
        story.passMillis(500);
        Runnable mend = story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);
        story.cluster.jumpClock(ahead.process(), Micros.ofMillis(500));
        commit(first, "share2");
        commit(second, "share1");
        story.passMillis(200);

        mend.run();
        story.passMillis(1_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L)).endsWith(List.of(1L, 1L));
    }

    /** The first store's gateway already hears the second side again, but its time rounds still go on without that. */
    @Test
    void norIfAClockLeapsInTheMomentInWhichItHeals() {
        List<List<Long>> seen = watchAt(ahead);
        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(200));
        loseAnswersTo(ahead);
        story.await(first.hawser()
                .runAsync(tx -> first.share("share2").counter("other").add(tx, 1)));

        commitAfterASmallLeap();
        commit(second, "share1");
        story.passMillis(1_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L)).endsWith(List.of(1L, 1L));
    }

    /** Each side has gone on alone, and hears of the other's clock only by way of the console's gateway. */
    @Test
    void norIfAClockLeapsWhileAGatewayHearsBothSidesButPassesNothingOn() {
        SimulatedServer between = addGateway();
        List<List<Long>> seen = watchAt(between);
        cutWithoutRelays();
        story.cluster.meshes().makeLate(between.id(), Micros.ofMillis(200));
        story.await(first.hawser()
                .runAsync(tx -> first.share("share2").counter("other").add(tx, 1)));

        commitAfterALeap();
        commit(second, "share1");
        story.passMillis(1_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L));
    }

    /** The gateway's own messages are late, so it carries no clock across in time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whicheverSideThereHasTheEarlierCommit(boolean isOnTheSecondSide) {
        SimulatedServer between = addGateway();
        List<List<Long>> seen = watchAt(between);
        story.cluster.meshes().makeLate(between.id(), Micros.ofMillis(200));
        Runnable mend = cutWithoutRelays();
        story.await(first.hawser()
                .runAsync(tx -> first.share("share2").counter("other").add(tx, 1)));

        story.cluster.jumpClock((isOnTheSecondSide ? behind : ahead).process(), Micros.ofMillis(500));
        long earlier = isOnTheSecondSide ? commit(second, "share1") : commit(first, "share2");
        long later = isOnTheSecondSide ? commit(first, "share2") : commit(second, "share1");
        story.passMillis(1_000);
        mend.run();
        story.passMillis(6_000);

        assertThat(later).as("what the view must hide").isLessThan(earlier);
        assertThat(seen)
                .doesNotContain(isOnTheSecondSide ? List.of(1L, 0L) : List.of(0L, 1L))
                .endsWith(List.of(1L, 1L));
    }

    /** The store that lost its disk would make a majority with the second, and neither has heard of the first commit. */
    @Test
    void norIfAStoreLosesItsDiskInTheCut() {
        SimulatedServer between = addGateway();
        List<List<Long>> seen = watchAt(between);
        story.cluster.meshes().makeLate(between.id(), Micros.ofMillis(1_600));
        story.passMillis(4_000);
        loseWhatIsPassedOn();
        story.cluster.network().partition(ahead.host()::equals, behind.host()::equals);
        Runnable mend = story.cluster.network().partition(third.host()::equals, behind.host()::equals);
        commitAfterALeap();

        story.cluster.network().partition(third.host()::equals, Set.of(ahead.host(), between.host())::contains);
        third.swapDisk(new SimulatedDisk(new Dice(1)));
        mend.run();
        third.start();
        story.passMillis(1_200);
        commit(second, "share1");
        story.passMillis(6_000);

        assertThat(seen).doesNotContain(List.of(0L, 1L));
    }

    @Test
    void norIfTheEarlierCommitIsResolvedOnAThirdSide() {
        assertThat(seenAfter(1_800, (process, id) -> process.hawser().resolveAsync(id)))
                .doesNotContain(List.of(0L, 1L));
    }

    /** By way of a gateway that is less late than the call is held, the leap reaches the second process's group in time. */
    @ParameterizedTest
    @ValueSource(ints = {1_800, 4_500})
    void norIfACallOnAThirdSideHasReadIt(int lateMillis) {
        List<Outcome<?>> outcomes = new ArrayList<>();

        List<List<Long>> seen = seenAfter(
                lateMillis,
                (process, id) -> process.hawser()
                        .runAsync(tx -> process.share("share0").counter("n").get(tx))
                        .thenAccept(outcomes::add));

        assertThat(seen).doesNotContain(List.of(0L, 1L));
        assertThat(outcomes).singleElement().as("the healthy share is served").isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_800, 4_500})
    void norIfACallThereHasWrittenOverIt(int lateMillis) {
        List<Outcome<?>> outcomes = new ArrayList<>();

        List<List<Long>> seen = seenAfter(
                lateMillis,
                (process, id) -> process.hawser()
                        .runAsync(tx -> process.share("share0")
                                .counter("n")
                                .set(
                                        tx,
                                        10
                                                * process.share("share0")
                                                        .counter("n")
                                                        .get(tx)))
                        .thenAccept(outcomes::add));

        assertThat(seen).doesNotContain(List.of(0L, 1L));
        assertThat(outcomes).singleElement().as("the healthy share is served").isInstanceOf(Outcome.Committed.class);
    }

    /** The commit is in the first store's group alone, and one of its two shares then moves to the third store's. */
    @Test
    void norIfACallHasReadItInAShareThatHasMovedThere() {
        int lateMillis = 4_500;
        SimulatedClient writer = connect(third, "share0", "share2");
        int home = groupOf("share0");
        story.await(writer.hawser().adminAsync("move", Json.write(Order.forMove("share0", groupOf("share2")))));
        story.passMillis(2_000);
        SimulatedServer between = addTwoStoresAndAGateway();
        List<List<Long>> seen = watchAt(between);
        SimulatedClient reader = connect(third, "share0");
        story.cluster.meshes().makeLate(between.id(), Micros.ofMillis(lateMillis));
        story.passMillis(2L * lateMillis + 400);
        Runnable letItMove = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        story.await(writer.hawser().adminAsync("move", Json.write(Order.forMove("share0", home))));
        story.passMillis(200);
        commitUnconfirmed(writer, between);
        letItMove.run();
        story.cluster.await(
                () -> reader.share("share0").counter("n").get(reader.hawser().snapshot()) == 1,
                Micros.ofSeconds(1),
                () -> "the commit is in the reader's view");
        story.passMillis(600);
        story.cluster.network().partition(ahead.host()::equals, third.host()::equals);

        Outcome<?> outcome = story.await(reader.hawser()
                .runAsync(tx -> reader.share("share0").counter("n").get(tx)));
        commit(second, "share1");
        story.passMillis(4_200 + lateMillis);

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        assertThat(seen).doesNotContain(List.of(0L, 1L));
    }

    private int groupOf(String share) {
        return Objects.requireNonNull(third.catalog().share(share)).group();
    }

    /** A commit is in the first and the third store's groups, and a process learns of it from the third, which has lost the first. */
    private List<List<Long>> seenAfter(
            int lateMillis, BiFunction<SimulatedClient, TransactionId, CompletableFuture<?>> learn) {
        SimulatedServer between = addTwoStoresAndAGateway();
        List<List<Long>> seen = watchAt(between);
        SimulatedClient writer = connect(third, "share0", "share2");
        story.cluster.meshes().makeLate(between.id(), Micros.ofMillis(lateMillis));
        story.passMillis(2L * lateMillis + 400);
        TransactionId id = commitUnconfirmed(writer, between);
        story.cluster.network().partition(ahead.host()::equals, third.host()::equals);

        story.cluster.await(
                learn.apply(connect(third, "share0"), id), Micros.ofSeconds(11), "the call ends by its deadline");
        commit(second, "share1");
        story.passMillis(4_200 + lateMillis);
        return seen;
    }

    private SimulatedServer addTwoStoresAndAGateway() {
        story.cluster.addServer(true, false).start();
        story.cluster.addServer(true, false).start();
        return addGateway();
    }

    /** Cuts the first and the third store off from the others, and commits in both their shares after a leap. Nobody is told of it. */
    private TransactionId commitUnconfirmed(SimulatedClient writer, SimulatedServer between) {
        loseWhatIsPassedOn();
        Set<String> two = Set.of(ahead.host(), third.host());
        Predicate<String> isOfTheRest =
                host -> SimulatedServer.isServer(host) && !two.contains(host) && !host.equals(between.host());
        TransactionId id = writer.hawser().newTransactionId();
        Wiretap.lose(story.cluster, (to, message) -> {
            if (message instanceof ToGroup.Validate && to.server() == ahead.id()) {
                story.cluster.network().partition(two::contains, isOfTheRest);
                story.cluster.jumpClock(ahead.process(), Micros.ofSeconds(10));
            }
            return message instanceof ToLane.Voted voted
                    && to.server() == third.id()
                    && voted.attempt().id().origin() == id.origin();
        });
        var unused = writer.hawser().runAsync(TransactionOptions.DEFAULT.withId(id), tx -> {
            writer.share("share0").counter("n").add(tx, 1);
            writer.share("share2").counter("n").add(tx, 1);
        });
        story.passMillis(50);
        return id;
    }

    @Test
    void twoGroupsThatOutliveHalfOfTheStoresKeepTheirOrderAndTheirViews() {
        story.cluster.addServer(true, false).start();
        story.cluster.awaitReady();
        story.cluster.await(() -> ahead.catalog().stores().size() == 4, Micros.ofSeconds(5), () -> "it has joined");
        List<List<Long>> seen = watchAt(behind);
        story.cluster.servers().stream()
                .filter(server -> !server.equals(ahead) && !server.equals(behind))
                .forEach(SimulatedServer::cutPower);

        for (long round = 1; round <= 10; round++) {
            story.cluster.jumpClock(ahead.process(), Micros.ofMillis(100));
            long earlier = commit(first, "share2");
            assertThat(commit(second, "share1")).isGreaterThan(earlier);
            story.passMillis(100);
            assertThat(seen).endsWith(List.of(round, round));
        }
    }

    /** Its time is that of its snapshot, which the first side's lane has told before, but not to a majority. */
    @Test
    void aCallThatOnlyReadsCountsAsServedWithoutAMajorityToo() {
        story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);
        commitAfterALeap();

        for (int call = 0; call < 5; call++) {
            long beganNanos = story.cluster.timeline().instantNanos();
            Outcome<?> outcome = story.await(first.hawser()
                    .runAsync(tx -> first.share("share2").counter("n").get(tx)));

            assertThat(outcome).isInstanceOf(Outcome.Committed.class);
            assertThat(story.cluster.roundsWithoutMajorityNanos().higher(beganNanos))
                    .isNotNull();
        }
    }

    private SimulatedServer addGateway() {
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        return gateway;
    }

    /** Cuts the first store off from the others, whatever third server hears both. Running the result lets them meet again. */
    private Runnable cutWithoutRelays() {
        loseWhatIsPassedOn();
        return story.cluster.network().partition(ahead.host()::equals, Set.of(behind.host(), third.host())::contains);
    }

    private void loseWhatIsPassedOn() {
        // A parcel that is passed on begins with its sender's id, negated.
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() == Mailbox.Kind.RAFT || new ByteReader(parcel).readLong() >= 0);
    }

    private List<List<Long>> watchAt(SimulatedServer gateway) {
        return watch(connect(gateway, "share1", "share2"));
    }

    /** Returns the counts of the first and the second process in each whole snapshot from now on. */
    private static List<List<Long>> watch(SimulatedClient console) {
        return watch(console, "share1");
    }

    private static List<List<Long>> watch(SimulatedClient console, String secondShare) {
        List<List<Long>> seen = new ArrayList<>();
        console.hawser().watch(Runnable::run, (snapshot, changes) -> {
            if (snapshot.unavailableShares().isEmpty()) {
                seen.add(List.of(
                        console.share("share2").counter("n").get(snapshot),
                        console.share(secondShare).counter("n").get(snapshot)));
            }
        });
        return seen;
    }

    /** Loses what the other stores answer to this one's time rounds. */
    private void loseAnswersTo(SimulatedServer store) {
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> from == store.id()
                        || to.server() != store.id()
                        || Wiretap.unpack(to, parcel).stream().noneMatch(ToLane.TimeKept.class::isInstance));
    }

    /** Has the second process's group stamp its batches in the past. */
    private void heatSecondShare() {
        story.cluster.meshes().makeLate(third.id(), Micros.ofMillis(10));
        for (int count = 0; count < 8; count++) {
            var writer = new Writer(story, List.of("share0", "share1"), List.of(behind));
            writer.repeat("storm", tx -> writer.rewrite(tx, "share1", "hot"));
        }
    }

    private long commitAfterALeap() {
        story.cluster.jumpClock(ahead.process(), Micros.ofSeconds(10));
        return commit(first, "share2");
    }

    /** The first store's gateway would take a long leap for a long silence of the others. */
    private void commitAfterASmallLeap() {
        story.cluster.jumpClock(ahead.process(), Micros.ofMillis(100));
        commit(first, "share2");
    }

    private SimulatedClient connect(SimulatedServer gateway, String... shares) {
        SimulatedClient client = story.cluster.newClient(20, List.of(gateway));
        story.cluster.network().partition(client.name()::equals, host -> !host.equals(gateway.host()));
        return story.cluster.connect(client, List.of(shares));
    }

    private long commit(SimulatedClient client, String share) {
        Outcome<?> outcome = story.await(client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.untilDurable(),
                        tx -> client.share(share).counter("n").add(tx, 1)));
        return ((Outcome.Committed<?>) outcome).time();
    }
}
