package dev.hawser.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;

/** Reads JSON's numbers that have a point or an exponent. They are always floats, since a field's type must not rest on its digits. */
public final class Fractions {
    /** Programs print floats with up to so many digits, and some do not choose the nearest. */
    private static final int PRINTED_DIGITS = 17;

    private Fractions() {}

    /** Returns a parser that throws an {@link IllegalArgumentException} for a number which cannot be the print of a float. */
    public static JsonParser checkedIn(JsonParser tokens) {
        return new JsonParserDelegate(tokens) {
            @Override
            public double getDoubleValue() throws IOException {
                return toFloat(getText());
            }
        };
    }

    private static double toFloat(String text) {
        double number = Double.parseDouble(text);
        TypedJson.require(
                Double.isFinite(number), "a number is too large for a float. Write it as {\"$decimal\": \"...\"}");
        int digits = significantDigitsIn(text);
        if (digits == 0
                || (digits <= PRINTED_DIGITS && Math.abs(number) >= Double.MIN_NORMAL)
                || (number != 0 && roundsTo(number, new BigDecimal(text).stripTrailingZeros()))) {
            return number;
        }
        throw new IllegalArgumentException(
                "a float would change a number to %s. Write {\"$decimal\": \"%2$.60s\"} to keep its digits, or {\"$float\": \"%2$.60s\"} to round it"
                        .formatted(number, text));
    }

    private static int significantDigitsIn(String text) {
        int significant = 0;
        int sinceFirst = 0;
        for (int i = 0; i < text.length() && Character.toLowerCase(text.charAt(i)) != 'e'; i++) {
            char next = text.charAt(i);
            if ('1' <= next && next <= '9') {
                significant = ++sinceFirst;
            } else if (next == '0' && sinceFirst > 0) {
                sinceFirst++;
            }
        }
        return significant;
    }

    /** A tie may go either way. */
    private static boolean roundsTo(double number, BigDecimal printed) {
        BigDecimal error = new BigDecimal(number).subtract(printed).abs();
        return error.add(error).compareTo(printed.ulp()) <= 0;
    }
}
