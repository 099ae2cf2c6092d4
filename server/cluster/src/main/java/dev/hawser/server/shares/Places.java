package dev.hawser.server.shares;

import static dev.hawser.server.shares.SharePrefetcher.MAX_KEYS;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.objects.ChangeCursor;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of some coming changes, and the places that new keys will take. All searches go a step at a time, so that their waits for
 * memory overlap. A place holds for as long as its share's {@linkplain ObjectEditor#layout layout} does, and is otherwise sought again.
 */
final class Places {
    private final SharePrefetcher prefetcher;
    private final Prefetcher trees = new Prefetcher();
    private final int[] hashes = new int[MAX_KEYS];
    private final long[] layouts = new long[MAX_KEYS];

    /** For each change, its number among those whose keys are absent, or -1. */
    private final int[] absences = new int[MAX_KEYS];

    private final int[] comingOrGoing = new int[MAX_KEYS];
    private int count;

    // These are for the absent keys. A search has narrowed a key's index down to so many from the start.
    private final Key[] keys = new Key[MAX_KEYS];
    private final ObjectEditor[] editors = new ObjectEditor[MAX_KEYS];
    private final Object[] pages = new Object[MAX_KEYS];
    private final int[] starts = new int[MAX_KEYS];
    private final int[] spans = new int[MAX_KEYS];
    private final @Nullable Object[] numbers = new Object[MAX_KEYS];
    private int absentCount;

    /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    Places(IntFunction<ShareObjects> shareById) {
        prefetcher = new SharePrefetcher(shareById);
    }

    /** Takes the share and the key's hash of the next change. */
    void add(int share, int hash) {
        prefetcher.add(share, hash);
        hashes[count++] = hash;
    }

    /** Searches for the changes that have been added. No other thread may be changing their shares. */
    void find(ChangeCursor[] changes) {
        prefetcher.loadRecords();
        int others = 0;
        for (int i = 0; i < count; i++) {
            layouts[i] = share(i).editor().layout();
            absences[i] = -1;
            comingOrGoing[others] = i;
            others += !prefetcher.isIndexed(i) || changes[i].isDelete() ? 1 : 0;
        }
        loadDeletes(changes, others);
        for (int other = 0; other < others; other++) {
            int i = comingOrGoing[other];
            if (!prefetcher.isIndexed(i) && share(i).editor().isAllIndexed()) {
                absences[i] = absentCount;
                editors[absentCount] = share(i).editor();
                keys[absentCount++] = changes[i].key();
            }
        }
        findPages();
        findIndexes();
    }

    ShareObjects share(int change) {
        return prefetcher.share(change);
    }

    int hash(int change) {
        return hashes[change];
    }

    /** Takes the editor of a change's share to its key. The caller holds the share's lock. */
    void seek(int i, ChangeCursor change) {
        ObjectEditor editor = share(i).editor();
        boolean isValid = editor.layout() == layouts[i];
        int absence = absences[i];
        int slot = prefetcher.slot(i);
        if (isValid && absence >= 0) {
            editor.goToAbsent((byte[]) pages[absence], starts[absence], keys[absence], hashes[i]);
        } else if (isValid
                && slot >= 0
                && Page.compare(prefetcher.page(i), slot, change.array(), change.keyStart(), change.keyEnd()) == 0) {
            editor.goToPresent(prefetcher.page(i), slot, change.keyEnd() - change.keyStart(), hashes[i]);
        } else {
            editor.seek(change.array(), change.keyStart(), change.keyEnd(), hashes[i]);
        }
    }

    void clear() {
        prefetcher.clear();
        Arrays.fill(keys, 0, absentCount, null);
        Arrays.fill(editors, 0, absentCount, null);
        Arrays.fill(pages, 0, absentCount, null);
        count = 0;
        absentCount = 0;
    }

    private void loadDeletes(ChangeCursor[] changes, int others) {
        int sum = 0;
        for (int other = 0; other < others; other++) {
            sum += share(comingOrGoing[other]).deletes().load(hashes[comingOrGoing[other]]);
        }
        loaded += sum;
        for (int other = 0; other < others; other++) {
            Deletes deletes = share(comingOrGoing[other]).deletes();
            if (deletes.tree().size() > 0) {
                trees.add(deletes.tree(), changes[comingOrGoing[other]].key());
            }
        }
        trees.run();
    }

    private void findPages() {
        for (int i = 0; i < absentCount; i++) {
            trees.add(editors[i].tree(), keys[i]);
        }
        trees.findFloors(numbers);
        for (int i = 0; i < absentCount; i++) {
            pages[i] = numbers[i] instanceof Integer number
                    ? editors[i].pages().get(number)
                    : editors[i].table().pageFor(keys[i]);
        }
    }

    private void findIndexes() {
        int sum = 0;
        for (int i = 0; i < absentCount; i++) {
            sum += SharePrefetcher.loadFirstSlots((byte[]) pages[i]);
        }
        for (int i = 0; i < absentCount; i++) {
            byte[] page = (byte[]) pages[i];
            starts[i] = 0;
            spans[i] = Page.count(page);
            sum += spans[i] == 0 ? 0 : page[Page.nextStart(page)];
        }
        for (boolean isSearching = true; isSearching; ) {
            for (int i = 0; i < absentCount; i++) {
                byte[] page = (byte[]) pages[i];
                sum += spans[i] == 0 ? 0 : page[Page.keyStart(page, starts[i] + spans[i] / 2) - 1];
            }
            isSearching = false;
            for (int i = 0; i < absentCount; i++) {
                int half = spans[i] / 2;
                boolean isAbove = spans[i] > 0
                        && Page.compare((byte[]) pages[i], starts[i] + half, keys[i].bytes(), 0, keys[i].length()) < 0;
                starts[i] += isAbove ? half + 1 : 0;
                spans[i] = isAbove ? spans[i] - half - 1 : half;
                isSearching |= spans[i] > 0;
            }
        }
        loaded += sum;
    }
}
