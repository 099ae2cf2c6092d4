package dev.hawser.client.raw;

import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Selection;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The objects of one share, as a snapshot or a transaction sees them. Nobody may change the arrays that it gives. */
public interface ShareReader {
    /** Reads an object, or its absence. */
    byte @Nullable [] get(Key key);

    /** Reads a range in order, until the visitor returns false. The keys beyond that point do not count as read. */
    void scan(KeyRange range, BiPredicate<Key, byte[]> visitor);

    /** Reads the selected objects, in the selection's direction. The keys beyond its limit do not count as read. */
    default List<Map.Entry<Key, byte[]>> select(Selection selection) {
        load(selection);
        List<Map.Entry<Key, byte[]>> entries = Scans.select(pages(), selection);
        dependOn(
                entries.size() < selection.limit()
                        ? selection.range()
                        : selection.through(entries.get(entries.size() - 1).getKey()));
        return entries;
    }

    /** Makes sure that {@link #pages} has the selected objects, as it always does if the share is open. */
    default void load(Selection selection) {}

    /** Does the same for some keys of one collection, with as few round trips as it can. */
    default void loadAll(List<Key> keys) {}

    /** Counts the span as read, for a caller that learns about it from {@link #pages}. */
    void dependOn(Span span);

    /** Returns the key under which an absent key's times are there in another spelling, or null. That one then counts as read. */
    @Nullable
    Key otherSpellingOf(Key key);

    /** Returns the copy that is read, without any writes of a transaction. */
    ShareCopy base();

    /** Returns all objects, without counting any as read or checking for doubts. */
    Pages pages();
}
