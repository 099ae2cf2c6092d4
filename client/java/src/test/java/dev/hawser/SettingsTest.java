package dev.hawser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    void badAddressIsRejectedBeforeConnecting() {
        for (String addresses : List.of("", "port-1", "port-1:0", "port-1:99999", "a:1,", "http://a:1")) {
            assertThatThrownBy(() -> Hawser.builder(addresses)).hasMessageContaining("host:port");
        }
    }

    @Test
    void badSettingIsRejectedAtOnce() {
        HawserBuilder builder = Hawser.builder("port-1:7400, [::1]:7400");
        assertThatThrownBy(() -> builder.deadline(Duration.ZERO)).hasMessageContaining("longer than zero");
        assertThatThrownBy(() -> builder.trust(Path.of("missing.pem"))).hasMessageContaining("missing.pem");
    }

    @Test
    void aTokenIsNeverSentWithoutTls() {
        HawserBuilder builder = Hawser.builder("127.0.0.1:1").connectTimeout(Duration.ofMillis(100));
        assertThatThrownBy(builder.token(() -> "secret")::connect)
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("TLS");
    }

    @Test
    void transactionIdSurvivesBeingStoredAsText() {
        TransactionId id = new TransactionId(7, Long.MIN_VALUE + 5, 123_456);
        assertThat(TransactionId.parse(id.toString())).isEqualTo(id);
        for (String owner : new String[] {"00000000", "71234567", "0000000171234567", "7123456789abcdef"}) {
            String text = owner + "-f123456789abcdef-000000012a05f200";
            assertThat(TransactionId.parse(text)).hasToString(text);
            assertThat(TransactionId.parse(text).owner()).isEqualTo(Long.parseLong(owner, 16));
        }
        assertThatThrownBy(() -> TransactionId.parse("42")).hasMessageContaining("not a transaction id");
    }
}
