package dev.hawser.server.store.index;

import static dev.hawser.server.store.index.Holders.KEY_HASH;
import static dev.hawser.server.store.index.Holders.NEXT_BY_KEY;
import static dev.hawser.server.store.index.Holders.NONE;

import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.server.directory.ShareEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One share's holders in one index, by key. */
final class IndexedShare {
    final ShareEntry entry;

    /** The move that brought the share here. One that leaves and returns has missed changes. */
    final int move;

    /** The keys that have yet to be read, or null once all have. Changes are followed from the start. */
    @Nullable
    KeyRange unread;

    private final Holders holders;
    private int[] table = new int[2];
    private int size;

    IndexedShare(ShareEntry entry, int move, KeyRange unread, Holders holders) {
        this.entry = entry;
        this.move = move;
        this.unread = unread;
        this.holders = holders;
    }

    /** Returns the first holder of the hash's bucket. */
    int head(int keyHash) {
        return table[keyHash & (table.length - 1)];
    }

    int get(byte[] array, int keyStart, int keyEnd, int keyHash) {
        int holder = head(keyHash);
        while (holder != NONE
                && !(holders.get(holder, KEY_HASH) == keyHash && holders.hasKey(holder, array, keyStart, keyEnd))) {
            holder = holders.get(holder, NEXT_BY_KEY);
        }
        return holder;
    }

    void add(int holder) {
        link(holder);
        if (++size > table.length / 2) {
            int[] all = all();
            table = new int[2 * table.length];
            Arrays.stream(all).forEach(this::link);
        }
    }

    void remove(int holder) {
        size--;
        int bucket = holders.get(holder, KEY_HASH) & (table.length - 1);
        int before = table[bucket];
        if (before == holder) {
            table[bucket] = holders.get(holder, NEXT_BY_KEY);
            return;
        }
        while (holders.get(before, NEXT_BY_KEY) != holder) {
            before = holders.get(before, NEXT_BY_KEY);
        }
        holders.set(before, NEXT_BY_KEY, holders.get(holder, NEXT_BY_KEY));
    }

    int[] all() {
        int[] all = new int[size];
        int count = 0;
        for (int first : table) {
            for (int holder = first; holder != NONE; holder = holders.get(holder, NEXT_BY_KEY)) {
                all[count++] = holder;
            }
        }
        return all;
    }

    private void link(int holder) {
        int bucket = holders.get(holder, KEY_HASH) & (table.length - 1);
        holders.set(holder, NEXT_BY_KEY, table[bucket]);
        table[bucket] = holder;
    }
}
