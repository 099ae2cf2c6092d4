package dev.hawser.kernel.keys;

/**
 * An ordered map that never changes, and that any thread may read once it has been safely handed over. It shares its
 * nodes with later versions and has no pointer to them, so holding one pins at most one old copy.
 */
public final class Tree<V> extends OrderedMap<V> {
    private final Node root;
    private final int size;

    Tree(Node root, int size) {
        this.root = root;
        this.size = size;
    }

    public static <V> Tree<V> empty() {
        return new Tree<>(Node.EMPTY, 0);
    }

    /** Starts a new version, in constant time. */
    public TreeEditor<V> edit() {
        return new TreeEditor<>(root, size);
    }

    @Override
    Node root() {
        return root;
    }

    @Override
    public int size() {
        return size;
    }
}
