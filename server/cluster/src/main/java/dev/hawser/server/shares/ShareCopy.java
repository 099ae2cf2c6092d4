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
    public Iterator<byte[]> chunks(int chunkBytes) {
        return chunksAfter(0, chunkBytes);
    }

    /** Encodes only the objects and deletes that are later than the time, without looking at the others. */
    public Iterator<byte[]> chunksAfter(long time, int chunkBytes) {
        return new Iterator<>() {
            private final Walk<Stored> present = new Walk<>(objects, Stored::time, time);
            private final Walk<Long> deleted = new Walk<>(deleteTimes, Long::longValue, time);
            private boolean finished;

            @Override
            public boolean hasNext() {
                return !finished;
            }

            @Override
            public byte[] next() {
                var out = new ByteWriter(4096).writeVarint(lastWrite).writeVarint(horizon);
                do {
                    writeOne(out);
                } while (!finished && out.size() < chunkBytes);
                return out.toArray();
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
        };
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
