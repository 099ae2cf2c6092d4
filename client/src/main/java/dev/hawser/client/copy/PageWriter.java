package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects entries in key order, and cuts them into {@link Page}s. */
final class PageWriter {
    /** Only a page with a single entry is larger. */
    static final int MAX_BYTES = 4096;

    /** Pages that are cut from a longer run get room to grow. */
    private static final int FILL_BYTES = MAX_BYTES * 7 / 8;

    private byte[] entries = new byte[MAX_BYTES];

    /** Where each entry starts, and where the last ends. */
    private int[] starts = new int[128];

    private int count;

    int bytes() {
        return pageBytes(0, count);
    }

    void add(Key key, byte[] object) {
        int start = starts[count];
        int keyStart = start + Page.KEY_LENGTH_BYTES;
        int end = keyStart + key.length() + object.length;
        reserve(1, end);
        entries[start] = (byte) (key.length() >>> 8);
        entries[start + 1] = (byte) key.length();
        System.arraycopy(key.bytes(), 0, entries, keyStart, key.length());
        System.arraycopy(object, 0, entries, keyStart + key.length(), object.length);
        starts[++count] = end;
    }

    /** Adds the entries of a page from one index up to another. */
    void copy(byte[] page, int from, int to) {
        int start = Page.offset(page, from);
        int end = Page.offset(page, to);
        int shift = starts[count] - start;
        reserve(to - from, end + shift);
        System.arraycopy(page, start, entries, starts[count], end - start);
        for (int index = from + 1; index <= to; index++) {
            starts[++count] = Page.offset(page, index) + shift;
        }
    }

    /** Returns what has been collected, as pages that are not empty, and starts afresh. */
    List<byte[]> takePages() {
        int limit = bytes() <= MAX_BYTES ? MAX_BYTES : FILL_BYTES;
        List<byte[]> pages = new ArrayList<>(1);
        for (int from = 0, to = 1; to <= count; to++) {
            if (to == count || pageBytes(from, to + 1) > limit) {
                pages.add(page(from, to));
                from = to;
            }
        }
        count = 0;
        return pages;
    }

    private byte[] page(int from, int to) {
        byte[] page = new byte[pageBytes(from, to)];
        int firstEntry = (to - from + 1) * Integer.BYTES;
        System.arraycopy(entries, starts[from], page, firstEntry, page.length - firstEntry);
        for (int index = from; index <= to; index++) {
            Page.OFFSETS.set(page, (index - from) * Integer.BYTES, firstEntry + starts[index] - starts[from]);
        }
        return page;
    }

    private int pageBytes(int from, int to) {
        return (to - from + 1) * Integer.BYTES + starts[to] - starts[from];
    }

    private void reserve(int moreEntries, int end) {
        if (count + moreEntries >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * (count + moreEntries));
        }
        if (end > entries.length) {
            entries = Arrays.copyOf(entries, Math.max(end, 2 * entries.length));
        }
    }
}
