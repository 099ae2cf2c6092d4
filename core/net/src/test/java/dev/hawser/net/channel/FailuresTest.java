package dev.hawser.net.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailuresTest {
    @ParameterizedTest
    @ValueSource(strings = {"recvAddress(..) failed with error(-104): Connection reset by peer", "Broken pipe"})
    void aDroppedConnectionIsNotPutInTheWordsThatSpringLooksFor(String message) {
        assertThat(Failures.describe(new IOException(message))).isEqualTo("the other end dropped the connection");
    }
}
