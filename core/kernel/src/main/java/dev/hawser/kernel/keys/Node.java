package dev.hawser.kernel.keys;

import java.util.Arrays;

/**
 * A node of a B+ tree. A leaf's slots hold values. An inner node's slots hold children, and its keys are their lower
 * bounds; the first of these is never consulted, so it may be out of date.
 */
final class Node {
    /** With keys of the greatest length, this many and one more still fit the offsets of {@link PackedKeys}. */
    static final int MAX_SLOTS = 32;

    static final long[] NO_TIMES = {};
    static final Node EMPTY = new Node(new Object(), true, PackedKeys.NONE, new Object[0], NO_TIMES);

    /** The one editor that may change this node in place. It gives up that right by taking a new token. */
    final Object owner;

    final boolean leaf;
    byte[] keys;
    Object[] slots;

    /** The times of a leaf's keys. Beside each value, they would double the objects that the collector has to visit. */
    long[] times;

    /** The latest time of any key below this node. */
    long newest;

    /** No key below this node has an earlier time. It lags when the time of a key rises. */
    long oldest = Long.MAX_VALUE;

    Node(Object owner, boolean leaf, byte[] keys, Object[] slots, long[] times) {
        this.owner = owner;
        this.leaf = leaf;
        this.keys = keys;
        this.slots = slots;
        this.times = times;
    }

    Node ownedBy(Object editor) {
        if (owner == editor) {
            return this;
        }
        var copy = new Node(editor, leaf, keys, slots.clone(), leaf ? times.clone() : NO_TIMES);
        copy.newest = newest;
        copy.oldest = oldest;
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

    /** Notes the time of a key below this node. */
    void include(long time) {
        newest = Math.max(newest, time);
        oldest = Math.min(oldest, time);
    }

    /** Works out the newest and the oldest time again. */
    void recount() {
        newest = 0;
        oldest = Long.MAX_VALUE;
        for (int index = 0; index < slots.length; index++) {
            newest = Math.max(newest, newestAt(index));
            oldest = Math.min(oldest, oldestAt(index));
        }
    }

    long newestAt(int index) {
        return leaf ? times[index] : child(index).newest;
    }

    long oldestAt(int index) {
        return leaf ? times[index] : child(index).oldest;
    }

    /** Only a leaf has a use for the time. */
    void insert(int index, byte[] key, Object slot, long time) {
        keys = PackedKeys.insert(keys, index, key);
        Object[] grown = Arrays.copyOf(slots, slots.length + 1);
        System.arraycopy(slots, index, grown, index + 1, slots.length - index);
        grown[index] = slot;
        slots = grown;
        if (leaf) {
            long[] more = Arrays.copyOf(times, slots.length);
            System.arraycopy(times, index, more, index + 1, times.length - index);
            more[index] = time;
            times = more;
        }
    }

    void remove(int index) {
        keys = PackedKeys.remove(keys, index);
        Object[] shrunk = Arrays.copyOf(slots, slots.length - 1);
        System.arraycopy(slots, index + 1, shrunk, index, shrunk.length - index);
        slots = shrunk;
        if (leaf) {
            long[] fewer = Arrays.copyOf(times, slots.length);
            System.arraycopy(times, index + 1, fewer, index, fewer.length - index);
            times = fewer;
        }
    }

    /** Moves the slots from the index on to a new node. */
    Node split(int index) {
        var right = new Node(
                owner,
                leaf,
                PackedKeys.slice(keys, index, slots.length),
                Arrays.copyOfRange(slots, index, slots.length),
                leaf ? Arrays.copyOfRange(times, index, slots.length) : NO_TIMES);
        keys = PackedKeys.slice(keys, 0, index);
        slots = Arrays.copyOf(slots, index);
        times = leaf ? Arrays.copyOf(times, index) : NO_TIMES;
        recount();
        right.recount();
        return right;
    }

    /** Takes over the slots of the right neighbour, whose lower bound in the parent is given. */
    void absorb(Node right, byte[] lowerBound) {
        byte[] rightKeys = leaf ? right.keys : PackedKeys.insert(PackedKeys.remove(right.keys, 0), 0, lowerBound);
        keys = PackedKeys.concat(keys, rightKeys);
        Object[] joined = Arrays.copyOf(slots, slots.length + right.slots.length);
        System.arraycopy(right.slots, 0, joined, slots.length, right.slots.length);
        if (leaf) {
            times = Arrays.copyOf(times, joined.length);
            System.arraycopy(right.times, 0, times, slots.length, right.slots.length);
        }
        slots = joined;
        newest = Math.max(newest, right.newest);
        oldest = Math.min(oldest, right.oldest);
    }
}
