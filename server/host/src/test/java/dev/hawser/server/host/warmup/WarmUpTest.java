package dev.hawser.server.host.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    /** A warm-up that got stuck early would do no harm, so nothing else would notice. */
    @Test
    void theToyClusterCommitsAfterItsHandOver() throws IOException {
        assertThat(WarmUp.run()).isGreaterThan(80);
    }
}
