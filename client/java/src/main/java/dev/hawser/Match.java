package dev.hawser;

/** An entry of a map that {@link Hawser#find} has found. Nothing is decoded until it is asked for. */
public interface Match {
    String share();

    String map();

    /** Returns the key as text. */
    String key();

    /** Returns the key as the class that the map was made with. */
    <K> K key(Class<K> type);

    /** Returns the value as it was at the moment of the lookup. */
    <V> V value(Class<V> type);

    /** Returns that value as {@link ShareInspector} shows it. */
    String json();

    /** Returns a reference by which a transaction can read or change whatever is under the key by then. */
    <V> Ref<V> ref(Class<V> type);
}
