package dev.hawser;

import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says which commits {@link Hawser#history(HistoryQuery)} should find. Null stands for no limit.
 *
 * <pre>{@code
 * HistoryQuery.of("yard/*").collection("slots").key("A-12-3").since(noon)
 * }</pre>
 *
 * @param pattern a share's name, in which each {@code *} stands for any run of characters
 * @param key a key of the class that its collection was made with, or its text as in {@link FeedChange#key()}
 */
public record HistoryQuery(
        String pattern,
        @Nullable String collection,
        @Nullable Object key,
        @Nullable Instant since,
        @Nullable Instant until) {
    /** Asks for all that the history has of these shares. */
    public static HistoryQuery of(String pattern) {
        return new HistoryQuery(Objects.requireNonNull(pattern), null, null, null, null);
    }

    /** Returns a query for only this collection. */
    public HistoryQuery collection(String name) {
        return new HistoryQuery(pattern, Objects.requireNonNull(name), key, since, until);
    }

    /** Returns a query for only this key. */
    public HistoryQuery key(Object wanted) {
        return new HistoryQuery(pattern, collection, Objects.requireNonNull(wanted), since, until);
    }

    /** Returns a query for only the commits after this moment. */
    public HistoryQuery since(Instant moment) {
        return new HistoryQuery(pattern, collection, key, Objects.requireNonNull(moment), until);
    }

    /** Returns a query for only the commits up to this moment. */
    public HistoryQuery until(Instant moment) {
        return new HistoryQuery(pattern, collection, key, since, Objects.requireNonNull(moment));
    }
}
