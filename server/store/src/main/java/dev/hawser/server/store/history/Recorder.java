package dev.hawser.server.store.history;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Workpiece;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.server.peers.Author;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.shares.ShareView;
import dev.hawser.server.store.log.CommitCursor;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Notes down what a replica applies, and hands on each batch as blocks. It only copies bytes that the applier has just touched, which costs
 * less than another thread's fetching them would.
 */
public final class Recorder implements ChangeQueue.Observer {
    /** These two are a part of the format, since replicas must cut and number a batch's blocks alike. */
    private static final int BLOCK_BYTES = 64 << 10;

    private static final int PART_BITS = 20;

    /** So much of deleted shares' notes does not count towards a block, which a replica that records no notes thus cuts alike. */
    private static final int MAX_UNCOUNTED_BYTES = 256 << 10;

    private static final KeyRange KEY_NOTES =
            CollectionKey.of(CollectionKey.KEY_NOTES, CollectionKind.STRING_MAP).range();
    private static final TxId NO_ID = new TxId(0, 0, 0);
    private static final Slice NO_AUTHOR = encode(Author.UNKNOWN);

    /** Takes each block as soon as it is cut, since one batch can have more of them than the heap could hold. */
    interface Sink {
        /** Returns true only if it has no use for the blocks between two sequence numbers. Any thread may ask. */
        default boolean has(long after, long through) {
            return false;
        }

        void add(Block block);

        void endBatch();
    }

    private record Commit(long time, TxId id, Slice author) {}

    private final @Nullable Sink destination;
    private final int group;
    private final ByteWriter out = new ByteWriter();

    /** The commits whose changes are still in the applier's queue. Their times rise. */
    private final ArrayDeque<Commit> expected = new ArrayDeque<>();

    private @Nullable Sink sink;
    private NavigableMap<Integer, String> names = new TreeMap<>();
    private HistoryPosition lowest = HistoryPosition.END;
    private HistoryPosition highest = HistoryPosition.START;
    private int blocksInBatch;
    private int uncountedBytes;
    private long settledBefore;
    private long index;
    private long sequence;
    private long startTime;
    private long timeOfDayMicros;

    private HistoryPosition position = HistoryPosition.START;
    private Slice author = NO_AUTHOR;
    private long stampMicros;

    /** Where the open record starts, or -1. A commit gets a record only with its first change. */
    private int recordStart = -1;

    /** Makes a recorder that notes nothing. */
    public Recorder() {
        this(0, null);
    }

    Recorder(int group, @Nullable Sink destination) {
        this.group = group;
        this.destination = destination;
    }

    /** It notes nothing until this has been called, which must be before any commit of a batch. */
    public void beginHistory() {
        sink = destination;
    }

    /** Tells whether an earlier run has recorded a batch, which need then not be shown to it. Any thread may ask. */
    public boolean hasRecorded(long previousIndex, long batchIndex) {
        return destination != null && destination.has(lastSequenceOf(previousIndex), lastSequenceOf(batchIndex));
    }

    /** Takes the index of the batch before, and the group's last time after that one. */
    public void beginBatch(long previousIndex, long lastBefore, long batchIndex, long batchTimeOfDayMicros) {
        sequence = lastSequenceOf(previousIndex);
        invariant(lastBefore >= startTime, "a batch starts at %s, after blocks that reach %s", lastBefore, startTime);
        startTime = lastBefore;
        index = batchIndex;
        blocksInBatch = 0;
        timeOfDayMicros = batchTimeOfDayMicros;
    }

    /** Takes the commit's true time, even if it was parked, and a time of day that counts if it is before the batch's. Its changes follow. */
    public void beginCommit(long time, TxId id, Author by, long votedAtMicros) {
        beginCommit(time, id, encode(by));
        stampMicros = Math.min(stampMicros, votedAtMicros);
    }

    private static Slice encode(Author author) {
        var encoded = new ByteWriter();
        author.write(encoded);
        return encoded.toSlice();
    }

    private void beginCommit(long time, TxId id, Slice by) {
        endRecord();
        position = new HistoryPosition(time, id, (long) group << PART_BITS);
        author = by;
        stampMicros = timeOfDayMicros;
    }

