package dev.hawser.client.mapping;

import dev.hawser.Expression;
import dev.hawser.kernel.compute.Op;

/** The nodes of an {@link Expression}. Their operands are other nodes, or constants as the application gave them. */
public final class Term {
    private Term() {}

    public record Field(String name) implements Expression {}

    public record Operation(Op op, Object left, Object right) implements Expression {}

    public record Test(Op op, Object left, Object right) implements Expression.Comparison {}
}
