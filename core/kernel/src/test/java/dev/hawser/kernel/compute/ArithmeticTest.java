package dev.hawser.kernel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** See journal/bugs/a-max-with-a-fraction-changes-a-large-integer.md. */
class ArithmeticTest {
    @Test
    void anIntegerAndADoubleAreComparedAndChosenByTheirExactValues() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 10_000; round++) {
            long whole = round == 0 ? Long.MAX_VALUE : random.nextLong() >> random.nextInt(64);
            double number = random.nextBoolean() ? (double) whole : random.nextDouble(-2, 2) * (double) whole + 0.5;
            int order = exact(whole).compareTo(exact(number));

            assertThat(Arithmetic.holds(Op.AT_MOST, whole, number)).isEqualTo(order <= 0);
            assertThat(Arithmetic.holds(Op.LESS, number, whole)).isEqualTo(order > 0);
            assertThat(exact(Arithmetic.apply(Op.MAX, whole, number)))
                    .isEqualByComparingTo(exact(whole).max(exact(number)));
            assertThat(exact(Arithmetic.apply(Op.MIN, number, whole)))
                    .isEqualByComparingTo(exact(whole).min(exact(number)));
        }
    }

    private static BigDecimal exact(@Nullable Object value) {
        return value instanceof Double number ? new BigDecimal(number) : new BigDecimal(String.valueOf(value));
    }
}
