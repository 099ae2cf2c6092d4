package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Tree;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@link ShareObjects} at one moment, which another thread will encode once, maybe many seconds later. A {@link ShareCopy} would have every
 * page copied that is written meanwhile, which in a busy group is all of them within seconds. An image keeps only the old records.
 *
 * <p>No record had a time above {@link #through} at that moment. As long as all writes are later than that, the image is the records that
 * still have such a time, and those that were set aside when they were replaced. The share <em>settles</em> it by freezing itself: when it is
 * about to be read, or before a write that breaks that rule. The share's lock guards it until then.
 */
public final class ShareImage {
    private final ShareObjects share;
    private final long through;
    private final long lastWrite;
    private final long horizon;
    private final Tree<Boolean> sortedDeletes;
    private final KeptRecords keptObjects = new KeptRecords();
    private final KeptRecords keptDeletes = new KeptRecords();
    private ObjectEditor.@Nullable Loan pages;
    private ShareCopy.@Nullable Chunks chunks;

    ShareImage(ShareObjects share, long through, Tree<Boolean> sortedDeletes) {
        this.share = share;
        this.through = through;
        this.sortedDeletes = sortedDeletes;
        lastWrite = share.lastWrite();
        horizon = share.horizon();
    }

    /** Adds the next chunk to what is in the writer, and tells whether there was one. They are those that a {@link ShareCopy} would have given. */
    public boolean writeNext(ByteWriter out, int chunkBytes) {
        if (chunks == null) {
            share.settle(this);
            var copy = new ShareCopy(Objects.requireNonNull(pages).table(), sortedDeletes, lastWrite, horizon);
            chunks = new ShareCopy.Chunks(copy, 0, through, keptObjects.sorted(), keptDeletes.sorted(), chunkBytes);
        }
        if (chunks.writeNext(out)) {
            return true;
        }
        share.takeBack(Objects.requireNonNull(pages));
        return false;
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
        pages = frozen;
    }
}
