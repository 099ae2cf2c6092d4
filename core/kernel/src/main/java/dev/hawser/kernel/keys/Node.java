package dev.hawser.kernel.keys;

import java.util.Arrays;

/**
 * A node of a B+ tree. A leaf's slots hold values. An inner node's slots hold children, and its keys are their lower
 * bounds; the first of these is never consulted, so it may be out of date.
 */
final class Node {
    /** With keys of the greatest length, this many and one more still fit the offsets of {@link PackedKeys}. */
    static final int MAX_SLOTS = 32;

    static final Node EMPTY = new Node(new Object(), true, PackedKeys.NONE, new Object[0]);

    /** The one editor that may change this node in place. It gives up that right by taking a new token. */
    final Object owner;

    final boolean leaf;
    byte[] keys;
    Object[] slots;

    /** The latest time of any value below this node. It stays 0 in a tree whose values have no times. */
    long newest;

    Node(Object owner, boolean leaf, byte[] keys, Object[] slots) {
        this.owner = owner;
        this.leaf = leaf;
        this.keys = keys;
        this.slots = slots;
    }

    Node ownedBy(Object editor) {
        if (owner == editor) {
            return this;
        }
        var copy = new Node(editor, leaf, keys, slots.clone());
        copy.newest = newest;
        return copy;
    }

    Node child(int index) {
        return (Node) slots[index];
    }

    int childFor(byte[] key) {
        int found = PackedKeys.search(keys, 1, key);
        return found >= 0 ? found : -found - 2;
    }

    /** Returns how many of a leaf's keys are lower. */
    int countBelow(byte[] key) {
        int found = PackedKeys.search(keys, 0, key);
        return found >= 0 ? found : -found - 1;
    }

    void insert(int index, byte[] key, Object slot) {
        keys = PackedKeys.insert(keys, index, key);
        Object[] grown = Arrays.copyOf(slots, slots.length + 1);
        System.arraycopy(slots, index, grown, index + 1, slots.length - index);
        grown[index] = slot;
        slots = grown;
    }

    void remove(int index) {
        keys = PackedKeys.remove(keys, index);
        Object[] shrunk = Arrays.copyOf(slots, slots.length - 1);
        System.arraycopy(slots, index + 1, shrunk, index, shrunk.length - index);
        slots = shrunk;
    }

    /** Moves the slots from the index on to a new node. */
    Node split(int index) {
        var right = new Node(
                owner,
                leaf,
                PackedKeys.slice(keys, index, slots.length),
                Arrays.copyOfRange(slots, index, slots.length));
        keys = PackedKeys.slice(keys, 0, index);
        slots = Arrays.copyOf(slots, index);
        return right;
    }

    /** Takes over the slots of the right neighbour, whose lower bound in the parent is given. */
    void absorb(Node right, byte[] lowerBound) {
        byte[] rightKeys = leaf ? right.keys : PackedKeys.insert(PackedKeys.remove(right.keys, 0), 0, lowerBound);
        keys = PackedKeys.concat(keys, rightKeys);
        Object[] joined = Arrays.copyOf(slots, slots.length + right.slots.length);
        System.arraycopy(right.slots, 0, joined, slots.length, right.slots.length);
        slots = joined;
        newest = Math.max(newest, right.newest);
    }
}
