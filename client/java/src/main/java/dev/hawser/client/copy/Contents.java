package dev.hawser.client.copy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one share at one time. They never change, and any thread may read them. Holding them pins one version
 * of the pages and at most one tail.
 */
public final class Contents {
    private static final int FEW_KEYS = 16;

    /** The pages alone, or a tail. A reader that folds replaces it. Racing threads compute the same objects, and pages are immutable. */
    private Object form;

    /** How many of the tail's changes belong to it. */
    private final int count;

    public Contents(Pages pages) {
        form = pages;
        count = 0;
    }

    Contents(Tail tail) {
        form = tail;
        count = tail.publish();
    }

    public byte @Nullable [] get(Key key) {
        Object now = form;
        return now instanceof Tail tail ? tail.get(key, count) : ((Pages) now).get(key);
    }

    /** Tells whether the key has the same object here as in another version. */
    public boolean isSameIn(Contents other, Key key) {
        boolean untouched = form instanceof Tail tail
                && tail.equals(other.form)
                && !tail.mayHaveChanged(key.hashCode(), Math.min(count, other.count), Math.max(count, other.count));
        return untouched || Arrays.equals(get(key), other.get(key));
    }

    /** Returns one of the first keys of the range, or null if it has none. It seldom has to fold. */
    public @Nullable Key anyKeyIn(KeyRange range) {
        if (form instanceof Tail tail) {
            PageCursor older = tail.base().scan(range);
            for (int i = 0; i < FEW_KEYS; i++) {
                if (!older.next()) {
                    return i == 0 && !tail.mayHaveChanged(range, count) ? null : pages().firstIn(range);
                }
                Key key = older.key();
                if (!tail.mayHaveChanged(key.hashCode(), 0, count) || tail.get(key, count) != null) {
                    return key;
                }
            }
        }
        return pages().firstIn(range);
    }

    /** Returns evidence that a key, which is here, is still in the next few versions, or null if it cannot give any. */
    public @Nullable Sighting sight(Key key) {
        return form instanceof Tail tail ? new Sighting(tail.token, key.hashCode(), count) : null;
    }

    /** Returns true only if the key that was sighted is here too. That costs a fraction of a look-up. */
    public boolean stillHas(Sighting sighting) {
        return form instanceof Tail tail
                && tail.token.equals(sighting.tail)
                && !tail.mayHaveChanged(
                        sighting.hash, Math.min(count, sighting.count), Math.max(count, sighting.count));
    }

    /** Says that some version had a key. It keeps no objects alive. */
    public record Sighting(Object tail, int hash, int count) {}

    /** Returns the objects in order. The first call folds the tail, which is kept short from then on. */
    public Pages pages() {
        Object now = form;
        if (!(now instanceof Tail tail)) {
            return (Pages) now;
        }
        Pages pages = tail.fold(count);
        // Only now, so that the editor can go on from these pages, and need not make them too.
        tail.scanned = true;
        form = pages;
        return pages;
    }
}
