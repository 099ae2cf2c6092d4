package dev.hawser.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.model.RoundsModel.Rule;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundsModelTest {
    private static final long SEEDS = Long.getLong("rounds.seeds", 2_000);
    private static final long PLAYS_OF_THE_STORY = 200;

    @Test
    void withAllRulesTimesFollowRealTime() {
        long answers = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            RoundsModel model = new RoundsModel(seed, Set.of()).run();
            assertThat(model.violated).as("seed %d", seed).isFalse();
            answers += model.answers;
        }

        assertThat(answers).isGreaterThan(SEEDS);
        assertThat(failsTheStory(Set.of())).isFalse();
    }

    /** Each seed is the first that fails. After a change to the model, search for them again. */
    @ParameterizedTest
    @CsvSource({
        "LEARN_IN_A_ROUND_BEGUN_AFTER_ARRIVAL, 592",
        "A_TURN_BRINGS_WHAT_ITS_ROUND_HAS_LEARNED, 40",
        "ANSWER_ONLY_WHAT_IS_TOLD, 0",
        "A_YES_WAITS_FOR_ITS_PROPOSAL, 0",
        "A_NEW_LEADER_HAS_TOLD_NOTHING, 54",
        "RESOLVE_WAITS_TOO, 28",
        "A_ROUND_NEEDS_A_MAJORITY, 26",
        "ROUND_NUMBERS_ARE_NEW_IN_EACH_TERM, 195",
        "A_RESTARTED_KEEPER_CATCHES_UP, 1",
        "HIGHEST_TIME_WAITS_FOR_A_LATER_BATCH, 10",
        "SHOWING_A_TIME_BEGINS_AN_EPOCH, 31874",
        "A_ROUND_USES_THE_LOGGED_SET, 14",
        "WHAT_IS_TOLD_HOLDS_ONLY_IN_ITS_SET, 17",
        "A_NEW_SET_CARRIES_THE_TIME, 41",
        "ONE_DISK_MAY_BE_OLD, 3752",
        "A_VIEW_STAYS_BELOW_WHAT_IS_PREPARED, 5"
    })
    void withoutAnyOneTheyDoNot(Rule rule, long seed) {
        assertThat(new RoundsModel(seed, Set.of(rule)).run().violated).isTrue();
        assertThat(new RoundsModel(seed, Set.of()).run().violated).isFalse();
    }

    @Test
    void norIfARoundTellsForLaterBatches() {
        assertThat(failsTheStory(Set.of(Rule.A_ROUND_TELLS_ONLY_FOR_EARLIER_BATCHES)))
                .isTrue();
    }

    private static boolean failsTheStory(Set<Rule> missing) {
        return LongStream.range(0, PLAYS_OF_THE_STORY)
                .anyMatch(seed -> new RoundsModel(seed, missing).abortedProposal().violated);
    }
}
