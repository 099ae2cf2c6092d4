package dev.hawser.client.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.client.ClientTuning;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.RecentRate;
import org.junit.jupiter.api.Test;

/** A process has 2,000 calls in progress, and the cluster commits 20,000 of them a second. */
class ContentionLimitTest {
    private static final int CALLS = 2_000;
    private static final int PER_SECOND = 20_000;

    private long nowMicros = Micros.ofSeconds(1);
    private final RecentRate rate = new RecentRate(ClientTuning.DEFAULT.slowSpellMicros(), nowMicros);
    private final ContentionLimit contention = new ContentionLimit(ClientTuning.DEFAULT, rate);

    @Test
    void itEmptiesAQueueThatMakesLosers() {
        run(CALLS, 3, 2);

        assertThat(contention.limit()).isEqualTo(256);
    }

    @Test
    void itOpensAgainWhenLossesBecomeRare() {
        run(CALLS, 3, 2);
        run(CALLS, 50, 2);

        assertThat(contention.limit()).isGreaterThan(CALLS);
    }

    @Test
    void itKeepsALongLinkFull() {
        run(CALLS, 3, 100);

        assertThat(contention.limit()).isGreaterThan(CALLS);
    }

    @Test
    void theLossesOfAFewCallsDoNotHoldALaterBurstBack() {
        run(10, 1, 2);

        assertThat(contention.limit()).isEqualTo(ClientTuning.DEFAULT.mostInFlight());
    }

    /** Runs for five seconds, on a link whose quickest commit takes so long. */
    private void run(int calls, int commitsPerLoss, int quickestMillis) {
        for (int commit = 0; commit < 5 * PER_SECOND; commit++) {
            nowMicros += Micros.ofSeconds(1) / PER_SECOND;
            rate.onServed();
            rate.advance(nowMicros);
            if (commit % commitsPerLoss == 0) {
                contention.onLoss();
            }
            contention.onCommit(Micros.ofMillis(quickestMillis), Math.min(calls, contention.limit()));
        }
    }
}
