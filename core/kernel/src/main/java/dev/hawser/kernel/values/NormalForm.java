package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives one form to the values that are equal, though they are stored differently. A record may store a null field, which to Java can
 * differ from a missing one, or leave it out. And a number counts by its value, whatever its type and scale.
 */
public final class NormalForm {
    private static final int MAX_DEPTH = 32;

    /** Parsing takes time by the square of the digits. */
    private static final int MAX_DECIMAL_BYTES = 256;

    private static final int LONG_DIGITS = 19;

    /** A decimal of so many digits survives the way to a double and back. */
    private static final int SAFE_DOUBLE_DIGITS = 15;

    private static final int MOST_DOUBLE_DIGITS = 17;

    private NormalForm() {}

    /** What is malformed, or of an unknown kind, stays as it is. */
    public static Slice of(Slice value) {
        return of(value, 0);
    }

    private static Slice of(Slice value, int depth) {
        try {
            if (Tag.DECIMAL.marks(value) && value.length() <= MAX_DECIMAL_BYTES) {
                return Slice.of(ofNumber(Values.toDecimal(value)));
            } else if (Tag.FLOAT.marks(value)) {
                return Slice.of(ofNumber(Values.toDouble(value)));
            }
            boolean hasParts =
                    Tag.RECORD.marks(value) || Tag.LIST.marks(value) || Tag.SET.marks(value) || Tag.MAP.marks(value);
            return hasParts && depth < MAX_DEPTH ? ofParts(Tag.of(value), value, depth + 1) : value;
        } catch (MalformedException unreadable) {
            return value;
        }
    }

    /** Returns an integer if the number is one, and so the same for both zeros. */
    public static byte[] ofNumber(double number) {
        return Math.abs(number) < 0x1p63 && number == Math.rint(number)
                ? Values.ofLong((long) number)
                : Values.ofDouble(number);
    }

    /** Returns an integer if it is one, or else the double that is printed as this number, or else the decimal without trailing zeros. */
    public static byte[] ofNumber(BigDecimal number) {
        if (number.scale() < Integer.MIN_VALUE + number.precision()) {
            // Stripping zeros could overflow the scale.
            return Values.ofDecimal(number);
        }
        BigDecimal plain = number.stripTrailingZeros();
        if (plain.scale() <= 0
                && plain.precision() - (long) plain.scale() <= LONG_DIGITS
                && plain.toBigInteger().bitLength() < Long.SIZE) {
            return Values.ofLong(plain.longValue());
        }
        double nearest = plain.doubleValue();
        return isPrintedAs(nearest, plain) ? Values.ofDouble(nearest) : Values.ofDecimal(plain);
    }

    /** The count of digits mostly tells, which spares a replica's loop the long division. */
    private static boolean isPrintedAs(double nearest, BigDecimal plain) {
        if (!Double.isFinite(nearest) || plain.precision() > MOST_DOUBLE_DIGITS) {
            return false;
        }
        return (plain.precision() <= SAFE_DOUBLE_DIGITS && Math.abs(nearest) >= Double.MIN_NORMAL)
                || shortestOf(nearest).compareTo(plain) == 0;
    }

    /** The digits of {@link Double#toString} depend on the JDK, and all servers must agree. */
    private static BigDecimal shortestOf(double number) {
        var exact = new BigDecimal(number);
        for (int digits = SAFE_DOUBLE_DIGITS; ; digits++) {
            BigDecimal rounded = exact.round(new MathContext(digits));
            if (rounded.doubleValue() == number) {
                return rounded;
            }
        }
    }

    private static Slice ofParts(Tag tag, Slice value, int depth) {
        List<Slice> parts = Values.toParts(tag, value);
        List<Slice> normal = new ArrayList<>(parts.size());
        boolean differs = false;
        int step = tag == Tag.RECORD ? 2 : 1;
        for (int i = step - 1; i < parts.size(); i += step) {
            Slice part = of(parts.get(i), depth);
            boolean isLeftOut = tag == Tag.RECORD && Tag.NULL.marks(part);
            differs |= isLeftOut || !Values.same(part, parts.get(i));
            if (!isLeftOut) {
                normal.addAll(tag == Tag.RECORD ? List.of(parts.get(i - 1), part) : List.of(part));
            }
        }
        return differs
                ? Slice.of(Values.ofUnsortedParts(
                        tag, normal.stream().map(Values::copy).toList()))
                : value;
    }
}
