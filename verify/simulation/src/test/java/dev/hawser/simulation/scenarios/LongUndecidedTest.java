package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongUndecidedTest {
    private final Scenario story = new Scenario(3, 3, 2);

    @Test
    void theStatusNamesTheOldestAttemptOfAGroupThatStaysUndecidedUntilItIsDecided() {
        SimulatedClient client = story.connect();
        Runnable mend = story.loseBallotsTo("share0");
        story.startAppending(client, story.newLists(story.shares));
        story.passMillis(20);
        story.startAppending(client, story.newLists(story.shares));

        story.passMillis(4_000);
        String oldest = story.cluster.status().inDoubt().get(0).id().toString();
        assertThat(undecided()).as("a failover may take so long").isEmpty();

        story.passMillis(1_500);
        assertThat(story.cluster.status().inDoubt()).hasSizeGreaterThan(1);
        assertThat(undecided())
                .singleElement()
                .asString()
                .contains(
                        oldest,
                        "undecided in group %d for 5 s".formatted(story.stage.groupOf("share0")),
                        "groups [1, 2]");

        mend.run();
        story.passMillis(3_000);
        assertThat(undecided()).isEmpty();
        story.recoverAndJudge(client);
    }

    private List<String> undecided() {
        return story.cluster.status().problems().stream()
                .filter(problem -> problem.contains("undecided"))
                .toList();
    }
}
