package dev.hawser.server.gateway.activity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.activity.ActivityReport.Sender;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActivityTest {
    private static final int ROUNDS = 60_000;
    private static final Key CRANE = Key.of("crane");

    @Test
    void countlessNamesTakeLittleRoomAndHideNobody() {
        var activity = new Activity();
        for (int round = 0; round < ROUNDS; round++) {
            activity.tick(Micros.ofMillis(round / 2));
            activity.onCommit("inventor", "label " + round, writing(Key.of("key " + round)));
            activity.onCommit("stranger " + round, "", writing(Key.of("other " + round)));
            activity.onDenial("stranger " + round, "", new Denial(Denial.Reason.CONFLICT, 2, Key.of("" + round)));
            if (round % 10 == 0) {
                activity.onDenial("planner", "plan", new Denial(Denial.Reason.CONFLICT, 1, CRANE));
                activity.onCommit("crane", "drive", writing(CRANE));
            }
        }

        assertThat(activity.slices()).allSatisfy(slice -> {
            assertThat(slice.senders()).hasSizeLessThan(200);
            assertThat(slice.keys()).hasSizeLessThanOrEqualTo(128);
        });
        ActivityReport minute = ActivityReport.sum(activity.slices(), 5);
        assertThat(minute.senders().stream().mapToLong(Sender::commits).sum()).isEqualTo(2 * ROUNDS + ROUNDS / 10);
        assertThat(commitsOf(minute, new Actor("crane", "drive"))).isEqualTo(ROUNDS / 10);
        assertThat(commitsOf(minute, new Actor("inventor", null))).isBetween(ROUNDS - 10L, (long) ROUNDS);
        assertThat(minute.keys())
                .filteredOn(use -> use.key().equals(CRANE))
                .satisfiesExactlyInAnyOrder(
                        loser -> assertThat(loser.losses()).isCloseTo(ROUNDS / 10, withinPercentage(10)),
                        winner -> assertThat(winner.writes()).isBetween(ROUNDS / 20L, ROUNDS / 5L));
    }

    @Test
    void lossesAndWritesAreCountedExactlyWhileTheyAreFew() {
        var activity = new Activity();
        for (int round = 0; round < 600; round++) {
            activity.tick(Micros.ofMillis(100L * round));
            activity.onDenial("planner", "plan", new Denial(Denial.Reason.CONFLICT, 1, CRANE));
            activity.onCommit("crane", "drive", writing(CRANE));
        }

        assertThat(ActivityReport.sum(activity.slices(), 5).keys())
                .satisfiesExactlyInAnyOrder(
                        loser -> assertThat(loser.losses()).isEqualTo(600),
                        winner -> assertThat(winner.writes()).isEqualTo(600));
    }

    private static long commitsOf(ActivityReport report, Actor actor) {
        return report.senders().stream()
                .filter(sender -> sender.actor().equals(actor))
                .mapToLong(Sender::commits)
                .sum();
    }

    private static EncodedParts writing(Key key) {
        return EncodedParts.of(List.of(new Part(1, List.of(), List.of(), List.of(new Change.Delete(key)))));
    }
}
