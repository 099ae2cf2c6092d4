package dev.hawser.server.shares;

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

    /** A record's time, lengths and key mostly end within so many bytes. */
    private static final int USUAL_HEAD_BYTES = 32;

    private final IntFunction<ShareObjects> shareById;
    private final int[] ids = new int[MAX_KEYS];
    private final int[] hashes = new int[MAX_KEYS];
    private final ShareObjects[] shares = new ShareObjects[MAX_KEYS];

    /** Not an array of pages, since a store into one would wait for the page in order to check its type. */
    private final Object[] pages = new Object[MAX_KEYS];

    private final Object[] indexes = new Object[MAX_KEYS];
    private final Object[] blocks = new Object[MAX_KEYS];
    private final int[] slots = new int[MAX_KEYS];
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

    /** Loads what it takes to find the keys and their times, and forgets them. Another thread may be changing the shares. */
    public void run() {
        loadSlots();
        int sum = 0;
        for (int i = 0; i < count; i++) {
            byte[] page = page(i);
            sum += page[starts[i]] + page[starts[i] + Math.min(lengths[i] - 1, USUAL_HEAD_BYTES)];
        }
        loaded += sum;
        clear();
    }

    /** Loads the whole records, and keeps what it has found until it is {@linkplain #clear cleared}. */
    void loadRecords() {
        loadSlots();
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += load(page(i), starts[i], lengths[i]);
        }
        loaded += sum;
    }

    ShareObjects share(int lookUp) {
        return shares[lookUp];
    }

    /** Tells whether the share's index has the key's hash. */
    boolean isIndexed(int lookUp) {
        return numbers[lookUp] != 0;
    }

    /** Returns the page that most likely has the key. */
    byte[] page(int lookUp) {
        return (byte[]) pages[lookUp];
    }

    /** Returns the key's most likely index in that page, or -1. */
    int slot(int lookUp) {
        return slots[lookUp];
    }

    private void loadSlots() {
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
            slots[i] = index;
            // A slot that is being moved can have any value.
            starts[i] = index < 0 ? 0 : Math.min(Page.start(page, index), page.length - 1);
            lengths[i] = index < 0 ? 1 : Math.max(1, Math.min(Page.room(page, index), page.length - starts[i]));
        }
        loaded += sum;
    }

    static int loadFirstSlots(byte[] page) {
        return page.length > AMONG_FIRST_SLOTS + 2 * CACHE_LINE_BYTES
                ? page[AMONG_FIRST_SLOTS]
                        + page[AMONG_FIRST_SLOTS + CACHE_LINE_BYTES]
                        + page[AMONG_FIRST_SLOTS + 2 * CACHE_LINE_BYTES]
                : 0;
    }

    void clear() {
        Arrays.fill(shares, 0, count, null);
        Arrays.fill(pages, 0, count, null);
        Arrays.fill(indexes, 0, count, null);
        Arrays.fill(blocks, 0, count, null);
        count = 0;
    }

    /** These loads cover a usual record. A loop over it would end in a branch that is hard to guess. */
    private static int load(byte[] page, int start, int length) {
        int step = length / 6;
        return page[start]
                + page[start + step]
                + page[start + 2 * step]
                + page[start + 3 * step]
                + page[start + 4 * step]
                + page[start + 5 * step]
                + page[start + length - 1];
    }
}
