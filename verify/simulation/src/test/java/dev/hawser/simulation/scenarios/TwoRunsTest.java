package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.simulation.Simulation;
import dev.hawser.simulation.Verdict;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A seed must replay alone as it ran in a search, so no run may leave anything behind in the JVM. */
class TwoRunsTest {
    @Test
    void seedsRunAlikeBeforeAndAfterOthers() {
        assertThat(run()).isEqualTo(run());
    }

    private static List<Verdict> run() {
        return LongStream.rangeClosed(2_001, 2_012).mapToObj(Simulation::run).toList();
    }
}
