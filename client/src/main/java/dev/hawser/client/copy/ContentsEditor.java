package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one version of a share's {@link Contents} after another, on one thread.
 *
 * <p>A long tail makes folding cheap, as a page is then written once for several changes. But whoever scans must fold
 * for itself, once for each version. So tails start short, grow each time that one fills up, and are short again as soon
 * as one is scanned.
 */
public final class ContentsEditor {
    private static final int SHORT_TAIL_BYTES = 2048;
    private static final int GROWTH = 4;

    /** The tail is at most this fraction of the pages, unless it is a short one. */
    private static final int PAGE_BYTES_PER_TAIL_BYTE = 4;

    private Pages base;
    private @Nullable Tail tail;
    private int tailBytes = SHORT_TAIL_BYTES;

    public ContentsEditor(Pages base) {
        this.base = base;
    }

    /** Applies the encoded changes of a log entry, and tells whether any was to a reserved key. */
    public boolean apply(Slice changes) {
        boolean reserved = false;
        for (ByteReader in = changes.reader(); in.hasMore(); ) {
            int start = in.position();
            Slice key = Change.skim(in);
            reserved |= Key.isReserved(key);
            var change = new Slice(changes.array(), start, in.position() - start);
            if (tail == null || !tail.append(key, change)) {
                applyAfterFolding(key, change);
            }
        }
        return reserved;
    }

    /** Applies many encoded changes straight to the pages, as suits those of a copy. */
    public void applyInBulk(Slice changes) {
        List<Change> all = new ArrayList<>();
        for (ByteReader in = changes.reader(); in.hasMore(); ) {
            all.add(Change.read(in));
        }
        base = fold().with(all);
    }

    /** Empties the tail into the pages, and returns those. */
    public Pages fold() {
        if (tail != null) {
            base = tail.fold(tail.length());
            tail = null;
        }
        return base;
    }

    public Contents freeze() {
        if (tail != null && tail.scanned && tailBytes > SHORT_TAIL_BYTES) {
            tailBytes = SHORT_TAIL_BYTES;
            fold();
        }
        return tail == null ? new Contents(base) : new Contents(tail);
    }

    private void applyAfterFolding(Slice key, Slice change) {
        if (tail != null) {
            long longest = Math.min(Tail.MAX_BYTES, base.bytes() / PAGE_BYTES_PER_TAIL_BYTE);
            long grown = Math.min(longest, (long) tailBytes * GROWTH);
            tailBytes = tail.scanned ? SHORT_TAIL_BYTES : (int) Math.max(SHORT_TAIL_BYTES, grown);
            fold();
        }
        if (Tail.fits(change, tailBytes)) {
            tail = new Tail(base, tailBytes);
            tail.append(key, change);
        } else {
            applyInBulk(change);
        }
    }
}
