package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A share that has always been in the first of three groups is written, and its history is read. */
class HistoryBesideALostGroupTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient client = story.connect("share0");

    @Test
    void itComesWhileAllGroupsAreWell() {
        assertHasHistory();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-lost-group-stops-the-history-of-other-shares.md",
            withExceptions = AssertionError.class)
    void andWhileAnotherGroupIsLost() {
        story.cluster.silenceGroup(2);
        story.passMillis(3_000);

        assertHasHistory();
    }

    private void assertHasHistory() {
        long time =
                story.append(client, story.newLists(story.shares.subList(0, 1))).time();
        story.passMillis(2_000);

        var page = client.hawser().feeds().page("share0", HistoryPosition.after(time - 1));
        story.passMillis(11_000);

        assertThat(page).isCompletedWithValueMatching(read -> read.records().length() > 0);
    }
}
