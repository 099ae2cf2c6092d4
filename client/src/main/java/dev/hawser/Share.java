package dev.hawser;

/**
 * An open share: a named group of collections, of which this process has a live copy.
 *
 * <p>The methods that give collections are local and cheap. A collection needs no creating: it is empty until written.
 * Its name, kind and key type together identify it. A name has 1 to 100 characters, with no slash or control character.
 *
 * <p>Keys are {@code String}, {@code Long}, {@code Integer} or {@code UUID}. Numbers sort by value, strings by code
 * point, and UUIDs as their text does. Values are records, or any of the types that a record's components may have:
 * primitives and their boxes, {@code String}, {@code byte[]}, enums, records, {@code List}, {@code Set}, {@code Map},
 * {@code Optional}, {@link Ref}, {@code UUID}, {@code BigDecimal}, {@code BigInteger}, and the dates, times and
 * durations of {@code java.time}. Any other type throws {@link MappingException} here, before anything is written.
 */
public interface Share extends AutoCloseable {
    /** Returns the share's name. */
    String name();

    /** Returns a map with string keys. */
    default <V> SharedMap<String, V> map(String name, Class<V> valueType) {
        return map(name, String.class, valueType);
    }

    /** Returns a map. */
    <K, V> SharedMap<K, V> map(String name, Class<K> keyType, Class<V> valueType);

    /** Returns a set, whose elements have one of the key types. */
    <E> SharedSet<E> set(String name, Class<E> elementType);

    /** Returns a counter without bounds. */
    SharedCounter counter(String name);

    /** Returns a queue. */
    <V> SharedQueue<V> queue(String name, Class<V> valueType);

    /** Returns a list. */
    <V> SharedList<V> list(String name, Class<V> valueType);

    /** Returns the share's contents as JSON, for tools that don't have its classes. */
    ShareInspector inspector();

    /**
     * Drops the live copy, without blocking. Held snapshots keep it. Transactions that use it from now on throw {@link
     * ShareNotOpenException}. Its collections work again if it is opened again.
     */
    @Override
    void close();
}
