package dev.hawser.server.store.feed;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.server.peers.FeedEntries;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.store.log.FeedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The last steps of a group's feed. Every replica keeps them, so that hubs carry on where they were after a failover. */
public final class FeedTail {
    static final int STEP_OVERHEAD_BYTES = 128;
    private static final long HOLD_BYTES = 12;

    /** This much stays however old it is, so that a quiet group's hubs can resume after any absence. */
    private static final int AGELESS_BYTES = 8 << 20;

    /** A step, how many bytes the feed had carried before it, and when it was added. */
    record Kept(FeedStep step, long offset, long addedAtMicros) {}

    private int limitBytes;

    /** In the order of the log, from {@link #first} on. The places before that are empty. */
    private final List<@Nullable Kept> kept = new ArrayList<>();

    private int first;
    private long endOffset;

    public FeedTail(int limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Keeps the step, unless it is too large to send. Appends and places in lists make entries many times their own
     * size. Hubs then find a gap in the feed, and copy their shares afresh.
     */
    public void add(FeedStep step, long nowMicros) {
        if (step.entries().length > FeedStep.MAX_BYTES) {
            clear();
            return;
        }
        if (first < kept.size()) {
            long newest = at(kept.size() - 1).step().index();
            invariant(
                    step.previousIndex() == newest,
                    "the step after %s follows the step to %s",
                    step.previousIndex(),
                    newest);
        }
        kept.add(new Kept(step, endOffset, nowMicros));
        endOffset += step.entries().length
                + STEP_OVERHEAD_BYTES
                + HOLD_BYTES * step.closed().heldCount();
        limitTo(limitBytes);
    }

    /** Changes its limit, as it shares the server's room with more or fewer replicas. */
    public void limitTo(int bytes) {
        limitBytes = bytes;
        while (exceeds(limitBytes)) {
            dropOldest();
        }
    }

    /** Lets go of old steps, or a group that has fallen quiet would keep a whole burst of writes for ever. */
    public void dropAddedBefore(long micros) {
        while (exceeds(AGELESS_BYTES) && at(first).addedAtMicros() < micros) {
            dropOldest();
        }
    }

    public void clear() {
        kept.clear();
        first = 0;
    }

    @Nullable
    FeedStep after(long index) {
        int place = placeAfter(index);
        return place < kept.size() && at(place).step().previousIndex() == index
                ? at(place).step()
                : null;
    }

    /** Returns the step that leads to the index, or null if it is not kept. */
    @Nullable
    FeedStep endingAt(long index) {
        int place = placeAfter(index) - 1;
        return place >= first && at(place).step().index() == index ? at(place).step() : null;
    }

    /** Returns one share's entries in the steps between two indexes, or null if those are no longer kept or the entries are too many. */
    @Nullable
    Slice entriesOf(int share, long afterIndex, long throughIndex) {
        var filter = new FeedFilter(0, List.of(share));
        var entries = new ByteWriter();
        for (long index = afterIndex; index < throughIndex; ) {
            FeedStep step = after(index);
            if (step == null) {
                return null;
            }
            Slice ofStep = new FeedEntries(step.entries()).passing(filter);
            if (entries.size() + ofStep.length() > AGELESS_BYTES) {
                return null;
            }
            entries.writeRaw(ofStep.array(), ofStep.offset(), ofStep.length());
            index = step.index();
        }
        return entries.toSlice();
    }

    /** Returns the size of the kept steps that follow the index. */
    long bytesAfter(long index) {
        return bytesFrom(placeAfter(index));
    }

    boolean isHalfFilledAfter(long index) {
        return bytesAfter(index) > limitBytes / 2;
    }

    /** The oldest step is not counted, so one huge commit does not push hubs off the tail. */
    private boolean exceeds(int bytes) {
        return bytesFrom(first + 1) > bytes;
    }

    private long bytesFrom(int place) {
        return place < kept.size() ? endOffset - at(place).offset() : 0;
    }

    /** Returns the place of the first step that starts at the index or later. Most hubs want the newest, so the search starts there. */
    private int placeAfter(long index) {
        int low = first;
        int high = kept.size();
        for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
            long previous = at(probe).step().previousIndex();
            if (previous == index) {
                return probe;
            } else if (previous < index) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }

    private void dropOldest() {
        kept.set(first++, null);
        if (2 * first >= kept.size()) {
            kept.subList(0, first).clear();
            first = 0;
        }
    }

    private Kept at(int place) {
        return Objects.requireNonNull(kept.get(place));
    }
}
