package dev.hawser;

import dev.hawser.client.collections.LocalTable;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one or more maps, filtered, sorted and added up. It lives in this process alone, and always agrees with the snapshot or
 * transaction that it is asked about. Any thread may use it.
 *
 * <p>Keep it: it is built on first use, and after that each change costs a logarithm. Its functions must be pure. Each use reads all of its
 * maps, so it throws {@link InDoubtException} as a scan would, and {@link MappingException} while an entry is {@linkplain #unreadable
 * unreadable}.
 */
public interface Table<K, V> {
    /** An entry, and the map that has it. */
    record Row<K, V>(SharedMap<K, V> map, K key, V value) {}

    /** Makes a table of all entries, ordered by share, map and key. */
    static <K, V> Table<K, V> of(Collection<SharedMap<K, V>> maps) {
        return LocalTable.of(maps);
    }

    /** Makes a table of all entries of one map, in key order. */
    static <K, V> Table<K, V> of(SharedMap<K, V> map) {
        return of(List.of(map));
    }

    /** Returns a table of those of its rows that pass the test. */
    Table<K, V> where(Predicate<? super V> test);

    /** Returns a table in this order. Ties go by share, map and key. */
    Table<K, V> orderBy(Comparator<? super V> order);

    /** Returns a table that also keeps a {@link #sum} of this name. A null counts as 0. */
    Table<K, V> summing(String name, Function<? super V, ? extends @Nullable Number> term);

    /** Returns a table that leaves out the unreadable entries. */
    Table<K, V> skippingUnreadable();

    /** Returns up to {@code count} rows from an index on. */
    List<Row<K, V>> page(ReadContext context, int from, int count);

    /** Does what {@link #page} does, counting from the last row down. */
    List<Row<K, V>> pageBackwards(ReadContext context, int from, int count);

    /** Counts the rows. */
    int size(ReadContext context);

    /** Returns the exact sum over all rows, with no zeros at the end of its fraction. A {@code double} counts as it is printed. */
    BigDecimal sum(ReadContext context, String name);

    /** Returns why each entry cannot be read, or what one of the functions threw for it. */
    List<MappingException> unreadable(ReadContext context);
}
