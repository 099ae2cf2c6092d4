package dev.hawser.kernel.keys;

import java.util.function.Predicate;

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

    /**
     * Visits, in order, the keys of the range whose value is not the very same object in the other tree, until the
     * visitor returns false. Shared nodes are skipped, so between two versions of one map this costs only what changed.
     */
    @SuppressWarnings("ReferenceEquality")
    public void diff(Tree<V> other, KeyRange range, Predicate<Key> visitor) {
        Cursor<V> mine = scan(range);
        Cursor<V> theirs = other.scan(range);
        boolean haveMine = mine.next();
        boolean haveTheirs = theirs.next();
        while (haveMine || haveTheirs) {
            int order = !haveTheirs ? -1 : !haveMine ? 1 : mine.key().compareTo(theirs.key());
            if (order == 0 && mine.value() == theirs.value()) {
                mine.skipSharedWith(theirs);
            } else if (!visitor.test(order <= 0 ? mine.key() : theirs.key())) {
                return;
            }
            haveMine = order <= 0 ? mine.next() : haveMine;
            haveTheirs = order >= 0 ? theirs.next() : haveTheirs;
        }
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
