package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;

/** A walk over a range of {@link Pages}. It starts before the first object. */
public final class PageCursor {
    private final PageWalk walk;
    private final Key end;
    private int index;

    PageCursor(Tree<byte[]> byBound, KeyRange range) {
        walk = new PageWalk(byBound, range.from());
        end = range.to();
        index = Page.countBelow(walk.page(), range.from()) - 1;
    }

    /** Moves to the next object, and tells whether there is one. */
    public boolean next() {
        while (index + 1 == Page.count(walk.page())) {
            if (!walk.advance()) {
                return false;
            }
            index = -1;
        }
        return Page.compare(walk.page(), ++index, end.bytes(), 0, end.length()) < 0;
    }

    public Key key() {
        return Page.key(walk.page(), index);
    }

    public byte[] value() {
        return Page.object(walk.page(), index);
    }

    boolean isOnSameAs(PageCursor other) {
        return Page.same(walk.page(), index, other.walk.page(), other.index);
    }
}
