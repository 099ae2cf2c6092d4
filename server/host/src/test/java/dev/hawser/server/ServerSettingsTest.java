package dev.hawser.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.directory.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerSettingsTest {
    private final ServerSettings shipped = ServerSettings.of(new Member(1, "a:7400", true, true, ""), List.of());

    @Test
    void aTickIsRejectedIfGatewaysWouldGiveUpAGroupDuringAnOrdinaryElection() {
        ServerSettings hasty = shipped.withSilence(new Silence(40_000, 100_000));

        assertThatCode(shipped::requireInOrder).doesNotThrowAnyException();
        assertThatThrownBy(hasty::requireInOrder).hasMessageContaining("time to replace its leader");
    }
}