    /** Takes a commit whose changes will come by way of {@link #beforeChange}. */
    public void expectCommit(CommitCursor commit, byte[] batch) {
        if (sink != null) {
            var id = new TxId(commit.owner(), commit.origin(), commit.birth());
            expected.add(new Commit(commit.time(), id, commit.authorIn(batch)));
        }
    }

    @Override
    public void beforeChange(int share, long time, ChangeCursor change, Workpiece before) {
        while (!expected.isEmpty() && expected.element().time() <= time) {
            Commit next = expected.remove();
            beginCommit(next.time(), next.id(), next.author());
        }
        if (sink != null && !change.hasReservedKey() && (before.isPresent() || !change.isDelete())) {
            beginRecord();
            HistoryRecord.addChange(out, share, change, before);
        }
    }

    /** Takes a change of the commit that has been begun, before it is made to the share. */
    public void beforeChange(int share, Change change, ShareView objects) {
        if (sink != null && !change.key().isReserved()) {
            byte[] before = objects.objectAt(change.key());
            if (before != null || !(change instanceof Change.Delete)) {
                beginRecord();
                HistoryRecord.addChange(out, share, change, before);
            }
        }
    }

    /** The share's notes on keys go into the record, since a reader of its earlier commits can fetch them no longer. */
    public void onShareDeleted(int share, ObjectTable objects, long time) {
        if (sink != null) {
            beginCommit(time, NO_ID, NO_AUTHOR);
            beginRecord();
            for (ObjectTable.Walk note = objects.scan(KEY_NOTES); note.next(); ) {
                int start = out.size();
                HistoryRecord.addChange(out, share, new Change.Delete(note.key()), note.value());
                uncountedBytes += out.size() - start;
                if (uncountedBytes > MAX_UNCOUNTED_BYTES) {
                    uncountedBytes = MAX_UNCOUNTED_BYTES;
                    beginRecord();
                }
            }
            HistoryRecord.addChange(out, share, new Change.Delete(Key.EMPTY), null);
        }
    }

    public void noteName(int share, String name) {
        if (sink != null) {
            names.put(share, name);
        }
    }

    public void endBatch(long settled, int expectedGroups) {
        if (sink != null) {
            endRecord();
            cut(lastSequenceOf(index), settled, expectedGroups);
            sink.endBatch();
            expected.clear();
            // It would keep the batch in memory.
            author = NO_AUTHOR;
        }
    }

    /** Does nothing if a record is open that has room. */
    private void beginRecord() {
        if (recordStart >= 0 && out.size() - recordStart >= BLOCK_BYTES) {
            endRecord();
            position = new HistoryPosition(position.time(), position.id(), position.part() + 1);
        }
        if (recordStart < 0) {
            if (out.size() - uncountedBytes >= BLOCK_BYTES) {
                cut((index << PART_BITS) + blocksInBatch++, 0, 0);
            }
            recordStart = out.size();
            lowest = lowest.min(position);
            highest = highest.max(position);
            HistoryRecord.begin(out, position, stampMicros, author);
        }
    }

    private void endRecord() {
        if (recordStart >= 0) {
            HistoryRecord.finish(out, recordStart);
            recordStart = -1;
        }
    }

    private void cut(long through, long settled, int expectedGroups) {
        // A reader that has passed a settled time never looks back.
        invariant(
                lowest.time() > settledBefore,
                "a commit at %s is recorded after %s was settled",
                lowest.time(),
                settledBefore);
        settledBefore = Math.max(settledBefore, settled);
        var summary = new Summary(
                sequence, through, startTime, settled, expectedGroups, timeOfDayMicros, lowest, highest, names);
        Objects.requireNonNull(sink).add(new Block(summary, Slice.of(out.takeArray())));
        uncountedBytes = 0;
        sequence = through;
        startTime = summary.endTime();
        lowest = HistoryPosition.END;
        highest = HistoryPosition.START;
        names = new TreeMap<>();
    }

    static long lastSequenceOf(long index) {
        return ((index + 1) << PART_BITS) - 1;
    }
}
