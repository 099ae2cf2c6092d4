package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.HashedQueue.NONE;
import static dev.hawser.server.store.safety.HashedQueue.UNKNOWN;

import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.shares.ObjectEditor;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.ShareView;
import dev.hawser.server.store.log.Growth;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a leader has decided on and its log has not yet applied. All are in the {@link PendingWrites}, which have their times.
 * Only when an attempt needs more than that of a plain write are those decoded, and put beside the others into a hash table for each batch.
 * Likewise a patch is merged, and a share's keys are sorted, only if a later attempt needs that.
 */
final class UnappliedWrites {
    private static final int SMALL_GROWTH_BYTES = 512;

    /** One write. It equals all others of its key, and is comparable because a writer could choose keys that all hash alike. */
    static final class Version implements Comparable<Version> {
        final int share;
        private final int hash;
        private long time;

        private final Change change;

        /** The unapplied write of the same key before it, as long as the object must be worked out from that. */
        private @Nullable Version earlier;

        /** Those of its batch. */
        private List<Version> successors = List.of();

        private boolean isWorkedOut;
        private byte @Nullable [] object;

        private Version(int share, Change change) {
            this.share = share;
            this.change = change;
            hash = RecentWrites.hashOf(share, change.key().hashCode());
        }

        Change change() {
            return change;
        }

        private void setObject(byte @Nullable [] workedOut) {
            object = workedOut;
            isWorkedOut = true;
            earlier = null;
        }

        @Override
        public int compareTo(Version other) {
            return share != other.share
                    ? Integer.compare(share, other.share)
                    : change().key().compareTo(other.change().key());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Version that && compareTo(that) == 0;
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** The writes of one batch. */
    private static final class Layer {
        /** The group's last time before the batch. */
        final long after;

        /** Its rows in the pending writes end before this one. */
        long endRow = Long.MAX_VALUE;

        /** Its index in the log, once it has been applied. */
        long index;

        final List<Version> writes = new ArrayList<>();
        final Map<Version, Version> latest = new HashMap<>();

        /** The writes of later batches that follow one of these. */
        final List<Version> successors = new ArrayList<>();

        /** For each share, how much its objects may have grown, if that is more than a little. */
        final IntMap<Long> grownBytes = new IntMap<>();

        private final IntMap<List<Version>> byShare = new IntMap<>();
        private int sortedByShare;

        Layer(long after) {
            this.after = after;
        }

        long grownBytesIn(int share) {
            return Objects.requireNonNullElse(grownBytes.get(share), 0L);
        }

        List<Version> writesTo(int share) {
            while (sortedByShare < writes.size()) {
                Version write = writes.get(sortedByShare++);
                byShare.computeIfAbsent(write.share, unused -> new ArrayList<>())
                        .add(write);
            }
            return Objects.requireNonNullElse(byShare.get(share), List.of());
        }
    }

    private final GroupState applied;
    private final RecentWrites recent;
    private final List<Layer> layers = new ArrayList<>();
    final PendingWrites pending = new PendingWrites();

    /** The batches that have been applied, but that the shares may still lack. */
    private final Deque<Layer> lagging = new ArrayDeque<>();

    /** Those batches of both kinds that have grown some object by more than a little. */
    private final List<Layer> withLargeWrites = new ArrayList<>();

    private Layer newest = new Layer(0);
    private long firstUnappliedRow = pending.rows.end();
    private long firstUndecodedRow = firstUnappliedRow;

    /** The written keys with their times, for each share in which a range has been validated. */
    private IntMap<TreeEditor<Boolean>> sortedKeys = new IntMap<>();

    /** All objects of each share that has been needed in order. */
    private IntMap<ObjectEditor> sortedObjects = new IntMap<>();

    UnappliedWrites(GroupState applied, RecentWrites recent) {
        this.applied = applied;
        this.recent = recent;
    }

    /** Takes the group's last time before the batch. */
    void beginBatch(long last) {
        forgetWhatSharesHave();
        newest = new Layer(last);
        layers.add(newest);
    }

    /** Returns those of the batch's writes that have been decoded. */
    List<Version> endBatch() {
        newest.endRow = pending.rows.end();
        recent.fitRate(newest.after);
        return newest.writes;
    }

    /** Forgets the oldest batch, which the applied shares now have. */
    void onApplied() {
        Layer oldest = layers.remove(0);
        oldest.successors.forEach(successor -> successor.earlier = null);
        oldest.index = applied.index;
        lagging.add(oldest);
        firstUnappliedRow = oldest.endRow;
        firstUndecodedRow = Math.max(firstUndecodedRow, firstUnappliedRow);
        forgetWhatSharesHave();
        newest = layers.isEmpty() ? new Layer(0) : newest;
        // On a share that is never idle they would grow without end, and the objects would become a second copy of it.
        sortedKeys = sortedKeys.isEmpty() ? sortedKeys : new IntMap<>();
        sortedObjects = sortedObjects.isEmpty() ? sortedObjects : new IntMap<>();
    }

    private void forgetWhatSharesHave() {
        while (!lagging.isEmpty() && lagging.element().index <= applied.objects.index()) {
            Layer oldest = lagging.remove();
            pending.rows.dropBelow(oldest.endRow);
            withLargeWrites.remove(oldest);
        }
    }

    /** Returns the applied share with these writes laid over it. */
    ShareView over(int share) {
        return new DecidedShare(share);
    }

    /** Takes all writes of a plain part, none of whose deletes is of an absent key. */
    void add(PlainAttempts attempts, int attempt, int part, long time) {
        int share = attempts.share(part);
        byte[] array = attempts.array(attempt);
        for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
            int start = attempts.writeStart(write);
            int keyEnd = attempts.keyEnd(write);
            int bytes = attempts.writeEnd(write) - keyEnd;
            boolean isPartial = array[start] != ChangeCursor.PUT && array[start] != ChangeCursor.DELETE;
            note(
                    pending.add(
                            share,
                            attempts.hash(write),
                            array,
                            start,
                            attempts.keyStart(write),
                            keyEnd,
                            time,
                            bytes,
                            isPartial),
                    time);
        }
    }

