package dev.hawser;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Values in an order of the application's choosing, each under an id that the application gives it.
 *
 * <p>Places are named by element, never by position, so every change of order is blind: it is carried out on the list as
 * it stands when the leader orders the commit. An element's value and its place are apart, so changing one never
 * conflicts with changing the other.
 *
 * <p>Adding an element under an id that the list has throws {@link KeyOccupiedException}. To replace that element, call {@link #replace},
 * or {@link #remove} it first in the same transaction.
 */
public interface SharedList<V> extends SharedCollection {
    /** Puts an element at the end. Reads only that id, which must be new. */
    void append(Transaction tx, String id, V value);

    /** Puts an element before the anchor, or at the end if the anchor is gone. Reads only that id, which must be new. */
    void insertBefore(Transaction tx, String anchor, String id, V value);

    /** Puts an element after the anchor, or at the end if the anchor is gone. Reads only that id, which must be new. */
    void insertAfter(Transaction tx, String anchor, String id, V value);

    /** Moves an element before the anchor. Does nothing if either is gone. Blind. */
    void moveBefore(Transaction tx, String id, String anchor);

    /** Moves an element after the anchor. Does nothing if either is gone. Blind. */
    void moveAfter(Transaction tx, String id, String anchor);

    /** Removes an element, by the rule of {@link SharedMap#delete}. Does nothing if it is gone. Blind. */
    void remove(Transaction tx, String id);

    /** Removes an element, even if it has unknown fields or cannot be read. Does nothing if it is gone. Blind. */
    void discard(Transaction tx, String id);

    /** Returns an element's value, or null if it is gone. Does not read the order. */
    @Nullable
    V get(ReadContext context, String id);

    /**
     * Changes an element's value, by the rule of {@link SharedMap#put}. Reads that element, but not the order.
     *
     * @return false, having changed nothing, if it is gone
     */
    boolean replace(Transaction tx, String id, V value);

    /**
     * Changes an element's value, and keeps nothing of the old one, as {@link SharedMap#overwrite} does. Reads that element.
     *
     * @return false, having changed nothing, if it is gone
     */
    boolean overwrite(Transaction tx, String id, V value);

    /** Sets or computes some fields of an element's value, as {@link SharedMap#update} does. Blind. */
    UpdateResult update(Transaction tx, String id, Update update);

    /** Returns the ids in list order. Reads the order, but no value. */
    List<String> ids(ReadContext context);

    /** Returns the values by id, as a map that cannot be changed and iterates in list order. */
    Map<String, V> entries(ReadContext context);

    /**
     * Returns up to {@code count} elements from an index on, as {@link #entries} would. Reads their values, and the order up to the last of
     * them.
     */
    Map<String, V> slice(ReadContext context, int from, int count);

    /** Returns the values in list order. */
    List<V> values(ReadContext context);

    /** Counts the elements, which reads the order. */
    default int size(ReadContext context) {
        return ids(context).size();
    }
}
