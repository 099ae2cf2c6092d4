package dev.hawser.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongFractionTest {
    @Test
    @ExpectedToFail("journal/bugs/http-rounds-a-long-fraction.md")
    void aFractionKeepsTheDigitsThatNoFloatHas() {
        byte[] json = "{\"sum\": 12345678901234567.89}".getBytes(StandardCharsets.UTF_8);

        assertThat(TypedJson.toObject(JsonOutline.parseValue(json)))
                .isEqualTo(Fields.of("sum", Values.ofDecimal(new BigDecimal("12345678901234567.89"))));
    }
}
