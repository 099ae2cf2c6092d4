package dev.hawser.kernel.compute;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What the sender of a {@link Program} has declared a field as. The order is part of the wire format. */
public enum FieldType {
    BYTE,
    SHORT,
    INT,
    LONG,
    DOUBLE,
    /** JavaScript's number. It also serves as an integer, so it must stay where a double still counts exactly. */
    NUMBER,
    DECIMAL,
    INSTANT,
    DURATION,
    /** Nothing is declared, so each value keeps the kind that it has. */
    ANY,
    /** A whole number that JavaScript's number holds exactly. It exists from version 12. */
    SAFE_INTEGER;

    /** Returns the operand as a value of this type, or null if it is of a kind that does not widen to that. */
    @Nullable
    Object widen(Object operand) {
        Object widened = Arithmetic.widen(operand, zero());
        return this == ANY || widened.getClass() == zero().getClass() ? widened : null;
    }

    /** Tells whether a value that has been widened is within this type's range. */
    boolean holds(Object value) {
        return switch (this) {
            case BYTE -> ((Long) value).byteValue() == (Long) value;
            case SHORT -> ((Long) value).shortValue() == (Long) value;
            case INT -> ((Long) value).intValue() == (Long) value;
            case NUMBER -> Math.abs((Double) value) < 0x1p53;
            case SAFE_INTEGER -> -(1L << 53) < (Long) value && (Long) value < 1L << 53;
            default -> true;
        };
    }

    Object zero() {
        return switch (this) {
            case BYTE, SHORT, INT, LONG, ANY, SAFE_INTEGER -> (Object) 0L;
            case DOUBLE, NUMBER -> 0d;
            case DECIMAL -> BigDecimal.ZERO;
            case INSTANT -> Instant.EPOCH;
            case DURATION -> Duration.ZERO;
        };
    }

    static Object zeroLike(Object operand) {
        for (FieldType type : values()) {
            if (type.zero().getClass().isInstance(operand)) {
                return type.zero();
            }
        }
        throw ComputeException.wrongType(operand + " is no operand");
    }
}
