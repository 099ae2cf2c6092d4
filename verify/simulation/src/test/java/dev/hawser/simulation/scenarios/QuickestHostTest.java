package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group on three stores, whose machines differ in speed, and whose hosts withhold time in slices too short to count as stalls. */
class QuickestHostTest {
    private static final int USUAL_MILLICORES = 250;

    private final Scenario story = new Scenario(Shapes.of(Shape.plain(3, 3, 1), 1, 1_350, StoreSettings.DEFAULT));
    private final List<SimulatedServer> stores = story.cluster.stores();
    private final Writers writers =
            new Writers(story, 1).repeat("count", (writer, tx) -> writer.rewrite(tx, "share0", "n"));
    private final SimulatedServer first = leader();
    private final List<SimulatedServer> followers =
            stores.stream().filter(store -> store != first).toList();

    @BeforeEach
    void settle() {
        stores.forEach(store -> store.setHost(0, USUAL_MILLICORES));
        story.passMillis(10_000);
    }

    @AfterEach
    void finish() {
        writers.finish();
    }

    /** The lead once stayed for half a minute on a host that withheld 2.4 of 6 cores. */
    @ParameterizedTest
    @CsvSource({"0", "1"})
    void theLeadLeavesAStarvedHostForTheBetterFollower(int better) {
        followers.get(better).setHost(15, USUAL_MILLICORES);
        followers.get(1 - better).setHost(30, USUAL_MILLICORES);
        story.passMillis(3_000);
        first.setHost(50, USUAL_MILLICORES);

        assertThat(movesIn(4, () -> {})).isEqualTo(1);
        assertThat(leader()).isEqualTo(followers.get(better));
        assertThat(writers.longestWaitMillis()).isLessThan(100);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void theLeadEndsOnTheQuickestMachine(int quickest) {
        first.setHost(0, 400);
        followers.get(1 - quickest).setHost(0, 320);

        assertThat(movesIn(60, () -> {})).isEqualTo(1);
        assertThat(leader()).isEqualTo(followers.get(quickest));
    }

    /** After a load, the lead of a real cluster went to its worst machine. */
    @Test
    void readingCopiesForGatewaysIsNoSignOfASlowMachine() {
        first.setHost(0, 500);
        followers.get(0).setHost(0, 120);
        followers.get(1).setHost(0, 3);
        assertThat(movesIn(20, () -> {})).isZero();

        stores.forEach(store -> store.setHost(0, USUAL_MILLICORES));
        assertThat(movesIn(20, () -> {})).isZero();
    }

    @Test
    void butNotOnOneThatIsFarAway() {
        followers.forEach(store -> story.cluster.meshes().makeLate(store.id(), 20_000));
        story.passMillis(5_000);
        first.setHost(0, 2 * USUAL_MILLICORES);
        story.cluster.meshes().makeLate(followers.get(0).id(), 0);
        followers.get(0).setHost(0, 2 * USUAL_MILLICORES);

        assertThat(movesIn(40, () -> {})).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "0, false", "1, false"})
    void theFollowerOnTheBetterMachineSucceedsALeaderThatDiesOrStops(int better, boolean dies) {
        followers.get(1 - better).setHost(10, 330);
        story.passMillis(10_000);
        if (dies) {
            first.cutPower();
        } else {
            first.stop();
        }
        story.passMillis(600);

        assertThat(leader()).isEqualTo(followers.get(better));
    }

    @Test
    void aSlowMachineThatWinsByItsLongerLogPassesTheLeadOnAtOnce() {
        SimulatedServer better = followers.get(0);
        followers.get(1).setHost(30, 400);
        story.passMillis(5_000);
        story.cluster.meshes().tap((from, to, parcel) -> from != first.id() || to.server() != better.id());
        story.passMillis(40);
        first.cutPower();
        story.passMillis(750);

        assertThat(leader()).isEqualTo(better);
        assertThat(movesIn(10, () -> {})).isZero();
    }

    /** Each host's loss is drawn anew every two seconds. */
    @Test
    void hostsThatAreBadInTurnHardlyMoveIt() {
        var dice = new Dice(1);
        int moves = 0;
        for (int second = 0; second < 180; second += 2) {
            stores.forEach(store -> store.setHost(dice.between(0, 50), USUAL_MILLICORES));
            moves += movesIn(2, () -> {});
        }

        assertThat(moves).isLessThanOrEqualTo(1);
    }

    @Test
    void slownessThatGoesWithTheLeadMovesItEverMoreRarely() {
        Runnable capTheLeader =
                () -> stores.forEach(store -> store.setHost(store == leader() ? 35 : 0, USUAL_MILLICORES));

        assertThat(movesIn(90, capTheLeader)).isBetween(2, 3);
        assertThat(movesIn(120, capTheLeader)).isZero();
    }

    private int movesIn(int seconds, Runnable eachSecond) {
        int moves = 0;
        for (int second = 0; second < seconds; second++) {
            SimulatedServer before = leader();
            eachSecond.run();
            story.passMillis(1_000);
            moves += leader() == before ? 0 : 1;
        }
        return moves;
    }

    private SimulatedServer leader() {
        return story.leaderOf("share0");
    }
}
