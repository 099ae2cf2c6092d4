package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one share at one time. They never change, and any thread may read them. Holding them pins one version
 * of the pages and at most one tail.
 */
public final class Contents {

    /** Either the pages alone, or a tail up to a length. */
    private record Form(@Nullable Pages pages, @Nullable Tail tail, int length) {}

    /** Replaced when a reader folds. Racing threads compute the same objects, and a form is immutable. */
    private Form form;

    public Contents(Pages pages) {
        form = new Form(pages, null, 0);
    }

    Contents(Tail tail) {
        form = new Form(null, tail, tail.length());
    }

    public byte @Nullable [] get(Key key) {
        Form now = form;
        return now.tail != null
                ? now.tail.get(key, now.length)
                : Objects.requireNonNull(now.pages).get(key);
    }

    /** Tells whether the key has the same object here as in another version. */
    public boolean isSameIn(Contents other, Key key) {
        Form mine = form;
        Form theirs = other.form;
        boolean untouched = mine.tail != null
                && mine.tail == theirs.tail
                && !mine.tail.mayHaveChanged(key, Math.min(mine.length, theirs.length));
        return untouched || Arrays.equals(get(key), other.get(key));
    }

    /** Returns false only if the range has no object. It is true also for some that were lately emptied, but never folds. */
    public boolean mayHoldAny(KeyRange range) {
        Form now = form;
        return now.tail != null
                ? now.tail.mentionsAny(range, now.length)
                : Objects.requireNonNull(now.pages).firstIn(range) != null;
    }

    /** Returns the objects in order. The first call folds the tail, which is kept short from then on. */
    public Pages pages() {
        Form now = form;
        if (now.tail == null) {
            return Objects.requireNonNull(now.pages);
        }
        Pages pages = now.tail.fold(now.length);
        // Only now, so that the editor can go on from these pages, and need not make them too.
        now.tail.scanned = true;
        form = new Form(pages, null, 0);
        return pages;
    }
}
