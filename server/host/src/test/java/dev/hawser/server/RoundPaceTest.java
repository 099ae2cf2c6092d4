package dev.hawser.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundPaceTest {
    private static final int TICK_MICROS = 100_000;

    private final RoundPace pace = new RoundPace();

    @ParameterizedTest
    @ValueSource(ints = {20, 80, 200})
    void theQuestionsDoNotGrowWithTheLanesAndTheGapEndsWithTheLoad(int lanes) {
        questionsInASecond(lanes);
        assertThat(questionsInASecond(lanes)).isBetween(14_000, 17_000);

        questionsInASecond(3);
        assertThat(pace.gapMicros()).isZero();
    }

    private int questionsInASecond(int lanes) {
        int questions = 0;
        for (int tick = 0; tick < 10; tick++) {
            for (int left = lanes * TICK_MICROS / Math.max(1_000, pace.gapMicros()); left > 0; left--) {
                pace.onQuestion();
                questions++;
            }
            pace.tick(TICK_MICROS);
        }
        return questions;
    }
}
