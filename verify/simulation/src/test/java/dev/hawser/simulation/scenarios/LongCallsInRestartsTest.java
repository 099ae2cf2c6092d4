package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long call beside quick writers commits, though a server stops during its turn. */
class LongCallsInRestartsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itNeedNotSitOutTheRestForATurnThatItWasRobbedOf(int server) {
        var story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
        SimulatedServer victim = story.cluster.gateways().get(server);
        var planner = new Writer(story, story.shares);
        var others = new Writers(story, 2, story.cluster.gateways());
        story.cluster.network().setWeather(Weather.calm(8_000));
        others.repeat("quick", (writer, tx) -> writer.rewrite(tx, "share0", "plan"));
        Consumer<Transaction> rewrite = tx -> planner.rewrite(tx, "share0", "plan");
        var options = TransactionOptions.labelled("long").longRunning(Duration.ofSeconds(3), rewrite);

        for (int round = 0; round < 2; round++) {
            // The second call has already waited for the rest that the first has caused.
            boolean isStruck = round == 1;
            var call = planner.client.hawser().runAsync(options, tx -> {
                rewrite.accept(tx);
                if (isStruck && tx.attempt() == 1) {
                    story.cluster.timeline().after(Micros.ofMillis(1_700), victim::stop);
                }
                planner.thinkMillis(2_800);
            });

            assertThat(story.cluster.await(call, Micros.ofSeconds(15), "the long call ends"))
                    .isInstanceOf(Outcome.Committed.class);
            story.passMillis(1_000);
        }
    }
}
