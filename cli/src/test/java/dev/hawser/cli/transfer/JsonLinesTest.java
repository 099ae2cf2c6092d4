package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/http-rounds-a-long-fraction.md. */
class JsonLinesTest {
    private static final String LINE =
            "{\"share\": \"s\", \"collection\": \"m\", \"key\": \"a\", \"value\": {\"price\": %s}}";

    @ParameterizedTest
    @ValueSource(strings = {"12345678901234567.89", "0.1234567890123456789", "1e-400"})
    void aNumberThatAFloatWouldChangeIsRefused(String number) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> JsonLines.parse(LINE.formatted(number)))
                .withMessageContaining("{\"$decimal\": \"" + number + "\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-0.0", "0.10000000000000001", "2.82879384806159008E17", "4.9E-324"})
    void thePrintOfAFloatIsThatFloat(String number) {
        assertThat(JsonLines.parse(LINE.formatted(number)).object())
                .isEqualTo(Fields.of("price", Values.ofDouble(Double.parseDouble(number))));
    }
}
