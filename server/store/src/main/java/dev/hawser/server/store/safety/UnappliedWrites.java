package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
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
 * The writes that a leader has decided on and its log has not yet applied. Each batch has a hash table of its own, which is dropped whole.
 * The {@link RecentWrites} spare nearly all look-ups in those. A patch is merged, and a share's keys are sorted, only if a later attempt
 * needs that.
 */
final class UnappliedWrites {
    private static final int SMALL_GROWTH_BYTES = 512;
    private static final int MAX_EXPECTED_WRITES = 4096;

    /** One write. It equals all others of its key, and is comparable because a writer could choose keys that all hash alike. */
    static final class Version implements Comparable<Version> {
        final int share;
        private final int hash;
        private long time;

        // The change, or else the plain parts and the item from which it is decoded when it is first needed.
        private @Nullable Change change;
        private @Nullable PlainParts parts;
        private int item;

        /** How much it and the unapplied writes before it may have grown the object. */
        private long grownBytes;

        /** The unapplied write of the same key before it, as long as the object must be worked out from that. */
        private @Nullable Version earlier;

        /** Those of its batch. */
        private List<Version> successors = List.of();

        private boolean isWorkedOut;
        private byte @Nullable [] object;

        private Version(int share, int keyHash, @Nullable Change change) {
            this.share = share;
            this.change = change;
            hash = RecentWrites.hashOf(share, keyHash);
        }

        Change change() {
            if (change == null) {
                change = Objects.requireNonNull(parts).change(item);
            }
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

        final List<Version> writes;
        final Map<Version, Version> latest;

        /** The writes of later batches that follow one of these. */
        final List<Version> successors = new ArrayList<>();

        /** For each share, how much its objects may have grown, if that is more than a little. */
        final IntMap<Long> grownBytes = new IntMap<>();

        private final IntMap<List<Version>> byShare = new IntMap<>();
        private int sortedByShare;

        Layer(long after, int expectedWrites) {
            this.after = after;
            writes = new ArrayList<>(expectedWrites);
            latest = new HashMap<>(2 * expectedWrites);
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
    private Layer newest = new Layer(0, 0);
    private int expectedWrites;
    private int layersWithLargeWrites;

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
        newest = new Layer(last, expectedWrites);
        layers.add(newest);
    }

    /** Returns the batch's writes. */
    List<Version> endBatch() {
        expectedWrites = Math.min(MAX_EXPECTED_WRITES, newest.writes.size());
        recent.fitRate(newest.after);
        return newest.writes;
    }

    /** Forgets the oldest batch, which the applied shares now have. */
    void onApplied() {
        Layer oldest = layers.remove(0);
        oldest.successors.forEach(successor -> successor.earlier = null);
        layersWithLargeWrites -= oldest.grownBytes.isEmpty() ? 0 : 1;
        newest = layers.isEmpty() ? new Layer(0, 0) : newest;
        // On a share that is never idle they would grow without end, and the objects would become a second copy of it.
        sortedKeys = sortedKeys.isEmpty() ? sortedKeys : new IntMap<>();
        sortedObjects = sortedObjects.isEmpty() ? sortedObjects : new IntMap<>();
    }

    /** Returns the applied share with these writes laid over it. */
    ShareView over(int share) {
        return new DecidedShare(share, applied.share(share));
    }

    /** Takes all writes of a plain part, none of whose deletes is of an absent key. */
    void add(PlainParts parts, int part, long time) {
        for (int write = parts.firstWrite(part); write < parts.itemsThrough(part); write++) {
            var version = new Version(parts.share(part), parts.hash(write), null);
            version.parts = parts;
            version.item = write;
            add(version, time, parts.bytesOf(part, write));
        }
    }

    private void add(Version version, long time, int grownBytes) {
        Version earlier = latestLike(version);
        // Adds that commute can be made out of time order. The key then keeps the later time.
        version.time = earlier == null ? time : Math.max(time, earlier.time);
        version.grownBytes = grownBytes;
        version.successors = newest.successors;
        if (earlier != null && isPartial(version.change())) {
            version.earlier = earlier;
            version.grownBytes += earlier.grownBytes;
            earlier.successors.add(version);
        }
        newest.writes.add(version);
        newest.latest.put(version, version);
        // A prepared attempt may commit at an earlier time than its batch's, and must be found in that batch all the
        // same.
        recent.add(version.hash, Math.max(version.time, newest.after + 1));
        if (version.grownBytes > SMALL_GROWTH_BYTES && version.grownBytes > newest.grownBytesIn(version.share)) {
            layersWithLargeWrites += newest.grownBytes.isEmpty() ? 1 : 0;
            newest.grownBytes.put(version.share, version.grownBytes);
        }
        TreeEditor<Boolean> keys = sortedKeys.get(version.share);
        if (keys != null) {
            keys.put(version.change().key(), version.time, true);
        }
        ObjectEditor objects = sortedObjects.get(version.share);
        if (objects != null) {
            objects.apply(version.change());
        }
    }

    /** Returns the last unapplied write of the same key. */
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
        private final ShareObjects base;

        DecidedShare(int id, ShareObjects base) {
            this.id = id;
            this.base = base;
        }

        private @Nullable Version latestOf(Key key) {
            return latestLike(new Version(id, key.hashCode(), new Change.Delete(key)));
        }

        @Override
        public byte @Nullable [] objectAt(Key key) {
            Version version = latestOf(key);
            return version == null ? base.objectAt(key) : workOut(version);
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
                                ? base.objectAt(last.change().key())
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
            Version version = latestOf(key);
            if (version == null) {
                return base.sizeOf(key);
            }
            byte[] object = workOut(version);
            return object == null ? -1 : object.length;
        }

        @Override
        public ObjectTable objects() {
            return sortedObjects().table();
        }

        private ObjectEditor sortedObjects() {
            return sortedObjects.computeIfAbsent(id, unused -> {
                ObjectEditor objects = base.copyOfObjects();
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
            Key written = decidedAfter(span, time);
            return written != null ? written : base.writtenAfter(span, time);
        }

        private @Nullable Key decidedAfter(Span span, long time) {
            if (span instanceof KeyRange range) {
                return sortedKeys().firstAfter(range, time);
            }
            Version version = latestOf(span.from());
            return version != null && version.time > time ? span.from() : null;
        }

        private TreeEditor<Boolean> sortedKeys() {
            return sortedKeys.computeIfAbsent(id, unused -> {
                var keys = new TreeEditor<Boolean>();
                layers.forEach(layer -> layer.writesTo(id)
                        .forEach(write -> keys.put(write.change().key(), write.time, true)));
                return keys;
            });
        }

        @Override
        public long lastWriteOf(Key key) {
            Version version = latestOf(key);
            return Math.max(version == null ? 0 : version.time, base.lastWriteOf(key));
        }

        @Override
        public long horizon() {
            return base.horizon();
        }

        @Override
        public long largestBytes() {
            long grownBytes = SMALL_GROWTH_BYTES;
            for (int i = 0; layersWithLargeWrites > 0 && i < layers.size(); i++) {
                grownBytes = Math.max(grownBytes, layers.get(i).grownBytesIn(id));
            }
            return base.largestBytes() + grownBytes;
        }

        @Override
        public boolean apply(Change change, long time) {
            if (change instanceof Change.Delete) {
                Version earlier = latestOf(change.key());
                if (earlier == null ? base.sizeOf(change.key()) < 0 : earlier.change() instanceof Change.Delete) {
                    return false;
                }
            }
            add(new Version(id, change.key().hashCode(), change), time, Growth.bytesOf(change));
            return true;
        }
    }
}
