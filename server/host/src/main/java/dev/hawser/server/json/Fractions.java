package dev.hawser.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Tells a float that a program has printed from a number whose digits no float has. Programs print a float with the fewest digits that name it,
 * or with more, as in {@code 0.10000000000000001}. Either way it is the float's exact value, rounded at the last digit.
 */
final class Fractions {
    /** A float of the usual range holds any number of so many digits. */
    private static final int SAFE_DIGITS = 15;

    /** Some quick printers round a value near the middle the other way. */
    private static final BigDecimal MOST_ERROR_IN_LAST_DIGIT = new BigDecimal("0.51");

    private Fractions() {}

    /** Tells whether the current token, a number with a point or an exponent, stands for its nearest float. That may be infinite. */
    static boolean isFloat(JsonParser in) throws IOException {
        if (in.getNumberTypeFP() == JsonParser.NumberTypeFP.DOUBLE64) {
            return true;
        }
        double nearest = in.getDoubleValue();
        if (Double.isInfinite(nearest)
                || (in.getTextLength() <= SAFE_DIGITS && Math.abs(nearest) >= Double.MIN_NORMAL)) {
            return true;
        }
        BigDecimal written = toDecimal(in).stripTrailingZeros();
        if (nearest == 0) {
            return written.signum() == 0;
        }
        // At a power of two the shortest digits may be further off, and those of Java 17 now and then are elsewhere.
        return written.compareTo(new BigDecimal(NumberOutput.toString(nearest, true))) == 0
                || written.compareTo(BigDecimal.valueOf(nearest)) == 0
                || written.subtract(new BigDecimal(nearest))
                                .abs()
                                .compareTo(MOST_ERROR_IN_LAST_DIGIT.multiply(written.ulp()))
                        <= 0;
    }

    /** Returns all digits of the current token. */
    static BigDecimal toDecimal(JsonParser in) throws IOException {
        try {
            return new BigDecimal(in.getText());
        } catch (NumberFormatException beyondAnyScale) {
            throw new IllegalArgumentException("a number's exponent is too large", beyondAnyScale);
        }
    }
}
