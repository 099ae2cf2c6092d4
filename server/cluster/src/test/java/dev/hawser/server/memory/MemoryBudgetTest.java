package dev.hawser.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MB = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget(128 * MB);

    @Test
    void eachGreedyHolderGetsHalfOfWhatTheOthersHaveLeft() {
        assertThat(takeAll("first", MB)).isEqualTo(64);
        assertThat(takeAll("second", MB)).isEqualTo(32);
        assertThat(takeAll("third", MB)).isEqualTo(16);
    }

    @Test
    void smallWorkGoesOnBesideLargeWorkOfTheSameHolder() {
        takeAll("everybody", 16 * MB);
        takeAll("everybody", 32 << 10);

        assertThat(takeAll("everybody", 1 << 10)).isGreaterThan(30_000);
    }

    @Test
    void whatIsGivenBackCanBeTakenAgain() {
        takeAll("first", 16 * MB);
        budget.giveBack("first", 16 * MB);

        assertThat(takeAll("first", 16 * MB)).isOne();
    }

    @Test
    void admittedWorkThatNoLongerFitsPassesOnceNothingElseIsHeld() {
        budget.tryTake("first", MB);
        assertThat(budget.tryTakeAdmitted("second", 100 * MB)).isFalse();

        budget.giveBack("first", MB);
        assertThat(budget.tryTakeAdmitted("second", 100 * MB)).isTrue();
    }

    private int takeAll(String holder, long bytes) {
        int pieces = 0;
        while (budget.tryTake(holder, bytes)) {
            pieces++;
        }
        return pieces;
    }
}
