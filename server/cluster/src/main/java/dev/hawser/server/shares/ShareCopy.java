package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import java.util.Iterator;
import java.util.function.ToLongFunction;

/**
 * {@link ShareObjects} at one moment. It never changes, and any thread may read it.
 *
 * @param deleteTimes the time of each delete above the horizon
 */
public record ShareCopy(Tree<Stored> objects, Tree<Long> deleteTimes, long lastWrite, long horizon) {
    /** Encodes the copy bit by bit, into at least one chunk. A chunk exceeds the size by one object at most. */
    public Chunks chunks(int chunkBytes) {
        return chunksAfter(0, chunkBytes);
    }

    /** Encodes only the objects and deletes that are later than the time, without looking at the others. */
    public Chunks chunksAfter(long time, int chunkBytes) {
        return new Chunks(this, time, chunkBytes);
    }

    /** The chunks of one pass over a copy. */
    public static final class Chunks implements Iterator<byte[]> {
        private final ShareCopy copy;
        private final int chunkBytes;
        private final Walk<Stored> present;
        private final Walk<Long> deleted;
        private boolean finished;

        private Chunks(ShareCopy copy, long after, int chunkBytes) {
            this.copy = copy;
            this.chunkBytes = chunkBytes;
            present = new Walk<>(copy.objects, Stored::time, after);
            deleted = new Walk<>(copy.deleteTimes, Long::longValue, after);
        }

        @Override
        public boolean hasNext() {
            return !finished;
        }

        @Override
        public byte[] next() {
            var out = new ByteWriter(4096);
            writeNext(out);
            return out.toArray();
        }

        /** Adds the next chunk to what is in the writer, and tells whether there was one. */
        public boolean writeNext(ByteWriter out) {
            if (finished) {
                return false;
            }
            int start = out.size();
            out.writeVarint(copy.lastWrite).writeVarint(copy.horizon);
            do {
                writeOne(out);
            } while (!finished && out.size() - start < chunkBytes);
            return true;
        }

        private void writeOne(ByteWriter out) {
            if (present.next()) {
                present.key().write(out);
                out.writeVarint(present.value().time())
                        .writeBoolean(true)
                        .writeBytes(present.value().object());
            } else if (deleted.next()) {
                deleted.key().write(out);
                out.writeVarint(deleted.value()).writeBoolean(false);
            } else {
                finished = true;
            }
        }
    }

    /** Goes through those of a tree's values that are later than a time, in the order of their keys. */
    private static final class Walk<V> {
        private final TreeEditor<V> tree;
        private final ToLongFunction<V> timeOf;
        private final long after;
        private Cursor<V> cursor;
        private boolean finished;

        Walk(Tree<V> frozen, ToLongFunction<V> timeOf, long after) {
            this.tree = frozen.edit(timeOf);
            this.timeOf = timeOf;
            this.after = after;
            cursor = frozen.scan(KeyRange.ALL);
        }

        boolean next() {
            finished = finished || !cursor.next();
            if (finished || timeOf.applyAsLong(cursor.value()) > after) {
                return !finished;
            }
            Key later = tree.firstAfter(new KeyRange(cursor.key(), KeyRange.ALL.to()), after);
            finished = later == null;
            if (later != null) {
                cursor = tree.scan(new KeyRange(later, KeyRange.ALL.to()));
            }
            return next();
        }

        Key key() {
            return cursor.key();
        }

        V value() {
            return cursor.value();
        }
    }
}
