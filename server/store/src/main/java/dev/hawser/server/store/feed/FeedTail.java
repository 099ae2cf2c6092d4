package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.server.peers.FeedEntries;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.store.log.FeedStep;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last steps of a group's feed. Every replica keeps them, so that hubs carry on where they were after a failover. */
public final class FeedTail {
    static final int STEP_OVERHEAD_BYTES = 128;
    private static final long HOLD_BYTES = 12;

    /** This much stays however old it is, so that a quiet group's hubs can resume after any absence. */
    private static final int AGELESS_BYTES = 8 << 20;

    /** A step, how many bytes the feed had carried before it, and when it was added. */
    record Kept(FeedStep step, long offset, long addedAtMicros) {}

    private final int limitBytes;
    private final NavigableMap<Long, Kept> byPreviousIndex = new TreeMap<>();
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
        byPreviousIndex.put(step.previousIndex(), new Kept(step, endOffset, nowMicros));
        endOffset += step.entries().length
                + STEP_OVERHEAD_BYTES
                + HOLD_BYTES * step.closed().heldCount();
        while (exceeds(limitBytes)) {
            byPreviousIndex.pollFirstEntry();
        }
    }

    /** Lets go of old steps, or a group that has fallen quiet would keep a whole burst of writes for ever. */
    public void dropAddedBefore(long micros) {
        while (exceeds(AGELESS_BYTES) && oldest().addedAtMicros() < micros) {
            byPreviousIndex.pollFirstEntry();
        }
    }

    public void clear() {
        byPreviousIndex.clear();
    }

    @Nullable
    FeedStep after(long index) {
        Kept kept = byPreviousIndex.get(index);
        return kept == null ? null : kept.step();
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
        Map.Entry<Long, Kept> first = byPreviousIndex.ceilingEntry(index);
        return first == null ? 0 : endOffset - first.getValue().offset();
    }

    /** The oldest step is not counted, so one huge commit does not push hubs off the tail. */
    private boolean exceeds(int bytes) {
        return !byPreviousIndex.isEmpty() && bytesAfter(oldest().step().index()) > bytes;
    }

    private Kept oldest() {
        return byPreviousIndex.firstEntry().getValue();
    }
}
