package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        // Either of the two might be on an old disk.
        assertRefused(second, "share1");

        ahead.start();
        story.cluster.awaitReady();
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
        awaitMembers(4);

        spare.disk().setAilment(SimulatedDisk.Ailment.FAILING_SYNC);
        story.passMillis(1_500);
        assertThat(spare.isReady()).isFalse();
        assertThat(story.await(spare.report()).diskFailure()).isNotNull();

        spare.disk().setAilment(SimulatedDisk.Ailment.NONE);
        story.passMillis(1_500);
        assertThat(spare.isReady()).isTrue();
    }

    @Test
    void aGroupThatOutlivesMostStoresCommitsNothingUntilTheyAreBack() {
        third.cutPower();
        behind.cutPower();
        assertRefused(first, "share2");
        story.passMillis(200);
        assertThat(ahead.isReady()).isFalse();
        assertThat(status(first).problems()).anyMatch(problem -> problem.startsWith("nothing commits"));

        third.start();
        behind.start();
        story.cluster.awaitReady();
        commit(first, "share2");
        assertThat(status(first).problems()).isEmpty();
    }

    /** The gateway counts its wait in ticks, so after a pause the process's second copy comes before the refusal. */
    @Test
    void aCallThatIsSentTwiceWhileItWaitsForAMajorityIsStillRefused() {
        third.cutPower();
        behind.cutPower();
        var call = add(first, "share2");
        story.passMillis(500);
        ahead.process().pause(Micros.ofMillis(400));

        assertThat(end(call)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void soDoTwoGroupsThatOutliveHalfOfTheStores() {
        story.cluster.addServer(true, false).start();
        awaitMembers(4);
        story.cluster.servers().stream()
                .filter(server -> !server.equals(ahead) && !server.equals(behind))
                .forEach(SimulatedServer::cutPower);

        assertRefused(first, "share2");
        assertRefused(second, "share1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoSidesOnlyTheMajorityCommits(boolean watchesOnTheFirstSide) {
        List<List<Long>> seen = watchAt(watchesOnTheFirstSide ? ahead : behind);
        Runnable mend = story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);
        leap();

        assertRefused(first, "share2");
        long earlier = commit(second, "share1");
        mend.run();
        story.passMillis(3_000);

        assertThat(commit(first, "share2")).isGreaterThan(earlier);
        story.passMillis(1_000);
        assertThat(seen).doesNotContain(List.of(1L, 0L)).endsWith(List.of(1L, 1L));
    }

    @Test
    void aLeaderThatHearsNoOtherStoresAnswerCommitsNothingThoughTheyHearIt() {
        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(50));
        Wiretap.lose(
                story.cluster,
                (to, message) -> to.server() == ahead.id()
                        && message instanceof ToGroup.TimeKept kept
                        && !kept.way().equals(List.of(ahead.id(), ahead.id())));

        assertRefused(first, "share2");
        assertThat(status(second).problems())
                .anyMatch(problem -> problem.startsWith("the leader of group 3 reaches no majority"));
    }

    @Test
    void norDoesOneWhoseMessagesReachNobody() {
        story.cluster.network().cut(ahead.host()::equals, SimulatedServer::isServer);
        leap();

        assertRefused(first, "share2");
        commit(second, "share1");
    }

    @Test
    void aGatewayThatHearsBothSidesButPassesNothingOnGivesTheMinorityNoMajority() {
        addGateway();
        cutWithoutRelays();
        leap();

        assertRefused(first, "share2");
        commit(second, "share1");
    }

    /** The commit is in the log, and the first process's view has it. No call may return that has seen it, as a later one could get a lower time. */
    @Test
    void aCommitThatNoMajorityHasHeardOfIsNeitherConfirmedNorResolvedNorReadByACall() {
        story.passMillis(1_500);
        List<Runnable> mends = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            boolean tells = from == ahead.id()
                    && Wiretap.unpackForServer(to, parcel).stream()
                            .anyMatch(message -> message instanceof ToServer.AskTime ask && ask.time() > 0);
            if (tells && mends.isEmpty()) {
                mends.add(story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer));
            }
            return true;
        });
        var writing = add(first, "share2");
        story.passMillis(200);
        assertThat(first.share("share2").counter("n").get(first.hawser().snapshot()))
                .isEqualTo(1);
        var reading =
                first.hawser().runAsync(tx -> first.share("share2").counter("n").get(tx));

        Outcome<?> written = end(writing);
        assertThat(written).isInstanceOf(Outcome.Unknown.class);
        assertThat(end(reading)).isNotInstanceOf(Outcome.Committed.class);
        assertThat(end(first.hawser().resolveAsync(written.id()))).isInstanceOf(Resolution.Unknown.class);

        mends.get(0).run();
        story.passMillis(3_000);
        assertThat(end(first.hawser().resolveAsync(written.id()))).isInstanceOf(Resolution.Committed.class);
    }

    /** It would make a majority with the second store, and neither has heard of the first commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatHasLostItsDiskDoesNotCountWhileTheOtherThatWasToldIsCutOff(boolean hasAnOldOne) {
        SimulatedDisk other = hasAnOldOne ? third.disk().copy() : new SimulatedDisk(new Dice(1));
        story.passMillis(3_000);
        story.cluster.network().partition(ahead.host()::equals, behind.host()::equals);
        Runnable mend = story.cluster.network().partition(third.host()::equals, behind.host()::equals);
        long earlier = commitAfterALeap();
        Runnable mendAgain = story.cluster.network().partition(ahead.host()::equals, third.host()::equals);
        third.swapDisk(other);
        mend.run();
        third.start();
        story.passMillis(30_000);

        assertRefused(second, "share1");
        assertThat(third.isReady()).isFalse();

        mendAgain.run();
        story.passMillis(3_000);
        assertThat(commit(second, "share1")).isGreaterThan(earlier);
    }

    /** The directory is on the third store, so the new stores can join. Each side would have a majority of the stores that it knows of. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void storesThatAreAddedOnOneSideOfACutGiveItNoMajority(int added) {
        SimulatedClient beside = connect(third, "share0");
        Set<String> old = Set.of(ahead.host(), behind.host());
        Runnable mend = story.cluster
                .network()
                .partition(old::contains, host -> SimulatedServer.isServer(host) && !old.contains(host));
        for (int i = 0; i < added; i++) {
            story.cluster.addServer(true, false).start();
        }
        story.passMillis(8_000);
        assertThat(third.catalog().servers()).hasSize(3 + added);

        long earlier = commitAfterALeap();
        assertRefused(beside, "share0");

        mend.run();
        awaitMembers(3 + added);
        assertThat(commit(beside, "share0")).isGreaterThan(earlier);
    }

    /** Its rounds still have a majority of the keepers that it knows of, as those that were removed run on. */
    @Test
    void aLeaderThatHasMissedChangesOfTheSetGetsNoAttemptThrough() {
        List<SimulatedServer> spares = addSpares();
        SimulatedClient late = connect(third, "share1");
        Runnable letItHear = Wiretap.starveOfDirectory(story.cluster, behind.id());
        spares.forEach(spare ->
                story.await(first.hawser().adminAsync("remove", Json.write(Order.forServer(spare.id())))));
        story.cluster.await(
                () -> third.catalog().storeSet().members().size() == 3,
                Micros.ofSeconds(20),
                () -> "the spares have left");

        assertRefused(late, "share1");

        letItHear.run();
        story.passMillis(1_000);
        commit(late, "share1");
    }

    @Test
    void deadStoresCanBeRemovedThoughTheyAreTheMajority() {
        List<SimulatedServer> spares = addSpares();
        long earlier = commitAfterALeap();
        spares.forEach(story.cluster::retire);
        assertRefused(second, "share1");

        spares.forEach(spare ->
                story.await(first.hawser().adminAsync("remove", Json.write(Order.forServer(spare.id())))));
        awaitMembers(3);

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
        assertThat(status(first).problems()).isEmpty();
    }

    @Test
    void drainedStoresCanBeSwitchedOffThoughTheyAreTheMajority() {
        List<SimulatedServer> spares = addSpares();

        spares.forEach(spare ->
                story.await(first.hawser().adminAsync("drain", Json.write(Order.forServer(spare.id())))));
        for (int polls = 0; polls < 100 && !status(first).settled(); polls++) {
            commit(first, "share2");
            story.passMillis(200);
        }
        spares.forEach(SimulatedServer::cutPower);

        commit(second, "share1");
    }

    @Test
    void drainingAStoreThatTheMajorityNeedsStopsNoCommit() {
        List<SimulatedServer> spares = addSpares();
        spares.subList(0, 3).forEach(SimulatedServer::cutPower);
        story.passMillis(3_000);

        story.await(first.hawser()
                .adminAsync("drain", Json.write(Order.forServer(spares.get(3).id()))));
        story.passMillis(3_000);

        commit(second, "share1");
    }

    @Test
    void norDoesAStoreThatComesAndGoesBesideALostGroup() {
        behind.cutPower();
        story.passMillis(3_000);
        SimulatedServer added = story.cluster.addServer(true, false);
        added.start();
        story.passMillis(3_000);

        added.cutPower();

        commit(first, "share2");
    }

    /** All seven stores are then keepers. */
    private List<SimulatedServer> addSpares() {
        story.await(first.hawser().adminAsync("keepers", Json.write(new Order.KeeperCount(7))));
        List<SimulatedServer> spares = Stream.generate(() -> story.cluster.addServer(true, false))
                .limit(4)
                .toList();
        spares.forEach(SimulatedServer::start);
        awaitMembers(7);
        return spares;
    }

    private void awaitMembers(int count) {
        story.cluster.await(
                () -> Stream.of(ahead, behind, third)
                        .map(store -> store.catalog().storeSet())
                        .allMatch(set -> !set.isChanging() && set.members().size() == count),
                Micros.ofSeconds(20),
                () -> "the set has " + count + " stores");
        story.passMillis(500);
    }

    private ClusterStatus status(SimulatedClient client) {
        return Json.read(
                end(client.hawser().adminAsync("status", Json.write(Order.forServer(0)))), ClusterStatus.class);
    }

    private void assertRefused(SimulatedClient client, String share) {
        assertThat(end(add(client, share))).isInstanceOf(Outcome.Refused.class);
    }

    private static CompletableFuture<? extends Outcome<?>> add(SimulatedClient client, String share) {
        return client.hawser().runAsync(tx -> client.share(share).counter("n").add(tx, 1));
    }

    private <T> T end(CompletableFuture<T> call) {
        return story.cluster.await(call, Micros.ofSeconds(11), "the call ends by its deadline");
    }

    private SimulatedServer addGateway() {
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        return gateway;
    }

    /** Cuts the first store off from the others, whatever third server hears both.  */
    private void cutWithoutRelays() {
        loseWhatIsPassedOn();
        story.cluster.network().partition(ahead.host()::equals, Set.of(behind.host(), third.host())::contains);
    }

    private void loseWhatIsPassedOn() {
        // A parcel that is passed on begins with its sender's id, negated.
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() == Mailbox.Kind.RAFT || new ByteReader(parcel).readLong() >= 0);
    }

    /** Returns the counts of the first and the second process in each whole snapshot from now on. */
    private List<List<Long>> watchAt(SimulatedServer gateway) {
        SimulatedClient console = connect(gateway, "share1", "share2");
        List<List<Long>> seen = new ArrayList<>();
        console.hawser().watch(Runnable::run, (snapshot, changes) -> {
            if (snapshot.unavailableShares().isEmpty()) {
                seen.add(List.of(
                        console.share("share2").counter("n").get(snapshot),
                        console.share("share1").counter("n").get(snapshot)));
            }
        });
        return seen;
    }

    private void leap() {
        story.cluster.jumpClock(ahead.process(), Micros.ofSeconds(10));
    }

    private long commitAfterALeap() {
        leap();
        return commit(first, "share2");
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
