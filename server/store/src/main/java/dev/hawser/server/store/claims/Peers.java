package dev.hawser.server.store.claims;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The claims on one key, or on one share's ranges, in the order of their holders. The holders' ranks lie side by side, so a search of a
 * long queue does not wait for memory at each step. Queues are left mostly at the front, which moves nothing.
 */
final class Peers<T> extends AbstractList<T> {
    private long[] ranks = new long[2];
    private @Nullable Object[] items = new Object[2];
    private int start;
    private int size;

    @Override
    public int size() {
        return size;
    }

    @Override
    @SuppressWarnings("unchecked")
    public T get(int index) {
        return (T) Objects.requireNonNull(items[start + index]);
    }

    long rankAt(int index) {
        return ranks[start + index];
    }

    void insert(int index, long rank, T item) {
        if (start + size == items.length) {
            ranks = Arrays.copyOfRange(ranks, start, start + 2 * size + 2);
            items = Arrays.copyOfRange(items, start, start + 2 * size + 2);
            start = 0;
        }
        move(index, index + 1, size++ - index);
        ranks[start + index] = rank;
        items[start + index] = item;
    }

    @Override
    public T remove(int index) {
        T removed = get(index);
        size--;
        if (index < size - index) {
            move(0, 1, index);
            items[start++] = null;
        } else {
            move(index + 1, index, size - index);
            items[start + size] = null;
        }
        return removed;
    }

    private void move(int from, int to, int count) {
        System.arraycopy(ranks, start + from, ranks, start + to, count);
        System.arraycopy(items, start + from, items, start + to, count);
    }
}
