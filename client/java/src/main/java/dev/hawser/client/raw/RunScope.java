package dev.hawser.client.raw;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds what the layer above remembers for one run of a transaction, across all its shares. For one thread. */
public final class RunScope {
    private @Nullable Object held;
    private List<ReturnedFields> results = List.of();

    boolean hasFalseGuard;

    /** Is null unless the run is a transaction's. */
    final @Nullable Supplier<Assumptions> assumptions;

    public RunScope() {
        this(null);
    }

    public RunScope(@Nullable Supplier<Assumptions> assumptions) {
        this.assumptions = assumptions;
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

    /** Returns what it holds, which is made on first use. */
    public <T> T get(Class<T> type, Supplier<T> maker) {
        held = held == null ? maker.get() : held;
        return type.cast(held);
    }
}
