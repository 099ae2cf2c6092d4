package dev.hawser.client.raw;

import dev.hawser.ReadContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds what the layer above remembers for one run of a transaction, across all its shares. For one thread. */
public final class RunScope {
    private @Nullable Object held;
    private List<ReturnedFields> results = List.of();

    boolean hasFalseGuard;

    /** Is null unless the run is a transaction's. */
    final @Nullable Supplier<Assumptions> assumptions;

    private final @Nullable ReadContext context;
    private final IntPredicate speaks;

    public RunScope() {
        this(null, null, version -> false);
    }

    public RunScope(@Nullable Supplier<Assumptions> assumptions, @Nullable ReadContext context, IntPredicate speaks) {
        this.assumptions = assumptions;
        this.context = context;
        this.speaks = speaks;
    }

    /** Tells whether the cluster has reached a version of the protocol. */
    public boolean speaks(int version) {
        return speaks.test(version);
    }

    /** Returns the results of the run's updates that return values, in the order of those. */
    public List<ReturnedFields> results() {
        return results;
    }

    /** Tells whether it has a guard, in any share, that is false on what it has read. It then cannot commit. */
    public boolean hasFalseGuard() {
        return hasFalseGuard;
    }

    public ReturnedFields addResult() {
        var result = new ReturnedFields(null);
        results = results.isEmpty() ? new ArrayList<>(1) : results;
        results.add(result);
        return result;
    }

    /** Returns what it holds, which is made on first use from the transaction, if the run has one. */
    public <T> T get(Class<T> type, Function<@Nullable ReadContext, T> maker) {
        held = held == null ? maker.apply(context) : held;
        return type.cast(held);
    }
}
