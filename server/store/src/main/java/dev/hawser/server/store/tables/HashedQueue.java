package dev.hawser.server.store.tables;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A queue of rows that can also be found by their hashes. Rows are numbered for ever upwards, and each names the one before it in its
 * bucket. A search ends at a row that has been dropped, so dropping touches nothing, and a row is no object.
 */
public final class HashedQueue {
    public static final long NONE = -1;

    /** What a search gives if a sender has made its bucket too long, by choosing things that hash alike. */
    public static final long UNKNOWN = -2;

    public static final int MAX_STEPS = 32;
    public static final int COLUMNS = 4;

    private static final int HASH = COLUMNS;
    private static final int EARLIER = COLUMNS + 1;
    private static final int WIDTH = COLUMNS + 2;
    private static final int LEAST_ROWS = 16;

    /** It is emptied all the time, so it shrinks only if it has been mostly empty through so many drops. */
    private static final int DROPS_TO_SHRINK = 16;

    private long[] cells = new long[WIDTH * LEAST_ROWS];
    private @Nullable Object[] attachments = new Object[LEAST_ROWS];
    private long[] buckets = new long[2 * LEAST_ROWS];
    private long first = 1;
    private long end = 1;
    private int sparseDrops;

    /** Returns the number that the next row will get. */
    public long end() {
        return end;
    }

    /** Adds a row, all of whose columns must then be set. */
    public long add(int hash, @Nullable Object attachment) {
        if (end - first == attachments.length) {
            resize(2 * attachments.length);
        }
        attachments[placeOf(end)] = attachment;
        set(end, HASH, hash);
        link(end);
        return end++;
    }

    /** Reads from the memory that a search will need. */
    public long load(int hash) {
        return buckets[hash & (buckets.length - 1)];
    }

    /** Returns the newest row of the hash's bucket, or {@link #NONE}. */
    public long newest(int hash) {
        long row = load(hash);
        return row < first ? NONE : row;
    }

    /** Returns the row before this one in its bucket, or {@link #NONE}. */
    public long before(long row) {
        long earlier = get(row, EARLIER);
        return earlier < first ? NONE : earlier;
    }

    public int hash(long row) {
        return (int) get(row, HASH);
    }

    public long get(long row, int column) {
        return cells[WIDTH * placeOf(row) + column];
    }

    public void set(long row, int column, long value) {
        cells[WIDTH * placeOf(row) + column] = value;
    }

    public Object attachment(long row) {
        return Objects.requireNonNull(attachments[placeOf(row)]);
    }

    public void attach(long row, Object attachment) {
        attachments[placeOf(row)] = attachment;
    }

    public boolean has(long row) {
        return row >= first;
    }

    public void dropBelow(long row) {
        sparseDrops = 4 * (end - first) < attachments.length ? sparseDrops + 1 : 0;
        while (first < row) {
            attachments[placeOf(first++)] = null;
        }
        if (sparseDrops >= DROPS_TO_SHRINK && attachments.length > LEAST_ROWS) {
            resize(attachments.length / 2);
        }
    }

    private void resize(int rows) {
        long[] oldCells = cells;
        @Nullable Object[] oldAttachments = attachments;
        cells = new long[WIDTH * rows];
        attachments = new Object[rows];
        buckets = new long[2 * rows];
        for (long row = first; row < end; row++) {
            int old = (int) row & (oldAttachments.length - 1);
            System.arraycopy(oldCells, WIDTH * old, cells, WIDTH * placeOf(row), WIDTH);
            attachments[placeOf(row)] = oldAttachments[old];
            link(row);
        }
    }

    private void link(long row) {
        int bucket = hash(row) & (buckets.length - 1);
        set(row, EARLIER, buckets[bucket]);
        buckets[bucket] = row;
    }

    private int placeOf(long row) {
        return (int) row & (attachments.length - 1);
    }
}
