package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Fields;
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

    /** A longer run has its first pages cut off at once, so that the rest stays in the cache. */
    private static final int LONG_RUN_BYTES = 4 * MAX_BYTES;

    private final ByteWriter entries = new ByteWriter(MAX_BYTES + MAX_BYTES / 4);
    private final List<byte[]> pages = new ArrayList<>();

    /** Where each entry starts, and where the last ends. */
    private int[] starts = new int[128];

    private int[] hashes = new int[starts.length];
    private int count;

    /** Returns the size of the entries that are in no page yet. */
    int bytes() {
        return pageBytes(0, count);
    }

    /** Adds an object under the key in a part of an array. */
    void add(int hash, byte[] key, int from, int to, Workpiece object) {
        entries.writeByte((to - from) >>> Byte.SIZE).writeByte(to - from).writeRaw(key, from, to - from);
        entries.writeRaw(object.array(), object.start(), object.length());
        endEntry(hash);
    }

    /** Adds the entries of a page from one index up to another. */
    void copy(byte[] page, int from, int to) {
        if (from < to) {
            copy(page, from, to, Page.end(page, to - 1));
        }
    }

    /** Does the same, and then adds the entry at the second index with a patch merged into it. */
    void copyAndPatch(byte[] page, int from, int index, ChangeCursor patch) {
        int objectStart = Page.objectStart(page, index);
        copy(page, from, index, objectStart);
        Fields.merge(page, objectStart, Page.end(page, index), patch.array(), patch.dataStart(), patch.end(), entries);
        endEntry(Page.head(page, index));
    }

    /** Adds whole entries, and the bytes that follow them up to a position. */
    private void copy(byte[] page, int from, int to, int end) {
        int start = Page.start(page, from);
        int shift = entries.size() - start;
        reserve(to - from);
        entries.writeRaw(page, start, end - start);
        int next = count;
        for (int index = from; index < to; index++) {
            hashes[next] = Page.head(page, index);
            starts[next++] = Page.start(page, index) + shift;
        }
        starts[next] = (to == Page.count(page) ? end : Page.start(page, to)) + shift;
        count = next;
    }

    private void endEntry(int hash) {
        reserve(1);
        hashes[count] = hash;
        starts[++count] = entries.size();
        if (entries.size() > LONG_RUN_BYTES) {
            cutOffFirstPages();
        }
    }

    private void cutOffFirstPages() {
        int rest = cut(FILL_BYTES);
        int shift = starts[rest];
        entries.rewind().writeRaw(entries.array(), shift, starts[count] - shift);
        count -= rest;
        for (int index = 0; index <= count; index++) {
            hashes[index] = hashes[rest + index];
            starts[index] = starts[rest + index] - shift;
        }
    }

    /** Returns what has been collected, as pages that are not empty, and starts afresh. */
    List<byte[]> takePages() {
        if (count > 0) {
            pages.add(page(bytes() <= MAX_BYTES ? 0 : cut(FILL_BYTES), count));
        }
        count = 0;
        entries.rewind();
        List<byte[]> taken = pages.size() == 1 ? List.of(pages.get(0)) : List.copyOf(pages);
        pages.clear();
        return taken;
    }

    /** Makes all pages but the last, and returns the index of that one's first entry. */
    private int cut(int limit) {
        int from = 0;
        for (int to = 1; to < count; to++) {
            if (pageBytes(from, to + 1) > limit) {
                pages.add(page(from, to));
                from = to;
            }
        }
        return from;
    }

    private byte[] page(int from, int to) {
        byte[] page = new byte[pageBytes(from, to)];
        int firstEntry = (to - from) * Page.HEAD_BYTES;
        System.arraycopy(entries.array(), starts[from], page, firstEntry, page.length - firstEntry);
        for (int index = from; index < to; index++) {
            Page.setHead(page, index - from, hashes[index], firstEntry + starts[index] - starts[from]);
        }
        return page;
    }

    private int pageBytes(int from, int to) {
        return (to - from) * Page.HEAD_BYTES + starts[to] - starts[from];
    }

    private void reserve(int moreEntries) {
        if (count + moreEntries >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * (count + moreEntries));
            hashes = Arrays.copyOf(hashes, starts.length);
        }
    }
}
