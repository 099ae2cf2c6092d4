package dev.hawser.kernel.keys;

import java.util.Arrays;

/**
 * Brings into the processor's cache what some coming look-ups in trees will need. It changes nothing, and can only save time.
 *
 * <p>One look-up in a large heap waits for memory about ten times in a row, as each pointer leads to the next. The waits of different
 * look-ups can overlap, but only if their loads lie close together with no hard branch between them. So all keys go down together, a
 * level at a time: one short loop loads their nodes, and only then does another search them. See {@code journal/decisions/store/store-cost.md}.
 */
public final class Prefetcher {
    /** Enough to keep the memory busy, and few enough that all which they bring stays in the second-level cache. */
    private static final int MAX_KEYS = 128;

    /** Not an array of nodes, since a cast would wait for each node as soon as a search has found it. */
    private final Object[] nodes = new Object[MAX_KEYS];

    private final Key[] keys = new Key[MAX_KEYS];
    private final Node[] leaves = new Node[MAX_KEYS];
    private final int[] indexes = new int[MAX_KEYS];
    private int count;

    /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    public boolean isFull() {
        return count == MAX_KEYS;
    }

    /** Notes a coming look-up, unless it is full. */
    public void add(OrderedMap<?> map, Key key) {
        if (!isFull() && map.size() > 0) {
            nodes[count] = map.root();
            keys[count++] = key;
        }
    }

    /** Loads what the look-ups will need, forgets them, and returns how many of their keys are present. */
    public int run() {
        int arrived = 0;
        int found = 0;
        for (int descending = count; descending > 0; ) {
            loadNodes(descending);
            int next = 0;
            for (int i = 0; i < descending; i++) {
                Node node = (Node) nodes[i];
                Key key = keys[i];
                if (node.leaf) {
                    int index = PackedKeys.search(node.keys, 0, key.bytes());
                    leaves[arrived] = node;
                    indexes[arrived++] = index >= 0 ? index : Math.max(0, -index - 2);
                    found += index >= 0 ? 1 : 0;
                } else {
                    nodes[next] = node.slots[node.childFor(key.bytes())];
                    keys[next++] = key;
                }
            }
            descending = next;
        }
        loadValues();
        Arrays.fill(nodes, 0, count, null);
        Arrays.fill(keys, 0, count, null);
        Arrays.fill(leaves, 0, count, null);
        count = 0;
        return found;
    }

    private void loadNodes(int descending) {
        int sum = 0;
        for (int i = 0; i < descending; i++) {
            Node node = (Node) nodes[i];
            Object[] slots = node.slots;
            sum += load(node.keys);
            sum += slots[slots.length / 2] == null || slots[slots.length - 1] == null ? 1 : 0;
        }
        loaded += sum;
    }

    /** For an absent key it loads a neighbour, which spares a branch. */
    private void loadValues() {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += (int) leaves[i].times[indexes[i]];
            sum += leaves[i].slots[indexes[i]] instanceof byte[] bytes && bytes.length > 0 ? load(bytes) : 0;
        }
        loaded += sum;
    }

    /** These loads and that of the length cover a usual array. A loop over it would end in a branch that is hard to guess. */
    private static int load(byte[] bytes) {
        int quarter = bytes.length / 4;
        return bytes[quarter] + bytes[2 * quarter] + bytes[3 * quarter] + bytes[bytes.length - 1];
    }
}
