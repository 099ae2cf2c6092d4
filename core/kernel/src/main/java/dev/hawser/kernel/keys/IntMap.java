package dev.hawser.kernel.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A map from numbers, such as the ids of shares, for paths on which every commit looks one up. A {@code HashMap} would box the
 * number, and then wait for memory three times: for the bucket, its entry, and the entry's key. This loads a key and a value side by side.
 */
public final class IntMap<V> {
    private int[] keys = new int[8];
    private @Nullable Object[] values = new Object[8];
    private int size;

    /** Takes a key and its value. */
    public interface Visitor<V> {
        void visit(int key, V value);
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public @Nullable V get(int key) {
        return valueAt(placeOf(key));
    }

    /** Unlike {@link #get}, this does not wait for the value's memory in order to check its type. */
    public boolean containsKey(int key) {
        return values[placeOf(key)] != null;
    }

    /** Sets the key's value, and returns the one that it had. */
    public @Nullable V put(int key, V value) {
        int place = placeOf(key);
        V before = valueAt(place);
        keys[place] = key;
        values[place] = value;
        if (before == null && ++size > keys.length / 2) {
            grow();
        }
        return before;
    }

    public V computeIfAbsent(int key, IntFunction<V> maker) {
        V value = get(key);
        if (value == null) {
            value = maker.apply(key);
            put(key, value);
        }
        return value;
    }

    /** Removes the key, and returns the value that it had. */
    public @Nullable V remove(int key) {
        int gap = placeOf(key);
        V before = valueAt(gap);
        if (before == null) {
            return null;
        }
        size--;
        // A search ends at a free place, so each later key that had to pass this one moves up.
        for (int next = wrap(gap + 1); values[next] != null; next = wrap(next + 1)) {
            if (wrap(next - homeOf(keys[next])) >= wrap(next - gap)) {
                keys[gap] = keys[next];
                values[gap] = values[next];
                gap = next;
            }
        }
        values[gap] = null;
        return before;
    }

    /**
     * Visits the entries by ascending key. In the table's own order they would all crowd into one end of a map that is filled
     * from this one, as from a checkpoint, and that would take the square of their number. The map must not change meanwhile.
     */
    public void forEach(Visitor<V> visitor) {
        IntStream.range(0, keys.length)
                .filter(place -> values[place] != null)
                .map(place -> keys[place])
                .sorted()
                .forEachOrdered(key -> visitor.visit(key, Objects.requireNonNull(get(key))));
    }

    /** Returns a copy of the values, in an order that depends only on what was put and removed. */
    public List<V> values() {
        List<V> copy = new ArrayList<>(size);
        for (int place = 0; place < keys.length; place++) {
            V value = valueAt(place);
            if (value != null) {
                copy.add(value);
            }
        }
        return copy;
    }

    @SuppressWarnings("unchecked")
    private @Nullable V valueAt(int place) {
        return (V) values[place];
    }

    /** Returns the key's place, or else the free one that it would take. */
    private int placeOf(int key) {
        int place = homeOf(key);
        while (values[place] != null && keys[place] != key) {
            place = wrap(place + 1);
        }
        return place;
    }

    private int homeOf(int key) {
        return (key * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(keys.length - 1);
    }

    private int wrap(int place) {
        return place & (keys.length - 1);
    }

    private void grow() {
        int[] oldKeys = keys;
        @Nullable Object[] oldValues = values;
        keys = new int[2 * oldKeys.length];
        values = new Object[keys.length];
        for (int old = 0; old < oldKeys.length; old++) {
            if (oldValues[old] != null) {
                int place = placeOf(oldKeys[old]);
                keys[place] = oldKeys[old];
                values[place] = oldValues[old];
            }
        }
    }
}
