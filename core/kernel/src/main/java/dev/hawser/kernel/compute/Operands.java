package dev.hawser.kernel.compute;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The values that a leader can compute with. An operand is a {@code Long}, a finite {@code Double}, a short {@code BigDecimal}, an
 * {@code Instant} or a {@code Duration}.
 */
public final class Operands {
    /** No operand takes more when it is stored. */
    static final int MAX_BYTES = 80;

    /** Limits the digits of a decimal, and its scale in both directions, so that no operation is slow. */
    private static final int MAX_DIGITS = 64;

    private Operands() {}

    public static boolean isOperand(Object value) {
        if (value instanceof BigDecimal decimal) {
            return decimal.precision() <= MAX_DIGITS && Math.abs((long) decimal.scale()) <= MAX_DIGITS;
        }
        return value instanceof Double number
                ? Double.isFinite(number)
                : value instanceof Long || value instanceof Instant || value instanceof Duration;
    }

    /** Returns the stored form. Adding zero makes a negative zero positive, which a program that declares an integer can read too. */
    static byte[] encode(Object operand) {
        if (operand instanceof Long whole) {
            return Values.ofLong(whole);
        } else if (operand instanceof Double number) {
            return Values.ofDouble(number + 0d);
        } else if (operand instanceof Instant instant) {
            return Values.ofInstant(instant);
        }
        return operand instanceof Duration duration
                ? Values.ofDuration(duration)
                : Values.ofDecimal((BigDecimal) operand);
    }

    /** Encodes a program's constant. Unlike a field it has no declared type, so a whole double must not pass for an integer. */
    static byte[] encodeConstant(@Nullable Object constant) {
        if (constant instanceof Double number) {
            return Tag.FLOAT
                    .start(Long.BYTES)
                    .writeLong(Double.doubleToLongBits(number))
                    .toArray();
        }
        return constant == null ? Values.NULL : encode(constant);
    }

    /** Decodes a value, and throws {@link MalformedException} unless it is an operand or null. */
    public static @Nullable Object decode(Slice value) {
        ByteReader.require(value.length() <= MAX_BYTES, "it is too long");
        Object operand = switch (Tag.of(value)) {
            case NULL -> null;
            case INTEGER -> (Object) Values.toLong(value);
            case FLOAT -> Values.toDouble(value);
            case DECIMAL -> Values.toDecimal(value);
            case INSTANT -> Values.toInstant(value);
            case DURATION -> Values.toDuration(value);
            default -> throw new MalformedException("it is no number, instant or duration");
        };
        ByteReader.require(
                operand == null || isOperand(operand), "it is not finite, or has more than " + MAX_DIGITS + " digits");
        return operand;
    }
}
