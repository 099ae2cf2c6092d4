package dev.hawser.client.raw;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds what the layer above remembers for one run of a transaction, across all its shares. For one thread. */
public final class RunScope {
    private @Nullable Object held;

    /** Returns what it holds, which is made on first use. */
    public <T> T get(Class<T> type, Supplier<T> maker) {
        held = held == null ? maker.get() : held;
        return type.cast(held);
    }
}
