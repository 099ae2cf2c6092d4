package dev.hawser.server.shares;

/**
 * The numbers of a share's pages by the hashes of their keys, in one table with linear probing. Each key has an entry of its own, unless a
 * writer has chosen keys that crowd one place. Those are left out, so that they slow nobody down.
 */
final class PageIndex {
    /** By chance, fewer than one key in a trillion is this far from its place. */
    private static final int MAX_DISTANCE = 512;

    /** Each of these costs a look into a page. */
    private static final int MAX_ALIKE = 6;

    private static final int LEAST_LENGTH = 4;

    /** An entry has a hash above a page's number, which is never 0. */
    private long[] entries = new long[LEAST_LENGTH];

    private int size;

    int size() {
        return size;
    }

    /** Returns how much larger it is than an empty one. */
    long grownBytes() {
        return (long) Long.BYTES * (entries.length - LEAST_LENGTH);
    }

    /** Returns the place of the first entry with the hash, or -1. */
    int first(int hash) {
        return search(entries, homeOf(hash, entries), hash);
    }

    /** Returns the place of the next entry with the same hash, or -1. */
    int next(int place) {
        return search(entries, after(place, entries), hashOf(entries[place]));
    }

    int numberAt(int place) {
        return (int) entries[place];
    }

    /** Returns its table, for {@link #load} and {@link #guess}. Any thread may call those. */
    long[] entries() {
        return entries;
    }

    /** Reads from the memory that a search will need. */
    static int load(long[] table, int hash) {
        return (int) table[homeOf(hash, table)];
    }

    /** Returns the number of the page that most likely has the key, or 0. */
    static int guess(long[] table, int hash) {
        int place = search(table, homeOf(hash, table), hash);
        return place < 0 ? 0 : (int) table[place];
    }

    void add(int hash, int number) {
        if (10L * (size + 1) > 7L * entries.length) {
            resize();
        }
        insert(entryOf(hash, number));
    }

    /** Notes that a key has gone to another page. */
    void move(int hash, int from, int to) {
        int place = placeOf(hash, from);
        if (place >= 0) {
            entries[place] = entryOf(hash, to);
        }
    }

    void remove(int hash, int number) {
        int gap = placeOf(hash, number);
        if (gap < 0) {
            return;
        }
        // A search ends at a free place, so each later entry that had to pass this one moves up.
        for (int next = after(gap, entries);
                entries[next] != 0 && distance(gap, next) <= MAX_DISTANCE;
                next = after(next, entries)) {
            if (distance(homeOf(hashOf(entries[next]), entries), next) >= distance(gap, next)) {
                entries[gap] = entries[next];
                gap = next;
            }
        }
        entries[gap] = 0;
        if (--size < entries.length / 8) {
            resize();
        }
    }

    private int placeOf(int hash, int number) {
        int place = first(hash);
        while (place >= 0 && numberAt(place) != number) {
            place = next(place);
        }
        return place;
    }

    private void insert(long entry) {
        int place = homeOf(hashOf(entry), entries);
        for (int distance = 0, alike = 0; distance <= MAX_DISTANCE && alike < MAX_ALIKE; distance++) {
            if (entries[place] == 0) {
                entries[place] = entry;
                size++;
                return;
            }
            alike += hashOf(entries[place]) == hashOf(entry) ? 1 : 0;
            place = after(place, entries);
        }
    }

    /** Places are in the order of the hashes, so this passes through both tables from front to back, and touches no page. */
    private void resize() {
        long[] old = entries;
        entries = new long[LEAST_LENGTH + size / 2 * 5];
        size = 0;
        for (long entry : old) {
            if (entry != 0) {
                insert(entry);
            }
        }
    }

    private int distance(int from, int to) {
        return to >= from ? to - from : to - from + entries.length;
    }

    private static int search(long[] table, int from, int hash) {
        int place = from;
        for (int distance = 0; distance <= MAX_DISTANCE && table[place] != 0; distance++) {
            if (hashOf(table[place]) == hash) {
                return place;
            }
            place = after(place, table);
        }
        return -1;
    }

    private static int after(int place, long[] table) {
        return place + 1 == table.length ? 0 : place + 1;
    }

    private static int homeOf(int hash, long[] table) {
        return (int) ((Integer.toUnsignedLong(hash) * table.length) >>> Integer.SIZE);
    }

    private static int hashOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private static long entryOf(int hash, int number) {
        return ((long) hash << Integer.SIZE) | number;
    }
}
