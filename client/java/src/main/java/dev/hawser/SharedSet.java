package dev.hawser;

import java.util.List;

/** Elements in order. Transactions conflict only on the elements and ranges that they read. */
public interface SharedSet<E> extends SharedCollection {
    /** Returns whether the element is there. */
    boolean contains(ReadContext context, E element);

    /** Adds the element, unless it is there. Blind. */
    void add(Transaction tx, E element);

    /** Removes the element, if it is there. Blind. */
    void remove(Transaction tx, E element);

    /** Returns all elements, in order. */
    List<E> elements(ReadContext context);

    /** Counts the elements, which reads all of them. */
    int size(ReadContext context);

    /**
     * Returns the elements that the changes added or removed, and those that went into doubt or came out of it, in order and
     * each once. Asking for one may so throw {@link InDoubtException}.
     */
    List<E> changedElements(ChangeSet changes);
}
