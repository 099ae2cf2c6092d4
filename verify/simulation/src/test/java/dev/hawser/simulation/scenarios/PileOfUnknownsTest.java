package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Resolution;
import dev.hawser.simulation.world.Weather;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An outage leaves many ids to be resolved at once, just when the cluster's rounds are slow. */
class PileOfUnknownsTest {
    private static final int SLOW_HOP_MICROS = 100_000;

    private final Scenario story = new Scenario(3, 3, 6);
    private final Hawser hawser = story.connect().hawser();

    @Test
    void aThousandTakeAFewRoundsThoughAServerIsDead() {
        story.leaderOf("share0").kill();
        story.passMillis(3_000);
        story.cluster.network().setWeather(Weather.calm(SLOW_HOP_MICROS));
        story.passMillis(2_000);

        long oneMillis = millisToResolve(1);
        long thousandMillis = millisToResolve(1_000);

        assertThat(thousandMillis).isLessThan(3 * oneMillis);
    }

    /** The ids are of transactions that never arrived, which is the slow case, as every group must answer. */
    private long millisToResolve(int count) {
        long startMicros = story.cluster.timeline().nowMicros();
        List<CompletableFuture<Resolution>> answers = Stream.generate(hawser::newTransactionId)
                .limit(count)
                .map(hawser::resolveAsync)
                .toList();
        for (CompletableFuture<Resolution> answer : answers) {
            assertThat(story.await(answer)).isInstanceOf(Resolution.NothingWritten.class);
        }
        return (story.cluster.timeline().nowMicros() - startMicros) / 1_000;
    }
}
