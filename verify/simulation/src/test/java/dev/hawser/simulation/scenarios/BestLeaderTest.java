package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group on three stores, with round trips of about 2.7 ms. No call may fail. */
class BestLeaderTest {
    private static final int ROUND_TRIP_MICROS = 2_700;

    private final Scenario story =
            new Scenario(Shapes.of(Shape.plain(3, 3, 1), 2, ROUND_TRIP_MICROS / 2, StoreSettings.DEFAULT)
                    .with(ReplicationSettings.defaults().withSizes(8 << 10, 512)));
    private final List<SimulatedServer> stores = story.cluster.stores();
    private final Writers writers =
            new Writers(story, 1).repeat("count", (writer, tx) -> writer.rewrite(tx, "share0", "n"));
    private final SimulatedServer first = leader();

    @AfterEach
    void finish() {
        writers.finish();
    }

    @Test
    void theLeadLeavesAStoreWithTwiceTheRoundTripAndFollowsLaterChanges() {
        SimulatedServer best =
                stores.stream().filter(store -> store != first).toList().get(1);
        slowAllBut(best);
        assertThat(handOversIn(38, () -> {})).isEqualTo(1);
        assertThat(leader()).isEqualTo(best);

        assertThat(handOversIn(31, () -> {})).isZero();
        slowAllBut(first);
        assertThat(handOversIn(42, () -> {})).isEqualTo(1);
        assertThat(leader()).isEqualTo(first);
        assertThat(writers.longestWaitMillis()).isLessThan(100);
    }

    @Test
    void andOneWhoseHostWithholdsCores() {
        first.process().starve(3_000);
        assertThat(handOversIn(37, () -> {})).isEqualTo(1);
    }

    @Test
    void aLeaderThatHasSettledIsLeftSoonerThanANewOne() {
        story.passMillis(20_000);
        first.process().starve(3_000);
        assertThat(handOversIn(17, () -> {})).isEqualTo(1);

        leader().process().starve(3_000);
        assertThat(handOversIn(20, () -> {})).isZero();
    }

