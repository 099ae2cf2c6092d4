package dev.hawser.server.store.state;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.OrderedMap;
import dev.hawser.kernel.keys.Prefetch;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.shares.ChangeRun;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.Stored;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A replica's copy of one share: its {@link ShareObjects}, and the changes that have not been made to those yet.
 *
 * <p>A descent through a tree that has left the processor's cache costs more than all the rest of a commit, and most commits
 * need none. A write need not look at what it replaces, and a read is valid unless a change since its snapshot has the key.
 * So changes are put off and then made by the hundred, when they share their way down. Whatever needs them in the tree
 * <em>settles</em> them first, so no answer depends on when that happens, and replicas may differ in it.
 */
public final class StoredShare {
    private static final int MAX_PENDING = 512;
    private static final int MAX_PENDING_BYTES = 64 << 10;

    private final ShareObjects objects = new ShareObjects();
    private final WriteBehind writeBehind;
    private @Nullable PendingChanges pending;
    private long lastPendingWrite;

    StoredShare(WriteBehind writeBehind) {
        this.writeBehind = writeBehind;
    }

    public byte @Nullable [] objectAt(Key key) {
        settle(key);
        return objects.objectAt(key);
    }

    /** Returns all objects in order. They stay current only until the next change. */
    public OrderedMap<Stored> objects() {
        settle();
        return objects.objects();
    }

    /** Returns the highest time of any write so far. */
    public long lastWrite() {
        return Math.max(objects.lastWrite(), lastPendingWrite);
    }

    /** Returns the time of the key's last write or delete, or 0 if none is remembered. */
    public long lastWriteOf(Key key) {
        settle(key);
        return objects.lastWriteOf(key);
    }

    /** Returns the time of the newest forgotten delete. */
    public long horizon() {
        return objects.horizon();
    }

    /** Returns the present state. */
    public ShareCopy freeze() {
        settle();
        return objects.freeze();
    }

    /** Is {@link #freeze} for all of a group's shares at once. It leaves the pending changes to the thread that takes the result. */
    Supplier<ShareCopy> freezeQuickly() {
        ShareCopy settled = objects.freeze();
        UnaryOperator<ShareCopy> rest = pending == null ? UnaryOperator.identity() : pending.freeze();
        return () -> rest.apply(settled);
    }

    /** Returns the number of objects, without those that pending changes create. */
    int settledCount() {
        return objects.objects().size();
    }

    /** Returns a size that no object exceeds. Replicas may differ in it, so it may only spare a look-up. */
    int largestBytes() {
        // An add is the one change that can grow an object by more than its own size.
        return objects.largestBytes() + (pending == null ? 0 : pending.bytes() + Growth.COUNTER_BYTES);
    }

    /** Returns a key of the span that was written after the time, as far as is remembered, or null. */
    @Nullable
    Key writtenAfter(Span span, long time) {
        if (pending != null && lastPendingWrite > time) {
            if (!(span instanceof Key key)) {
                settle();
            } else if (pending.changesAfter(key, time)) {
                return key;
            }
        }
        return objects.writtenAfter(span, time);
    }

    /** Adds the keys that the part will need the tree for: its deletes, and its reads if the tree has changed since the snapshot. */
    void prefetch(Prefetch<Stored> prefetch, Part part, long snapshot) {
        if (objects.lastWrite() > snapshot) {
            for (int i = 0; i < part.reads().size(); i++) {
                prefetch.add(objects.objects(), part.reads().get(i).from(), false);
            }
        }
        for (int i = 0; i < part.writes().size(); i++) {
            if (part.writes().get(i) instanceof Change.Delete delete) {
                prefetch.add(objects.objects(), delete.key(), false);
            }
        }
    }

    /** Makes the change, and tells whether it did anything: deleting an absent key does not. */
    boolean apply(Change change, long time) {
        if (change instanceof Change.Delete || change.fieldBytes() > MAX_PENDING_BYTES) {
            settle(change.key());
            return objects.apply(change, time);
        }
        if (pending == null) {
            pending = writeBehind.lend(this);
        }
        pending.add(change, time);
        lastPendingWrite = Math.max(lastPendingWrite, time);
        if (pending.count() >= MAX_PENDING || pending.bytes() >= MAX_PENDING_BYTES) {
            settle();
        }
        return true;
    }

    void forgetDeletesThrough(long time) {
        // A pending put undoes a delete, which then must not raise the horizon.
        objects.deletedThrough(time).forEach(this::settle);
        objects.forgetDeletesThrough(time);
    }

    /** Adds a chunk that {@link ShareCopy#chunks} made. */
    void load(ByteReader chunk) {
        objects.load(chunk);
    }

    /** Leaves it to the run to make the pending changes, and returns how many they are. Nothing may be asked until it has finished. */
    int settleInto(ChangeRun run) {
        PendingChanges moving = Objects.requireNonNull(pending);
        int count = moving.count();
        moving.moveTo(run, objects);
        writeBehind.takeBack(this, moving);
        pending = null;
        return count;
    }

    private void settle() {
        if (pending != null) {
            var run = new ChangeRun();
            settleInto(run);
            run.finish();
        }
    }

    private void settle(Key key) {
        if (pending != null && pending.changesAfter(key, Long.MIN_VALUE)) {
            settle();
        }
    }
}
