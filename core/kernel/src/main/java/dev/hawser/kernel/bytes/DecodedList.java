package dev.hawser.kernel.bytes;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;

/**
 * A list that remembers the bytes that it was read from, so that writing it again is one copy. It never changes. It keeps
 * up to twice those bytes alive, so whoever holds it for long makes a plain copy.
 */
final class DecodedList<T> extends AbstractList<T> implements RandomAccess, EncodedList {
    private final List<T> items;
    private final Slice encoded;

    DecodedList(List<T> items, Slice encoded) {
        this.items = items;
        this.encoded = encoded;
    }

    @Override
    public Slice encoded() {
        return encoded;
    }

    @Override
    public T get(int index) {
        return items.get(index);
    }

    @Override
    public int size() {
        return items.size();
    }

    @Override
    public Iterator<T> iterator() {
        return items.iterator();
    }
}
