package dev.hawser.kernel.keys;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reading side of a {@link Tree} and of a {@link TreeEditor}. Each key has a value and a time, which is 0 unless one was given. */
public abstract sealed class OrderedMap<V> permits Tree, TreeEditor {
    abstract Node root();

    public abstract int size();

    @SuppressWarnings("unchecked")
    public final @Nullable V get(Key key) {
        Node leaf = leafFor(key);
        int index = PackedKeys.search(leaf.keys, 0, key.bytes());
        return index >= 0 ? (V) leaf.slots[index] : null;
    }

    /** Returns the key's time, or 0 if the key is absent. */
    public final long timeOf(Key key) {
        Node leaf = leafFor(key);
        int index = PackedKeys.search(leaf.keys, 0, key.bytes());
        return index >= 0 ? leaf.times[index] : 0;
    }

    /**
     * Returns the lowest key of the range that has a later time, or null. Each node knows the newest time below it, so
     * this looks only at the two edges of the range and at the way to that key, however many keys lie between.
     */
    public final @Nullable Key firstAfter(KeyRange range, long time) {
        return root().newest > time
                ? firstAfter(root(), range.from().bytes(), range.to().bytes(), time)
                : null;
    }

    /** Returns the keys that have this time or an earlier one. If no key's time has risen, it looks only at the ways to them. */
    public final List<Key> keysThrough(long time) {
        List<Key> keys = new ArrayList<>();
        if (root().oldest <= time) {
            collectThrough(root(), time, keys);
        }
        return keys;
    }

    /** Returns the value of the highest key that is not above the given one. */
    @SuppressWarnings("unchecked")
    public final @Nullable V floor(Key key) {
        return (V) floor(root(), key.bytes());
    }

    /** Walks the range in key order. An editor must not be changed during the walk. */
    public final Cursor<V> scan(KeyRange range) {
        return new Cursor<>(root(), range);
    }

    public final @Nullable Key firstIn(KeyRange range) {
        Cursor<V> cursor = scan(range);
        return cursor.next() ? cursor.key() : null;
    }

    public final @Nullable Key lastIn(KeyRange range) {
        Key last = lastBelow(root(), range.to().bytes());
        return last != null && range.contains(last) ? last : null;
    }

    private Node leafFor(Key key) {
        Node node = root();
        while (!node.leaf) {
            node = node.child(node.childFor(key.bytes()));
        }
        return node;
    }

    private static @Nullable Key firstAfter(Node node, byte[] from, byte[] to, long time) {
        int end = node.leaf ? node.countBelow(to) : node.childFor(to) + 1;
        for (int index = node.leaf ? node.countBelow(from) : node.childFor(from); index < end; index++) {
            if (node.newestAt(index) > time) {
                Key key = node.leaf
                        ? Key.wrap(PackedKeys.get(node.keys, index))
                        : firstAfter(node.child(index), from, to, time);
                if (key != null) {
                    return key;
                }
            }
        }
        return null;
    }

    private static void collectThrough(Node node, long time, List<Key> keys) {
        for (int index = 0; index < node.slots.length; index++) {
            if (node.oldestAt(index) > time) {
                continue;
            }
            if (node.leaf) {
                keys.add(Key.wrap(PackedKeys.get(node.keys, index)));
            } else {
                collectThrough(node.child(index), time, keys);
            }
        }
    }

    private static @Nullable Object floor(Node node, byte[] key) {
        // This comes first, so that a node's two arrays are fetched from memory together.
        if (node.slots.length == 0) {
            return null;
        }
        if (node.leaf) {
            int found = PackedKeys.search(node.keys, 0, key);
            int index = found >= 0 ? found : -found - 2;
            return index >= 0 ? node.slots[index] : null;
        }
        Object value = null;
        for (int index = node.childFor(key); index >= 0 && value == null; index--) {
            value = floor(node.child(index), key);
        }
        return value;
    }

    private static @Nullable Key lastBelow(Node node, byte[] limit) {
        if (node.leaf) {
            int found = PackedKeys.search(node.keys, 0, limit);
            int index = found >= 0 ? found - 1 : -found - 2;
            return index >= 0 ? Key.wrap(PackedKeys.get(node.keys, index)) : null;
        }
        for (int index = node.childFor(limit); index >= 0; index--) {
            Key last = lastBelow(node.child(index), limit);
            if (last != null) {
                return last;
            }
        }
        return null;
    }
}
