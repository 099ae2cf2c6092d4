package dev.hawser.client.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process that used to commit 500 a second in 10 ms is slowed by something that holding back does not cure. */
class WindowTest {
    private final Window window = new Window();
    private long nowMicros = Micros.ofSeconds(1);

    @BeforeEach
    void runAtEase() {
        comeBack(500, 3, attempt -> 10);
    }

    @Test
    void itAcceptsADelayThatEveryAttemptHas() {
        comeBack(100, 10, attempt -> 400);

        assertThat(window.hasRoom(100, 0)).isTrue();
    }

    @Test
    void itDoesNotOutbidTheOtherProcessesWhileAnyAttemptShowsThatTheWayIsShort() {
        comeBack(100, 10, attempt -> attempt % 90 == 0 ? 50 : 400);

        assertThat(window.hasRoom(100, 0)).isFalse();
    }

    @Test
    void queueingThatCostsOnlyTimeIsPutUpWith() {
        comeBack(500, 5, attempt -> 100);

        assertThat(window.hasRoom(100, 0)).isTrue();
    }

    @Test
    void theSameQueueingIsCutOnceItMakesManyAttemptsLose() {
        comeBack(500, 5, attempt -> {
            if (attempt % 2 == 0) {
                window.onDenied();
            }
            return 100;
        });

        assertThat(window.hasRoom(100, 0)).isFalse();
    }

    @Test
    void lossesWithoutQueueingHoldNothingBack() {
        comeBack(500, 5, attempt -> {
            window.onDenied();
            return 10;
        });

        assertThat(window.hasRoom(100, 0)).isTrue();
    }

    private void comeBack(int perSecond, int seconds, IntUnaryOperator tookMillis) {
        for (int attempt = 0; attempt < perSecond * seconds; attempt++) {
            nowMicros += Micros.ofSeconds(1) / perSecond;
            window.onBack(nowMicros - Micros.ofMillis(tookMillis.applyAsInt(attempt)), nowMicros, 40, 0);
        }
    }
}
