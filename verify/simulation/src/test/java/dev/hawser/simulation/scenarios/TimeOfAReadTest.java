package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.simulation.cluster.SimulatedClient;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that begins after another has returned gets the later time, even if it only reads. */
class TimeOfAReadTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void inAnotherProcessAndAnotherShare(int groups) {
        var story = new Scenario(3, 3, groups);
        SimulatedClient writer = story.connect("share0");
        SimulatedClient reader = story.connect("share1");

        for (int pair = 0; pair < 5; pair++) {
            var write = (Outcome.Committed<?>) story.await(writer.hawser()
                    .runAsync(tx -> writer.share("share0").counter("moves").add(tx, 1)));
            var read = (Outcome.Committed<?>)
                    story.await(reader.hawser().runAsync(reader.share("share1").counter("moves")::get));

            assertThat(read.time()).isGreaterThan(write.time());
            assertThat(reader.hawser().snapshot().time()).isGreaterThanOrEqualTo(read.time());
        }
    }
}
