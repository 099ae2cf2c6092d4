package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.SharedMap;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway with one lane is short of processor time. */
class BusyGatewayTest {
    private final Scenario story = new Scenario(Shapes.of(Shape.plain(1, 1, 1), 1, 500, StoreSettings.DEFAULT));

    @Test
    @ExpectedToFail(value = "journal/bugs/busy-gateways-leave-views-behind.md", withExceptions = AssertionError.class)
    void processesThatFellBehindAreNotLeftThereWhileOthersAreCurrent() {
        List<SimulatedClient> current =
                Stream.generate(story::connect).limit(20).toList();
        List<SimulatedClient> behind = Stream.generate(story::connect).limit(20).toList();
        SimulatedClient office = story.connect();
        SharedMap<Integer, String> items = office.share("share0").map("items", Integer.class, String.class);
        behind.forEach(client -> client.process().pause(Micros.ofSeconds(20)));
        story.passMillis(5_000);
        story.await(office.hawser()
                .runAsync(tx -> IntStream.range(0, 2_000).forEach(key -> items.put(tx, key, "x".repeat(500)))));
        story.passMillis(14_000);
        for (SimulatedClient client : current) {
            client.loop().every(Micros.ofMillis(50), () -> {
                var unused = client.hawser()
                        .runAsync(tx -> client.share("share0").counter("n").add(tx, 1));
            });
        }
        story.gateway().process().starve(6_000);

        story.passMillis(40_000);

        assertThat(oldestSeconds(behind)).isLessThan(oldestSeconds(current) + 30);
    }

    private static long oldestSeconds(List<SimulatedClient> clients) {
        return clients.stream()
                .mapToLong(client -> client.hawser().snapshot().age().toSeconds())
                .max()
                .orElseThrow();
    }
}
