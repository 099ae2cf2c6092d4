package dev.hawser.simulation.scenarios;

import dev.hawser.simulation.acts.Succession;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Beside a group that stamps in the past, each kind of step keeps the order of real time. The act throws if one does not. */
class SuccessionTest {
    private static final int SEEDS = 4;

    @ParameterizedTest
    @EnumSource
    void aStepFollowsAllThatHadReturned(Succession.Step step) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            new Succession(new Dice(seed), new Timeline(null)).play(List.of(step));
        }
    }
}
