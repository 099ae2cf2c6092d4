package dev.hawser.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.hawser.bench.measure.StageTimes;
import org.junit.jupiter.api.Test;

class ServerStagesTest {
    private static final String METRICS = """
            hawser_stage_seconds_bucket{label="hotHeader",stage="leader_log",le="0.001"} %s
            hawser_stage_seconds_bucket{label="hotHeader",stage="leader_log",le="0.002"} %s
            hawser_stage_seconds_bucket{label="hotHeader",stage="leader_log",le="+Inf"} %s
            hawser_stage_seconds_sum{label="hotHeader",stage="leader_log"} %s
            """;

    @Test
    void onlyWhatWasTimedBetweenTheScrapesCounts() {
        var stages = new StageTimes();

        ServerStages.addGrowth(METRICS.formatted(0, 0, 500, 90), METRICS.formatted(98, 100, 600, 90.07), stages);

        StageTimes.Times times = stages.of("hotHeader", "leaderLog");
        assertThat(times.spread.count()).isEqualTo(100);
        assertThat(times.meanMillis()).isCloseTo(0.7, within(0.001));
        assertThat(times.spread.millisAt(99)).isCloseTo(1.5, within(0.02));
    }
}
