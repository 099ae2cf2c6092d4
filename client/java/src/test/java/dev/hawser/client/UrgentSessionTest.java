package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.ToProcess;
import org.junit.jupiter.api.Test;

class UrgentSessionTest extends ClientStory {
    @Test
    void aSessionIsUrgentForAsLongAsItsProcessKnowsOfAHotKey() {
        assertThat(gateway.urgent).isFalse();

        gateway.send(new ToProcess.HotKey(YARD, Key.of("slot"), ""));
        loop.passMillis(300);
        assertThat(gateway.urgent).isTrue();

        loop.passMillis(70_000);
        assertThat(gateway.urgent).isFalse();
    }
}
