package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
        assertThat(handOversIn(16, () -> {})).isEqualTo(1);
        assertThat(leader()).isEqualTo(best);

        assertThat(handOversIn(30, () -> {})).isZero();
        slowAllBut(first);
        assertThat(handOversIn(20, () -> {})).isEqualTo(1);
        assertThat(leader()).isEqualTo(first);
        assertThat(writers.longestWaitMillis()).isLessThan(100);
    }

    @Test
    void andOneWhoseHostWithholdsCores() {
        first.process().starve(3_000);
        assertThat(handOversIn(15, () -> {})).isEqualTo(1);
    }

    @Test
    void slownessThatGoesWithTheLeadCostsOneTrial() {
        Runnable burdenTheLeader = () -> stores.forEach(
                store -> story.cluster.meshes().makeLate(store.id(), store == leader() ? 2 * ROUND_TRIP_MICROS : 0));
        assertThat(handOversIn(70, burdenTheLeader)).isEqualTo(1);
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
        assertThat(handOversIn(15, () -> {})).isZero();
        assertThat(new Operator(story).status().settled()).isTrue();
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
