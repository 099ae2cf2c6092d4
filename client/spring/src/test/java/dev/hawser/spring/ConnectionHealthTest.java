package dev.hawser.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionHealthTest {
    @Test
    void aServiceStaysUpWhileItsViewMovesOnWithoutALostShare() {
        var health = new ConnectionHealth(ConnectionState.DEGRADED, 300, List.of("yard/B"));

        assertThat(health.isUp()).isTrue();
        assertThat(health.details()).containsEntry("unavailableShares", List.of("yard/B"));
    }

    @Test
    void itIsDownWhileItsViewStandsStillOrNoGatewayAnswers() {
        assertThat(new ConnectionHealth(ConnectionState.CONNECTED, 10_500, List.of()).isUp())
                .isFalse();
        assertThat(new ConnectionHealth(ConnectionState.DEGRADED, 10_500, List.of()).isUp())
                .isFalse();
        assertThat(new ConnectionHealth(ConnectionState.DISCONNECTED, 300, List.of()).isUp())
                .isFalse();
    }

    @Test
    void itStaysUpInTheStallBeforeALostShareIsSetAside() {
        assertThat(new ConnectionHealth(ConnectionState.DEGRADED, 2_500, List.of()).isUp())
                .isTrue();
    }
}
