package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.ChangeCursor;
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

    /** The tail is at most this fraction of the pages, unless the share is small. */
    private static final int PAGE_BYTES_PER_TAIL_BYTE = 4;

    /**
     * A small share that is busy has the same objects changed again and again, and each fold rewrites all its pages. So its
     * tail may be twice as long as those, up to this size.
     */
    private static final int SMALL_SHARE_TAIL_BYTES = 128 << 10;

    private final ChangeCursor change = new ChangeCursor();
    private Pages base;
    private @Nullable Tail tail;
    private int nextTailBytes = SHORT_TAIL_BYTES;

    /** How much of the longest tail may be used. */
    private double reach;

    /**
     * Starts on some pages. The first fold comes early by a part that depends on the seed, or else all the copies that
     * were opened before a load set in would keep folding at the same moments.
     */
    public ContentsEditor(Pages base, long seed) {
        this.base = base;
        reach = Integer.toUnsignedLong(KeyHash.of(seed)) / (double) (1L << Integer.SIZE);
    }

    /** Applies the encoded changes of a log entry, and tells whether any was to a reserved key. */
    public boolean apply(Slice changes) {
        boolean reserved = false;
        int end = changes.offset() + changes.length();
        for (int next = changes.offset(); next < end; next = change.end()) {
            reserved |= change.moveTo(changes.array(), next, end).hasReservedKey();
            if (tail == null || !tail.append(change)) {
                applyWithoutRoom();
            }
        }
        return reserved;
    }

    /** Applies many encoded changes straight to the pages, as suits those of a copy. */
    public void applyInBulk(Slice changes) {
        base = fold().with(new SortedChanges(changes, 0));
    }

    /** Empties the tail into the pages, and returns those. */
    public Pages fold() {
        if (tail != null) {
            nextTailBytes = tail.scanned ? SHORT_TAIL_BYTES : tail.capacityBytes();
            base = tail.fold(tail.length());
            tail = null;
        }
        return base;
    }

    public Contents freeze() {
        // The cursor would keep the frame's message alive for as long as the share is quiet.
        change.release();
        if (tail != null && tail.scanned && tail.capacityBytes() > SHORT_TAIL_BYTES) {
            fold();
        }
        return tail == null ? new Contents(base) : new Contents(tail);
    }

    private void applyWithoutRoom() {
        if (tail != null) {
            makeRoom(tail);
        }
        if (tail != null && tail.append(change)) {
            return;
        }
        fold();
        int capacityBytes = Math.min(nextTailBytes, longestTailBytes());
        if (Tail.fits(change, capacityBytes)) {
            tail = new Tail(base, capacityBytes);
            tail.append(change);
        } else {
            applyInBulk(new Slice(change.array(), change.start(), change.end() - change.start()));
        }
    }

    private void makeRoom(Tail full) {
        int grownBytes = (int) Math.min(reach * longestTailBytes(), full.capacityBytes() * GROWTH);
        if (full.scanned) {
            fold();
            return;
        }
        Tail grown = grownBytes >= 2 * full.capacityBytes() ? full.grown(grownBytes) : null;
        if (grown != null) {
            tail = grown;
        } else {
            fold();
            nextTailBytes = full.capacityBytes() * GROWTH;
            reach = 1;
        }
    }

    private int longestTailBytes() {
        long ifSmall = Math.max(SHORT_TAIL_BYTES, Math.min(SMALL_SHARE_TAIL_BYTES, 2 * base.bytes()));
        return (int) Math.max(ifSmall, Math.min(Tail.MAX_BYTES, base.bytes() / PAGE_BYTES_PER_TAIL_BYTE));
    }
}