    @Test
    void aLeaderThatGetsHalfOfTheTimeIsReplacedWithinThreeSecondsAndSoAreItsSuccessors() {
        var dice = new Dice(1);
        for (int round = 0; round < 5; round++) {
            story.passMillis(12_000);
            SimulatedServer victim = leader();

            stutter(3_000, dice, store -> store == victim ? 50 : 0);

            assertThat(leader()).isNotEqualTo(victim);
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void itsSuccessorIsTheFollowerThatDoesNotStall(int index) {
        SimulatedServer calm =
                stores.stream().filter(store -> store != first).toList().get(index);
        story.passMillis(6_000);

        stutter(3_000, new Dice(1), store -> store == calm ? 0 : 50);

        assertThat(leader()).isEqualTo(calm);
    }

    @Test
    void stallsThatGoWithTheLeadCostOneTrial() {
        story.passMillis(60_000);
        int term = term();

        stutter(60_000, new Dice(1), store -> store == leader() ? 50 : 0);

        assertThat(term()).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "50, 50"})
    void aLeaderOnANoisyHostStaysAndSoDoesOneWhoseFollowersAreNoBetter(int ownPercent, int othersPercent) {
        int term = term();

        stutter(300_000, new Dice(1), store -> store == first ? ownPercent : othersPercent);

        assertThat(term()).isEqualTo(term);
    }

    /** On real machines the mean round trips of a busy leader were twice those of its followers. */
    @Test
    void queuesThatDelayHalfOfABusyLeadersPingsMoveNothing() {
        var dice = new Dice(1);
        int term = term();

        for (int millis = 0; millis < 60_000; millis += 20) {
            story.cluster.meshes().makeLate(first.id(), dice.between(0, 1) * 3L * ROUND_TRIP_MICROS);
            story.passMillis(20);
        }

        assertThat(term()).isEqualTo(term);
    }

    private void stutter(int millis, Dice dice, ToIntFunction<SimulatedServer> percentOf) {
        Stutter.run(story, stores, millis, dice, percentOf);
    }

    /** Even the lower quartile of those was twice as long. */
    @Test
    void aBusyLeaderIsLeftOnlyForAFarLongerRoundTrip() {
        Writers bulk = new Writers(story, 1)
                .repeat(
                        "bulk",
                        (writer, tx) -> writer.share("share0")
                                .map("blobs", Integer.class, String.class)
                                .put(tx, 0, String.valueOf(writer.commits % 10).repeat(70_000)));
        story.cluster.meshes().makeLate(first.id(), 3 * ROUND_TRIP_MICROS / 2);
        assertThat(handOversIn(40, () -> {})).isZero();

        story.cluster.meshes().makeLate(first.id(), 12_000);
        assertThat(handOversIn(20, () -> {})).isEqualTo(1);
        bulk.finish();
    }

    private int term() {
        return new Operator(story)
                .awaitStatus(ClusterStatus::settled)
                .groups()
                .get(1)
                .term();
    }

    @Test
    void slownessThatGoesWithTheLeadCostsOneTrial() {
        Runnable burdenTheLeader = () -> stores.forEach(
                store -> story.cluster.meshes().makeLate(store.id(), store == leader() ? 2 * ROUND_TRIP_MICROS : 0));
        assertThat(handOversIn(100, burdenTheLeader)).isEqualTo(1);
    }

    @Test
    void pausesAndShortSpellsMoveNothing() {
        var dice = new Dice(1);
        Runnable noise = () -> {
            dice.pick(stores).process().pause(Micros.ofMillis(100));
            stores.forEach(store -> story.cluster.meshes().makeLate(store.id(), dice.between(0, ROUND_TRIP_MICROS)));
        };
        assertThat(handOversIn(60, noise)).isZero();
    }

    @Test
    void aLeaderThatComesBackIsNotHandedTheLeadForNothing() {
        story.passMillis(6_000);
        first.cutPower();
        story.passMillis(3_000);
        first.start();
        assertThat(handOversIn(45, () -> {})).isZero();
        assertThat(new Operator(story).status().settled()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "0, false", "1, false"})
    void theBetterFollowerSucceedsALeaderThatDiesOrStops(int index, boolean dies) {
        SimulatedServer better = slowOneFollowerButNot(index);
        if (dies) {
            first.cutPower();
        } else {
            first.stop();
        }
        story.passMillis(600);
        assertThat(leader()).isEqualTo(better);
        assertThat(writers.longestWaitMillis()).isLessThan(520);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void inARollingRestartTheLeadGoesToTheStoreThatHasRunForLonger(int index) {
        List<SimulatedServer> followers =
                stores.stream().filter(store -> store != first).toList();
        for (SimulatedServer follower : List.of(followers.get(index), followers.get(1 - index))) {
            follower.stop();
            story.passMillis(3_000);
            follower.start();
            story.passMillis(10_000);
        }

        first.stop();
        story.passMillis(600);

        assertThat(leader()).isEqualTo(followers.get(index));
    }

    @Test
    void aSlowFollowerThatWinsByItsLongerLogSoonHandsOver() {
        SimulatedServer better = slowOneFollowerButNot(0);
        story.cluster.meshes().tap((from, to, parcel) -> from != first.id() || to.server() != better.id());
        story.passMillis(40);
        first.cutPower();
        story.passMillis(1_000);
        assertThat(leader()).isNotIn(first, better);
        story.passMillis(2_000);
        assertThat(leader()).isEqualTo(better);
    }

    @Test
    void aFollowerThatStaysSlowGivesItsReplicaToASpare() {
        SimulatedServer spare = story.cluster.addServer(true, false);
        spare.start();
        SimulatedServer better = slowOneFollowerButNot(0);
        story.passMillis(32_000);
        assertThat(new Operator(story)
                        .awaitStatus(ClusterStatus::settled)
                        .groups()
                        .get(1)
                        .wanted())
                .containsExactlyInAnyOrder(first.id(), better.id(), spare.id());
        assertThat(writers.longestWaitMillis()).isLessThan(100);
    }

    @Test
    void norIsItAfterAllStoresHaveRestarted() {
        // A longer log decides the next election.
        first.cutPower();
        story.passMillis(520);
        stores.forEach(SimulatedServer::cutPower);
        stores.forEach(SimulatedServer::start);
        story.passMillis(1_000);
        assertThat(leader()).isNotEqualTo(first);
        assertThat(handOversIn(45, () -> {})).isZero();
    }

    private SimulatedServer slowOneFollowerButNot(int index) {
        List<SimulatedServer> followers =
                stores.stream().filter(store -> store != first).toList();
        story.cluster.meshes().makeLate(followers.get(1 - index).id(), 2 * ROUND_TRIP_MICROS);
        story.passMillis(6_000);
        return followers.get(index);
    }

    private void slowAllBut(SimulatedServer best) {
        stores.forEach(store -> story.cluster
                .meshes()
                .makeLate(store.id(), store == best ? 0 : store == leader() ? ROUND_TRIP_MICROS : 300));
    }

    private int handOversIn(int seconds, Runnable eachSecond) {
        int handOvers = 0;
        for (int second = 0; second < seconds; second++) {
            SimulatedServer before = leader();
            eachSecond.run();
            story.passMillis(1_000);
            handOvers += leader() == before ? 0 : 1;
        }
        return handOvers;
    }

    private SimulatedServer leader() {
        return story.leaderOf("share0");
    }
}
