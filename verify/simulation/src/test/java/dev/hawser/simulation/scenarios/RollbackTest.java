package dev.hawser.simulation.scenarios;

import dev.hawser.simulation.acts.Rollback;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays the act by itself, which throws on a violation. Set {@code -Drollback.seeds} for a longer hunt. */
class RollbackTest {
    @ParameterizedTest
    @MethodSource("seeds")
    void noGroupGoesOnWithoutACommitThatIsWitnessed(long seed) {
        new Rollback(new Dice(seed), new Timeline(null), false).play();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("rollback.seeds", 16));
    }
}
