package dev.hawser.kernel.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumbersByValueTest {
    @ParameterizedTest
    @ValueSource(strings = {"5.00", "-0.0", "0.10", "0.30000000000000004", "1E19", "1E-300", "1.7976931348623157E308"})
    void aDecimalIsTheDoubleThatIsPrintedAsIt(String text) {
        assertThat(NormalForm.ofNumber(new BigDecimal(text))).isEqualTo(NormalForm.ofNumber(Double.parseDouble(text)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.10000000000000001", "9007199254740993", "1E-400", "1E400", "1.1E-323"})
    void aDecimalIsNotTheDoubleThatIsOnlyNearIt(String text) {
        assertThat(NormalForm.ofNumber(new BigDecimal(text)))
                .isNotEqualTo(NormalForm.ofNumber(Double.parseDouble(text)));
    }

    /** Otherwise a unique index would refuse a value that no entry has. */
    @Test
    void decimalsThatDifferNeverHaveOneForm() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            var exact = new BigDecimal(Math.scalb(1 + random.nextDouble(), random.nextInt(-1_074, 1_023)));
            Map<BigDecimal, byte[]> forms = new HashMap<>();
            for (int digits = 13; digits <= 19; digits++) {
                BigDecimal rounded = exact.round(new MathContext(digits)).stripTrailingZeros();
                forms.put(rounded, NormalForm.ofNumber(rounded.setScale(rounded.scale() + 2)));
            }
            assertThat(forms.values()).as("near %s", exact.doubleValue()).doesNotHaveDuplicates();
        }
    }
}
