package dev.hawser;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values in the order of the commits that appended them. Producers never conflict with each other. */
public interface SharedQueue<V> extends SharedCollection {
    /** Adds a value at the tail. Blind. */
    void append(Transaction tx, V value);

    /** Returns the value at the head, or null if there is none. Only an empty queue conflicts with producers. */
    @Nullable
    V peek(ReadContext context);

    /**
     * Removes and returns the value at the head, or returns null if there is none. Consumers take turns. A value with unknown fields is
     * removed by the rule of {@link SharedMap#delete}. To drop those, {@link #peek} and then {@link #discard}.
     */
    @Nullable
    V poll(Transaction tx);

    /** Removes and returns the value at the head. If there is none, the transaction {@linkplain Transaction#awaitChange waits}. */
    default V take(Transaction tx) {
        V head = poll(tx);
        return head != null ? head : tx.<V>awaitChange();
    }

    /**
     * Removes the value at the head, even if it has unknown fields or cannot be read.
     *
     * @return false if the queue is empty
     */
    boolean discard(Transaction tx);

    /** Returns all values, head first. */
    List<V> values(ReadContext context);

    /** Counts the values, which reads all of them. */
    int size(ReadContext context);
}
