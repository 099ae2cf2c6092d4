package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three servers lead a group each, and all groups are busy. */
class SlowLeaderTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final Writers writers = new Writers(story, 2)
            .repeat(
                    "count",
                    (writer, tx) -> story.shares.forEach(
                            share -> writer.share(share).counter("n").add(tx, 1)));

    @Test
    void aServerThatTurnsSlowLosesTheLeadAndThenDelaysNobody() {
        int calm = commitsInASecond();
        SimulatedServer slow = story.leaderOf("share1");

        story.cluster.meshes().makeLate(slow.id(), Micros.ofMillis(10));
        assertThat(commitsInASecond()).isLessThan(calm / 2);
        story.passMillis(5_000);

        assertThat(story.shares).noneMatch(share -> story.leaderOf(share).equals(slow));
        assertThat(commitsInASecond()).isGreaterThan(calm * 8 / 10);
    }

    @Test
    void aServerThatWasSlowOnlyJustAfterItsStartSoonLeadsAgain() {
        story.passMillis(500);
        SimulatedServer cold = story.leaderOf("share1");
        story.cluster.meshes().makeLate(cold.id(), Micros.ofMillis(10));
        story.passMillis(6_000);
        assertThat(story.shares.stream().map(story::leaderOf)).doesNotContain(cold);

        story.cluster.meshes().makeLate(cold.id(), 0);
        story.passMillis(30_000);

        assertThat(story.shares.stream().map(story::leaderOf)).contains(cold);
    }

    @Test
    void aShortSlowSpellMovesNoLeader() {
        story.passMillis(500);
        SimulatedServer slow = story.leaderOf("share1");
        story.cluster.meshes().makeLate(slow.id(), Micros.ofMillis(10));
        story.passMillis(3_000);
        story.cluster.meshes().makeLate(slow.id(), 0);
        story.passMillis(3_000);

        assertThat(story.leaderOf("share1")).isEqualTo(slow);
    }

    @Test
    void noLeaderMovesWhenAllAreSlow() {
        story.passMillis(500);
        List<SimulatedServer> before =
                story.shares.stream().map(story::leaderOf).toList();
        before.forEach(server -> story.cluster.meshes().makeLate(server.id(), Micros.ofMillis(10)));
        story.passMillis(8_000);

        assertThat(story.shares.stream().map(story::leaderOf)).containsExactlyElementsOf(before);
    }

    private int commitsInASecond() {
        writers.resetScore();
        story.passMillis(1_000);
        return writers.commits();
    }
}
