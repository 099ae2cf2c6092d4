package dev.hawser.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A crowd of whose process 0 the chair has no record. That console works on the first five shares of the yard. */
class PartResultTest {
    private static final int ITS_SHARE = 4;
    private static final int ANOTHER_SHARE = 5;

    private final Plan plan = new Plan("test", Plan.Kind.PEAK, 1, 400, 1, 0, 10, null, 3).followedBy(600);

    @Test
    void whatALostProcessMayHaveWrittenIsLeftUnchecked() {
        Measurements merged =
                PartResult.merge(List.of(wholeWithGrowthIn(ITS_SHARE))).measurements();

        assertThat(merged.violations.count()).isZero();
        assertThat(merged.figures).containsEntry(Figure.PROCESSES_LOST, 1.0);
        assertThat(merged.evidence.unaccountableShares()).isEqualTo(6);
    }

    @Test
    void allOtherSharesAreStillChecked() {
        Measurements merged =
                PartResult.merge(List.of(wholeWithGrowthIn(ANOTHER_SHARE))).measurements();

        assertThat(merged.violations.count()).isEqualTo(1);
    }

    @Test
    void aResultThatCameTooLateForTheChairCompletesTheCheck() {
        Measurements right = PartResult.merge(List.of(wholeWithGrowthIn(ITS_SHARE), late(0, 7)))
                .measurements();
        Measurements wrong = PartResult.merge(List.of(wholeWithGrowthIn(ITS_SHARE), late(0, 8)))
                .measurements();

        assertThat(right.figures).doesNotContainKey(Figure.PROCESSES_LOST);
        assertThat(right.violations.count()).isZero();
        assertThat(wrong.violations.count()).isEqualTo(1);
    }

    @Test
    void aResultThatTheChairHasAlreadyIsNotCountedTwice() {
        assertThatThrownBy(() -> PartResult.merge(List.of(wholeWithGrowthIn(ITS_SHARE), late(1, 7))))
                .hasMessageContaining("given twice");
    }

    private PartResult wholeWithGrowthIn(int share) {
        var measurements = new Measurements();
        IntStream.range(1, 3_150).forEach(process -> measurements.commitsByProcess.put(process, 0L));
        measurements.evidence.onAudited(Map.of(), Map.of(share, 7L));
        return PartResult.whole(plan.followedBy(200), 1, measurements);
    }

    private PartResult late(int process, long amount) {
        var measurements = new Measurements();
        measurements.commitsByProcess.put(process, 1L);
        measurements.evidence.onApplied(ITS_SHARE, amount);
        return new PartResult(plan, 1, 1, measurements);
    }
}
