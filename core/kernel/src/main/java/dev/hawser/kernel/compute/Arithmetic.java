package dev.hawser.kernel.compute;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The operations on two {@link Operands}. Only doubles are rounded, and nothing wraps around. Null is treated as in SQL, but no sum may have one. */
final class Arithmetic {
    private Arithmetic() {}

    static @Nullable Object apply(Op op, @Nullable Object left, @Nullable Object right) {
        boolean chooses = op == Op.MAX || op == Op.MIN || op == Op.OR_ELSE;
        if (left == null || right == null) {
            if (!chooses) {
                throw ComputeException.wrongType(
                        describe(op, left, right) + " has no value. Use orElse on a field that may be null");
            }
            return left == null ? right : left;
        } else if (chooses) {
            int order = compare(left, right);
            return op == Op.OR_ELSE || (op == Op.MAX ? order >= 0 : order <= 0)
                    ? widenIfExact(left, right)
                    : widenIfExact(right, left);
        }
        try {
            Object result = calculate(op, widen(left, right), widen(right, left));
            if (Operands.isOperand(result)) {
                return result;
            }
        } catch (ArithmeticException | DateTimeException beyondItsType) {
            // It is reported like a result that is too large.
        }
        throw ComputeException.overflow(describe(op, left, right) + " overflows");
    }

    static boolean holds(Op comparison, @Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return false;
        }
        int order = compare(left, right);
        return switch (comparison) {
            case LESS -> order < 0;
            case AT_MOST -> order <= 0;
            case EQUAL -> order == 0;
            default -> order != 0;
        };
    }

    /** Makes an integer a double or a decimal, if the other operand is one. */
    static Object widen(Object operand, Object other) {
        if (operand instanceof Long whole && other instanceof Double) {
            return whole.doubleValue();
        }
        return operand instanceof Long whole && other instanceof BigDecimal ? BigDecimal.valueOf(whole) : operand;
    }

    /** A choice gives one of its operands, so it leaves an integer that no double can hold as it is. */
    private static Object widenIfExact(Object operand, Object other) {
        Object widened = widen(operand, other);
        return compare(operand, widened) == 0 ? widened : operand;
    }

    private static Object calculate(Op op, Object left, Object right) {
        if (left instanceof Long a && right instanceof Long b) {
            return op == Op.PLUS
                    ? Math.addExact(a, b)
                    : op == Op.MINUS ? Math.subtractExact(a, b) : Math.multiplyExact(a, b);
        } else if (left instanceof Double a && right instanceof Double b) {
            return op == Op.PLUS ? a + b : op == Op.MINUS ? a - b : a * b;
        } else if (left instanceof BigDecimal a && right instanceof BigDecimal b) {
            return op == Op.PLUS ? a.add(b) : op == Op.MINUS ? a.subtract(b) : a.multiply(b);
        } else if (left instanceof Instant a && right instanceof Duration b && op != Op.TIMES) {
            return op == Op.PLUS ? a.plus(b) : a.minus(b);
        } else if (left instanceof Duration a && right instanceof Duration b && op != Op.TIMES) {
            return op == Op.PLUS ? a.plus(b) : a.minus(b);
        } else if (left instanceof Instant a && right instanceof Instant b && op == Op.MINUS) {
            return Duration.ofSeconds(a.getEpochSecond() - b.getEpochSecond(), (long) a.getNano() - b.getNano());
        } else if (left instanceof Duration a && right instanceof Long b && op == Op.TIMES) {
            return a.multipliedBy(b);
        } else if (left instanceof Long a && right instanceof Duration b && op == Op.TIMES) {
            return b.multipliedBy(a);
        } else if (left instanceof Duration a && right instanceof Instant b && op == Op.PLUS) {
            return b.plus(a);
        } else if (left instanceof Duration && right instanceof Double b && isWhole(b)) {
            // JavaScript counts in doubles.
            return calculate(op, left, b.longValue());
        } else if (left instanceof Double a && right instanceof Duration && isWhole(a)) {
            return calculate(op, a.longValue(), right);
        }
        throw ComputeException.wrongType(describe(op, kindOf(left), kindOf(right)) + " is not defined");
    }

    private static boolean isWhole(double number) {
        return number == Math.rint(number) && FieldType.NUMBER.holds(number);
    }

    private static int compare(Object first, Object second) {
        if (first instanceof Long whole && second instanceof Double number && whole.doubleValue() == number) {
            // The integer may have been rounded to that.
            return BigDecimal.valueOf(whole).compareTo(new BigDecimal(number));
        } else if (first instanceof Double && second instanceof Long) {
            return -compare(second, first);
        }
        Object left = widen(first, second);
        Object right = widen(second, first);
        if (left instanceof Long a && right instanceof Long b) {
            return a.compareTo(b);
        } else if (left instanceof Double a && right instanceof Double b) {
            // Adding zero makes a negative zero positive.
            return Double.compare(a + 0d, b + 0d);
        } else if (left instanceof BigDecimal a && right instanceof BigDecimal b) {
            return a.compareTo(b);
        } else if (left instanceof Instant a && right instanceof Instant b) {
            return a.compareTo(b);
        } else if (left instanceof Duration a && right instanceof Duration b) {
            return a.compareTo(b);
        }
        throw ComputeException.wrongType(kindOf(left) + " and " + kindOf(right) + " cannot be compared");
    }

    static String kindOf(Object operand) {
        return operand.getClass().getSimpleName();
    }

    private static String describe(Op op, @Nullable Object left, @Nullable Object right) {
        return left + " " + op.name().toLowerCase(Locale.ROOT) + " " + right;
    }
}