    private void add(int share, Change change, long time) {
        Key key = change.key();
        index(new Version(share, change), latestOf(share, key), time, newest);
        int bytes = Growth.bytesOf(change);
        note(
                pending.add(
                        share,
                        key.hashCode(),
                        key.bytes(),
                        PendingWrites.KEY_ONLY,
                        0,
                        key.length(),
                        time,
                        bytes,
                        isPartial(change)),
                time);
    }

    private void note(long row, long time) {
        // A prepared attempt may commit at an earlier time than its batch's, and must still be found in that batch.
        recent.add(pending.rows.hash(row), Math.max(time, newest.after + 1));
        long growth = pending.growth(row);
        if (growth > SMALL_GROWTH_BYTES && growth > newest.grownBytesIn(pending.share(row))) {
            if (newest.grownBytes.isEmpty()) {
                withLargeWrites.add(newest);
            }
            newest.grownBytes.put(pending.share(row), growth);
        }
    }

    /** Returns true only if the lagging share has the key of an item just as the decided state does. */
    boolean isSettled(PlainAttempts attempts, int attempt, int share, int item) {
        return NONE
                == pending.find(
                        share,
                        attempts.hash(item),
                        attempts.array(attempt),
                        attempts.keyStart(item),
                        attempts.keyEnd(item),
                        pending.rows.end());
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
        Version version = row == UNKNOWN ? latestOf(share, key) : null;
        return Math.max(version == null ? 0 : version.time, lastWriteOf(share, key, row));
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

    private void decodeAll() {
        for (int layer = 0; firstUndecodedRow < pending.rows.end(); firstUndecodedRow++) {
            long row = firstUndecodedRow;
            while (layers.get(layer).endRow <= row) {
                layer++;
            }
            if (pending.hasChange(row)) {
                var version = new Version(pending.share(row), pending.change(row));
                index(version, latestLike(version), pending.time(row), layers.get(layer));
            }
        }
    }

    /** Returns the key's last unapplied write. */
    private @Nullable Version latestOf(int share, Key key) {
        long row = pending.find(share, key, pending.rows.end());
        if (row == UNKNOWN || (row >= firstUndecodedRow && pending.hasChange(row))) {
            decodeAll();
        } else if (row < firstUnappliedRow) {
            return null;
        }
        return latestLike(new Version(share, new Change.Delete(key)));
    }

    private void index(Version version, @Nullable Version earlier, long time, Layer layer) {
        version.time = earlier == null ? time : Math.max(time, earlier.time);
        version.successors = layer.successors;
        if (earlier != null && isPartial(version.change())) {
            version.earlier = earlier;
            earlier.successors.add(version);
        }
        layer.writes.add(version);
        layer.latest.put(version, version);
        TreeEditor<Boolean> keys = sortedKeys.get(version.share);
        if (keys != null) {
            keys.put(version.change().key(), version.time, true);
        }
        ObjectEditor objects = sortedObjects.get(version.share);
        if (objects != null) {
            objects.apply(version.change());
        }
    }

    /** Returns the last decoded write of the same key. */
    private @Nullable Version latestLike(Version sought) {
        long writtenThrough = recent.timeOf(sought.hash);
        for (int i = layers.size() - 1; i >= 0; i--) {
            Layer layer = layers.get(i);
            Version version = writtenThrough > layer.after ? layer.latest.get(sought) : null;
            if (version != null) {
                return version;
            }
        }
        return null;
    }

    private static boolean isPartial(Change change) {
        return change instanceof Change.Patch || change instanceof Change.Add;
    }

    private final class DecidedShare implements ShareView {
        private final int id;

        DecidedShare(int id) {
            this.id = id;
        }

        @Override
        public byte @Nullable [] objectAt(Key key) {
            Version version = latestOf(id, key);
            return version == null ? appliedAt(id, key).objectAt(key) : workOut(version);
        }

        private byte @Nullable [] workOut(Version last) {
            if (!last.isWorkedOut) {
                Deque<Version> unmerged = new ArrayDeque<>();
                Version version = last;
                for (; version != null && !version.isWorkedOut; version = version.earlier) {
                    unmerged.push(version);
                }
                byte[] object = version != null
                        ? version.object
                        : isPartial(unmerged.element().change())
                                ? appliedAt(id, last.change.key()).objectAt(last.change.key())
                                : null;
                for (Version next : unmerged) {
                    object = next.change().applyTo(object);
                }
                last.setObject(object);
                if (version != null) {
                    // Only a key's last write is looked at. A copy for each patch of a large object would fill the
                    // heap.
                    version.setObject(null);
                }
            }
            return last.object;
        }

        @Override
        public int sizeOf(Key key) {
            Version version = latestOf(id, key);
            if (version == null) {
                return appliedAt(id, key).sizeOf(key);
            }
            byte[] object = workOut(version);
            return object == null ? -1 : object.length;
        }

        @Override
        public ObjectTable objects() {
            return sortedObjects().table();
        }

        private ObjectEditor sortedObjects() {
            decodeAll();
            return sortedObjects.computeIfAbsent(id, unused -> {
                ObjectEditor objects = applied.share(id).copyOfObjects();
                layers.forEach(layer -> layer.writesTo(id).forEach(write -> objects.apply(write.change())));
                return objects;
            });
        }

        @Override
        public ObjectEditor copyOfObjects() {
            return sortedObjects().fork();
        }

        @Override
        public @Nullable Key writtenAfter(Span span, long time) {
            if (span instanceof KeyRange range) {
                Key written = sortedKeys().firstAfter(range, time);
                return written != null ? written : applied.share(id).writtenAfter(range, time);
            }
            return lastWriteOf(span.from()) > time ? span.from() : null;
        }

        private TreeEditor<Boolean> sortedKeys() {
            decodeAll();
            return sortedKeys.computeIfAbsent(id, unused -> {
                var keys = new TreeEditor<Boolean>();
                layers.forEach(layer -> layer.writesTo(id)
                        .forEach(write -> keys.put(write.change().key(), write.time, true)));
                return keys;
            });
        }

        @Override
        public long lastWriteOf(Key key) {
            return UnappliedWrites.this.lastWriteOf(id, key);
        }

        @Override
        public long largestBytes() {
            return largestBytesIn(id);
        }

        @Override
        public boolean apply(Change change, long time) {
            if (change instanceof Change.Delete) {
                Version earlier = latestOf(id, change.key());
                if (earlier == null
                        ? appliedAt(id, change.key()).sizeOf(change.key()) < 0
                        : earlier.change() instanceof Change.Delete) {
                    return false;
                }
            }
            add(id, change, time);
            return true;
        }
    }
}
