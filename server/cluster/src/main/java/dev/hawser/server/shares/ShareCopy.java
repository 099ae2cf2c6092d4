package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import java.util.Iterator;

/**
 * {@link ShareObjects} at one moment. It never changes, and any thread may read it.
 *
 * @param deleteTimes the time of each delete above the horizon
 */
public record ShareCopy(Tree<Stored> objects, Tree<Long> deleteTimes, long lastWrite, long horizon) {
    /** Encodes the copy bit by bit, into at least one chunk. A chunk exceeds the size by one object at most. */
    public Iterator<byte[]> chunks(int chunkBytes) {
        return new Iterator<>() {
            private final Cursor<Stored> present = objects.scan(KeyRange.ALL);
            private final Cursor<Long> deleted = deleteTimes.scan(KeyRange.ALL);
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
}
