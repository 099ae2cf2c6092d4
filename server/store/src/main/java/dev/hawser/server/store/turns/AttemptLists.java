package dev.hawser.server.store.turns;

import dev.hawser.server.store.claims.ClaimTable;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Numbered lists of admitted attempts, the latest first, whose links all lie in one ring. Attempts are released in about the order of
 * their admission. So a link is never taken out of its list: the ring's start passes it, and every list ends there.
 */
final class AttemptLists {
    private static final int FIRST_CAPACITY = 16;

    private final long[] latestLinks;
    private long[] earlierLinks = new long[FIRST_CAPACITY];
    private int[] hashes = new int[FIRST_CAPACITY];
    private Admitted.@Nullable Entry[] entries = new Admitted.Entry[FIRST_CAPACITY];
    private long start = 1;
    private long end = 1;

    AttemptLists(int count) {
        latestLinks = new long[count];
    }

    void add(int list, int hash, Admitted.Entry entry) {
        if (end - start == entries.length) {
            grow();
        }
        int place = placeOf(end);
        earlierLinks[place] = latestLinks[list];
        hashes[place] = hash;
        entries[place] = entry;
        latestLinks[list] = end++;
    }

    /** Returns the latest attempt that was added to the list with the hash and passes the test, or null. */
    Admitted.@Nullable Entry find(int list, int hash, ClaimTable.Allowance allowance, Predicate<Admitted.Entry> test) {
        for (long link = latestLinks[list]; link >= start && allowance.take(1); link = earlierLinks[placeOf(link)]) {
            if (hashes[placeOf(link)] == hash && test.test(entryOf(link))) {
                return entryOf(link);
            }
        }
        return null;
    }

    void drain(int list, Consumer<Admitted.Entry> action) {
        for (long link = latestLinks[list]; link >= start; link = earlierLinks[placeOf(link)]) {
            action.accept(entryOf(link));
        }
        latestLinks[list] = 0;
    }

    void dropReleased() {
        while (start < end && entryOf(start).isReleased()) {
            entries[placeOf(start++)] = null;
        }
    }

    private Admitted.Entry entryOf(long link) {
        return Objects.requireNonNull(entries[placeOf(link)]);
    }

    private int placeOf(long link) {
        return (int) link & (entries.length - 1);
    }

    private void grow() {
        long[] oldLinks = earlierLinks;
        int[] oldHashes = hashes;
        Admitted.@Nullable Entry[] oldEntries = entries;
        earlierLinks = new long[2 * oldLinks.length];
        hashes = new int[earlierLinks.length];
        entries = new Admitted.Entry[earlierLinks.length];
        for (long link = start; link < end; link++) {
            int old = (int) link & (oldLinks.length - 1);
            earlierLinks[placeOf(link)] = oldLinks[old];
            hashes[placeOf(link)] = oldHashes[old];
            entries[placeOf(link)] = oldEntries[old];
        }
    }
}
