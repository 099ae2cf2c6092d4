package dev.hawser.server.store.safety;

import static dev.hawser.server.store.tables.HashedQueue.NONE;
import static dev.hawser.server.store.tables.HashedQueue.UNKNOWN;

import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.shares.ObjectEditor;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.ShareView;
import dev.hawser.server.store.tables.PendingWrites;
import dev.hawser.server.store.tables.RecentWrites;
import dev.hawser.server.store.tables.SizeBounds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lays the {@link PendingWrites} over the {@link LaggingShares}. A plain write is decoded, a patch is merged, and a share's keys are sorted, only if
 * a later attempt needs that. The sorted ones also answer for keys that a writer has chosen to hash alike.
 */
final class UnappliedWrites {
    private static final int SMALL_GROWTH_BYTES = 512;

    /** A few bytes of log can lead to a large object, so the limit on the lag does not bound those. */
    private static final int MAX_LAGGING_OBJECT_BYTES = 16 << 10;

    /** One batch. */
    private static final class Layer {
        /** The group's last time before the batch. */
        final long after;

        /** For each share, how much its objects may have grown, if that is more than a little. */
        final IntMap<Long> grownBytes = new IntMap<>();

        /** Its writes end before this row. */
        long endRow;

        /** Its index in the log, once it has been applied. */
        long index;

        Layer(long after) {
            this.after = after;
        }

        long grownBytesIn(int share) {
            return Objects.requireNonNullElse(grownBytes.get(share), 0L);
        }
    }

    /** The unapplied writes to one share. */
    private final class Sorted {
        final List<Long> rows = new ArrayList<>();
        long latestTime;
        private final TreeEditor<Boolean> keys = new TreeEditor<>();
        private @Nullable ObjectEditor objects;
        private int rowsInKeys;
        private int rowsInObjects;

        /** Returns the written keys, with their times. */
        TreeEditor<Boolean> keys() {
            while (rowsInKeys < rows.size()) {
                long row = rows.get(rowsInKeys++);
                keys.put(pending.change(row).key(), pending.time(row), true);
            }
            return keys;
        }

        /** Returns all objects of the share. */
        ObjectEditor objects(int share) {
            objects = objects != null ? objects : applied.share(share).copyOfObjects();
            while (rowsInObjects < rows.size()) {
                objects.apply(pending.change(rows.get(rowsInObjects++)));
            }
            return objects;
        }
    }

    final PendingWrites pending;
    final SizeBounds sizeBounds = new SizeBounds(this::largestBytesIn);
    private final GroupState applied;
    private final RecentWrites recent;
    private final BiConsumer<Integer, Key> onChange;
    private final Deque<Layer> unapplied = new ArrayDeque<>();

    /** The batches that have been applied, but that the shares may still lack. */
    private final Deque<Layer> lagging = new ArrayDeque<>();

    /** Those batches of both kinds that have grown some object by more than a little. */
    private final List<Layer> withLargeWrites = new ArrayList<>();

    private final NavigableSet<Long> rowsWithLargeObjects = new TreeSet<>();
    private Layer newest = new Layer(0);
    private IntMap<Sorted> sorted = new IntMap<>();
    private long firstUnappliedRow;
    private long firstUnsortedRow;

    /** It tells the listener the share and the key of each write that is not plain. */
    UnappliedWrites(GroupState applied, RecentWrites recent, BiConsumer<Integer, Key> onChange) {
        this.onChange = onChange;
        this.applied = applied;
        this.recent = recent;
        pending = new PendingWrites(recent);
        firstUnappliedRow = pending.rows.end();
        firstUnsortedRow = firstUnappliedRow;
    }

    /** Takes the group's last time before the batch. */
    void beginBatch(long last) {
        forgetWhatSharesHave();
        newest = new Layer(last);
        unapplied.add(newest);
    }

    void endBatch() {
        newest.endRow = pending.rows.end();
        recent.fitRate(newest.after);
    }

