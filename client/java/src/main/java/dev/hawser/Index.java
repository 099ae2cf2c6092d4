package dev.hawser;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a map's entries by an attribute of their values. It lives in this process alone, and always agrees with the
 * snapshot or transaction that it is asked about. Any thread may use it.
 *
 * @param <A> the type of the attribute
 */
public interface Index<A, K, V> {
    /**
     * Returns all entries with the attribute, in key order. In a transaction this counts as a read of the whole map,
     * since a change to any entry could add a match.
     *
     * @throws MappingException if some entry is {@linkplain #unreadable unreadable}, since that may have the attribute
     */
    Map<K, V> find(ReadContext context, A attribute);

    /**
     * Returns one entry with the attribute, or null. In a transaction a hit reads only that entry, and only a miss reads
     * the whole map. Prefer this for an attribute that is unique.
     *
     * @throws MappingException if it finds none, and some entry is {@linkplain #unreadable unreadable}
     */
    Map.@Nullable Entry<K, V> findAny(ReadContext context, A attribute);

    /**
     * Returns the entries that cannot be read, or for which the index's function threw, each with the cause. In a transaction this counts
     * as a read of the whole map.
     */
    Map<K, MappingException> unreadable(ReadContext context);

    /** Returns an index of the same attribute whose answers leave out the unreadable entries, and so may lack a match. Keep it. */
    Index<A, K, V> skippingUnreadable();
}
