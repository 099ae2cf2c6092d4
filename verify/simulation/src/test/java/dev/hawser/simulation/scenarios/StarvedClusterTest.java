package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three stores, and a gateway apart. Their hosts withhold processor time. */
@SuppressWarnings("NullAway.Init") // Each test founds the cluster that it needs.
class StarvedClusterTest {
    private final Dice dice = new Dice(1);
    private Scenario story;
    private List<SimulatedServer> stores;
    private Writers writers;

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void storesThatAreStarvedAlikeInSpellsDoNotPassTheLeadsRound(int groups) {
        start(groups);
        int terms = terms();

        starveInSpells(120);

        // The first spell looks like one bad host. With several groups that store takes its part again after its rest.
        assertThat(terms()).isLessThanOrEqualTo(terms + Math.min(groups, 2));
    }

    /** Whoever leads is starved after a few seconds, while the others are well, so every move looks good. */
    @Test
    void movesThatDidNotHelpBackOff() {
        start(1);
        int terms = terms();

        for (int round = 0; round < 6; round++) {
            SimulatedServer victim = leader();
            Stutter.run(story, stores, 4_000, dice, store -> store == victim ? 60 : 0);
            story.passMillis(6_000);
        }

        assertThat(terms()).isBetween(terms + 1, terms + 2);
    }

    @Test
    void aLeaderThatIsFarWorseThanItsStarvedFollowersIsReplacedEvenAfterSuchAMove() {
        start(1);
        SimulatedServer first = leader();
        Stutter.run(story, stores, 3_000, dice, store -> store == first ? 60 : 0);
        Stutter.run(story, stores, 10_000, dice, store -> 20);
        SimulatedServer victim = leader();

        Stutter.run(story, stores, 12_000, dice, store -> store == victim ? 80 : 20);

        assertThat(leader()).isNotEqualTo(victim);
    }

    @Test
    void aClusterWithNothingToDoMovesNoLead() {
        start(3);
        writers.finish();
        story.passMillis(4_000);
        SimulatedServer victim = leader();

        Stutter.run(story, stores, 6_000, dice, store -> store == victim ? 60 : 0);

        assertThat(leader()).isEqualTo(victim);
    }

    /** The gateway that makes the status judges no stalls itself. */
    @Test
    void theClusterSettlesWhileAStoreRests() {
        start(3);
        SimulatedServer victim = leader();

        Stutter.run(story, stores, 5_000, dice, store -> store == victim ? 50 : 0);
        story.passMillis(5_000);

        assertThat(story.shares.stream().map(story::leaderOf)).doesNotContain(victim);
        assertThat(new Operator(story).status().settled()).isTrue();
    }

    private void start(int groups) {
        story = new Scenario(Shapes.of(Shape.plain(3, 3, groups), 1, 5_000, StoreSettings.DEFAULT));
        stores = story.cluster.stores();
        // A rest lasts twice the store's uptime.
        story.passMillis(15_000);
        writers = new Writers(story, 1).repeat("count", (writer, tx) -> writer.rewrite(tx, "share0", "n"));
    }

    /** Draws each store's loss anew every three seconds. It is a third on average. */
    private void starveInSpells(int seconds) {
        for (int second = 0; second < seconds; second += 3) {
            Map<Integer, Integer> percents =
                    stores.stream().collect(Collectors.toMap(SimulatedServer::id, store -> dice.between(0, 65)));
            Stutter.run(story, stores, 3_000, dice, store -> percents.get(store.id()));
        }
    }

    private int terms() {
        return new Operator(story)
                        .awaitStatus(status -> status.groups().stream().allMatch(group -> group.leader() != 0))
                        .groups()
                        .stream()
                        .skip(1)
                        .mapToInt(ClusterStatus.GroupStatus::term)
                        .sum();
    }

    private SimulatedServer leader() {
        return story.leaderOf("share0");
    }
}
