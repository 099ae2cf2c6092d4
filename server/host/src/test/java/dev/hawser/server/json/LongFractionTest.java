package dev.hawser.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/bugs/http-rounds-a-long-fraction.md. */
class LongFractionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"12345678901234567.89", "-0.10000000000000000001", "1e-400", "1e-999999999", "1.23456e-322"})
    void aFractionWhoseDigitsNoFloatHasIsRefused(String number) {
        for (String json : List.of(number, "{\"sum\": " + number + "}")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> stored(json))
                    .withMessageContaining("{\"$decimal\": \"" + number + "\"}");
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/http-rounds-a-long-fraction.md")
    void alsoIfItHasOnlySeventeen() {
        assertThatIllegalArgumentException().isThrownBy(() -> stored("1234567890123456.7"));
    }

    /** The first are from Java 17, the next from RapidJSON, and the last from columns of a fixed scale. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2.0551738933448695E25",
                "2.82879384806159008E17",
                "4.9E-324",
                "0.30000000000000007",
                "5e-324",
                "-0.0",
                "0e-999999999",
                "0.100000000000000000000000",
                "0.000000000000000000000000"
            })
    void anOddPrintOfAFloatPasses(String number) {
        isTheNearestFloat(number);
    }

    @Test
    void soDoesAnyFloatWithAnyNumberOfDigits() {
        var random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            double number = i % 2 == 0
                    ? Math.scalb(i % 4 == 0 ? 1 : random.nextDouble(), random.nextInt(-1074, 1023))
                    : random.nextGaussian() * Math.pow(10, random.nextInt(-5, 20));
            RoundingMode ties = random.nextBoolean() ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
            BigDecimal rounded = new BigDecimal(number).round(new MathContext(random.nextInt(17, 60), ties));

            isTheNearestFloat(Double.toString(number));
            isTheNearestFloat(rounded.unscaledValue() + "e" + -rounded.scale());
        }
    }

    /** See journal/bugs/an-http-fraction-makes-a-double-field-unreadable.md. */
    @Test
    void aQuotientOfDecimalsIsAFloatOrIsRefusedHoweverManyDigitsItHas() {
        var random = new Random(1);
        for (int i = 0; i < 3_000; i++) {
            BigDecimal quotient = BigDecimal.valueOf(random.nextInt(1_000_000))
                    .divide(
                            BigDecimal.valueOf(1 + random.nextInt(1_000)),
                            1 + random.nextInt(30),
                            RoundingMode.HALF_UP);
            String number = quotient.toPlainString();
            BigDecimal digits = quotient.stripTrailingZeros();
            BigDecimal ofFloat = new BigDecimal(quotient.doubleValue());

            if (digits.precision() <= 17
                    || ofFloat.setScale(digits.scale(), RoundingMode.HALF_UP).compareTo(digits) == 0
                    || ofFloat.setScale(digits.scale(), RoundingMode.HALF_DOWN).compareTo(digits) == 0) {
                isTheNearestFloat(number);
            } else {
                assertThatIllegalArgumentException().as(number).isThrownBy(() -> stored(number));
            }
            assertThat(stored("{\"$float\": \"" + number + "\"}")).isEqualTo(Fields.of("", nearestTo(number)));
        }
    }

    private static void isTheNearestFloat(String number) {
        assertThat(stored(number)).as(number).isEqualTo(Fields.of("", nearestTo(number)));
        assertThat(stored("{\"rate\": " + number + "}")).as(number).isEqualTo(Fields.of("rate", nearestTo(number)));
    }

    private static byte[] nearestTo(String number) {
        return Values.ofDouble(Double.parseDouble(number));
    }

    private static byte[] stored(String json) {
        return TypedJson.toObject(JsonOutline.parseValue(json.getBytes(StandardCharsets.UTF_8)));
    }
}
