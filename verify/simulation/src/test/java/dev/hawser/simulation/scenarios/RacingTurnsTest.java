package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.world.Weather;
import org.junit.jupiter.api.Test;

/** A crowd fights over one object, on a network where now and then a message takes far longer than the rest. */
class RacingTurnsTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
    private final Writers crowd = new Writers(story, 30);

    @Test
    void aLateHolderDoesNotHoldUpTheQueueAndStillGetsItsShare() {
        story.cluster.network().setWeather(new Weather(900, 0, 0, 0.05, Micros.ofMillis(60)));
        crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(2_000);
        crowd.resetScore();

        story.passMillis(10_000);

        assertThat(crowd.commits()).as("without races it is about 2,250").isGreaterThan(2_400);
        assertThat(crowd.attemptsPerCommit()).isLessThan(2.2);
        assertThat(crowd.fewestCommits()).isGreaterThan(crowd.mostCommits() * 9 / 10);
    }
}
