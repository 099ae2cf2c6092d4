package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two of five servers freeze or die at about the same time, sometimes soon after a short stall. No process may take itself for cut off. */
class TwoOfFiveTest {
    private static final int PROCESSES = 20;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyProcessFindsAHealthyGatewayBeforeItRefusesCalls(long seed) {
        var dice = new Dice(seed);
        var story = new Scenario(
                Shapes.of(
                        Shape.plain(5, 5, 1).withGatewaysOnStores(),
                        2,
                        dice.oneOf(500, 10_000, 20_000),
                        StoreSettings.DEFAULT),
                seed);
        List<Writer> processes = new ArrayList<>();
        while (processes.size() < PROCESSES) {
            processes.add(new Writer(story, story.shares));
            story.passMillis(dice.between(1, 50));
        }
        story.passMillis(3_000);
        if (dice.chance(0.5)) {
            story.cluster.servers().forEach(server -> server.process().pause(Micros.ofMillis(600)));
            story.passMillis(3_000);
        }

        List<SimulatedServer> victims = dice.some(2, story.cluster.servers());
        victims.get(0).process().pause(Micros.ofSeconds(60));
        story.passMillis(dice.oneOf(0, 100, 400));
        if (dice.chance(0.5)) {
            victims.get(1).kill();
        } else {
            victims.get(1).process().pause(Micros.ofSeconds(60));
        }

        for (int look = 0; look < 120; look++) {
            story.passMillis(50);
            assertThat(processes)
                    .map(process -> process.client.hawser().state())
                    .doesNotContain(ConnectionState.DISCONNECTED);
        }
        assertThat(processes)
                .map(process -> process.client.hawser().snapshot().age())
                .allMatch(age -> age.compareTo(Duration.ofSeconds(1)) < 0);
    }
}
