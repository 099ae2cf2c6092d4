package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Weather;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A service makes 100 ordinary calls a second, and a few on hot keys that are seconds behind. Now and then all commits are slow. */
class BesideAHotShareTest {
    private static final int HOT_KEYS = 20;

    private final Scenario story = new Scenario(3, 3, 1);
    private final Writer service = new Writer(story, List.of("share0", "share1"));
    private final Dice dice = new Dice(1);
    private final List<Long> ordinaryMillis = new ArrayList<>();
    private int started;

    @Test
    void itsOrdinaryCallsDoNotQueueBehindThoseThatAwaitTurns() {
        // Each of these needs all the hot keys, so every turn waits for all of theirs.
        new Writers(story, 30).repeat("hog", (writer, tx) -> {
            for (int key = 0; key < HOT_KEYS; key++) {
                writer.rewrite(tx, "share0", "hot" + key);
            }
        });
        story.cluster.network().setWeather(Weather.calm(5_000));
        offer(2_000);

        for (int spell = 0; spell < 6; spell++) {
            story.cluster.network().setWeather(Weather.calm(45_000));
            offer(1_500);
            story.cluster.network().setWeather(Weather.calm(20_000));
            offer(1_000);
        }
        story.passMillis(2_000);

        assertThat(ordinaryMillis.size()).isEqualTo(started);
        assertThat(Collections.max(ordinaryMillis)).isLessThan(1_000);
    }

    private void offer(int millis) {
        for (int passed = 0; passed < millis; passed += 10) {
            String own = "own" + started++;
            long startMicros = story.cluster.timeline().nowMicros();
            service.client.when(
                    service.client.hawser().runAsync(tx -> service.rewrite(tx, "share1", own)), (outcome, failure) -> {
                        if (outcome instanceof Outcome.Committed) {
                            ordinaryMillis.add(
                                    (story.cluster.timeline().nowMicros() - startMicros) / Micros.ofMillis(1));
                        }
                    });
            if (dice.chance(0.1)) {
                String key = "hot" + dice.between(1, HOT_KEYS - 1);
                var unused = service.client.hawser().runAsync(tx -> service.rewrite(tx, "share0", key));
            }
            story.passMillis(10);
        }
    }
}
