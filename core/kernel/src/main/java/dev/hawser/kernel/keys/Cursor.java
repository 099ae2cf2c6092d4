package dev.hawser.kernel.keys;

/** A walk over a range of an {@link OrderedMap}. It starts before the first entry. */
public final class Cursor<V> {
    private final byte[] end;
    private final Node[] path;
    private final int[] indexes;
    private final int leafDepth;

    Cursor(Node root, KeyRange range) {
        end = range.to().bytes();
        int depth = 0;
        for (Node node = root; !node.leaf; node = node.child(0)) {
            depth++;
        }
        leafDepth = depth;
        path = new Node[depth + 1];
        indexes = new int[depth + 1];

        byte[] from = range.from().bytes();
        path[0] = root;
        for (int level = 0; level < leafDepth; level++) {
            indexes[level] = path[level].childFor(from);
            path[level + 1] = path[level].child(indexes[level]);
        }
        int found = PackedKeys.search(path[leafDepth].keys, 0, from);
        indexes[leafDepth] = (found >= 0 ? found : -found - 1) - 1;
    }

    /** Moves to the next entry, and tells whether there is one. */
    public boolean next() {
        int level = leafDepth;
        while (indexes[level] + 1 >= path[level].slots.length) {
            if (level == 0) {
                return false;
            }
            level--;
        }
        indexes[level]++;
        for (; level < leafDepth; level++) {
            path[level + 1] = path[level].child(indexes[level]);
            indexes[level + 1] = 0;
        }
        return PackedKeys.compare(path[leafDepth].keys, indexes[leafDepth], end) < 0;
    }

    /** Moves both cursors, which stand on the same key, to the end of the largest subtree that they have in common. */
    void skipSharedWith(Cursor<V> other) {
        for (int mine = leafDepth, theirs = other.leafDepth;
                mine >= 0 && theirs >= 0 && path[mine] == other.path[theirs];
                mine--, theirs--) {
            indexes[mine] = path[mine].slots.length - 1;
            other.indexes[theirs] = indexes[mine];
        }
    }

    public Key key() {
        return Key.wrap(PackedKeys.get(path[leafDepth].keys, indexes[leafDepth]));
    }

    public long time() {
        return path[leafDepth].times[indexes[leafDepth]];
    }

    @SuppressWarnings("unchecked")
    public V value() {
        return (V) path[leafDepth].slots[indexes[leafDepth]];
    }
}
