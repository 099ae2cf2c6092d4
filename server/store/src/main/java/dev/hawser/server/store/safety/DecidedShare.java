package dev.hawser.server.store.safety;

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
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A share with the writes that a leader has decided on and its log has not yet applied. Those are kept in a hash table over the applied
 * share. A patch is merged, and the keys are sorted, only if a later attempt needs that.
 */
final class DecidedShare implements ShareView {
    private static final int SMALL_GROWTH_BYTES = 512;

    /** One write that is not yet applied. */
    static final class Version {
        private final DecidedShare share;
        private final Change change;
        private final long time;

        /** How much it and the unapplied writes before it may have grown the object. */
        private final long grownBytes;

        /** The write of the same key before it, as long as the object must be worked out from that. */
        private @Nullable Version earlier;

        private boolean isApplied;
        private boolean isWorkedOut;
        private byte @Nullable [] object;

        private Version(DecidedShare share, Change change, long time, @Nullable Version earlier) {
            this.share = share;
            this.change = change;
            // Adds that commute can be made out of time order. The key then keeps the later time.
            this.time = earlier == null ? time : Math.max(time, earlier.time);
            this.earlier = earlier;
            grownBytes = Growth.bytesOf(change) + (earlier == null ? 0 : earlier.grownBytes);
            if (change instanceof Change.Put || change instanceof Change.Delete) {
                setObject(change.applyTo(null));
            }
        }

        DecidedShare share() {
            return share;
        }

        long time() {
            return time;
        }

        Key key() {
            return change.key();
        }

        private void setObject(byte @Nullable [] workedOut) {
            object = workedOut;
            isWorkedOut = true;
            earlier = null;
        }
    }

    private final GroupState applied;
    private final int id;
    private final Consumer<Version> onWrite;
    private final Map<Key, Version> latest = new HashMap<>();
    private long lastWrite;

    /** No object can have grown by more than this. */
    private long writtenBytes;

    /** How many of the writes may have grown their objects by more than a little. */
    private int largeWrites;

    /** The keys of {@link #latest} with their times, once a range has been validated. */
    private @Nullable TreeEditor<Boolean> sortedKeys;

    /** All objects of the share, once they have been needed in order. */
    private @Nullable ObjectEditor sortedObjects;

    DecidedShare(GroupState applied, int id, Consumer<Version> onWrite) {
        this.applied = applied;
        this.id = id;
        this.onWrite = onWrite;
    }

    int id() {
        return id;
    }

    boolean isEmpty() {
        return latest.isEmpty();
    }

    @Override
    public byte @Nullable [] objectAt(Key key) {
        Version version = latest.get(key);
        return version == null ? base().objectAt(key) : workOut(version);
    }

    private byte @Nullable [] workOut(Version newest) {
        if (!newest.isWorkedOut) {
            Deque<Version> unmerged = new ArrayDeque<>();
            Version version = newest;
            for (; version != null && !version.isApplied && !version.isWorkedOut; version = version.earlier) {
                unmerged.push(version);
            }
            byte[] object = version == null || version.isApplied ? base().objectAt(newest.key()) : version.object;
            for (Version next : unmerged) {
                object = next.change.applyTo(object);
            }
            newest.setObject(object);
        }
        return newest.object;
    }

    @Override
    public int sizeOf(Key key) {
        Version version = latest.get(key);
        if (version == null) {
            return base().sizeOf(key);
        }
        byte[] object = workOut(version);
        return object == null ? -1 : object.length;
    }

    @Override
    public ObjectTable objects() {
        return sortedObjects().table();
    }

    private ObjectEditor sortedObjects() {
        if (sortedObjects == null) {
            ObjectEditor objects = base().copyOfObjects();
            latest.values().forEach(version -> putInto(objects, version));
            sortedObjects = objects;
        }
        return sortedObjects;
    }

    private void putInto(ObjectEditor objects, Version version) {
        byte[] object = workOut(version);
        objects.apply(object == null ? new Change.Delete(version.key()) : new Change.Put(version.key(), object));
    }

    @Override
    public ObjectEditor copyOfObjects() {
        return sortedObjects().fork();
    }

    @Override
    public @Nullable Key writtenAfter(Span span, long time) {
        Key written = lastWrite > time ? decidedAfter(span, time) : null;
        return written != null ? written : base().writtenAfter(span, time);
    }

    private @Nullable Key decidedAfter(Span span, long time) {
        if (span instanceof KeyRange range) {
            return sortedKeys().firstAfter(range, time);
        }
        Version version = latest.get(span.from());
        return version != null && version.time > time ? span.from() : null;
    }

    private TreeEditor<Boolean> sortedKeys() {
        if (sortedKeys == null) {
            var keys = new TreeEditor<Boolean>();
            latest.forEach((key, version) -> keys.put(key, version.time, true));
            sortedKeys = keys;
        }
        return sortedKeys;
    }

    @Override
    public long lastWriteOf(Key key) {
        Version version = latest.get(key);
        return Math.max(version == null ? 0 : version.time, base().lastWriteOf(key));
    }

    @Override
    public long horizon() {
        return base().horizon();
    }

    @Override
    public long largestBytes() {
        return base().largestBytes() + (largeWrites == 0 ? SMALL_GROWTH_BYTES : writtenBytes);
    }

    @Override
    public boolean apply(Change change, long time) {
        Version earlier = latest.get(change.key());
        if (change instanceof Change.Delete
                && (earlier == null ? base().sizeOf(change.key()) < 0 : earlier.change instanceof Change.Delete)) {
            return false;
        }
        var version = new Version(this, change, time, earlier);
        latest.put(change.key(), version);
        lastWrite = Math.max(lastWrite, time);
        writtenBytes += Growth.bytesOf(change);
        largeWrites += version.grownBytes > SMALL_GROWTH_BYTES ? 1 : 0;
        if (sortedKeys != null) {
            sortedKeys.put(change.key(), version.time, true);
        }
        if (sortedObjects != null) {
            putInto(sortedObjects, version);
        }
        onWrite.accept(version);
        return true;
    }

    /** Forgets a write that the applied share now has. */
    void onApplied(Version version) {
        version.isApplied = true;
        version.earlier = null;
        latest.remove(version.key(), version);
        writtenBytes -= Growth.bytesOf(version.change);
        largeWrites -= version.grownBytes > SMALL_GROWTH_BYTES ? 1 : 0;
        // On a share that is never idle they would grow without end, and the objects would become a second copy of it.
        sortedKeys = null;
        sortedObjects = null;
    }

    private ShareObjects base() {
        return applied.share(id);
    }
}
