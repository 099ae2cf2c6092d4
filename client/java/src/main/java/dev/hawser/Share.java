package dev.hawser;

/**
 * An open share: a named group of collections, of which this process has a live copy.
 *
 * <p>The methods that give collections are local and cheap. A collection needs no creating: it is empty until written.
 * Its name and kind identify it. Using a map or set with another type of key than it holds throws {@link
 * MappingException}. A name has 1 to 100 characters, with no slash or control character.
 *
 * <p>Keys are {@code String}, {@code Long}, {@code Integer}, {@code UUID}, enums, {@code LocalDate}, {@code LocalTime},
 * {@code LocalDateTime}, {@code YearMonth}, {@code Instant}, or records of these. Numbers and times sort by value, strings
 * by code point, UUIDs and enums as their text does, and records by their components in order.
 *
 * <p>Values are records, sealed interfaces of records, Kotlin data classes, enums, primitives and their boxes, {@code String}, {@code
 * byte[]}, {@code UUID}, {@code BigDecimal}, {@code BigInteger}, and the dates, times and durations of {@code
 * java.time}. A record's components may be null, and may also be a {@code List}, {@code Set}, {@code Map}, {@code
 * Optional} or {@link Ref} of any of these. Any other type throws {@link MappingException} here, before anything is
 * written.
 *
 * <p>Versions of a record can run side by side. A field that is not stored is read as zero, false, an empty collection,
 * an empty optional or null, and a stored field that the record lacks survives a write.
 */
public interface Share extends AutoCloseable {
    /** Returns the share's name. */
    String name();

    /**
     * Tells whether this process heard, while it had the share open, that it has been deleted. The handle then needs no closing, and its
     * collections throw {@link ShareDeletedException} except on snapshots from before.
     */
    boolean isDeleted();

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
     * Gives up this handle, without blocking. Closing it again does nothing.
     *
     * <p>When the last of the connection's handles on the share is closed, the live copy is dropped. Held snapshots keep
     * it, watchers hear no more of it, and transactions that use it throw {@link ShareNotOpenException}. Its collections
     * work again if it is opened again.
     */
    @Override
    void close();
}
