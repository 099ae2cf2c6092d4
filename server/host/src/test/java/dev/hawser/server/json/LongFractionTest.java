package dev.hawser.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongFractionTest {
    @Test
    @ExpectedToFail("journal/bugs/http-rounds-a-long-fraction.md")
    void aFractionKeepsTheDigitsThatNoFloatHas() {
        assertThat(stored("{\"sum\": 12345678901234567.89}"))
                .isEqualTo(Fields.of("sum", Values.ofDecimal(new BigDecimal("12345678901234567.89"))));
    }

    /** See journal/bugs/an-http-fraction-makes-a-double-field-unreadable.md. */
    @Test
    void aQuotientOfDecimalsIsAFloatHoweverManyDigitsItHas() {
        var random = new Random(1);
        for (int i = 0; i < 3_000; i++) {
            String number = BigDecimal.valueOf(random.nextInt(1_000_000))
                    .divide(BigDecimal.valueOf(1 + random.nextInt(1_000)), 1 + random.nextInt(30), RoundingMode.HALF_UP)
                    .toPlainString();
            byte[] nearest = Values.ofDouble(Double.parseDouble(number));

            assertThat(stored(number)).as(number).isEqualTo(Fields.of("", nearest));
            assertThat(stored("{\"rate\": " + number + "}")).as(number).isEqualTo(Fields.of("rate", nearest));
        }
    }

    private static byte[] stored(String json) {
        return TypedJson.toObject(JsonOutline.parseValue(json.getBytes(StandardCharsets.UTF_8)));
    }
}
