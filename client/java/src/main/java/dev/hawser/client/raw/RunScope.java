package dev.hawser.client.raw;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Holds what the layers above remember for one run of a transaction, across all its shares. For one thread. */
public final class RunScope {
    private final Map<Class<?>, Object> byType = new HashMap<>(2);

    /** Returns the run's one instance of a type, which is made on first use. */
    public <T> T get(Class<T> type, Supplier<T> maker) {
        return type.cast(byType.computeIfAbsent(type, absent -> maker.get()));
    }
}
