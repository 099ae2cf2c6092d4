package dev.hawser.kernel.keys;

import org.jspecify.annotations.Nullable;

/**
 * An ordered map for one thread, which can be frozen in constant time. It copies a node the first time that it changes
 * it after a {@link #freeze}, and changes it in place from then on, so versions cost only as often as they are taken.
 */
public final class TreeEditor<V> extends OrderedMap<V> {
    private Object token = new Object();
    private Node root;
    private int size;

    public TreeEditor() {
        this(Node.EMPTY, 0);
    }

    TreeEditor(Node root, int size) {
        this.root = root;
        this.size = size;
    }

    public Tree<V> freeze() {
        token = new Object();
        return new Tree<>(root, size);
    }

    public void put(Key key, V value) {
        put(key, 0, value);
    }

    public void put(Key key, long time, V value) {
        update(key, time, old -> value);
    }

    /**
     * Sets the key to a function of its value, which is null if the key is absent, in one descent. The key keeps the time
     * that it had if that is later.
     */
    public void update(Key key, long time, Update<V> update) {
        root = root.ownedBy(token);
        Node right = update(root, key.bytes(), time, update);
        if (right != null) {
            var top = new Node(token, false, PackedKeys.NONE, new Object[0], Node.NO_TIMES);
            top.insert(0, Key.EMPTY.bytes(), root, 0);
            top.insert(1, PackedKeys.get(right.keys, 0), right, 0);
            top.recount();
            root = top;
        }
    }

    /** Removes the key, and returns the value that it had. */
    public @Nullable V remove(Key key) {
        V old = get(key);
        if (old != null) {
            root = root.ownedBy(token);
            remove(root, key.bytes());
            size--;
            while (!root.leaf && root.slots.length <= 1) {
                root = root.slots.length == 0 ? Node.EMPTY : root.child(0);
            }
        }
        return old;
    }

    /** Returns the node's new right neighbour, if it had to split. */
    @SuppressWarnings("unchecked")
    private @Nullable Node update(Node node, byte[] key, long time, Update<V> update) {
        if (node.leaf) {
            int found = PackedKeys.search(node.keys, 0, key);
            V value = update.apply(found >= 0 ? (V) node.slots[found] : null);
            node.include(time);
            if (found >= 0) {
                node.slots[found] = value;
                node.times[found] = Math.max(node.times[found], time);
                return null;
            }
            size++;
            return insert(node, -found - 1, key, value, time);
        }
        int index = node.childFor(key);
        Node right = update(ownChild(node, index), key, time, update);
        node.include(time);
        return right == null ? null : insert(node, index + 1, PackedKeys.get(right.keys, 0), right, time);
    }

    private static @Nullable Node insert(Node node, int index, byte[] key, Object slot, long time) {
        node.insert(index, key, slot, time);
        if (node.slots.length <= Node.MAX_SLOTS) {
            return null;
        }
        // Copies arrive in key order, and even splits would leave all their nodes half empty.
        return node.split(index == Node.MAX_SLOTS ? Node.MAX_SLOTS * 7 / 8 : Node.MAX_SLOTS / 2);
    }

    /** Returns the time that the key had. */
    private long remove(Node node, byte[] key) {
        long time = node.leaf ? removeFromLeaf(node, key) : removeFromChild(node, key);
        if (time > 0 && (time == node.newest || time == node.oldest)) {
            node.recount();
        }
        return time;
    }

    private static long removeFromLeaf(Node leaf, byte[] key) {
        int index = PackedKeys.search(leaf.keys, 0, key);
        long time = leaf.times[index];
        leaf.remove(index);
        return time;
    }

    private long removeFromChild(Node node, byte[] key) {
        int index = node.childFor(key);
        Node child = ownChild(node, index);
        long time = remove(child, key);
        if (child.slots.length == 0) {
            node.remove(index);
        } else if (node.slots.length > 1) {
            mergeIfSparse(node, Math.max(0, index - 1));
        }
        return time;
    }

    private void mergeIfSparse(Node parent, int leftIndex) {
        Node right = parent.child(leftIndex + 1);
        if (parent.child(leftIndex).slots.length + right.slots.length <= Node.MAX_SLOTS * 2 / 3) {
            ownChild(parent, leftIndex).absorb(right, PackedKeys.get(parent.keys, leftIndex + 1));
            parent.remove(leftIndex + 1);
        }
    }

    private Node ownChild(Node parent, int index) {
        Node child = parent.child(index);
        if (child.owner != token) {
            child = child.ownedBy(token);
            parent.slots[index] = child;
        }
        return child;
    }

    @Override
    Node root() {
        return root;
    }

    @Override
    public int size() {
        return size;
    }

    /** Computes a key's next value. */
    public interface Update<V> {
        V apply(@Nullable V old);
    }
}
