package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands on one page after another, and knows which keys belong to it. */
final class PageWalk {
    private final Tree<byte[]> byBound;
    private final Cursor<byte[]> ahead;
    private Key bound;
    private byte[] page;
    private @Nullable Key nextBound;

    /** Starts on the page to which the key belongs. */
    PageWalk(Tree<byte[]> byBound, Key key) {
        this.byBound = byBound;
        bound = Objects.requireNonNull(byBound.lastIn(new KeyRange(Key.EMPTY, key.successor())));
        ahead = byBound.scan(new KeyRange(bound, KeyRange.ALL.to()));
        ahead.next();
        page = ahead.value();
        nextBound = ahead.next() ? ahead.key() : null;
    }

    Key bound() {
        return bound;
    }

    byte[] page() {
        return page;
    }

    /** Returns the lowest key that belongs to no page so far. */
    Key end() {
        return nextBound == null ? KeyRange.ALL.to() : nextBound;
    }

    boolean endsAbove(SortedChanges changes, int index) {
        return nextBound == null || changes.isBelow(index, nextBound);
    }

    byte @Nullable [] nextPage() {
        return nextBound == null ? null : ahead.value();
    }

    /** Moves to the next page, and tells whether there is one. */
    boolean advance() {
        if (nextBound == null) {
            return false;
        }
        bound = nextBound;
        page = ahead.value();
        nextBound = ahead.next() ? ahead.key() : null;
        return true;
    }

    /** Returns a walk that stands on the page of a later change. This one must not be used afterwards. */
    PageWalk movedTo(SortedChanges changes, int index) {
        boolean near = endsAbove(changes, index) || (advance() && endsAbove(changes, index));
        return near ? this : new PageWalk(byBound, changes.key(index));
    }
}
