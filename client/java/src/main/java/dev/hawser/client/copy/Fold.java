package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Workpiece;
import dev.hawser.kernel.values.SeenOffsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pass that merges changes into {@link Pages}. Each page that they touch is written anew, once. */
final class Fold {
    /** A page that ends up smaller takes in the next. */
    private static final int SPARSE_BYTES = PageWriter.MAX_BYTES / 4;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int PAGES_PER_PAUSE = 16;
    private static final int CHANGES_TOUCHED_AT_ONCE = 32;

    private final SortedChanges changes;
    private final SeenOffsets offsets;
    private final TreeEditor<byte[]> byBound;
    private final PageWriter writer = new PageWriter();
    private final Workpiece object = new Workpiece();
    private final ChangeCursor earlier = new ChangeCursor();
    private PageWalk walk;
    private int next;
    private int touched;
    private int size;
    private long bytes;

    /** Keeps the compiler from dropping the loads that bring a page into the cache, all lines at once. */
    int loaded;

    /** Takes at least one change. */
    Fold(Pages base, SortedChanges changes) {
        this.changes = changes;
        byBound = base.byBound.edit();
        walk = new PageWalk(base.byBound, changes.key(0));
        size = base.size();
        bytes = base.bytes();
        offsets = changes.addOffsetsTo(base.offsets);
    }

    /** Runs the task after every few pages. */
    Pages run(Runnable pause) {
        for (int pages = 0; next < changes.count(); pages++) {
            if (pages % PAGES_PER_PAUSE == 0) {
                pause.run();
            }
            walk = walk.movedTo(changes, next);
            Key bound = walk.bound();
            mergePage();
            while (writer.bytes() < SPARSE_BYTES && isOrdinary(walk.nextPage())) {
                walk.advance();
                byBound.remove(walk.bound());
                mergePage();
            }
            putPages(bound, writer.takePages());
        }
        return new Pages(byBound.freeze(), size, bytes, offsets);
    }

    /** Gives the writer the walk's page, with the changes that belong to it. */
    private void mergePage() {
        byte[] page = walk.page();
        int any = 0;
        for (int line = 0; line < Math.min(page.length, PageWriter.MAX_BYTES); line += CACHE_LINE_BYTES) {
            any |= page[line];
        }
        loaded = any;
        int copied = 0;
        while (next < changes.count() && walk.endsAbove(changes, next)) {
            if (touched < next + CHANGES_TOUCHED_AT_ONCE / 4) {
                loaded = changes.touch(touched, touched + CHANGES_TOUCHED_AT_ONCE);
                touched += CHANGES_TOUCHED_AT_ONCE;
            }
            copied = mergeKey(page, copied);
        }
        writer.copy(page, copied, Page.count(page));
        size -= Page.count(page);
        bytes -= page.length;
    }

    /** Gives the writer the page's entries from an index through the next changed key, and returns the index after. */
    private int mergeKey(byte[] page, int copied) {
        ChangeCursor change = changes.get(next);
        byte[] key = change.array();
        int from = change.keyStart();
        int to = change.keyEnd();
        int hash = KeyHash.of(key, from, to);
        int found = Page.find(page, copied, hash, key, from, to);
        int index = found >= 0 ? found : Page.countBelow(page, key, from, to);
        boolean isAsInPage = true;
        while (changes.repeatsKey(++next)) {
            if (!changes.get(next).supersedesOnSameKey(changes.moveTo(earlier, next - 1))) {
                if (isAsInPage) {
                    startObject(page, found);
                    isAsInPage = false;
                }
                object.apply(earlier);
            }
        }
        if (isAsInPage && found >= 0 && change.isPatch()) {
            writer.copyAndPatch(page, copied, index, change);
            return index + 1;
        }
        if (isAsInPage) {
            startObject(page, found);
        }
        object.apply(change);
        writer.copy(page, copied, index);
        if (object.isPresent()) {
            writer.add(hash, key, from, to, object);
        }
        return found >= 0 ? index + 1 : index;
    }

    private void startObject(byte[] page, int found) {
        if (found >= 0) {
            object.set(page, Page.objectStart(page, found), Page.end(page, found));
        } else {
            object.setAbsent();
        }
    }

    private void putPages(Key bound, List<byte[]> pages) {
        if (pages.isEmpty() && !bound.equals(Key.EMPTY)) {
            byBound.remove(bound);
            return;
        }
        putPage(bound, pages.isEmpty() ? Page.EMPTY : pages.get(0));
        for (int i = 1; i < pages.size(); i++) {
            putPage(Page.key(pages.get(i), 0), pages.get(i));
        }
    }

    private void putPage(Key bound, byte[] page) {
        byBound.put(bound, page);
        size += Page.count(page);
        bytes += page.length;
    }

    /** A page with one large object would only be copied, and then cut off again. */
    private static boolean isOrdinary(byte @Nullable [] page) {
        return page != null && page.length <= PageWriter.MAX_BYTES;
    }
}