    /** Notes that the oldest batch has been applied. */
    void onApplied() {
        Layer oldest = unapplied.remove();
        oldest.index = applied.index;
        lagging.add(oldest);
        firstUnappliedRow = oldest.endRow;
        while (!rowsWithLargeObjects.isEmpty() && rowsWithLargeObjects.first() < firstUnappliedRow) {
            pending.release(Objects.requireNonNull(rowsWithLargeObjects.pollFirst()));
        }
        forgetWhatSharesHave();
        // On a share that is never idle they would grow without end, and the objects would become a second copy of it.
        sorted = sorted.isEmpty() ? sorted : new IntMap<>();
        firstUnsortedRow = firstUnappliedRow;
    }

    private void forgetWhatSharesHave() {
        while (!lagging.isEmpty() && lagging.element().index <= applied.objects.index()) {
            Layer oldest = lagging.remove();
            Layer next = lagging.isEmpty() ? unapplied.peek() : lagging.peek();
            pending.dropBelow(oldest.endRow, (next == null ? oldest : next).after);
            withLargeWrites.remove(oldest);
        }
    }

    /** Returns the applied share with these writes laid over it. */
    ShareView over(int share) {
        return new DecidedShare(share);
    }

    /** Takes all writes of a plain part, none of whose deletes is of an absent key. */
    void add(PlainAttempts attempts, int attempt, int part, long time) {
        for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
            long row = pending.add(attempts.share(part), attempts, attempt, write, time);
            note(row, time, attempts.isPartial(attempt, write));
        }
    }

    private void note(long row, long time, boolean isPartial) {
        // A prepared attempt may commit at an earlier time than its batch's, and must still count as unapplied.
        recent.add(pending.rows.hash(row), Math.max(time, newest.after + 1));
        long growth = pending.growth(row);
        sizeBounds.onWrite(pending.share(row), growth, isPartial);
        if (growth > SMALL_GROWTH_BYTES && growth > newest.grownBytesIn(pending.share(row))) {
            if (newest.grownBytes.isEmpty()) {
                withLargeWrites.add(newest);
            }
            newest.grownBytes.put(pending.share(row), growth);
        }
    }

    /** See {@link ShareView#largestBytes}. */
    long largestBytesIn(int share) {
        long grownBytes = SMALL_GROWTH_BYTES;
        for (int i = 0; i < withLargeWrites.size(); i++) {
            grownBytes = Math.max(grownBytes, withLargeWrites.get(i).grownBytesIn(share));
        }
        return applied.objects.lagging(share).largestBytes() + grownBytes;
    }

    long lastWriteOf(int share, Key key) {
        long row = pending.find(share, key, pending.rows.end());
        return Math.max(row == UNKNOWN ? sorted(share).keys().timeOf(key) : 0, lastWriteOf(share, key, row));
    }

    /** Tells whether the key has been written after the time, by any decided batch or only by an applied one. */
    boolean isWrittenAfter(int share, Key key, long time, boolean mustBeApplied) {
        long row = pending.find(share, key, mustBeApplied ? firstUnappliedRow : pending.rows.end());
        return (row >= 0 && pending.time(row) > time)
                || (mustBeApplied ? lastWriteOf(share, key, row) : lastWriteOf(share, key)) > time;
    }

    /** Returns about the time of the key's last decided write, or a later one that has been applied. It looks into no share. */
    long completeBy(int share, Key key) {
        long row = pending.find(share, key, pending.rows.end());
        return row >= 0
                ? pending.time(row)
                : Math.min(applied.last, recent.timeOf(RecentWrites.hashOf(share, key.hashCode())));
    }

    /** Returns the time of the share's latest write that is not yet applied, or 0. */
    long lastUnappliedWriteIn(int share) {
        return sorted(share).latestTime;
    }

    long lastAppliedWriteOf(int share, Key key) {
        return lastWriteOf(share, key, pending.find(share, key, firstUnappliedRow));
    }

    private long lastWriteOf(int share, Key key, long row) {
        ShareObjects objects = row == UNKNOWN ? applied.share(share) : applied.objects.lagging(share);
        return Math.max(row < 0 ? 0 : pending.time(row), objects.lastWriteOf(key));
    }

    /** Returns a share that has the key as the applied state does, and may lag in all others. */
    ShareObjects appliedAt(int share, Key key) {
        return pending.find(share, key, firstUnappliedRow) == NONE
                ? applied.objects.lagging(share)
                : applied.share(share);
    }

    private Sorted sorted(int share) {
        for (; firstUnsortedRow < pending.rows.end(); firstUnsortedRow++) {
            Sorted ofShare = sorted.computeIfAbsent(pending.share(firstUnsortedRow), unused -> new Sorted());
            ofShare.rows.add(firstUnsortedRow);
            ofShare.latestTime = Math.max(ofShare.latestTime, pending.time(firstUnsortedRow));
        }
        return sorted.computeIfAbsent(share, unused -> new Sorted());
    }

    /** Returns the object after a row's write. The row then has that as a put, so no patch is merged twice. */
    private byte @Nullable [] workOut(int share, Key key, long last) {
        if (last < firstUnappliedRow) {
            return pending.change(last) instanceof Change.Put put
                    ? put.object()
                    : appliedAt(share, key).objectAt(key);
        }
        Deque<Change> changes = new ArrayDeque<>();
        long first = last;
        int appliedCount = 0;
        boolean needsObject = true;
        for (long row = last; needsObject && row != NONE; row = pending.before(row)) {
            first = row;
            changes.push(pending.change(row));
            appliedCount += row < firstUnappliedRow ? 1 : 0;
            needsObject = PendingWrites.isPartial(changes.element());
        }
        for (; needsObject && appliedCount > 0; appliedCount--) {
            changes.pop();
        }
        byte[] object = needsObject ? appliedAt(share, key).objectAt(key) : null;
        for (Change change : changes) {
            object = change.applyTo(object);
        }
        if (object == null) {
            return null;
        }
        pending.release(first);
        pending.settle(
                last,
                new Change.Put(key, object),
                object.length - applied.objects.lagging(share).largestBytes());
        if (object.length > MAX_LAGGING_OBJECT_BYTES) {
            rowsWithLargeObjects.add(last);
        }
        return object;
    }

    private final class DecidedShare implements ShareView {
        private final int id;

        DecidedShare(int id) {
            this.id = id;
        }

        private long rowOf(Key key) {
            return pending.find(id, key, pending.rows.end());
        }

        @Override
        public byte @Nullable [] objectAt(Key key) {
            long row = rowOf(key);
            if (row == NONE) {
                return applied.objects.lagging(id).objectAt(key);
            }
            return row == UNKNOWN ? sorted(id).objects(id).get(key) : workOut(id, key, row);
        }

        @Override
        public int sizeOf(Key key) {
            if (rowOf(key) == NONE) {
                return applied.objects.lagging(id).sizeOf(key);
            }
            byte[] object = objectAt(key);
            return object == null ? -1 : object.length;
        }

        @Override
        public ObjectTable objects() {
            return sorted(id).objects(id).table();
        }

        @Override
        public ObjectEditor copyOfObjects() {
            return sorted(id).objects(id).fork();
        }

        @Override
        public @Nullable Key writtenAfter(Span span, long time) {
            if (span instanceof KeyRange range) {
                Key written = sorted(id).keys().firstAfter(range, time);
                return written != null ? written : applied.share(id).writtenAfter(range, time);
            }
            return lastWriteOf(span.from()) > time ? span.from() : null;
        }

        long lastWriteOf(Key key) {
            return UnappliedWrites.this.lastWriteOf(id, key);
        }

        @Override
        public long largestBytes() {
            return largestBytesIn(id);
        }

        @Override
        public boolean apply(Change change, long time) {
            if (change instanceof Change.Delete) {
                long row = rowOf(change.key());
                if (row < 0 ? sizeOf(change.key()) < 0 : !pending.leavesObject(row)) {
                    return false;
                }
            }
            note(pending.add(id, change, time), time, PendingWrites.isPartial(change));
            onChange.accept(id, change.key());
            return true;
        }
    }
}
