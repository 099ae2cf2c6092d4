package dev.hawser.kernel.keys;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map for one thread, which can be frozen in constant time. It copies a node the first time that it changes
 * it after a {@link #freeze}, and changes it in place from then on, so versions cost only as often as they are taken.
 */
public final class TreeEditor<V> extends OrderedMap<V> {
    private final ToLongFunction<V> timeOf;
    private Object token = new Object();
    private Node root;
    private int size;

    public TreeEditor() {
        this(Node.EMPTY, 0, value -> 0);
    }

    /** Makes a map whose values have times, for {@link #firstAfter}. A key's time must not fall while it is present. */
    public TreeEditor(ToLongFunction<V> timeOf) {
        this.timeOf = timeOf;
        root = Node.EMPTY;
    }

    TreeEditor(Node root, int size, ToLongFunction<V> timeOf) {
        this.timeOf = timeOf;
        this.root = root;
        this.size = size;
    }

    public Tree<V> freeze() {
        token = new Object();
        return new Tree<>(root, size);
    }

    public void put(Key key, V value) {
        update(key, old -> value);
    }

    /** Sets the key to a function of its value, which is null if the key is absent, in one descent. */
    public void update(Key key, Update<V> update) {
        root = root.ownedBy(token);
        Node right = update(root, key.bytes(), update);
        if (right != null) {
            var top = new Node(token, false, PackedKeys.NONE, new Object[0]);
            top.insert(0, Key.EMPTY.bytes(), root);
            top.insert(1, PackedKeys.get(right.keys, 0), right);
            top.newest = Math.max(root.newest, right.newest);
            root = top;
        }
    }

    /** Removes the key, and returns the value that it had. */
    public @Nullable V remove(Key key) {
        V old = get(key);
        if (old != null) {
            root = root.ownedBy(token);
            remove(root, key.bytes(), timeOf.applyAsLong(old));
            size--;
            while (!root.leaf && root.slots.length <= 1) {
                root = root.slots.length == 0 ? Node.EMPTY : root.child(0);
            }
        }
        return old;
    }

    /**
     * Returns the lowest key of the range whose value has a later time, or null. Each node knows the newest time below
     * it, so this looks only at the two edges of the range and at the way to that key, however many keys lie between.
     */
    public @Nullable Key firstAfter(KeyRange range, long time) {
        return root.newest > time
                ? firstAfter(root, range.from().bytes(), range.to().bytes(), time)
                : null;
    }

    private @Nullable Key firstAfter(Node node, byte[] from, byte[] to, long time) {
        int end = node.leaf ? node.countBelow(to) : node.childFor(to) + 1;
        for (int index = node.leaf ? node.countBelow(from) : node.childFor(from); index < end; index++) {
            if (timeAt(node, index) > time) {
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

    @SuppressWarnings("unchecked")
    private long timeAt(Node node, int index) {
        return node.leaf ? timeOf.applyAsLong((V) node.slots[index]) : node.child(index).newest;
    }

    private void recountNewest(Node node) {
        long newest = 0;
        for (int index = 0; index < node.slots.length; index++) {
            newest = Math.max(newest, timeAt(node, index));
        }
        node.newest = newest;
    }

    /** Returns the node's new right neighbour, if it had to split. */
    @SuppressWarnings("unchecked")
    private @Nullable Node update(Node node, byte[] key, Update<V> update) {
        if (node.leaf) {
            int found = PackedKeys.search(node.keys, 0, key);
            V value = update.apply(found >= 0 ? (V) node.slots[found] : null);
            node.newest = Math.max(node.newest, timeOf.applyAsLong(value));
            if (found >= 0) {
                node.slots[found] = value;
                return null;
            }
            size++;
            return insert(node, -found - 1, key, value);
        }
        int index = node.childFor(key);
        Node child = ownChild(node, index);
        Node right = update(child, key, update);
        node.newest = Math.max(node.newest, right == null ? child.newest : Math.max(child.newest, right.newest));
        return right == null ? null : insert(node, index + 1, PackedKeys.get(right.keys, 0), right);
    }

    private @Nullable Node insert(Node node, int index, byte[] key, Object slot) {
        node.insert(index, key, slot);
        if (node.slots.length <= Node.MAX_SLOTS) {
            return null;
        }
        // Copies arrive in key order, and even splits would leave all their nodes half empty.
        Node right = node.split(index == Node.MAX_SLOTS ? Node.MAX_SLOTS * 7 / 8 : Node.MAX_SLOTS / 2);
        if (node.newest > 0) {
            recountNewest(node);
            recountNewest(right);
        }
        return right;
    }

    private void remove(Node node, byte[] key, long time) {
        if (node.leaf) {
            node.remove(PackedKeys.search(node.keys, 0, key));
        } else {
            removeFromChild(node, key, time);
        }
        if (time > 0 && time == node.newest) {
            recountNewest(node);
        }
    }

    private void removeFromChild(Node node, byte[] key, long time) {
        int index = node.childFor(key);
        Node child = ownChild(node, index);
        remove(child, key, time);
        if (child.slots.length == 0) {
            node.remove(index);
        } else if (node.slots.length > 1) {
            mergeIfSparse(node, Math.max(0, index - 1));
        }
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
