package dev.hawser.client.raw;

import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The objects of one share, as a snapshot or a transaction sees them. Nobody may change the arrays that it gives. */
public interface ShareReader {
    /** Reads an object, or its absence. */
    byte @Nullable [] get(Key key);

    /** Reads a range in order, until the visitor returns false. The keys beyond that point do not count as read. */
    void scan(KeyRange range, BiPredicate<Key, byte[]> visitor);

    /** Counts the span as read, for a caller that learns about it from {@link #pages}. */
    void dependOn(Span span);

    /** Returns the copy that is read, without any writes of a transaction. */
    ShareCopy base();

    /** Returns all objects, without counting any as read or checking for doubts. */
    Pages pages();
}
