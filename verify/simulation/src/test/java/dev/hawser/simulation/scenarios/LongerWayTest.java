package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.SharedMap;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The way to a process gets longer in the middle of its session, and carries as much as before. */
class LongerWayTest {
    private final Scenario story = new Scenario(1, 1, 1);
    private int nextKey;

    @ParameterizedTest
    @ValueSource(ints = {80, 200, 400})
    void theViewBecomesCurrentAgainAndStaysSo(int oneWayMillis) {
        SimulatedClient office = story.connect();
        SimulatedClient cab = story.connect();
        SharedMap<Integer, String> items = office.share("share0").map("items", Integer.class, String.class);
        office.loop().every(Micros.ofMillis(20), () -> {
            var unused = office.hawser().runAsync(tx -> items.put(tx, nextKey++, "x".repeat(4_000)));
        });
        story.passMillis(3_000);

        story.cluster.links().lengthen(cab.name(), Micros.ofMillis(oneWayMillis));
        story.passMillis(5_000 + 40L * oneWayMillis);

        for (int second = 0; second < 10; second++) {
            story.passMillis(1_000);
            assertThat(cab.hawser().snapshot().age()).isLessThan(Duration.ofMillis(1_000 + 2L * oneWayMillis));
        }
    }
}
