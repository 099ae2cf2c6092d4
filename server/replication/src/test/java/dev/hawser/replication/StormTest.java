package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Storm;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Set {@code -Dstorm.first} and {@code -Dstorm.seeds} for a longer hunt, or to replay one seed. */
class StormTest {
    @Test
    void noConfirmedCommandIsLostUnderEveryKindOfFault() {
        runSeeds(Storm::new);
    }

    @Test
    void noConfirmedCommandIsLostUnderAFewKindsOfFault() {
        runSeeds(seed -> new Storm(seed).focused());
    }

    @Test
    void noConfirmedCommandIsLostWhileBusyReplicasAreKeptAlive() {
        runSeeds(seed -> new Storm(seed).withKeepAliveLoops());
    }

    @Test
    void noConfirmedCommandIsLostWhileAServerRunsBesideItsStandIn() {
        runSeeds(seed -> new Storm(seed).withTwins());
    }

    @Test
    void soItIsUnderAFewKindsOfFault() {
        runSeeds(seed -> new Storm(seed).focused().withTwins());
    }

    @Test
    void noConfirmedCommandIsLostAmidPlannedRestarts() {
        runSeeds(seed -> new Storm(seed).focused().withPlannedRestarts());
    }

    @Test
    void norIfAServerRunsBesideItsStandInToo() {
        runSeeds(seed -> new Storm(seed).withTwins().withPlannedRestarts());
    }

    private static void runSeeds(LongFunction<Storm> storms) {
        long first = Long.getLong("storm.first", 0);
        List<AssertionError> failures = LongStream.range(first, first + Long.getLong("storm.seeds", 400))
                .parallel()
                .mapToObj(seed -> failureOf(storms.apply(seed), seed))
                .flatMap(Optional::stream)
                .toList();

        if (!failures.isEmpty()) {
            var summary = new AssertionError(failures.size() + " seeds failed");
            failures.stream().limit(5).forEach(summary::addSuppressed);
            throw summary;
        }
    }

    @Test
    void aSeedRunsTheSameWayTwice() {
        for (long seed = 0; seed < 5; seed++) {
            assertThat(new Storm(seed).run()).isEqualTo(new Storm(seed).run());
        }
    }

    private static Optional<AssertionError> failureOf(Storm storm, long seed) {
        try {
            storm.run();
            return Optional.empty();
        } catch (RuntimeException | AssertionError e) {
            return Optional.of(new AssertionError("seed " + seed + " failed", e));
        }
    }
}
