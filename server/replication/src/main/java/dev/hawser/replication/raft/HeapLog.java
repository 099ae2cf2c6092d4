package dev.hawser.replication.raft;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Admissions;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries that the library has stored: all since the last checkpoint, and some before it. The library trims its own
 * log by the number of entries, whatever their size, so it holds their terms and the commands stay here.
 */
public final class HeapLog {
    private final int capacity;
    private final List<Entry> entries;
    private CheckpointHeader base;
    private Admissions admissions;

    /** What the first entry follows. */
    private Position start;

    HeapLog(CheckpointHeader base, List<Entry> entries, int capacity) {
        this.base = base;
        this.start = base.last();
        this.entries = new ArrayList<>(entries);
        this.capacity = capacity;
        this.admissions = headerAt(last().index()).admissions();
    }

    /** Returns the admissions by all entries, committed or not. */
    public Admissions admissions() {
        return admissions;
    }

    public Position last() {
        return entries.isEmpty() ? start : entries.get(entries.size() - 1).position();
    }

    /** Returns how many more entries fit. */
    public int room() {
        return capacity - entries.size();
    }

    public Entry entryAt(long index) {
        return entries.get(countUpTo(index) - 1);
    }

    /** Returns the position at an index, or null if the log does not reach that far or has forgotten it. */
    public @Nullable Position positionAt(long index) {
        if (index == start.index()) {
            return start;
        }
        return index > start.index() && index <= last().index() ? entryAt(index).position() : null;
    }

    /** Returns the last index that has been forgotten. Every entry after it is here. */
    public long trimmedIndex() {
        return start.index();
    }

    public List<Entry> entriesAfter(long index) {
        return new ArrayList<>(entries.subList(Math.min(countUpTo(index), entries.size()), entries.size()));
    }

    /** Drops what a durable checkpoint covers, but for a trail from which a follower that lags a little can go on. */
    public void trim(CheckpointHeader checkpoint, long trailBytes, int trailEntries) {
        long upTo = checkpoint.last().index();
        if (upTo <= base.last().index()) {
            return;
        }
        long lowest = Math.max(base.last().index(), upTo - trailEntries);
        for (long bytes = 0; upTo > lowest && bytes < trailBytes; upTo--) {
            bytes += entryAt(upTo).sizeBytes();
        }
        int count = countUpTo(upTo);
        start = count == 0 ? start : entryAt(upTo).position();
        entries.subList(0, count).clear();
        base = checkpoint;
    }

    int capacity() {
        return capacity;
    }

    /** Returns the last checkpoint that the log was trimmed for, or the founding of the group. */
    CheckpointHeader base() {
        return base;
    }

    /** Returns the header that a checkpoint would have at an index that is not before the base. */
    CheckpointHeader headerAt(long index) {
        CheckpointHeader header = base;
        for (Entry entry : entries.subList(countUpTo(base.last().index()), countUpTo(index))) {
            header = header.after(entry);
        }
        return header;
    }

    void append(Entry entry) {
        invariant(entry.index() == last().index() + 1, "entry %s is stored after %s", entry.index(), last().index());
        entries.add(entry);
        admissions = admissions.after(entry);
    }

    void truncateFrom(long index) {
        entries.subList(countUpTo(index - 1), entries.size()).clear();
        admissions = headerAt(last().index()).admissions();
    }

    private int countUpTo(long index) {
        return Math.toIntExact(index - start.index());
    }
}
