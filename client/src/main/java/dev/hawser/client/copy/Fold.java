package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pass that merges changes into {@link Pages}. Each page that they touch is written anew, once. */
final class Fold {
    /** A page that ends up smaller takes in the next. */
    private static final int SPARSE_BYTES = PageWriter.MAX_BYTES / 4;

    private final Change[] changes;
    private final TreeEditor<byte[]> byBound;
    private final PageWriter writer = new PageWriter();
    private PageWalk walk;
    private int next;
    private int size;
    private long bytes;

    /** Takes at least one change, in key order. */
    Fold(Pages base, Change[] changes) {
        this.changes = changes;
        byBound = base.byBound.edit();
        walk = new PageWalk(base.byBound, changes[0].key());
        size = base.size();
        bytes = base.bytes();
    }

    Pages run() {
        while (next < changes.length) {
            walk = walk.movedTo(changes[next].key());
            Key bound = walk.bound();
            mergePage();
            while (writer.bytes() < SPARSE_BYTES && isOrdinary(walk.nextPage())) {
                walk.advance();
                byBound.remove(walk.bound());
                mergePage();
            }
            putPages(bound, writer.takePages());
        }
        return new Pages(byBound.freeze(), size, bytes);
    }

    /** Gives the writer the walk's page, with the changes that belong to it. */
    private void mergePage() {
        byte[] page = walk.page();
        int copied = 0;
        while (next < changes.length && walk.endsAbove(changes[next].key())) {
            Key key = changes[next].key();
            int found = Page.search(page, copied, key);
            int index = found >= 0 ? found : -found - 1;
            writer.copy(page, copied, index);
            copied = found >= 0 ? index + 1 : index;
            byte[] object = found >= 0 ? Page.object(page, index) : null;
            do {
                object = changes[next++].applyTo(object);
            } while (next < changes.length && changes[next].key().equals(key));
            if (object != null) {
                writer.add(key, object);
            }
        }
        writer.copy(page, copied, Page.count(page));
        size -= Page.count(page);
        bytes -= page.length;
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
