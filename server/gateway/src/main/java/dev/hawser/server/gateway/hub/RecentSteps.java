package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest steps of one unbroken feed, as they came, for the shares that only shortcuts hold.
 *
 * <p>A store's hub is fed all its group's entries, and its shortcuts are sent hardly one in twenty. So an entry is not copied to its
 * share's tail. It is only linked to the share's last one, and a frame follows those links. The hub writes, and any thread may read.
 */
public final class RecentSteps {
    private static final int MAX_STEPS = 4_096;
    private static final int CELLS = 4;
    private static final int LINK = 0;
    private static final int PLACE = 1;
    private static final int TIME = 2;
    private static final int HIGHEST_TIME = 3;
    private static final long NO_LINK = 0;

    /** A link has a step's number, and below that an entry's first cell. */
    private static final int CELL_BITS = 26;

    /**
     * One step.
     *
     * @param cells for each entry that has been linked: its share's entry before, its place in the bytes, its time, and the highest time
     *     of its share's entries so far
     */
    private record Step(long number, byte[] bytes, long[] cells, long highestTime) {
        long heldBytes() {
            return bytes.length + (long) cells.length * Long.BYTES;
        }
    }

    private final long mostBytes;
    private final AtomicReferenceArray<@Nullable Step> ring = new AtomicReferenceArray<>(MAX_STEPS);
    private final List<Chain> grown = new ArrayList<>();
    private long[] cells = new long[CELLS];
    private int usedCells;
    private long highestTime;
    private long oldest = 1;
    private long next = 1;
    private long heldBytes;

    /** No step that has been dropped has a later entry. It is written before the step leaves the ring. */
    private volatile long droppedThrough;

    /** The latest step is kept whatever its size. */
    RecentSteps(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** One share's entries, from when the chain is made. */
    public final class Chain {
        private final AtomicLong shown = new AtomicLong(NO_LINK);
        private long latest = NO_LINK;
        private long highestOwnTime;

        /** Takes an entry of the step that is being read. */
        void add(long time, int start, int end) {
            if (usedCells == cells.length) {
                cells = Arrays.copyOf(cells, 2 * usedCells);
            }
            if (latest >>> CELL_BITS != next) {
                grown.add(this);
            }
            highestOwnTime = Math.max(highestOwnTime, time);
            highestTime = Math.max(highestTime, time);
            cells[usedCells + LINK] = latest;
            cells[usedCells + PLACE] = (long) start << Integer.SIZE | (end - start);
            cells[usedCells + TIME] = time;
            cells[usedCells + HIGHEST_TIME] = highestOwnTime;
            latest = next << CELL_BITS | usedCells;
            usedCells += CELLS;
        }

        long droppedThrough() {
            return droppedThrough;
        }

        /** Returns the entries after a time in the order of the share's log, unclosed ones included, or null if some may have been dropped. */
        @Nullable
        Entries after(long time) {
            List<Slice> found = new ArrayList<>();
            List<Long> times = new ArrayList<>();
            boolean isInOrder = true;
            for (long link = shown.get(); link != NO_LINK; ) {
                Step step = ring.get(slotOf(link >>> CELL_BITS));
                int cell = (int) link & ((1 << CELL_BITS) - 1);
                if (step == null || step.number != link >>> CELL_BITS) {
                    if (droppedThrough > time) {
                        return null;
                    }
                    break;
                } else if (step.cells[cell + HIGHEST_TIME] <= time) {
                    break;
                } else if (step.cells[cell + TIME] > time) {
                    long place = step.cells[cell + PLACE];
                    isInOrder &= times.isEmpty() || step.cells[cell + TIME] < times.get(times.size() - 1);
                    found.add(new Slice(step.bytes, (int) (place >>> Integer.SIZE), (int) place));
                    times.add(step.cells[cell + TIME]);
                }
                link = step.cells[cell + LINK];
            }
            Collections.reverse(found);
            Collections.reverse(times);
            return isInOrder ? Entries.of(found, times) : sorted(found);
        }
    }

    /** Commits across groups are decided out of order. */
    private static Entries sorted(List<Slice> encoded) {
        List<FedEntry> entries = encoded.stream()
                .map(entry -> FedEntry.read(0, entry, entry.reader()))
                .sorted()
                .toList();
        return Entries.of(
                entries.stream().map(FedEntry::encoded).toList(),
                entries.stream().map(FedEntry::time).toList());
    }

    /** Shows lanes the entries that have been added since the last step, which lie in these bytes. */
    void endStep(byte[] bytes) {
        if (usedCells == 0) {
            return;
        }
        var step = new Step(next, bytes, Arrays.copyOf(cells, usedCells), highestTime);
        while (oldest < next && (next - oldest == MAX_STEPS || heldBytes + step.heldBytes() > mostBytes)) {
            dropOldest();
        }
        ring.set(slotOf(next++), step);
        heldBytes += step.heldBytes();
        usedCells = 0;
        grown.forEach(chain -> chain.shown.lazySet(chain.latest));
        grown.clear();
    }

    /** Drops the steps that have no entry after a time. */
    void dropThrough(long time) {
        while (oldest < next && oldestStep().highestTime <= time) {
            dropOldest();
        }
    }

    private void dropOldest() {
        Step step = oldestStep();
        droppedThrough = step.highestTime;
        heldBytes -= step.heldBytes();
        ring.set(slotOf(oldest++), null);
    }

    private Step oldestStep() {
        return Objects.requireNonNull(ring.get(slotOf(oldest)));
    }

    private static int slotOf(long number) {
        return (int) (number % MAX_STEPS);
    }
}
