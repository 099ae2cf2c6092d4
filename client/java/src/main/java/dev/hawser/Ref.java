package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * A typed reference to a key of a {@link SharedMap} in any share. It is a plain value, which records may hold. Two are
 * equal if they name the same key of the same map. A snapshot needs its share to be open, while a transaction and
 * {@link Hawser#fetch} follow it into any share, as into a {@linkplain Hawser#remote remote} one. Nothing keeps its
 * target from being deleted. It means the very share that it was made in: once that has been deleted, following it throws
 * {@link ShareNotOpenException}, and never reaches a later share of the same name. Only the library implements it.
 */
public interface Ref<T> {
    /** Returns the name of the target's share. */
    String share();

    /** Returns the name of the target's map. */
    String map();

    /**
     * Returns the target's key as it is stored: a {@code String} (also for enums and dates), a {@code Long} (also for
     * integers), a {@code UUID}, or for a record a {@code List} of those.
     */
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
