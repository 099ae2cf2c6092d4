package dev.hawser.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.bench.measure.Bucket;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.run.PartResult;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportTest {
    private static final Plan PLAN = new Plan("test", Plan.Kind.STORM, 1, 2, 1, 0, 10, null, 2);

    @Test
    void partsMergeThroughTheirFiles() throws IOException {
        JsonNode json = report(part(0, 300, 0), part(1, 100, 0));

        assertThat(json.get("commitsPerSecond").asDouble()).isEqualTo(40);
        assertThat(json.get("jain").asDouble()).isEqualTo(0.8);
        assertThat(json.at("/classes/rewrite/confirmP99Ms").asDouble()).isBetween(2.0, 2.02);
        assertThat(json.get("violations").asLong()).isZero();
    }

    @Test
    void unfinishedWorkIsInfinitelySlow() throws IOException {
        JsonNode json = report(part(0, 300, 0), part(1, 90, 10));

        assertThat(json.get("unfinished").asLong()).isEqualTo(10);
        assertThat(json.get("confirmP50Ms").asDouble()).isFinite();
        assertThat(json.get("confirmP99Ms").isNumber()).isTrue();
        assertThat(json.get("confirmP99Ms").asDouble()).isInfinite();
    }

    @Test
    void copiesThatDifferBetweenPartsAreAViolation() throws IOException {
        PartResult first = part(0, 1, 0);
        PartResult second = part(1, 1, 0);
        first.measurements().evidence.onFinalCopy(0, 111);
        second.measurements().evidence.onFinalCopy(0, 222);

        assertThat(report(first, second).get("violations").asLong()).isEqualTo(1);
    }

    @Test
    void thereIsNoVerdictWithoutEveryPart() {
        assertThatThrownBy(() -> report(part(0, 1, 0))).hasMessageContaining("parts [1] are missing");
    }

    @Test
    void recoveryEndsWithThreeNormalSecondsInARow() {
        double never = Double.POSITIVE_INFINITY;
        assertThat(Recovery.seconds(new double[] {20, 20, never, 900, 30, 400, 30, 30, 30}, 2.5, 2.5))
                .isEqualTo(3.5);
        assertThat(Recovery.seconds(new double[] {20, 20, never, never, never}, 2, 2))
                .isInfinite();
    }

    private static PartResult part(int index, int commits, int unfinished) {
        var measurements = new Measurements();
        Bucket bucket = measurements.ofClass("rewrite");
        bucket.commits.set(commits);
        bucket.unfinished.set(unfinished);
        IntStream.range(0, commits).forEach(commit -> bucket.confirm.recordNanos(2_000_000));
        IntStream.range(0, unfinished).forEach(failure -> bucket.confirm.recordNever());
        measurements.commitsByProcess.put(index, (long) commits);
        measurements.evidence.onApplied(5);
        if (index == 0) {
            measurements.evidence.onAudited(10);
        }
        return new PartResult(PLAN, index, 1, measurements);
    }

    private static JsonNode report(PartResult... parts) throws IOException {
        List<PartResult> read = Stream.of(parts)
                .map(part -> Json.read(Json.write(part), PartResult.class))
                .toList();
        return new ObjectMapper().readTree(new Report(PartResult.merge(read)).toJsonText());
    }
}
