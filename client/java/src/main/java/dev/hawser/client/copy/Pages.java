package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.SeenOffsets;
import dev.hawser.kernel.values.TimeSpellings;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Objects in key order, packed into {@link Page}s. It never changes, and any thread may read it. It shares pages with
 * later versions and has no pointer to them, so holding one pins at most one old copy.
 */
public final class Pages {
    public static final Pages EMPTY = new Pages(onlyAnEmptyPage(), 0, 0, SeenOffsets.NONE);

    /** Counting a range anew costs less than keeping its count, unless it has more pages than this. */
    private static final int FEW_PAGES = 32;

    /** A key belongs to the page with the highest bound that is not above it. Only the first page may be empty. */
    final Tree<byte[]> byBound;

    private final int size;
    private final long bytes;

    final SeenOffsets offsets;

    /** The large ranges that have been counted. Later versions take them over. Threads may race on this, which only repeats a count. */
    private volatile List<Count> counts = List.of();

    private record Count(KeyRange range, int objects) {}

    Pages(Tree<byte[]> byBound, int size, long bytes, SeenOffsets offsets) {
        this.offsets = offsets;
        this.byBound = byBound;
        this.size = size;
        this.bytes = bytes;
    }

    /** Returns the number of objects. */
    public int size() {
        return size;
    }

    /** Returns the number of objects in a range. */
    public int count(KeyRange range) {
        for (Count known : counts) {
            if (known.range.equals(range)) {
                return known.objects;
            }
        }
        int objects = 0;
        int pages = 0;
        var walk = new PageWalk(byBound, range.from());
        do {
            objects += countIn(walk.page(), range);
            pages++;
        } while (walk.end().compareTo(range.to()) < 0 && walk.advance());
        if (pages > FEW_PAGES) {
            counts = Stream.concat(counts.stream(), Stream.of(new Count(range, objects)))
                    .toList();
        }
        return objects;
    }

    /** Returns the key of a range that has so many before it, or null if the range is shorter. It passes over whole pages. */
    public @Nullable Key keyAt(KeyRange range, int index) {
        var walk = new PageWalk(byBound, range.from());
        Key from = range.from();
        int left = index;
        for (int here; (here = countIn(walk.page(), range)) <= left; left -= here) {
            from = walk.end();
            if (from.compareTo(range.to()) >= 0 || !walk.advance()) {
                return null;
            }
        }
        PageCursor cursor = scan(new KeyRange(from, range.to()));
        for (; left >= 0; left--) {
            cursor.next();
        }
        return cursor.key();
    }

    private static int countIn(byte @Nullable [] page, KeyRange range) {
        return page == null ? 0 : Page.countBelow(page, range.to()) - Page.countBelow(page, range.from());
    }

    private Count carriedTo(Pages later, Count known) {
        int[] objects = {known.objects};
        byBound.diff(
                later.byBound,
                new KeyRange(min(boundOf(known.range.from()), later.boundOf(known.range.from())), known.range.to()),
                bound -> {
                    objects[0] +=
                            countIn(later.byBound.get(bound), known.range) - countIn(byBound.get(bound), known.range);
                    return true;
                });
        return new Count(known.range, objects[0]);
    }

    private Key boundOf(Key key) {
        return new PageWalk(byBound, key).bound();
    }

    public long bytes() {
        return bytes;
    }

    public byte @Nullable [] get(Key key) {
        return get(key, key.hashCode());
    }

    byte @Nullable [] get(Key key, int hash) {
        byte[] page = Objects.requireNonNull(byBound.floor(key));
        int index = Page.find(page, 0, hash, key.bytes(), 0, key.length());
        return index >= 0 ? Page.object(page, index) : null;
    }

    public PageCursor scan(KeyRange range) {
        return new PageCursor(byBound, range);
    }

    public @Nullable Key firstIn(KeyRange range) {
        PageCursor cursor = scan(range);
        return cursor.next() ? cursor.key() : null;
    }

    /** Returns a key that has the same times in another spelling, or null. */
    public @Nullable Key otherSpellingOf(Key key) {
        return new TimeSpellings(this::firstIn, offsets).otherOf(key);
    }

    public @Nullable Key lastIn(KeyRange range) {
        for (Key limit = range.to(); limit.compareTo(range.from()) > 0; ) {
            Key bound = Objects.requireNonNull(byBound.lastIn(new KeyRange(Key.EMPTY, limit)));
            byte[] page = Objects.requireNonNull(byBound.get(bound));
            int below = Page.countBelow(page, limit);
            if (below > 0) {
                Key last = Page.key(page, below - 1);
                return range.contains(last) ? last : null;
            }
            limit = bound;
        }
        return null;
    }

    /** Returns the version that the changes lead to. Those to one key are made in the order given. */
    public Pages with(List<Change> changes) {
        var encoded = new ByteWriter();
        changes.forEach(change -> change.write(encoded));
        return with(encoded.toSlice());
    }

    /** Does the same for encoded changes. */
    public Pages with(Slice changes) {
        return with(new SortedChanges(changes));
    }

    Pages with(SortedChanges changes) {
        return with(changes, () -> {});
    }

    Pages with(SortedChanges changes, Runnable pause) {
        if (changes.count() == 0) {
            return this;
        }
        Pages later = new Fold(this, changes).run(pause);
        if (!counts.isEmpty()) {
            later.counts = counts.stream()
                    .map(known -> carriedTo(later, known))
                    .filter(known -> known.objects > FEW_PAGES)
                    .toList();
        }
        return later;
    }

    /**
     * Visits, in order, the keys of the range that have another object or none in the other version, until the visitor
     * returns false. Shared pages are skipped, so between two versions of one share this costs only what changed.
     */
    public void diff(Pages other, KeyRange range, Predicate<Key> visitor) {
        // Where a key's two pages are not the very same, the higher of their bounds differs between the trees.
        Key firstBound = max(boundOf(range.from()), other.boundOf(range.from()));
        byBound.diff(other.byBound, new KeyRange(firstBound, range.to()), bound -> {
            Key end = min(new PageWalk(byBound, bound).end(), new PageWalk(other.byBound, bound).end());
            var stretch = new KeyRange(max(bound, range.from()), min(end, range.to()));
            return diff(scan(stretch), other.scan(stretch), visitor);
        });
    }

    private static boolean diff(PageCursor mine, PageCursor theirs, Predicate<Key> visitor) {
        boolean haveMine = mine.next();
        boolean haveTheirs = theirs.next();
        while (haveMine || haveTheirs) {
            int order = 0;
            if (!haveMine || !haveTheirs || !mine.isOnSameAs(theirs)) {
                order = !haveTheirs ? -1 : !haveMine ? 1 : mine.key().compareTo(theirs.key());
                if (!visitor.test(order <= 0 ? mine.key() : theirs.key())) {
                    return false;
                }
            }
            haveMine = order <= 0 ? mine.next() : haveMine;
            haveTheirs = order >= 0 ? theirs.next() : haveTheirs;
        }
        return true;
    }

    private static Key min(Key one, Key other) {
        return one.compareTo(other) <= 0 ? one : other;
    }

    private static Key max(Key one, Key other) {
        return one.compareTo(other) >= 0 ? one : other;
    }

    private static Tree<byte[]> onlyAnEmptyPage() {
        var byBound = new TreeEditor<byte[]>();
        byBound.put(Key.EMPTY, Page.EMPTY);
        return byBound.freeze();
    }
}
