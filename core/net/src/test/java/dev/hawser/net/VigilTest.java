package dev.hawser.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class VigilTest {
    private static final long MILLISECOND = 1_000_000;

    private final Semaphore onePlace = new Semaphore(1);
    private long nowNanos = -5 * MILLISECOND;
    private long othersWorkNanos;
    private final Vigil vigil = newVigil();

    @Test
    void aLoopPollsOnlyUntilTheLatestTimeAskedFor() {
        assertThat(polls(vigil)).isFalse();

        vigil.keepFor(2 * MILLISECOND);
        vigil.keepFor(1);
        nowNanos += MILLISECOND;
        assertThat(polls(vigil)).isTrue();

        nowNanos += MILLISECOND;
        assertThat(polls(vigil)).isFalse();
    }

    @Test
    void aSecondLoopPollsOnlyOnceTheFirstHasGivenUpItsPlace() {
        Vigil second = newVigil();
        vigil.keepFor(MILLISECOND);
        second.keepFor(2 * MILLISECOND);
        assertThat(polls(vigil)).isTrue();
        assertThat(polls(second)).isFalse();

        nowNanos += MILLISECOND;
        assertThat(polls(vigil)).isFalse();
        assertThat(polls(second)).isTrue();
    }

    @Test
    void aLoopWhoseCoreIsWantedStopsPollingForAWhile() {
        vigil.keepFor(1_000 * MILLISECOND);
        othersWorkNanos = MILLISECOND / 10;
        polls(vigil);
        vigil.onIdlePoll();
        assertThat(polls(vigil)).isTrue();

        othersWorkNanos = 3 * MILLISECOND;
        vigil.onIdlePoll();
        nowNanos += 59 * MILLISECOND;
        assertThat(polls(vigil)).isFalse();

        nowNanos += MILLISECOND;
        assertThat(polls(vigil)).isTrue();
    }

    private Vigil newVigil() {
        return new Vigil(onePlace, () -> nowNanos, () -> nowNanos += othersWorkNanos);
    }

    private static boolean polls(Vigil vigil) {
        vigil.review();
        return vigil.isPolling();
    }
}
