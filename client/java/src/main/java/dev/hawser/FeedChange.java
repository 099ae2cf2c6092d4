package dev.hawser;

import org.jspecify.annotations.Nullable;

/** What a {@link FeedCommit} did to one object. Nothing is decoded until it is asked for. */
public interface FeedChange {
    /** What the object is a part of, which says what its key and value are. */
    enum Kind {
        MAP,
        /** The key is the element, and the value is {@code true}. */
        SET,
        /** The key is empty, and the values are longs that are never null. */
        COUNTER,
        /** The keys sort in the queue's order. */
        QUEUE,
        /** The key is the id of an element. */
        LIST,
        /** The key is the id of a list's element, and the value is a long by which the elements sort. */
        LIST_ORDER
    }

    String share();

    String collection();

    Kind kind();

    /** Returns the key as text. */
    String key();

    /** Returns the key of a map, or the element of a set, as the class that the collection was made with. */
    <K> K key(Class<K> type);

    /** Returns the value before the commit, or null if there was none. */
    <V> @Nullable V before(Class<V> type);

    /** Returns the value after the commit, or null if there is none. */
    <V> @Nullable V after(Class<V> type);

    /** Returns the value before as {@link ShareInspector} shows it, or null. */
    @Nullable
    String beforeJson();

    /** Returns the value after in the same way. */
    @Nullable
    String afterJson();
}
