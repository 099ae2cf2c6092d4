package dev.hawser.server.directory.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToServer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LivenessTest {
    private long nowMicros;
    private final Liveness liveness = new Liveness(() -> nowMicros);

    @Test
    void aServerThatHasLongBeenUpIsProvenForAGroupOnlyOnceItHasKeptUpWithIt() {
        beatFor(10_000, List.of(1));
        beatFor(1_000, List.of(1, 2));
        assertThat(liveness.isFitToLead(7, 2)).isTrue();
        assertThat(liveness.isProvenFor(7, 2)).isFalse();

        beatFor(200, List.of(1));
        beatFor(1_800, List.of(1, 2));
        assertThat(liveness.isProvenFor(7, 1)).isTrue();
        assertThat(liveness.isProvenFor(7, 2)).isFalse();

        beatFor(400, List.of(1, 2));
        assertThat(liveness.isProvenFor(7, 2)).isTrue();
    }

    @Test
    void inAClusterThatHasJustStartedNobodyNeedsProof() {
        beatFor(400, List.of());
        beatFor(200, List.of(1));
        assertThat(liveness.isProvenFor(7, 1)).isTrue();
    }

    private void beatFor(long millis, List<Integer> fitToLead) {
        for (long passed = 0; passed < millis; passed += 200) {
            nowMicros += Micros.ofMillis(200);
            liveness.heard(7, new ToServer.Alive(1, 1, 1, true, fitToLead, false, 0, false));
        }
    }
}
