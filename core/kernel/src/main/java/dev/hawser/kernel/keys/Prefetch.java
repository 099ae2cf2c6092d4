package dev.hawser.kernel.keys;

import java.util.function.Function;

/**
 * Brings into the processor's cache what some look-ups are about to need. It changes nothing. It keeps the
 * last objects that it saw alive, so make one for each piece of work.
 *
 * <p>One descent through a cold tree is a chain of cache misses, each of which waits for the one before. This walks down
 * to several keys side by side. The loads of each short loop do not depend on each other, so the processor waits for all of
 * them at once; that is why the loops must not be merged. See {@code journal/cache-misses.md}.
 */
public final class Prefetch<V> {
    /** More misses than this cannot be under way at once. */
    private static final int WIDTH = 16;

    /** The processor finds the rest of a longer array by itself. */
    private static final int MAX_BYTES = 256;

    private final Function<V, byte[]> bytesOf;
    private final byte[][] keys = new byte[WIDTH][];

    /** Where each walk stands: on a node, and in the end on a value. Storing into a typed array would load the object. */
    private final Object[] places = new Object[WIDTH];

    private final boolean[] wantsBytes = new boolean[WIDTH];
    private int count;

    /** Java has no prefetch instruction. The loads are real, and this sum keeps the compiler from dropping them. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    /** Takes the way from a value to the bytes that its user will read. */
    public Prefetch(Function<V, byte[]> bytesOf) {
        this.bytesOf = bytesOf;
    }

    /** Adds a look-up, and says whether its user will read the value's bytes too. */
    public void add(OrderedMap<V> map, Key key, boolean withBytes) {
        wantsBytes[count] = withBytes;
        keys[count] = key.bytes();
        places[count] = map.root();
        if (++count == WIDTH) {
            finish();
        }
    }

    /** Fetches whatever has been added and not yet fetched. */
    public void finish() {
        if (count > 1) {
            do {
                touchNodes();
            } while (descend());
            touchValues();
        }
        count = 0;
    }

    private void touchNodes() {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += places[i] instanceof Node ? 1 : 0;
        }
        for (int i = 0; i < count; i++) {
            Node node = (Node) places[i];
            sum += node.keys.length + node.slots.length;
        }
        for (int i = 0; i < count; i++) {
            Node node = (Node) places[i];
            sum += touch(node.keys) + touch(node.slots);
        }
        loaded += sum;
    }

    /** Takes each walk down a level, and tells whether any was not yet at its leaf. */
    private boolean descend() {
        boolean moved = false;
        for (int i = 0; i < count; i++) {
            Node node = (Node) places[i];
            if (!node.leaf) {
                places[i] = node.slots[node.childFor(keys[i])];
                moved = true;
            }
        }
        return moved;
    }

    @SuppressWarnings("unchecked")
    private void touchValues() {
        int found = 0;
        for (int i = 0; i < count; i++) {
            Node leaf = (Node) places[i];
            int index = PackedKeys.search(leaf.keys, 0, keys[i]);
            if (index >= 0) {
                wantsBytes[found] = wantsBytes[i];
                places[found++] = leaf.slots[index];
            }
        }
        for (int i = 0; i < found; i++) {
            places[i] = bytesOf.apply((V) places[i]);
        }
        int sum = 0;
        for (int i = 0; i < found; i++) {
            sum += wantsBytes[i] ? touch((byte[]) places[i]) : 0;
        }
        loaded += sum;
    }

    private static int touch(byte[] bytes) {
        int last = Math.min(bytes.length, MAX_BYTES) - 1;
        return last < 0 ? 0 : bytes[last / 4] + bytes[last / 2] + bytes[last * 3 / 4] + bytes[last];
    }

    private static int touch(Object[] slots) {
        int last = slots.length - 1;
        return last < 0 || slots[last / 2] == slots[last] ? 0 : 1;
    }
}
