package dev.hawser.kernel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SilenceTest {
    @Test
    void theWholeTimelineMayBeStretched() {
        assertThat(new Silence(200_000, 500_000).unreachableMicros()).isEqualTo(Micros.ofSeconds(4));
    }

    @Test
    void serversMayNotBecomeMorePatientThanProcesses() {
        assertThatThrownBy(() -> new Silence(120_000, 250_000)).hasMessageContaining("before it refuses commits");
    }

    @Test
    void processesMayNotBecomeMorePatientThanGateways() {
        assertThatThrownBy(() -> new Silence(100_000, 300_000)).hasMessageContaining("can still move");
    }
}
