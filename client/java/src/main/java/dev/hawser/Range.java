package dev.hawser;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A part of a share that can be {@linkplain Hawser#open(String, Range, Range...) opened by itself}: a collection, or some keys of a map or set.
 *
 * @param from the first key, or null for no bound
 * @param to the first key beyond it, or null for no bound
 */
public record Range(
        String collection, @Nullable Object from, @Nullable Object to) {
    public Range {
        Objects.requireNonNull(collection);
    }

    /** Returns all of a collection, of any kind. */
    public static Range of(String collection) {
        return new Range(collection, null, null);
    }

    /** Returns the keys of a map or set that {@link SharedMap#scan} would go through between these bounds. */
    public static <K> Range of(String collection, @Nullable K from, @Nullable K to) {
        return new Range(collection, from, to);
    }
}
