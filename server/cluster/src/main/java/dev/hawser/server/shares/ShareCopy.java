package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@link ShareObjects} at one moment. It never changes, and any thread may read it.
 *
 * @param objects each with the time of its last write
 * @param deletes the keys that were deleted above the horizon, each with the time of that
 */
public record ShareCopy(ObjectTable objects, Tree<Boolean> deletes, long lastWrite, long horizon) {
    /** Returns the copy as if it had forgotten all its deletes. */
    public ShareCopy withoutDeletes() {
        return deletes.size() == 0 ? this : new ShareCopy(objects, Tree.empty(), lastWrite, lastWrite);
    }

    /** Encodes the copy bit by bit, into at least one chunk. A chunk exceeds the size by one object at most. */
    public Chunks chunks(int chunkBytes) {
        return chunksAfter(0, chunkBytes);
    }

    /** Encodes only the objects and deletes that are later than the time. */
    public Chunks chunksAfter(long time, int chunkBytes) {
        return new Chunks(this, time, chunkBytes);
    }

    /**
     * A chunk with all the objects and deletes in a range of keys.
     *
     * @param next the key at which the next stretch begins, or null if this is the last
     */
    public record Stretch(
            byte[] chunk, int keyCount, @Nullable Key next) {}

    /** Encodes the keys from this one on, as far as they fit into a chunk. It exceeds the size by one object at most. */
    public Stretch stretchFrom(Key from, int chunkBytes) {
        var rest = new KeyRange(from, KeyRange.ALL.to());
        ObjectTable.Walk present = objects.scan(rest);
        Cursor<Boolean> deleted = deletes.scan(rest);
        boolean hasObject = present.next();
        Key delete = nextKey(deleted);
        ByteWriter out = new ByteWriter(4096).writeVarint(lastWrite).writeVarint(horizon);
        int headerBytes = out.size();
        int keyCount = 0;
        for (; hasObject || delete != null; keyCount++) {
            boolean isObject = delete == null || (hasObject && present.isBelow(delete));
            if (out.size() > headerBytes && out.size() >= chunkBytes) {
                return new Stretch(out.toArray(), keyCount, isObject ? present.key() : delete);
            } else if (isObject) {
                present.writeRecord(out);
                hasObject = present.next();
            } else {
                writeDelete(out, Objects.requireNonNull(delete), deleted.time());
                delete = nextKey(deleted);
            }
        }
        return new Stretch(out.toArray(), keyCount, null);
    }

    private static @Nullable Key nextKey(Cursor<?> cursor) {
        return cursor.next() ? cursor.key() : null;
    }

    static void writeDelete(ByteWriter out, Key key, long time) {
        writeDelete(out, key.bytes(), 0, key.length(), time);
    }

    static void writeDelete(ByteWriter out, byte[] key, int from, int to, long time) {
        out.writeBytes(key, from, to).writeVarint(time).writeBoolean(false);
    }

    /** The chunks of one pass over a copy. */
    public static final class Chunks implements Iterator<byte[]> {
        private final ShareCopy copy;
        private final int chunkBytes;
        private final long after;
        private final ObjectTable.Walk present;
        private final Cursor<Boolean> deleted;
        private boolean finished;

        private Chunks(ShareCopy copy, long after, int chunkBytes) {
            this.copy = copy;
            this.chunkBytes = chunkBytes;
            this.after = after;
            present = copy.objects.scanAfter(after);
            deleted = copy.deletes.scan(KeyRange.ALL);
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
                present.writeRecord(out);
            } else if (!deleted.next()) {
                finished = true;
            } else if (deleted.time() > after) {
                writeDelete(out, deleted.key(), deleted.time());
            }
        }
    }
}
