package dev.hawser.client.copy;

import dev.hawser.kernel.objects.Workpiece;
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

    private int[] hashes = new int[starts.length];
    private int count;

    int bytes() {
        return pageBytes(0, count);
    }

    /** Adds an object under the key in a part of an array. */
    void add(int hash, byte[] key, int from, int to, Workpiece object) {
        int start = starts[count];
        int objectStart = start + Page.KEY_LENGTH_BYTES + to - from;
        reserve(1, objectStart + object.length());
        entries[start] = (byte) ((to - from) >>> 8);
        entries[start + 1] = (byte) (to - from);
        System.arraycopy(key, from, entries, start + Page.KEY_LENGTH_BYTES, to - from);
        object.copyTo(entries, objectStart);
        hashes[count] = hash;
        starts[++count] = objectStart + object.length();
    }

    /** Adds the entries of a page from one index up to another. */
    void copy(byte[] page, int from, int to) {
        if (from == to) {
            return;
        }
        int start = Page.start(page, from);
        int end = Page.end(page, to - 1);
        int shift = starts[count] - start;
        reserve(to - from, end + shift);
        System.arraycopy(page, start, entries, starts[count], end - start);
        for (int index = from; index < to; index++) {
            hashes[count] = Page.head(page, index);
            starts[count++] = Page.start(page, index) + shift;
        }
        starts[count] = end + shift;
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
        int firstEntry = (to - from) * Page.HEAD_BYTES;
        System.arraycopy(entries, starts[from], page, firstEntry, page.length - firstEntry);
        for (int index = from; index < to; index++) {
            Page.setHead(page, index - from, hashes[index], firstEntry + starts[index] - starts[from]);
        }
        return page;
    }

    private int pageBytes(int from, int to) {
        return (to - from) * Page.HEAD_BYTES + starts[to] - starts[from];
    }

    private void reserve(int moreEntries, int end) {
        if (count + moreEntries >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * (count + moreEntries));
            hashes = Arrays.copyOf(hashes, starts.length);
        }
        if (end > entries.length) {
            entries = Arrays.copyOf(entries, Math.max(end, 2 * entries.length));
        }
    }
}
