package dev.hawser.kernel.keys;

import org.jspecify.annotations.Nullable;

/** The reading side of a {@link Tree} and of a {@link TreeEditor}. */
public abstract sealed class OrderedMap<V> permits Tree, TreeEditor {
    abstract Node root();

    public abstract int size();

    @SuppressWarnings("unchecked")
    public final @Nullable V get(Key key) {
        Node node = root();
        while (!node.leaf) {
            node = node.child(node.childFor(key.bytes()));
        }
        int index = PackedKeys.search(node.keys, 0, key.bytes());
        return index >= 0 ? (V) node.slots[index] : null;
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

    private static @Nullable Object floor(Node node, byte[] key) {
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
