package dev.hawser.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import org.junit.jupiter.api.Test;

class LoopPulsesTest {
    @Test
    void oneStoppedLoopIsNoticedUntilItGoesOn() {
        var running = new ManualLoop();
        var stopped = new ManualLoop();
        var pulses = new LoopPulses(running::nowMicros);
        pulses.watch(running);
        pulses.watch(stopped);

        running.passMillis(4_000);
        assertThat(pulses.hasAnyStopped()).isFalse();
        running.passMillis(3_000);
        assertThat(pulses.hasAnyStopped()).isTrue();
        stopped.passMillis(7_000);
        assertThat(pulses.hasAnyStopped()).isFalse();
    }
}
