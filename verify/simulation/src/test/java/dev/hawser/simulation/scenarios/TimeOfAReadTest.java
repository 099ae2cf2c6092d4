package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A commit that begins after another has returned gets the later time, even if it only reads. */
class TimeOfAReadTest {
    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-read-only-commit-gets-an-earlier-time.md",
            withExceptions = AssertionError.class)
    void inAnotherProcessAndAnotherShare() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient writer = story.connect("share0");
        SimulatedClient reader = story.connect("share1");

        for (int pair = 0; pair < 5; pair++) {
            var write = (Outcome.Committed<?>) story.await(writer.hawser()
                    .runAsync(tx -> writer.share("share0").counter("moves").add(tx, 1)));
            var read = (Outcome.Committed<?>)
                    story.await(reader.hawser().runAsync(reader.share("share1").counter("moves")::get));

            assertThat(read.time()).isGreaterThanOrEqualTo(write.time());
        }
    }
}
