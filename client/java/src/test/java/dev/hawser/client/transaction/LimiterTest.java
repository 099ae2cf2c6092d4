package dev.hawser.client.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.client.ClientTuning;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.RecentRate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process that used to commit 500 a second in 10 ms is slowed by something that holding back does not cure. */
class LimiterTest {
    private long nowMicros = Micros.ofSeconds(1);
    private final RecentRate rate = new RecentRate(ClientTuning.DEFAULT.slowSpellMicros(), nowMicros);
    private final Limiter limiter = new Limiter(ClientTuning.DEFAULT, rate);
    private int awaitingTurns;

    @BeforeEach
    void runAtEase() {
        comeBack(500, 3, attempt -> 10);
    }

    @Test
    void itAcceptsADelayThatEveryAttemptHas() {
        comeBack(100, 10, attempt -> 400);

        assertThat(limiter.hasRoom(100, 0)).isTrue();
    }

    @Test
    void itDoesNotOutbidTheOtherProcessesWhileAnyAttemptShowsThatTheWayIsShort() {
        comeBack(100, 10, attempt -> attempt % 90 == 0 ? 50 : 400);

        assertThat(limiter.hasRoom(100, 0)).isFalse();
    }

    @Test
    void afterACutItOpensGently() {
        comeBack(500, 1, attempt -> 200);
        comeBack(500, 1, attempt -> 10);
        assertThat(limiter.hasRoom(150, 0)).isFalse();

        comeBack(500, 2, attempt -> 10);
        assertThat(limiter.hasRoom(150, 0)).isTrue();
    }

    @Test
    void aConvoyCutsItHoweverWideItWasButAFewHotKeysDoNot() {
        awaitingTurns = 80;
        comeBack(500, 1, attempt -> 10);
        assertThat(limiter.hasRoom(1_000, 0)).isTrue();

        awaitingTurns = 200;
        comeBack(500, 1, attempt -> 10);
        assertThat(limiter.hasRoom(100, 0)).isFalse();
    }

    @Test
    void rerunsThatOvertakeABacklogDoNotHideIt() {
        for (int call = 0; call < 750; call++) {
            nowMicros += Micros.ofMillis(2);
            rate.advance(nowMicros);
            rate.onServed();
            if (call % 3 == 0) {
                limiter.onBack(nowMicros - Micros.ofSeconds(1), nowMicros, 0);
            } else {
                limiter.onDenied(nowMicros - Micros.ofSeconds(1), nowMicros, 0);
                limiter.onBack(nowMicros - Micros.ofMillis(10), nowMicros, 0);
            }
        }

        assertThat(limiter.hasRoom(100, 0)).isFalse();
    }

    private void comeBack(int perSecond, int seconds, IntUnaryOperator tookMillis) {
        for (int attempt = 0; attempt < perSecond * seconds; attempt++) {
            nowMicros += Micros.ofSeconds(1) / perSecond;
            rate.advance(nowMicros);
            rate.onServed();
            limiter.onBack(nowMicros - Micros.ofMillis(tookMillis.applyAsInt(attempt)), nowMicros, awaitingTurns);
        }
    }
}
