package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three servers lead a group each, and all groups are busy. */
class SlowLeaderTest {
    private Scenario story;
    private Writers writers;

    @BeforeEach
    void startWithTinyLogs() {
        start(Shape.plain(3, 3, 3), 1);
    }

    @Test
    void aServerThatTurnsSlowLosesTheLeadAndThenDelaysNobody() {
        start(Shape.plain(3, 3, 3).with(ReplicationSettings.defaults().withSizes(8 << 10, 512)), 1);
        int calm = slowAServerUntilItHasLostTheLead();

        assertThat(commitsInThreeSeconds()).allMatch(commits -> commits > calm * 8 / 10);
    }

    /** Such a log keeps overtaking the slow server, so a leader now and then slows it for a moment, to let that server catch up. */
    @Test
    void andWithTinyLogsDelaysNobodyForLong() {
        int calm = slowAServerUntilItHasLostTheLead();

        IntSummaryStatistics seconds = commitsInThreeSeconds().summaryStatistics();

        assertThat(seconds.getSum()).isGreaterThan(3 * calm * 8 / 10);
        assertThat(seconds.getMin()).isGreaterThan(calm * 3 / 4);
    }

    @Test
    void norForAMoment() {
        for (long seed = 1; seed <= 8; seed++) {
            start(Shape.plain(3, 3, 3), seed);
            // The dip needs checkpoints of some size, and this story has nothing to fill them with but outcomes.
            writers.all.forEach(Writer::makeIds);
            int calm = slowAServerUntilItHasLostTheLead();

            for (int second = 0; second < 8; second++) {
                assertThat(commitsInASecond()).isGreaterThan(calm * 8 / 10);
            }
        }
    }

    @Test
    void aSlowServerLosesTheLeadEvenToServersThatAreShortOfProcessorTime() {
        SimulatedServer slow = story.leaderOf("share1");
        List.of("share0", "share2")
                .forEach(share -> story.leaderOf(share).process().starve(8_000));
        story.passMillis(2_000);

        story.cluster.meshes().makeLate(slow.id(), Micros.ofMillis(75));
        story.passMillis(15_000);

        assertThat(story.shares).noneMatch(share -> story.leaderOf(share).equals(slow));
    }

    /** Returns the commits in a second before that. */
    private int slowAServerUntilItHasLostTheLead() {
        int calm = commitsInASecond();
        SimulatedServer slow = story.leaderOf("share1");

        story.cluster.meshes().makeLate(slow.id(), Micros.ofMillis(10));
        assertThat(commitsInASecond()).isLessThan(calm / 2);
        story.passMillis(5_000);

        assertThat(story.shares).noneMatch(share -> story.leaderOf(share).equals(slow));
        return calm;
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

    private void start(Shape shape, long seed) {
        story = new Scenario(shape, seed);
        writers = new Writers(story, 2)
                .repeat(
                        "count",
                        (writer, tx) -> story.shares.forEach(
                                share -> writer.share(share).counter("n").add(tx, 1)));
    }

    private IntStream commitsInThreeSeconds() {
        return IntStream.generate(this::commitsInASecond).limit(3);
    }

    private int commitsInASecond() {
        writers.resetScore();
        story.passMillis(1_000);
        return writers.commits();
    }
}
