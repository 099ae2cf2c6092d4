package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.ChangeCursor;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes one version of a share's {@link Contents} after another, on one thread.
 *
 * <p>A long tail makes folding cheap, as a page is then written once for several changes. But whoever scans must fold
 * for itself, once for each version. So tails start short, grow each time that one fills up, and are short again as soon
 * as one is scanned.
 *
 * <p>Folding a long tail takes milliseconds, in which the loop would serve nobody. So it is given to a helper shortly before the
 * tail is full. The helper is never waited for: if it is late, the loop folds, and gives it no other until it has got to that one.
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

    /** A large share with so many changes in each version may have a tail twice as long. That halves the pages written for a change. */
    private static final int BUSY_CHANGES_PER_VERSION = 2;

    /** A shorter tail is folded in less time than it takes to wake a thread. */
    private static final int WORTH_A_HELPER_BYTES = 32 << 10;

    private final Executor helper;
    private Pages base;
    private @Nullable Tail tail;
    private @Nullable EarlyFold earlyFold;
    private int nextTailBytes = SHORT_TAIL_BYTES;

    /** How much of the longest tail may be used. */
    private double reach;

    /** The changes since the load was last judged, less those that a busy share would have had. */
    private long surplusChanges;

    private boolean isBusy = true;

    /**
     * Starts on some pages. The first fold comes early by a part that depends on the seed, or else all the copies that
     * were opened before a load set in would keep folding at the same moments.
     */
    public ContentsEditor(Pages base, long seed, Executor helper) {
        this.base = base;
        this.helper = helper;
        reach = Integer.toUnsignedLong(KeyHash.of(seed)) / (double) (1L << Integer.SIZE);
    }

    /** Applies the encoded changes of a log entry, and tells whether any was to a reserved key. */
    public boolean apply(Slice changes) {
        return apply(new ChangeCursor(), changes.array(), changes.offset(), changes.offset() + changes.length());
    }

    /** Does the same for a part of an array, with the help of a cursor. */
    public boolean apply(ChangeCursor change, byte[] changes, int from, int to) {
        boolean reserved = false;
        for (int next = from; next < to; next = change.end()) {
            reserved |= change.moveTo(changes, next, to).hasReservedKey();
            surplusChanges++;
            if (tail == null || !tail.append(change)) {
                applyWithoutRoom(change);
            }
        }
        return reserved;
    }

    /** Applies many encoded changes straight to the pages, as suits those of a copy. */
    public void applyInBulk(Slice changes) {
        base = fold().with(new SortedChanges(changes));
    }

    /** Empties the tail into the pages, and returns those. */
    public Pages fold() {
        if (tail != null) {
            // A share that keeps being folded early, as for its doubts, would else get a long tail for each frame.
            nextTailBytes = tail.scanned
                    ? SHORT_TAIL_BYTES
                    : Math.max(SHORT_TAIL_BYTES, Math.min(tail.capacityBytes(), GROWTH * tail.filledBytes()));
            base = tail.fold(tail.count());
            tail = null;
            if (earlyFold != null) {
                earlyFold.abandon();
            }
        }
        return base;
    }

    public Contents freeze() {
        surplusChanges -= BUSY_CHANGES_PER_VERSION;
        if (tail != null && tail.scanned && tail.capacityBytes() > SHORT_TAIL_BYTES) {
            fold();
        }
        takeEarlyFold();
        if (tail != null && earlyFold == null && isDueForHelper(tail)) {
            judgeLoad();
            earlyFold = EarlyFold.start(tail, Math.min(tail.capacityBytes() * GROWTH, longestTailBytes()), helper);
        }
        return tail == null ? new Contents(base) : new Contents(tail);
    }

    private boolean isDueForHelper(Tail current) {
        return current.capacityBytes() >= WORTH_A_HELPER_BYTES && current.isNearlyFull() && !canGrow(current);
    }

    /** Moves to the helper's pages, if they are ready, and tells whether it did. */
    private boolean takeEarlyFold() {
        EarlyFold ended = earlyFold;
        if (ended == null || !ended.isOver()) {
            return false;
        }
        earlyFold = null;
        Tail rest = tail == null ? null : ended.successorOf(tail);
        if (tail == null || rest == null) {
            return false;
        }
        if (!tail.passOnAfter(ended.count(), rest)) {
            fold();
            return true;
        }
        rest.scanned = tail.scanned;
        base = rest.base();
        tail = rest;
        reach = 1;
        return true;
    }

    private void applyWithoutRoom(ChangeCursor change) {
        if (!takeEarlyFold() && tail != null) {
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
        if (full.scanned) {
            fold();
            return;
        }
        if (canGrow(full)) {
            tail = full.grown(grownBytes(full));
        } else {
            fold();
            judgeLoad();
            nextTailBytes = full.capacityBytes() * GROWTH;
            reach = 1;
        }
    }

    private void judgeLoad() {
        isBusy = surplusChanges >= 0;
        surplusChanges = 0;
    }

    private boolean canGrow(Tail current) {
        return grownBytes(current) >= 2 * current.capacityBytes();
    }

    private int grownBytes(Tail current) {
        return (int) Math.min(reach * longestTailBytes(), current.capacityBytes() * GROWTH);
    }

    private int longestTailBytes() {
        int factor = isBusy ? 2 : 1;
        long ifSmall = Math.min(SMALL_SHARE_TAIL_BYTES, 2 * base.bytes());
        long ifLarge = factor * Math.min(Tail.MAX_BYTES / 2, base.bytes() / PAGE_BYTES_PER_TAIL_BYTE);
        return (int) Math.max(SHORT_TAIL_BYTES, Math.max(ifSmall, ifLarge));
    }
}
