package dev.hawser.replication.raft;

import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import io.microraft.impl.log.RaftLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries that the library holds in memory: all since the last checkpoint, and some before it. */
public final class HeapLog {
    private final RaftLog log;
    private final Ports ports;

    HeapLog(RaftLog log, Ports ports) {
        this.log = log;
        this.ports = ports;
    }

    public Position last() {
        return Model.position(log.lastLogOrSnapshotEntry());
    }

    /** Returns how many more entries fit. */
    public int room() {
        return log.availableCapacity();
    }

    public Entry entryAt(long index) {
        return Model.entry(log.getLogEntry(index));
    }

    /** Returns the position at an index, or null if the log does not reach that far or has forgotten it. */
    public @Nullable Position positionAt(long index) {
        if (index == log.snapshotIndex()) {
            return Model.position(log.snapshotEntry());
        }
        return log.containsLogEntry(index) ? Model.position(log.getLogEntry(index)) : null;
    }

    /** Tells whether every entry after the index is here. */
    public boolean continuesFrom(long index) {
        return index >= log.snapshotIndex() || index > ports.trimmedIndex();
    }

    public List<Entry> entriesAfter(long index) {
        List<Entry> entries = new ArrayList<>();
        for (long next = index + 1; next <= log.lastLogOrSnapshotIndex(); next++) {
            entries.add(entryAt(next));
        }
        return entries;
    }

    /** Returns the last position at which this log could agree with one that holds the given position. */
    public Position lastPossibleMatch(Position other) {
        for (long index = Math.min(other.index(), log.lastLogOrSnapshotIndex()); ; index--) {
            Position own = positionAt(index);
            if (own == null) {
                return new Position(other.term(), index);
            } else if (own.term() <= other.term()) {
                return own;
            }
        }
    }

    /** Moves the snapshot mark to this entry without dropping any. The library then skips the snapshot that was due here. */
    void forestallSnapshot(CheckpointHeader at) {
        log.setSnapshot(Model.snapshot(at), ports.trimmedIndex());
    }

    /** Drops what a durable checkpoint covers, but for a trail from which a follower that lags a little can go on. */
    public void trim(CheckpointHeader checkpoint, long trailBytes, int trailEntries) {
        long upTo = checkpoint.last().index();
        if (upTo <= log.snapshotIndex()) {
            return;
        }
        long lowest = Math.max(log.snapshotIndex(), upTo - trailEntries);
        for (long bytes = 0; upTo > lowest && bytes < trailBytes; upTo--) {
            bytes += entryAt(upTo).sizeBytes();
        }
        log.setSnapshot(Model.snapshot(checkpoint), upTo);
    }
}
