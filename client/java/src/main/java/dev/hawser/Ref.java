package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * A typed reference to a key of a {@link SharedMap} in any share. It is a plain value, which records may hold. Two are
 * equal if they name the same key of the same map. Following one needs its share to be open, and nothing keeps its
 * target from being deleted. Only the library implements it.
 */
public interface Ref<T> {
    /** Returns the name of the target's share. */
    String share();

    /** Returns the name of the target's map. */
    String map();

    /** Returns the target's key: a {@code String}, a {@code Long} (also for integer keys) or a {@code UUID}. */
    Object key();

    /** Returns the target, or null if there is none. */
    @Nullable
    T get(ReadContext context);

    /**
     * Returns the target.
     *
     * @throws java.util.NoSuchElementException if there is none
     */
    T require(ReadContext context);

    /** Sets the target, as {@link SharedMap#put} does. */
    void set(Transaction tx, T value);

    /** Removes the target, as {@link SharedMap#delete} does. */
    void delete(Transaction tx);
}
