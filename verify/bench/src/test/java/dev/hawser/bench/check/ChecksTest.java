package dev.hawser.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.bench.workload.Container;
import dev.hawser.bench.workload.Slot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each check is shown what a broken system would show. */
class ChecksTest {
    private static final Container RECORD = Container.ofSize(64, 0);
    private static final Slot SLOT = Slot.ofSize(16, Slot.NO_CONTAINER);

    private final Violations violations = new Violations();

    @Test
    void aWholeMoveIsAccepted() {
        assertThat(census(holding(0, 7), empty(1))).isEmpty();
        assertThat(census(empty(0), holding(1, 7))).isEmpty();
    }

    @Test
    void aMoveThatHasArrivedButNotLeftIsCaught() {
        assertThat(census(holding(0, 7), holding(1, 7))).contains("container 7 is in two slots");
    }

    @Test
    void aMoveThatHasLeftButNotArrivedIsCaught() {
        assertThat(census(empty(0), empty(1))).contains("the slots hold 0 containers, not 1");
    }

    @Test
    void aContainerMayBeInAShareThatIsNotOpen() {
        assertThat(census(empty(0))).isEmpty();
    }

    @Test
    void aRecordWithoutItsSlotIsCaught() {
        var torn = new Contents(0, holding(0, 7).containers(), empty(0).slots(), List.of(), 0);
        assertThat(census(torn)).contains("the slots and the record of container 7 disagree");
    }

    @Test
    void twoAddsThatBothStartFromOneTallyAreCaught() {
        var answers = new Answers();
        answers.onAnswer(3, 8);
        answers.onAnswer(5, 5);
        answers.judge(8, violations);
        assertThat(violations.examples()).isEmpty();

        answers.onAnswer(2, 7);
        answers.onFeedRead(2);
        answers.judge(10, violations);
        assertThat(violations.examples())
                .containsExactly(
                        "the 3 returned tallies do not fit any order of the commits",
                        "the change feed has 2 of the 3 commits");
    }

    @Test
    void aViewThatGoesBackwardsIsCaught() {
        var order = new ViewOrder(3, violations);
        order.onView(10);
        order.onView(10);
        order.onView(9);
        assertThat(violations.examples()).containsExactly("the view of process 3 went back from 10 to 9");
    }

    @Test
    void aConfirmationAheadOfTheViewIsCaught() {
        var order = new ViewOrder(3, violations);
        order.onConfirmed(10, 10);
        order.onConfirmed(12, 11);
        assertThat(violations.count()).isEqualTo(1);
    }

    @Test
    void aLostCommitIsCaught() {
        judgeTallies(100 + 30, 100);
        assertThat(violations.examples())
                .singleElement()
                .asString()
                .endsWith("added 130 to share 0, and it grew by 100");
    }

    @Test
    void anAbortedCommitThatWasAppliedIsCaught() {
        judgeTallies(100, 100 + 30);
        assertThat(violations.examples())
                .singleElement()
                .asString()
                .endsWith("added 100 to share 0, and it grew by 130");
    }

    @Test
    void aLostWriterExcusesOnlyTheSharesThatItCouldWrite() {
        var evidence = new Evidence();
        evidence.onApplied(0, 100);
        evidence.onApplied(1, 100);
        evidence.onWriterLost(List.of(0));
        evidence.onAudited(Map.of(), Map.of(0, 130L, 1, 70L));

        evidence.judge(violations);

        assertThat(violations.examples()).singleElement().asString().contains("to share 1,");
    }

    @Test
    void copiesThatDifferInOneByteAreCaught() {
        Contents copy = holding(0, 7);
        byte[] payload = RECORD.payload().clone();
        payload[0]++;
        var changed = new Container(RECORD.place(), RECORD.tally(), RECORD.status(), payload);
        var stale = new Contents(0, Map.of(7, changed), copy.slots(), List.of(), 0);

        var evidence = new Evidence();
        evidence.onAudited(Map.of(), Map.of(0, 0L));
        evidence.onFinalCopy(0, copy.digest());
        evidence.onFinalCopy(0, holding(0, 7).digest());
        evidence.judge(violations);
        assertThat(violations.count()).isZero();

        evidence.onFinalCopy(0, stale.digest());
        evidence.judge(violations);
        assertThat(violations.examples()).containsExactly("the copies of share 0 ended in 2 different states");
    }

    private void judgeTallies(long applied, long growth) {
        var evidence = new Evidence();
        evidence.onApplied(0, applied);
        evidence.onAudited(Map.of(0, 7L), Map.of(0, 7 + growth));
        evidence.judge(violations);
    }

    /** Takes the census of a port with two shares and one container. */
    private static Optional<String> census(Contents... shares) {
        var census = new Census();
        Arrays.stream(shares).forEach(census::add);
        return census.fault(2, 1);
    }

    private static Contents holding(int share, int container) {
        Container record = RECORD.movedTo(Slot.place(share, 0), 0);
        return new Contents(share, Map.of(container, record), Map.of(0, SLOT.holding(container)), List.of(), 0);
    }

    private static Contents empty(int share) {
        return new Contents(share, Map.of(), Map.of(0, SLOT), List.of(), 0);
    }
}
