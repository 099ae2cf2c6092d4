package dev.hawser.client.transaction;

import org.jspecify.annotations.Nullable;

/**
 * A map from keys' hashes to those who hold the keys. Every call puts and removes several, so it has open addressing, and reads no
 * object and makes none.
 */
final class HolderTable<V> {
    private static final int LEAST_SLOTS = 16;

    /** A table that a vast transaction has grown beyond this gives its memory back. */
    private static final int KEPT_SLOTS = 1 << 16;

    private long[] hashes = new long[LEAST_SLOTS];
    private @Nullable Object[] holders = new Object[LEAST_SLOTS];
    private int size;

    @SuppressWarnings("unchecked")
    @Nullable
    V get(long hash) {
        return (V) holders[slotOf(hash)];
    }

    void put(long hash, V holder) {
        int slot = slotOf(hash);
        size += holders[slot] == null ? 1 : 0;
        hashes[slot] = hash;
        holders[slot] = holder;
        if (2 * size > holders.length) {
            resize(2 * holders.length);
        }
    }

    /** Removes a hash that is there. */
    void remove(long hash) {
        int mask = holders.length - 1;
        int free = slotOf(hash);
        for (int slot = (free + 1) & mask; holders[slot] != null; slot = (slot + 1) & mask) {
            // A search for this entry would end at the free slot if that lay on its way.
            if (((slot - firstSlotOf(hashes[slot])) & mask) >= ((slot - free) & mask)) {
                hashes[free] = hashes[slot];
                holders[free] = holders[slot];
                free = slot;
            }
        }
        holders[free] = null;
        if (--size < holders.length / 16 && holders.length > KEPT_SLOTS) {
            resize(holders.length / 4);
        }
    }

    /** Returns the slot that has the hash, or else a free one. */
    private int slotOf(long hash) {
        int slot = firstSlotOf(hash);
        while (holders[slot] != null && hashes[slot] != hash) {
            slot = (slot + 1) & (holders.length - 1);
        }
        return slot;
    }

    private int firstSlotOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & (holders.length - 1);
    }

    private void resize(int slots) {
        long[] oldHashes = hashes;
        @Nullable Object[] oldHolders = holders;
        hashes = new long[slots];
        holders = new Object[slots];
        for (int old = 0; old < oldHolders.length; old++) {
            if (oldHolders[old] != null) {
                int slot = slotOf(oldHashes[old]);
                hashes[slot] = oldHashes[old];
                holders[slot] = oldHolders[old];
            }
        }
    }
}
