package dev.hawser.kernel.keys;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
    private final int[] descending = new int[MAX_KEYS];

    /** The index in its leaf of the highest key that is not above the sought one, or -1. */
    private final int[] floors = new int[MAX_KEYS];

    private int count;

    /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    public boolean isFull() {
        return count == MAX_KEYS;
    }

    /** Notes a coming look-up, unless it is full. */
    public void add(OrderedMap<?> map, Key key) {
        if (!isFull()) {
            nodes[count] = map.root();
            keys[count++] = key;
        }
    }

    /** Loads what the look-ups will need, forgets them, and returns how many of their keys are present. */
    public int run() {
        int found = descend();
        int sum = 0;
        for (int i = 0; i < count; i++) {
            // For an absent key it loads a neighbour, which spares a branch.
            long[] times = ((Node) nodes[i]).times;
            sum += times.length == 0 ? 0 : (int) times[Math.max(0, floors[i])];
        }
        loaded += sum;
        clear();
        return found;
    }

    /**
     * Makes the look-ups as {@link OrderedMap#floor} would, and forgets them.
     *
     * @param values gets their results in their order, but null for one that does not lie in its key's leaf
     */
    public void findFloors(@Nullable Object[] values) {
        descend();
        for (int i = 0; i < count; i++) {
            values[i] = floors[i] < 0 ? null : ((Node) nodes[i]).slots[floors[i]];
        }
        clear();
    }

    /** Takes each look-up to its leaf, and returns how many of their keys are present. */
    private int descend() {
        int found = 0;
        for (int i = 0; i < count; i++) {
            descending[i] = i;
        }
        for (int left = count; left > 0; ) {
            loadNodes(left);
            int next = 0;
            for (int each = 0; each < left; each++) {
                int i = descending[each];
                Node node = (Node) nodes[i];
                if (node.leaf) {
                    int index = PackedKeys.search(node.keys, 0, keys[i].bytes());
                    floors[i] = index >= 0 ? index : -index - 2;
                    found += index >= 0 ? 1 : 0;
                } else {
                    nodes[i] = node.slots[node.childFor(keys[i].bytes())];
                    descending[next++] = i;
                }
            }
            left = next;
        }
        return found;
    }

    private void clear() {
        Arrays.fill(nodes, 0, count, null);
        Arrays.fill(keys, 0, count, null);
        count = 0;
    }

    private void loadNodes(int left) {
        int sum = 0;
        for (int each = 0; each < left; each++) {
            Node node = (Node) nodes[descending[each]];
            Object[] slots = node.slots;
            sum += load(node.keys);
            sum += slots.length == 0 || slots[slots.length / 2] == null || slots[slots.length - 1] == null ? 1 : 0;
        }
        loaded += sum;
    }

    /** These loads and that of the length cover a usual array. A loop over it would end in a branch that is hard to guess. */
    private static int load(byte[] bytes) {
        int quarter = bytes.length / 4;
        return bytes[quarter] + bytes[2 * quarter] + bytes[3 * quarter] + bytes[bytes.length - 1];
    }
}
