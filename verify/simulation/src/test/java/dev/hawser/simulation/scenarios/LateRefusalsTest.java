package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nobody is refused as overload for trouble that is over, or that is another group's. The gateway has one lane. */
class LateRefusalsTest {
    private final Scenario story = new Scenario(Shapes.of(Shape.plain(3, 3, 2), 1, 500, StoreSettings.DEFAULT));

    @Test
    void attemptsWhoseCallersHaveGivenUpDoNotShutOthersOutOfAHealthyGroup() {
        List<SimulatedClient> services =
                Stream.generate(() -> story.connect("share1")).limit(300).toList();
        story.passMillis(1_000);

        story.cluster.silenceGroup(2);
        for (SimulatedClient service : services) {
            SharedCounter counter = service.share("share1").counter("n");
            for (int i = 0; i < 100; i++) {
                var unused = service.hawser().runAsync(tx -> counter.add(tx, 1));
            }
        }
        story.passMillis(60_000);

        assertThat(story.await(add(story.connect("share0"), TransactionOptions.DEFAULT)))
                .as("with %s", story.await(story.gateway().report()).gateway())
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void theUnknownOutcomesOfASlowSpellDoNotUseUpTheirIdentitysOrigins() {
        List<SimulatedClient> services =
                Stream.generate(() -> story.connect("share0")).limit(100).toList();
        TransactionOptions hasty = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(200));

        story.cluster.network().setWeather(Weather.calm(60_000));
        for (int round = 0; round < 130; round++) {
            var calls = services.stream().map(service -> add(service, hasty)).toList();
            story.await(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)));
        }
        story.cluster.network().setWeather(Weather.calm(500));
        story.passMillis(10_000);

        assertThat(services.stream()
                        .map(service -> story.await(add(service, TransactionOptions.DEFAULT)))
                        .filter(outcome -> !(outcome instanceof Outcome.Committed<?>)))
                .isEmpty();
    }

    @Test
    void aBurstJustAfterAnOutageOnlyWaits() {
        var writer = new Writer(story, story.shares);
        assertThat(failuresOfABurst(writer)).isEmpty();
        Runnable mend = story.cluster.silenceGroup(1);
        story.passMillis(5_000);
        mend.run();
        story.cluster.await(
                () -> writer.client.hawser().snapshot().unavailableShares().isEmpty(),
                Micros.ofSeconds(5),
                () -> "the share is back");
        story.passMillis(500);

        assertThat(failuresOfABurst(writer)).isEmpty();
    }

    private List<Outcome<?>> failuresOfABurst(Writer writer) {
        var calls = Stream.generate(() -> writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", "hot")))
                .limit(100)
                .toList();
        List<Outcome<?>> failures = new ArrayList<>();
        calls.stream()
                .map(story::await)
                .filter(outcome -> !(outcome instanceof Outcome.Committed<?>))
                .forEach(failures::add);
        return failures;
    }

    private static CompletableFuture<Outcome<Void>> add(SimulatedClient client, TransactionOptions options) {
        return client.hawser()
                .runAsync(options, tx -> client.share("share0").counter("n").add(tx, 1));
    }
}
