package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.server.shares.KeptRecords.Kept;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * {@link ShareObjects} at one moment, which another thread will encode once, over many seconds. A {@link ShareCopy} would have every page
 * copied that is written meanwhile, which in a busy group is all of them. An image keeps only the old records.
 *
 * <p>No record had a time above {@link #through} at that moment. As long as all writes are later than that, the image is the records that
 * still have such a time, and those that were set aside when they were replaced. So the reader freezes the share only for a chunk at a time.
 * Before a write that breaks that rule, the share <em>settles</em> the image on pages that stay frozen.
 */
public final class ShareImage {
    private final ShareObjects share;
    private final long through;
    private final long lastWrite;
    private final long horizon;

    // The share's lock guards these.
    private KeptRecords keptObjects = new KeptRecords();
    private final KeptRecords keptDeletes = new KeptRecords();
    private ObjectEditor.@Nullable Loan settled;

    // These belong to the reader. It takes the kept objects before each chunk, and the kept deletes after the last
    // object.
    private final Queue<Kept> kept = new PriorityQueue<>(Kept::compareKey);
    private final Cursor<Boolean> deleted;
    private @Nullable Key nextObject = KeyRange.ALL.from();
    private @Nullable Key nextDelete;
    private boolean isFinished;

    /** Takes the deletes that are not in the share's queue. */
    ShareImage(ShareObjects share, long through, Tree<Boolean> sortedDeletes) {
        this.share = share;
        this.through = through;
        lastWrite = share.lastWrite();
        horizon = share.horizon();
        deleted = sortedDeletes.scan(KeyRange.ALL);
    }

    /** Adds the next chunk to what is in the writer, and tells whether there was one. They are those that a {@link ShareCopy} would have given. */
    public boolean writeNext(ByteWriter out, int chunkBytes) {
        if (isFinished) {
            return false;
        }
        int start = out.size();
        out.writeVarint(lastWrite).writeVarint(horizon);
        long limit = Math.max((long) start + chunkBytes, out.size() + 1L);
        if (nextObject != null) {
            writeObjects(nextObject, out, limit);
        }
        while (!isFinished && out.size() < limit) {
            writeDelete(out);
        }
        return true;
    }

    private void writeObjects(Key from, ByteWriter out, long limit) {
        ObjectEditor.Loan pages;
        KeptRecords replaced;
        synchronized (share) {
            pages = settled != null ? settled : share.editor().lendPages();
            replaced = keptObjects;
            keptObjects = new KeptRecords();
        }
        // Those below were replaced only after they had been frozen for an earlier chunk.
        replaced.forEach(record -> {
            if (record.compareKey(from) >= 0) {
                kept.add(record);
            }
        });
        ObjectTable.Walk present = pages.table().scan(new KeyRange(from, KeyRange.ALL.to()));
        boolean hasPresent = advance(present);
        nextObject = null;
        while (nextObject == null && (hasPresent || !kept.isEmpty())) {
            boolean isKept = !hasPresent || (!kept.isEmpty() && present.isAbove(kept.element()));
            if (out.size() >= limit) {
                nextObject = isKept ? kept.element().key() : present.key();
            } else if (isKept) {
                kept.remove().write(out);
            } else {
                present.writeRecord(out);
                hasPresent = advance(present);
            }
        }
        giveBack(pages);
    }

    private boolean advance(ObjectTable.Walk present) {
        while (present.next()) {
            if (present.time() <= through) {
                return true;
            }
        }
        return false;
    }

    private void giveBack(ObjectEditor.Loan pages) {
        synchronized (share) {
            if (settled == null || nextObject == null) {
                share.editor().takeBack(settled == null ? pages : settled);
            }
            if (nextObject != null) {
                return;
            }
            share.endImage(this);
        }
        keptDeletes.forEach(kept::add);
        nextDelete = deleted.next() ? deleted.key() : null;
    }

    private void writeDelete(ByteWriter out) {
        if (!kept.isEmpty() && (nextDelete == null || kept.element().compareKey(nextDelete) < 0)) {
            kept.remove().write(out);
        } else if (nextDelete != null) {
            ShareCopy.writeDelete(out, nextDelete, deleted.time());
            nextDelete = deleted.next() ? deleted.key() : null;
        } else {
            isFinished = true;
        }
    }

    /** Prepares for a write to the key to which the editor has gone, and tells whether it can do without being settled. */
    boolean tryKeep(ObjectEditor editor, long time) {
        if (time <= through) {
            return false;
        }
        return editor.objectBytes() < 0 || editor.time() > through || editor.tryCopyTo(keptObjects);
    }

    void keepDelete(byte[] key, int from, int to, long time) {
        if (time <= through) {
            ShareCopy.writeDelete(keptDeletes.roomFor(to - from), key, from, to, time);
        }
    }

    void settleOn(ObjectEditor.Loan frozen) {
        settled = frozen;
    }
}
