package dev.hawser.kernel.values;

import java.io.Serializable;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Views of lists, sets and maps that refuse to be changed, and say what to do instead. They may hold null. */
public final class ReadOnly {
    private ReadOnly() {}

    public static <E extends @Nullable Object> List<E> list(List<E> elements) {
        return new ListView<>(elements);
    }

    public static <E extends @Nullable Object> Set<E> set(Set<E> elements) {
        return new SetView<>(elements);
    }

    public static <K extends @Nullable Object, V extends @Nullable Object> Map<K, V> map(Map<K, V> entries) {
        return new MapView<>(Collections.unmodifiableMap(entries));
    }

    private static UnsupportedOperationException refusal(String kind) {
        return new UnsupportedOperationException("This " + kind + " was read from Hawser, and cannot be changed. "
                + "Change a copy of it, and put the result in a transaction.");
    }

    private static final class ListView<E extends @Nullable Object> extends AbstractList<E>
            implements RandomAccess, Serializable {
        private static final long serialVersionUID = 1;

        private final List<E> elements;

        ListView(List<E> elements) {
            this.elements = elements;
        }

        @Override
        public E get(int index) {
            return elements.get(index);
        }

        @Override
        public int size() {
            return elements.size();
        }

        @Override
        public E set(int index, E element) {
            throw refusal("list");
        }

        @Override
        public void add(int index, E element) {
            throw refusal("list");
        }

        @Override
        public E remove(int index) {
            throw refusal("list");
        }
    }

    private static final class SetView<E extends @Nullable Object> extends AbstractSet<E> implements Serializable {
        private static final long serialVersionUID = 1;

        private final Set<E> elements;

        SetView(Set<E> elements) {
            this.elements = elements;
        }

        @Override
        public boolean contains(@Nullable Object element) {
            return elements.contains(element);
        }

        @Override
        public int size() {
            return elements.size();
        }

        @Override
        public boolean add(E element) {
            throw refusal("set");
        }

        @Override
        public Iterator<E> iterator() {
            Iterator<E> inner = elements.iterator();
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return inner.hasNext();
                }

                @Override
                public E next() {
                    return inner.next();
                }

                @Override
                public void remove() {
                    throw refusal("set or map");
                }
            };
        }

        /** Streams keep the order of the elements, as those of the set underneath do. */
        @Override
        public Spliterator<E> spliterator() {
            return elements.spliterator();
        }
    }

    private static final class MapView<K extends @Nullable Object, V extends @Nullable Object> extends AbstractMap<K, V>
            implements Serializable {
        private static final long serialVersionUID = 1;

        private final Map<K, V> entries;

        MapView(Map<K, V> entries) {
            this.entries = entries;
        }

        @Override
        public @Nullable V get(@Nullable Object key) {
            return entries.get(key);
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return entries.containsKey(key);
        }

        @Override
        public Set<K> keySet() {
            return set(entries.keySet());
        }

        @Override
        public Set<Map.Entry<K, V>> entrySet() {
            return set(entries.entrySet());
        }

        @Override
        public Collection<V> values() {
            return list(new ArrayList<>(entries.values()));
        }

        @Override
        public V put(K key, V value) {
            throw refusal("map");
        }

        @Override
        public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
            throw refusal("map");
        }
    }
}
