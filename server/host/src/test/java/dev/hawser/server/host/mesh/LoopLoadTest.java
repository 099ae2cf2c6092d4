package dev.hawser.server.host.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopLoadTest {
    private long nanos;
    private long processorNanos;
    private final LoopLoad load = new LoopLoad(() -> nanos, () -> processorNanos);

    @Test
    void aBusyLoopIsHelpedUntilItIsMuchLessBusy() {
        assertThat(isHelpedAfterAPeriod(0.55, 5 << 20)).isFalse();
        assertThat(isHelpedAfterAPeriod(0.65, 5 << 20)).isTrue();
        assertThat(isHelpedAfterAPeriod(0.55, 5 << 20)).isTrue();
        assertThat(isHelpedAfterAPeriod(0.4, 5 << 20)).isFalse();
    }

    @Test
    void oneThatSendsLittleIsNot() {
        assertThat(isHelpedAfterAPeriod(1, 100_000)).isFalse();
    }

    private boolean isHelpedAfterAPeriod(double busy, int bytes) {
        load.needsHelpWith(bytes);
        nanos += LoopLoad.PERIOD_NANOS;
        processorNanos += (long) (busy * LoopLoad.PERIOD_NANOS);
        return load.needsHelpWith(0);
    }
}
