package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.OrderedMap;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.objects.Change;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A share's objects in the order of their keys, each with the time of its last write. One that has been {@linkplain ObjectEditor#freeze
 * frozen} never changes, and any thread may read it.
 */
public final class ObjectTable {
    private final OrderedMap<Integer> numbers;
    private final PagesByNumber pages;
    private final OrderedMap<byte[]> apart;
    private final int size;

    /** Takes the numbers of the {@link Page}s by their bounds, the pages, none of which is empty, and the objects that are too large for a page. */
    ObjectTable(OrderedMap<Integer> numbers, PagesByNumber pages, OrderedMap<byte[]> apart, int size) {
        this.apart = apart;
        this.numbers = numbers;
        this.pages = pages;
        this.size = size;
    }

    public static ObjectTable empty() {
        return new ObjectTable(Tree.empty(), new PagesByNumber(), Tree.empty(), 0);
    }

    public int size() {
        return size;
    }

    public Walk scan(KeyRange range) {
        return new Walk(range, Long.MIN_VALUE);
    }

    /** Walks the objects that were written after the time. Of a page that has none, it looks only at the header. */
    Walk scanAfter(long time) {
        return new Walk(KeyRange.ALL, time);
    }

    public @Nullable Key firstIn(KeyRange range) {
        Walk walk = scan(range);
        return walk.next() ? walk.key() : null;
    }

    public @Nullable Key lastIn(KeyRange range) {
        // All keys of the last page that begins below the range's end may lie beyond that.
        for (Key limit = range.to(); limit.compareTo(range.from()) > 0; ) {
            limit = numbers.lastIn(new KeyRange(Key.EMPTY, limit));
            if (limit == null) {
                return null;
            }
            byte[] page = pageFor(limit);
            int below = Page.countBelow(page, range.to());
            if (below > 0) {
                Key last = Page.key(page, below - 1);
                return range.contains(last) ? last : null;
            }
        }
        return null;
    }

    byte[] pageFor(Key key) {
        Integer number = numbers.floor(key);
        return number == null ? Page.NONE : pages.get(number);
    }

    /** Returns an object in an array that never changes. */
    static byte[] objectAt(byte[] page, int index, OrderedMap<byte[]> apart) {
        return Page.isApart(page, index)
                ? Objects.requireNonNull(apart.get(Page.key(page, index)))
                : Arrays.copyOfRange(page, Page.objectStart(page, index), Page.objectEnd(page, index));
    }

    /** Writes an object as a chunk has it. */
    static void writeRecord(byte[] page, int index, OrderedMap<byte[]> apart, ByteWriter out) {
        Page.writeKey(page, index, out);
        writeValue(page, index, apart, out.writeVarint(Page.time(page, index)).writeBoolean(true));
    }

    private static void writeValue(byte[] page, int index, OrderedMap<byte[]> apart, ByteWriter out) {
        if (Page.isApart(page, index)) {
            out.writeBytes(objectAt(page, index, apart));
        } else {
            out.writeBytes(page, Page.objectStart(page, index), Page.objectEnd(page, index));
        }
    }

    /** Goes through a range in the order of the keys. It starts before the first object. */
    public final class Walk {
        private final Cursor<Integer> cursor;
        private final KeyRange range;
        private final long after;
        private byte[] page = Page.NONE;
        private int index;
        private int end;
        private boolean hasBegun;

        /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
        @SuppressWarnings("UnusedVariable")
        private int loaded;

        private Walk(KeyRange range, long after) {
            this.range = range;
            this.after = after;
            cursor = numbers.scan(new KeyRange(Page.bound(pageFor(range.from())), range.to()));
        }

        /** Moves to the next object, and tells whether there is one. */
        public boolean next() {
            do {
                while (++index >= end) {
                    if (!cursor.next()) {
                        index = end;
                        return false;
                    }
                    enter(pages.get(cursor.value()));
                }
            } while (time() <= after);
            return true;
        }

        private void enter(byte[] next) {
            page = next;
            // A walk that has left its first page will mostly read all of the next.
            loaded += hasBegun && Page.newest(page) > after ? Page.load(page) : 0;
            index = (hasBegun ? 0 : Page.countBelow(page, range.from())) - 1;
            end = Page.newest(page) > after ? Page.countBelow(page, range.to()) : 0;
            hasBegun = true;
        }

        public Key key() {
            return Page.key(page, index);
        }

        public long time() {
            return Page.time(page, index);
        }

        public byte[] value() {
            return objectAt(page, index, apart);
        }

        public int valueBytes() {
            return Page.isApart(page, index)
                    ? value().length
                    : Page.objectEnd(page, index) - Page.objectStart(page, index);
        }

        /** Returns how many objects, from this one on and in its page, have keys below the given one. */
        public int countNearbyBelow(Key key) {
            return Math.min(end, Page.countBelow(page, key)) - index;
        }

        /** Writes the object as a {@link Change.Put}. */
        public void writeAsPut(ByteWriter out) {
            writeKey(Change.Put.begin(out));
            writeValue(out);
        }

        /** Writes the key after its length. */
        public void writeKey(ByteWriter out) {
            Page.writeKey(page, index, out);
        }

        /** Writes the object after its length. */
        public void writeValue(ByteWriter out) {
            ObjectTable.writeValue(page, index, apart, out);
        }

        void writeRecord(ByteWriter out) {
            ObjectTable.writeRecord(page, index, apart, out);
        }

        boolean isBelow(Key key) {
            return Page.compare(page, index, key.bytes(), 0, key.length()) < 0;
        }

        boolean isAbove(KeptRecords.Kept kept) {
            return kept.compareKey(page, Page.keyStart(page, index), Page.objectStart(page, index)) < 0;
        }
    }
}
