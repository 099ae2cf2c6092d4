package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedMap;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with one lane is short of processor time. */
class BusyGatewayTest {
    private static final Shape ONE_LANE = Shapes.of(Shape.plain(1, 1, 1), 1, 500, StoreSettings.DEFAULT);

    private Scenario story = new Scenario(ONE_LANE);
    private final List<Outcome<?>> outcomes = new ArrayList<>();

    @Test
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

    @ParameterizedTest
    @CsvSource({"6000, 50", "3000, 20"})
    void anOverloadWaitsInTheProcessesAndNoViewGoesStale(int lagMicros, int callEveryMillis) {
        List<SimulatedClient> clients =
                Stream.generate(story::connect).limit(30).toList();
        story.gateway().process().starve(lagMicros);
        clients.forEach(client -> keepWriting(client, callEveryMillis));

        for (int second = 0; second < 30; second++) {
            story.passMillis(1_000);
            assertThat(oldestSeconds(clients)).isLessThan(10);
        }

        assertThat(outcomes)
                .hasSizeGreaterThan(10_000)
                .filteredOn(outcome -> !(outcome instanceof Outcome.Committed))
                .allMatch(outcome ->
                        outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.OVERLOADED);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 10_001, 31_001})
    void theOnsetOfACrushingOverloadMakesNoViewSoOldThatCallsAreRefusedForIt(long seed) {
        story = new Scenario(ONE_LANE, seed);
        List<SimulatedClient> clients =
                Stream.generate(story::connect).limit(30).toList();
        story.gateway().process().starve(6_000);
        clients.forEach(client -> keepWriting(client, 20));

        for (int second = 0; second < 12; second++) {
            story.passMillis(1_000);
            assertThat(oldestSeconds(clients)).isLessThan(5);
        }

        assertThat(outcomes)
                .filteredOn(outcome -> !(outcome instanceof Outcome.Committed))
                .allMatch(outcome ->
                        outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.OVERLOADED);
    }

    @Test
    void aCrushingOverloadLeavesNoViewBehindOnceItHasEnded() {
        List<SimulatedClient> clients =
                Stream.generate(story::connect).limit(30).toList();
        story.gateway().process().starve(6_000);
        List<Timer> load =
                clients.stream().map(client -> keepWriting(client, 20)).toList();
        story.passMillis(30_000);

        load.forEach(Timer::cancel);
        clients.forEach(client -> keepWriting(client, 1_000));
        story.passMillis(10_000);
        outcomes.clear();
        story.passMillis(5_000);

        assertThat(oldestSeconds(clients)).isZero();
        assertThat(outcomes).isNotEmpty().allMatch(outcome -> outcome instanceof Outcome.Committed);
    }

    @Test
    void processesThatDoNotReadGetNobodysCommitsRefused() {
        writeBeside(reader -> reader.process().pause(Micros.ofSeconds(60)));

        assertThat(outcomes).isNotEmpty().allMatch(outcome -> outcome instanceof Outcome.Committed);
    }

    @Test
    void slowLinksGetNobodysCommitsRefused() {
        writeBeside(reader -> {
            story.cluster.links().throttle(reader.name(), 4_000);
            story.cluster.links().reset(reader.name());
        });

        assertThat(outcomes).isNotEmpty().allMatch(outcome -> outcome instanceof Outcome.Committed);
    }

    /** Has ten processes write through a lane that is late but keeps up with them, beside four readers that cannot keep up. */
    private void writeBeside(Consumer<SimulatedClient> handicap) {
        List<SimulatedClient> writers =
                Stream.generate(story::connect).limit(10).toList();
        Stream.generate(story::connect).limit(4).forEach(handicap);
        story.gateway().process().starve(12_000);
        writers.forEach(client -> keepWriting(client, 150));
        story.passMillis(20_000);
        assertThat(oldestSeconds(writers)).isZero();
    }

    private Timer keepWriting(SimulatedClient client, int everyMillis) {
        SharedMap<Integer, String> items = client.share("share0").map("items", Integer.class, String.class);
        return client.loop().every(Micros.ofMillis(everyMillis), () -> {
            int key = client.loop().random().nextInt(100_000);
            var unused = client.hawser()
                    .runAsync(tx -> items.put(tx, key, items.containsKey(tx, key) ? "again" : "x".repeat(200)))
                    .thenAccept(outcomes::add);
        });
    }

    private static long oldestSeconds(List<SimulatedClient> clients) {
        return clients.stream()
                .mapToLong(client -> client.hawser().snapshot().age().toSeconds())
                .max()
                .orElseThrow();
    }
}
