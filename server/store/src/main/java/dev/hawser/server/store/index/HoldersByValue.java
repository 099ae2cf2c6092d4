package dev.hawser.server.store.index;

import static dev.hawser.server.store.index.Holders.NEXT_BY_VALUE;
import static dev.hawser.server.store.index.Holders.NONE;
import static dev.hawser.server.store.index.Holders.PREVIOUS_BY_VALUE;

/** Holders by the hashes of their values. It is made of many small tables, so that none stalls the group when it grows. */
final class HoldersByValue {
    private static final int TABLE_BITS = 8;

    private final Holders holders;
    private final int[][] tables = new int[1 << TABLE_BITS][2];
    private final int[] usedBuckets = new int[tables.length];

    HoldersByValue(Holders holders) {
        this.holders = holders;
    }

    /** Returns the first holder of the hash's bucket, which may have another hash. */
    int head(long valueHash) {
        int[] table = tables[tableOf(valueHash)];
        return table[bucketOf(valueHash, table)];
    }

    void add(int holder) {
        int number = tableOf(holders.valueHash(holder));
        link(holder, number);
        int[] old = tables[number];
        if (usedBuckets[number] > old.length / 2) {
            tables[number] = new int[2 * old.length];
            usedBuckets[number] = 0;
            for (int first : old) {
                for (int next = first; next != NONE; ) {
                    int moved = next;
                    next = holders.get(moved, NEXT_BY_VALUE);
                    link(moved, number);
                }
            }
        }
    }

    void remove(int holder) {
        int next = holders.get(holder, NEXT_BY_VALUE);
        int previous = holders.get(holder, PREVIOUS_BY_VALUE);
        if (next != NONE) {
            holders.set(next, PREVIOUS_BY_VALUE, previous);
        }
        if (previous != NONE) {
            holders.set(previous, NEXT_BY_VALUE, next);
        } else {
            long hash = holders.valueHash(holder);
            int number = tableOf(hash);
            tables[number][bucketOf(hash, tables[number])] = next;
            usedBuckets[number] -= next == NONE ? 1 : 0;
        }
    }

    private void link(int holder, int number) {
        int[] table = tables[number];
        int bucket = bucketOf(holders.valueHash(holder), table);
        int first = table[bucket];
        holders.set(holder, PREVIOUS_BY_VALUE, NONE);
        holders.set(holder, NEXT_BY_VALUE, first);
        table[bucket] = holder;
        if (first == NONE) {
            usedBuckets[number]++;
        } else {
            holders.set(first, PREVIOUS_BY_VALUE, holder);
        }
    }

    private static int tableOf(long valueHash) {
        return (int) (valueHash >>> (Long.SIZE - TABLE_BITS));
    }

    private static int bucketOf(long valueHash, int[] table) {
        return (int) valueHash & (table.length - 1);
    }
}
