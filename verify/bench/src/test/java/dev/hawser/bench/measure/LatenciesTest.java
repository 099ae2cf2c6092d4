package dev.hawser.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatenciesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 33, 100})
    void timesMergeTheSameHoweverFewEachPartHas(int timesPerPart) {
        var merged = new Latencies();
        var part = new Latencies();
        for (int millis = 1; millis <= 3_300; millis++) {
            part.recordNanos(millis * 1_000_000L);
            if (millis % timesPerPart == 0) {
                merged.add(Json.read(Json.write(part), Latencies.class));
                part = new Latencies();
            }
        }
        part.recordNever();
        merged.add(Json.read(Json.write(part), Latencies.class));

        assertThat(merged.count()).isEqualTo(3_301);
        assertThat(merged.millisAt(50)).isCloseTo(1_651, withinPercentage(1));
        assertThat(merged.millisAt(100)).isInfinite();
    }
}
