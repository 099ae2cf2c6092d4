package dev.hawser.server.shares;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.objects.ChangeCursor;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Brings into the processor's cache what some coming look-ups in shares will need. It changes nothing, and can only save time.
 *
 * <p>A look-up in a large heap waits for memory several times in a row: for the share, its index, the page's slots and the record. The waits
 * of different look-ups can overlap, but only if their loads lie close together with no hard branch between them. So each kind of load has
 * a short loop of its own. See {@code journal/decisions/store/one-log-store.md}.
 */
public final class SharePrefetcher {
    /** Enough to keep the memory busy, and few enough that all which they bring stays in the nearer caches. */
    static final int MAX_KEYS = 128;

    static final int CACHE_LINE_BYTES = 64;
    private static final int AMONG_FIRST_SLOTS = 48;

    private final IntFunction<ShareObjects> shareById;
    private final Prefetcher trees = new Prefetcher();
    private final int[] ids = new int[MAX_KEYS];
    private final int[] hashes = new int[MAX_KEYS];
    private final Key[] keys = new Key[MAX_KEYS];
    private final ShareObjects[] shares = new ShareObjects[MAX_KEYS];

    /** Not an array of pages, since a store into one would wait for the page in order to check its type. */
    private final Object[] pages = new Object[MAX_KEYS];

    private final Object[] indexes = new Object[MAX_KEYS];
    private final Object[] blocks = new Object[MAX_KEYS];
    private final int[] comingOrGoing = new int[MAX_KEYS];
    private final int[] numbers = new int[MAX_KEYS];
    private final int[] starts = new int[MAX_KEYS];
    private final int[] lengths = new int[MAX_KEYS];
    private int count;

    /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    public SharePrefetcher(IntFunction<ShareObjects> shareById) {
        this.shareById = shareById;
    }

    public boolean isFull() {
        return count == MAX_KEYS;
    }

    /** Notes a coming look-up of a key with this hash, unless it is full. */
    public void add(int share, int hash) {
        if (!isFull()) {
            ids[count] = share;
            hashes[count++] = hash;
        }
    }

    /** Loads what the look-ups will need, and forgets them. Another thread may be changing the shares. */
    public void run() {
        loadIndexed();
        clear();
    }

    /** Does the same for the look-ups of these changes, and also loads what it takes to add and to delete keys. */
    void run(ChangeCursor[] changes) {
        loadIndexed();
        int others = 0;
        for (int i = 0; i < count; i++) {
            comingOrGoing[others] = i;
            others += starts[i] == 0 || changes[i].isDelete() ? 1 : 0;
        }
        int sum = 0;
        for (int other = 0; other < others; other++) {
            sum += shares[comingOrGoing[other]].deletes().load(hashes[comingOrGoing[other]]);
        }
        loaded += sum;
        int absent = 0;
        for (int other = 0; other < others; other++) {
            int i = comingOrGoing[other];
            ShareObjects share = shares[i];
            if (starts[i] == 0 || share.deletes().tree().size() > 0) {
                Key key = changes[i].key();
                trees.add(share.deletes().tree(), key);
                if (starts[i] == 0) {
                    share.editor().prefetchTree(key, trees);
                    shares[absent] = share;
                    keys[absent++] = key;
                }
            }
        }
        trees.run();
        for (int i = 0; i < absent; i++) {
            pages[i] = shares[i].editor().table().pageFor(keys[i]);
        }
        loadPlaces(absent);
        clear();
    }

    private void loadIndexed() {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            shares[i] = shareById.apply(ids[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += shares[i].load();
        }
        for (int i = 0; i < count; i++) {
            sum += shares[i].editor().load();
        }
        for (int i = 0; i < count; i++) {
            ObjectEditor editor = shares[i].editor();
            indexes[i] = editor.index().entries();
            blocks[i] = editor.pages().blocks();
        }
        for (int i = 0; i < count; i++) {
            sum += ((long[]) indexes[i]).length + ((byte[][][]) blocks[i]).length;
        }
        for (int i = 0; i < count; i++) {
            sum += PageIndex.load((long[]) indexes[i], hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            numbers[i] = PageIndex.guess((long[]) indexes[i], hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            pages[i] = PagesByNumber.guess((byte[][][]) blocks[i], numbers[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += loadFirstSlots((byte[]) pages[i]);
        }
        for (int i = 0; i < count; i++) {
            byte[] page = (byte[]) pages[i];
            int index = Page.nextWithHash(page, 0, hashes[i]);
            // A slot that is being moved can have any value.
            starts[i] = index < 0 ? 0 : Math.min(Page.start(page, index), page.length - 1);
            lengths[i] = index < 0 ? 1 : Math.max(1, Math.min(Page.room(page, index), page.length - starts[i]));
        }
        for (int i = 0; i < count; i++) {
            sum += load((byte[]) pages[i], starts[i], lengths[i]);
        }
        loaded += sum;
    }

    /** Searches the pages for the places of new keys, all of them a step at a time. */
    private void loadPlaces(int pageCount) {
        int sum = 0;
        for (int i = 0; i < pageCount; i++) {
            sum += loadFirstSlots((byte[]) pages[i]);
        }
        for (int i = 0; i < pageCount; i++) {
            byte[] page = (byte[]) pages[i];
            starts[i] = 0;
            // As in Page.countBelow, the last key comes first.
            lengths[i] = Math.max(0, Page.count(page) - 1);
            if (Page.count(page) > 0) {
                sum += page[Page.nextStart(page)] + page[Page.keyStart(page, lengths[i]) - 1];
            }
        }
        for (boolean isSearching = true; isSearching; ) {
            for (int i = 0; i < pageCount; i++) {
                byte[] page = (byte[]) pages[i];
                sum += lengths[i] == 0 ? 0 : page[Page.keyStart(page, starts[i] + lengths[i] / 2) - 1];
            }
            isSearching = false;
            for (int i = 0; i < pageCount; i++) {
                int half = lengths[i] / 2;
                boolean isAbove = lengths[i] > 0
                        && Page.compare((byte[]) pages[i], starts[i] + half, keys[i].bytes(), 0, keys[i].length()) < 0;
                starts[i] += isAbove ? half + 1 : 0;
                lengths[i] = isAbove ? lengths[i] - half - 1 : half;
                isSearching |= lengths[i] > 0;
            }
        }
        loaded += sum;
    }

    private static int loadFirstSlots(byte[] page) {
        return page.length > AMONG_FIRST_SLOTS + 2 * CACHE_LINE_BYTES
                ? page[AMONG_FIRST_SLOTS]
                        + page[AMONG_FIRST_SLOTS + CACHE_LINE_BYTES]
                        + page[AMONG_FIRST_SLOTS + 2 * CACHE_LINE_BYTES]
                : 0;
    }

    private void clear() {
        Arrays.fill(shares, 0, count, null);
        Arrays.fill(keys, 0, count, null);
        Arrays.fill(pages, 0, count, null);
        Arrays.fill(indexes, 0, count, null);
        Arrays.fill(blocks, 0, count, null);
        count = 0;
    }

    /** These loads cover a usual record. A loop over it would end in a branch that is hard to guess. */
    private static int load(byte[] page, int start, int length) {
        int quarter = length / 4;
        return page[start]
                + page[start + quarter]
                + page[start + 2 * quarter]
                + page[start + 3 * quarter]
                + page[start + length - 1];
    }
}
