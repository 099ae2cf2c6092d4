package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
    void aGroupThatOutlivesMostStoresWaitsForThemOnlyOnce() {
        third.cutPower();
        behind.cutPower();
        long startMicros = story.cluster.timeline().nowMicros();

        for (int call = 0; call < 20; call++) {
            commit(first, "share2");
        }

        assertThat(story.cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofMillis(1_200));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/views-against-real-time.md", withExceptions = AssertionError.class)
    void thoughNoMessageCanPassBetweenTheirSides() {
        story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);

        long earlier = commitAfterALeap();

        assertThat(commit(second, "share1")).isGreaterThan(earlier);
    }

    /** The times are in the wrong order, as above. A short cut ends before the console sets a share aside. */
    @ParameterizedTest
    @CsvSource({"0, false", "5000, false", "0, true", "5000, true"})
    void butNoViewShowsThatOnceTheCutHasHealed(int longerMillis, boolean watchesOnTheFirstSide) {
        SimulatedClient console = connect(watchesOnTheFirstSide ? ahead : behind, "share1", "share2");
        List<Snapshot> seen = new ArrayList<>();
        console.hawser().watch(Runnable::run, (snapshot, changes) -> seen.add(snapshot));
        Runnable mend = story.cluster.network().partition(ahead.host()::equals, SimulatedServer::isServer);
        commitAfterALeap();
        commit(second, "share1");
        story.passMillis(longerMillis);

        // The second side's clocks are the last to hear of the leap.
        story.cluster.meshes().makeLate(ahead.id(), Micros.ofMillis(watchesOnTheFirstSide ? 200 : 0));
        mend.run();
        story.passMillis(3_000);

        assertThat(seen)
                .filteredOn(snapshot -> snapshot.unavailableShares().isEmpty())
                .map(snapshot -> List.of(
                        console.share("share2").counter("n").get(snapshot),
                        console.share("share1").counter("n").get(snapshot)))
                .doesNotContain(List.of(0L, 1L))
                .endsWith(List.of(1L, 1L));
    }

    private long commitAfterALeap() {
        story.cluster.jumpClock(ahead.process(), Micros.ofSeconds(10));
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
