package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class QuietGroupsTest {
    private final Scenario story = new Scenario(3, 3, 4);

    @Test
    void sharesThatAreOnlyOpenCostACommitNoSecondRound() {
        int withOneShare = commitsInASecond(List.of("share0"));
        int withFourGroups = commitsInASecond(story.shares);

        assertThat(withFourGroups).isGreaterThan(withOneShare * 7 / 10);
    }

    private int commitsInASecond(List<String> open) {
        var writer = new Writer(story, open);
        writer.repeat("alone", tx -> writer.rewrite(tx, "share0", "own"));
        story.passMillis(1_000);
        writer.stop();
        story.passMillis(100);
        return writer.commits;
    }
}
