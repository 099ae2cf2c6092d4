package dev.hawser.kernel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChainTest {
    private static final long COMMIT_MICROS = 1_000;

    private final Chain chain = new Chain();
    private long nowMicros;

    @Test
    void aCallerThatWaitsForEachCommitMakesAChainWhichOneSlowCommitDoesNotBreak() {
        assertThat(commitAlone(10, COMMIT_MICROS)).isZero();
        commitAlone(100, COMMIT_MICROS);

        assertThat(commitAlone(1, 50_000)).isOne();
        assertThat(commitAlone(100, COMMIT_MICROS)).isEqualTo(100);
    }

    @Test
    void aHundredCommitsASecondAreNoChain() {
        assertThat(commitAlone(1_000, 10_000)).isZero();
    }

    @Test
    void commitsThatComeAtRandomHardlyEverPassForAChainAtAnyRate() {
        var random = new SplittableRandom(1);
        for (long meanGapMicros = 250; meanGapMicros <= 16_000; meanGapMicros *= 2) {
            int chained = 0;
            for (int i = 0; i < 10_000; i++) {
                long gapMicros = (long) (random.nextExponential() * meanGapMicros);
                nowMicros += gapMicros;
                chained += chain.continues(nowMicros, gapMicros > COMMIT_MICROS) ? 1 : 0;
            }
            assertThat(chained).isLessThan(100);
        }
    }

    /** Returns how many of the commits continued a chain. */
    private int commitAlone(int commits, long gapMicros) {
        int chained = 0;
        for (int i = 0; i < commits; i++) {
            nowMicros += gapMicros;
            chained += chain.continues(nowMicros, true) ? 1 : 0;
        }
        return chained;
    }
}
