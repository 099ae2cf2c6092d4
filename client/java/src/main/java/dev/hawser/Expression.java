package dev.hawser;

import dev.hawser.client.mapping.Term;
import dev.hawser.kernel.compute.Op;

/**
 * A value that an {@link Update} computes from the fields of its record. Immutable.
 *
 * <p>An <i>operand</i> is another expression, an integer, a {@code double}, a {@code BigDecimal}, an {@code Instant} or a {@code Duration}.
 * Fields must have those types too, and may be boxed or optional. An integer goes with any number, a duration can be added to an instant or
 * multiplied by an integer, and the difference of two instants is a duration. Any other mix makes {@code update} throw a
 * {@link MappingException}. A result that does not fit makes the transaction throw an {@link ArithmeticException}, and commit nothing.
 *
 * <p>A comparison with null is false, {@link #max} and {@link #min} ignore a null, and arithmetic on one throws a {@link MappingException}.
 */
public interface Expression {
    /** A guard for {@link Update#onlyIf(Comparison)}. */
    interface Comparison {}

    /** Returns the value of the record component of that name, as this program reads it. */
    static Expression field(String name) {
        return new Term.Field(name);
    }

    default Expression plus(Object operand) {
        return new Term.Operation(Op.PLUS, this, operand);
    }

    default Expression minus(Object operand) {
        return new Term.Operation(Op.MINUS, this, operand);
    }

    default Expression times(Object operand) {
        return new Term.Operation(Op.TIMES, this, operand);
    }

    default Expression max(Object operand) {
        return new Term.Operation(Op.MAX, this, operand);
    }

    default Expression min(Object operand) {
        return new Term.Operation(Op.MIN, this, operand);
    }

    /** Returns this value, or the operand if this is null or empty. */
    default Expression orElse(Object operand) {
        return new Term.Operation(Op.OR_ELSE, this, operand);
    }

    default Comparison lessThan(Object operand) {
        return new Term.Test(Op.LESS, this, operand);
    }

    default Comparison atMost(Object operand) {
        return new Term.Test(Op.AT_MOST, this, operand);
    }

    default Comparison greaterThan(Object operand) {
        return new Term.Test(Op.LESS, operand, this);
    }

    default Comparison atLeast(Object operand) {
        return new Term.Test(Op.AT_MOST, operand, this);
    }

    /** Compares by value, so the scale of a decimal does not matter. */
    default Comparison equalTo(Object operand) {
        return new Term.Test(Op.EQUAL, this, operand);
    }

    default Comparison notEqualTo(Object operand) {
        return new Term.Test(Op.UNEQUAL, this, operand);
    }
}
