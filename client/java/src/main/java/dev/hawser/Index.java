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
     */
    Map<K, V> find(ReadContext context, A attribute);

    /**
     * Returns one entry with the attribute, or null. In a transaction a hit reads only that entry, and only a miss reads
     * the whole map. Prefer this for an attribute that is unique.
     */
    Map.@Nullable Entry<K, V> findAny(ReadContext context, A attribute);

    /**
     * Returns the entries that the index leaves out because they cannot be read, or because its function threw, each with
     * the cause. They are also logged. In a transaction this counts as a read of the whole map.
     */
    Map<K, MappingException> unreadable(ReadContext context);
}
