package dev.hawser.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.bench.measure.Bucket;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.FloorSample;
import dev.hawser.bench.measure.HotCall;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.run.PartResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportTest {
    private static final long MILLI = 1_000_000;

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
    void eachPartKeepsItsOwnFigures() {
        List<PartResult> parts = List.of(part(0, 300, 0), part(1, 90, 10));
        var report = new Report(PartResult.merge(parts));

        report.putParts(parts);

        assertThat(report.json().get("byPart").findValuesAsText("unfinished")).containsExactly("0", "10");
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
    void recoveryEndsWithThreeSecondsInARowWithinTwiceTheCalmP99() {
        double never = Double.POSITIVE_INFINITY;
        assertThat(Recovery.seconds(withoutFailures(20, 20, never, 900, 30, 60, 30, 30, 30), 2.5, 2.5))
                .isEqualTo(3.5);
        assertThat(Recovery.seconds(withoutFailures(20, 20, never, never, never), 2, 2))
                .isInfinite();
    }

    @Test
    void recoveryHasNotEndedWhileCallsStillFail() {
        List<Recovery.Second> seconds = new ArrayList<>(withoutFailures(20, 20, 900, 20, 20, 20, 20, 20, 20, 20));
        seconds.set(6, new Recovery.Second(20, 1));

        assertThat(Recovery.seconds(seconds, 2, 2)).isEqualTo(5);
    }

    @Test
    void aHotKeyThatStaysBehindDoesNotHideThatTheRestHasRecovered() throws IOException {
        var measurements = new Measurements();
        measurements.note(Figure.FAULT_START_SECONDS, 2);
        measurements.note(Figure.RECOVERY_FROM_SECONDS, 2);
        for (int second = 0; second < 10; second++) {
            measurements.ofSecond("ordinary", second).confirm.recordNanos((second == 2 ? 900 : 20) * MILLI);
            measurements.ofSecond("hotHeader", second).confirm.recordNanos((second >= 2 ? 900 : 20) * MILLI);
        }
        var plan = new Plan("test", Plan.Kind.PEAK, 1, 2, 1, 0, 10, Plan.Fault.RESTART_ALL, 1);

        JsonNode json = report(new PartResult(plan, 0, 1, measurements));

        assertThat(json.at("/traffic/ordinary/recoveryMs").asDouble()).isEqualTo(1_000);
        assertThat(json.at("/traffic/hotHeader/recoveryMs").asDouble()).isInfinite();
        assertThat(json.get("recoveryMs").asDouble()).isInfinite();
    }

    @Test
    void eachEventAnswersForTheSecondsUntilTheNext() {
        var measurements = new Measurements();
        measurements.note(Figure.MEASURED_FROM_EPOCH_MILLIS, 1_000_000);
        for (int second = 0; second < 30; second++) {
            Bucket calls = measurements.ofSecond("ordinary", second);
            calls.confirm.recordNanos((second == 10 || second == 11 ? 900 : 20) * MILLI);
            calls.unfinished.set(second >= 20 ? 3 : 0);
        }
        measurements.staleViews.putAll(Map.of(10, 5L, 29, 1L));
        var plan = new Plan("test", Plan.Kind.PEAK, 1, 2, 1, 0, 10, null, 1).followedBy(20);
        List<Event> events = Event.parse(List.of("1010.5 the leader loses power", "1020.2 partition"));

        JsonNode rows = new Report(new PartResult(plan, 0, 1, measurements), events)
                .json()
                .at("/after/events");

        assertThat(rows.at("/0/event").asText()).isEqualTo("the leader loses power");
        assertThat(rows.at("/0/traffic/ordinary/recoveryMs").asDouble()).isEqualTo(1_500);
        assertThat(rows.at("/0/traffic/ordinary/unfinished").asLong()).isZero();
        assertThat(rows.at("/0/viewsCurrentMs").asDouble()).isEqualTo(500);
        assertThat(rows.at("/1/traffic/ordinary/recoveryMs").asDouble()).isInfinite();
        assertThat(rows.at("/1/traffic/ordinary/unfinished").asLong()).isEqualTo(30);
        assertThat(rows.at("/1/viewsCurrentMs").asDouble()).isInfinite();
    }

    @Test
    void handoffsCountOnlyWhileSomebodyWaitsOnWhicheverPart() throws IOException {
        PartResult first = part(0, 1, 0, Plan.Kind.PEAK);
        PartResult second = part(1, 1, 0, Plan.Kind.PEAK);
        first.measurements().hotCalls.addAll(List.of(call(0, 2, true), call(3, 14, true), call(500, 501, true)));
        second.measurements().hotCalls.addAll(List.of(call(1, 6, true), call(4, 90, false), call(900, 901, true)));

        JsonNode json = report(first, second);

        assertThat(json.get("handoffs").asInt()).isEqualTo(2);
        assertThat(json.get("handoffMs").asDouble()).isCloseTo((4 + 8) / 2.0, within(0.1));
    }

    @Test
    void theFloorsQueueIsThatOfTheTextbook() throws IOException {
        PartResult first = part(0, 1, 0);
        PartResult second = part(1, 1, 0);
        for (int i = 0; i < 3_000; i++) {
            (i % 2 == 0 ? first : second).measurements().floor.add(new FloorSample(20 * MILLI * i, 5 * MILLI));
        }

        JsonNode floor = report(first, second).get("floor");

        assertThat(floor.get("fourHopMeanMs").asDouble()).isCloseTo(5, within(0.05));
        // Erlang's formula for a half-loaded M/D/1 queue gives a p99 of 4.34 service times.
        assertThat(floor.get("queuedP99Ms").asDouble()).isCloseTo(21.7, within(1.5));
    }

    private static List<Recovery.Second> withoutFailures(double... p99Millis) {
        return Arrays.stream(p99Millis)
                .mapToObj(millis -> new Recovery.Second(millis, 0))
                .toList();
    }

    private static HotCall call(long startMillis, long untilMillis, boolean committed) {
        return new HotCall(startMillis * MILLI, untilMillis * MILLI, committed);
    }

    private static PartResult part(int index, int commits, int unfinished) {
        return part(index, commits, unfinished, Plan.Kind.STORM);
    }

    private static PartResult part(int index, int commits, int unfinished, Plan.Kind kind) {
        var measurements = new Measurements();
        Bucket bucket = measurements.ofClass("rewrite");
        bucket.commits.set(commits);
        bucket.unfinished.set(unfinished);
        IntStream.range(0, commits).forEach(commit -> bucket.confirm.recordNanos(2_000_000));
        IntStream.range(0, unfinished).forEach(failure -> bucket.confirm.recordNever());
        measurements.commitsByProcess.put(index, (long) commits);
        measurements.evidence.onApplied(0, 5);
        if (index == 0) {
            measurements.evidence.onAudited(Map.of(), Map.of(0, 10L));
        }
        return new PartResult(new Plan("test", kind, 1, 2, 1, 0, 10, null, 2), index, 1, measurements);
    }

    private static JsonNode report(PartResult... parts) throws IOException {
        List<PartResult> read = Stream.of(parts)
                .map(part -> Json.read(Json.write(part), PartResult.class))
                .toList();
        return new ObjectMapper().readTree(new Report(PartResult.merge(read)).toJsonText());
    }
}
