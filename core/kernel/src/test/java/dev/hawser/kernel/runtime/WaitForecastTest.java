package dev.hawser.kernel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitForecastTest {
    private static final long DEADLINE_MICROS = Micros.ofSeconds(10);

    private WaitForecast line = new WaitForecast(Micros.ofMillis(6_500), 0);
    private long nowMicros;

    @Test
    void aShortLineIsAllowedLuckOnlyUntilItHasStoodForAWholeDeadline() {
        serveOneASecond(8);
        assertThat(refusedOf(15)).isZero();

        serveOneASecond(3);
        assertThat(refusedOf(15)).isEqualTo(4);
    }

    /** The key could serve three a second all along. */
    @Test
    void aKeysLineThatHasFormedInASlowSpellIsNotJudgedByThatAlone() {
        line = WaitForecast.behindAHolder(Micros.ofMillis(6_500), 0);

        serveOneASecond(8);

        assertThat(refusedOf(30)).isZero();
        assertThat(refusedOf(100)).isPositive();
    }

    private void serveOneASecond(int seconds) {
        for (int second = 0; second < seconds; second++) {
            line.onServed();
            nowMicros += Micros.ofSeconds(1);
            line.advance(nowMicros, false);
        }
    }

    private long refusedOf(int calls) {
        nowMicros++;
        return IntStream.range(0, calls)
                .filter(call ->
                        line.retryAfterMicrosIfRefused(DEADLINE_MICROS, nowMicros + DEADLINE_MICROS, false, nowMicros)
                                > 0)
                .count();
    }
}
