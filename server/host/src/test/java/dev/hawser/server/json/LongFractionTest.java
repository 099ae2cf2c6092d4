package dev.hawser.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/http-rounds-a-long-fraction.md. */
class LongFractionTest {
    @Test
    void aFractionKeepsTheDigitsThatNoFloatHas() {
        byte[] json = "{\"sum\": 12345678901234567.89}".getBytes(StandardCharsets.UTF_8);

        assertThat(TypedJson.toObject(JsonOutline.parseValue(json)))
                .isEqualTo(Fields.of("sum", Values.ofDecimal(new BigDecimal("12345678901234567.89"))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "99999999999999.99",
                "999999999999999.99",
                "0.10000000000000000001",
                "1e-400",
                "1.23e-322",
                "-1e-999999999"
            })
    void soDoesOneThatIsAWholeValue(String number) {
        assertStoredAs(number, Values.ofDecimal(new BigDecimal(number)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.10000000000000001",
                "0.10000000000000000000",
                "5e-324",
                "5.684341886080802e-14",
                "1e23",
                "9.999999999999999e+22",
                "-0.0",
                "0e-999"
            })
    void aFloatStaysOne(String number) {
        assertStoredAs(number, Values.ofDouble(Double.parseDouble(number)));
    }

    @Test
    void howeverManyDigitsItIsPrintedWith() {
        var random = new Random(1);
        for (int i = 0; i < 3_000; i++) {
            double value = i % 2 == 0
                    ? random.nextDouble() * 1e6
                    : Math.scalb(random.nextGaussian(), random.nextInt(2_000) - 1_000);
            var digits = new MathContext(17 + random.nextInt(20), RoundingMode.HALF_EVEN);
            String rounded = String.format(Locale.ROOT, "%.40e", new BigDecimal(value, digits));
            for (String number : List.of(Double.toString(value), rounded)) {
                assertStoredAs(number, Values.ofDouble(value));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e400", "1e-9999999999"})
    void oneBeyondAllRangesIsRefused(String number) {
        assertThatThrownBy(() -> stored(number)).hasMessageContaining("too large");
    }

    private static void assertStoredAs(String number, byte[] value) {
        assertThat(stored(number)).as(number).isEqualTo(Fields.of("", value));
        assertThat(stored("{\"sum\": " + number + "}")).as(number).isEqualTo(Fields.of("sum", value));
    }

    private static byte[] stored(String json) {
        return TypedJson.toObject(JsonOutline.parseValue(json.getBytes(StandardCharsets.UTF_8)));
    }
}
