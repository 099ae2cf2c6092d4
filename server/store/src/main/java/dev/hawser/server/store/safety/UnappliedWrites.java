package dev.hawser.server.store.safety;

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
import java.util.function.Consumer;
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
        final Change change;
        long time;

        /** How much it and the unapplied writes before it may have grown the object. */
        private long grownBytes;

        /** The unapplied write of the same key before it, as long as the object must be worked out from that. */
        private @Nullable Version earlier;

        /** Those of its batch. */
        private List<Version> successors = List.of();

        private boolean isWorkedOut;
        private byte @Nullable [] object;

        private Version(int share, Change change) {
            this.share = share;
            this.change = change;
        }

        private void setObject(byte @Nullable [] workedOut) {
            object = workedOut;
            isWorkedOut = true;
            earlier = null;
        }

        @Override
        public int compareTo(Version other) {
            return share != other.share ? Integer.compare(share, other.share) : change.key().compareTo(other.change.key());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Version that && compareTo(that) == 0;
        }

        @Override
        public int hashCode() {
            return RecentWrites.hashOf(share, change.key());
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

        List<Version> writesTo(int share) {
            while (sortedByShare < writes.size()) {
                Version write = writes.get(sortedByShare++);
                byShare.computeIfAbsent(write.share, unused -> new ArrayList<>()).add(write);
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
        recent.growFor(newest.writes.size());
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

    private final class DecidedShare implements ShareView {
        private final int id;
        private final ShareObjects base;

        DecidedShare(int id, ShareObjects base) {
            this.id = id;
            this.base = base;
        }

        private @Nullable Version latestOf(Key key) {
            long writtenThrough = recent.timeOf(RecentWrites.hashOf(id, key));
            for (int i = layers.size() - 1; i >= 0; i--) {
                Layer layer = layers.get(i);
                Version version =
                        writtenThrough > layer.after ? layer.latest.get(new Version(id, new Change.Delete(key))) : null;
                if (version != null) {
                    return version;
                }
            }
            return null;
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
                byte[] object = version == null ? base.objectAt(last.change.key()) : version.object;
                for (Version next : unmerged) {
                    object = next.change.applyTo(object);
                }
                last.setObject(object);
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
                forEachLatest(version -> putInto(objects, version));
                return objects;
            });
        }

        @SuppressWarnings("ReferenceEquality")
        private void forEachLatest(Consumer<Version> action) {
            for (Layer layer : layers) {
                for (Version version : layer.writesTo(id)) {
                    if (latestOf(version.change.key()) == version) {
                        action.accept(version);
                    }
                }
            }
        }

        private void putInto(ObjectEditor objects, Version version) {
            byte[] object = workOut(version);
            objects.apply(object == null ? version.change : new Change.Put(version.change.key(), object));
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
                forEachLatest(version -> keys.put(version.change.key(), version.time, true));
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
                grownBytes = Math.max(grownBytes, grownBytesIn(layers.get(i)));
            }
            return base.largestBytes() + grownBytes;
        }

        private long grownBytesIn(Layer layer) {
            return Objects.requireNonNullElse(layer.grownBytes.get(id), 0L);
        }

        @Override
        public boolean apply(Change change, long time) {
            Key key = change.key();
            Version earlier = latestOf(key);
            if (change instanceof Change.Delete
                    && (earlier == null ? base.sizeOf(key) < 0 : earlier.change instanceof Change.Delete)) {
                return false;
            }
            var version = new Version(id, change);
            // Adds that commute can be made out of time order. The key then keeps the later time.
            version.time = earlier == null ? time : Math.max(time, earlier.time);
            version.grownBytes = Growth.bytesOf(change);
            version.successors = newest.successors;
            if (change instanceof Change.Put || change instanceof Change.Delete) {
                version.setObject(change.applyTo(null));
            } else if (earlier != null) {
                version.earlier = earlier;
                version.grownBytes += earlier.grownBytes;
                earlier.successors.add(version);
            }
            add(version);
            return true;
        }

        private void add(Version version) {
            newest.writes.add(version);
            newest.latest.put(version, version);
            // A prepared attempt may commit at an earlier time than its batch's, and must be found in that batch all the same.
            recent.add(version.hashCode(), Math.max(version.time, newest.after + 1));
            if (version.grownBytes > SMALL_GROWTH_BYTES && version.grownBytes > grownBytesIn(newest)) {
                layersWithLargeWrites += newest.grownBytes.isEmpty() ? 1 : 0;
                newest.grownBytes.put(id, version.grownBytes);
            }
            TreeEditor<Boolean> keys = sortedKeys.get(id);
            if (keys != null) {
                keys.put(version.change.key(), version.time, true);
            }
            ObjectEditor objects = sortedObjects.get(id);
            if (objects != null) {
                putInto(objects, version);
            }
        }
    }
}
