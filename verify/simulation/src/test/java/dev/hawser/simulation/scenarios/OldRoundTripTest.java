package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Direction;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A process's last round trips took four seconds, and then its link breaks. */
class OldRoundTripTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient cab = story.connect();

    OldRoundTripTest() {
        for (int millis = 100; millis <= 2_000; millis += 100) {
            story.cluster.links().lengthen(cab.name(), Micros.ofMillis(millis));
            story.passMillis(500);
        }
        story.passMillis(5_000);
        story.cluster.links().reset(cab.name());
    }

    @Test
    void ifTheyWereHeldUpItDoesNotWaitLongForADialThatIsLost() {
        story.passMillis(200);
        story.cluster.links().blackHole(cab.name(), Direction.BOTH_WAYS);
        story.cluster.links().lengthen(cab.name(), 0);

        story.passMillis(6_000);

        assertThat(cab.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(1));
    }
}
