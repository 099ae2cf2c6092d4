package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.OrderedMap;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current objects of one share, and its recent deletes. No older version is kept: the time of each key's last
 * write is enough to validate a read, and to work out the net change since any view.
 */
public final class ShareObjects {
    /** The headers of its arrays and records, and its part of the tree, with references of eight bytes. */
    private static final int HELD_BYTES_PER_ENTRY = 80;

    /** A collector gives a large array whole regions of the heap, and may waste as much again. */
    private static final int LARGE_OBJECT_BYTES = 128 << 10;

    private static final Key AFTER_ALL_TIMES = timeFirst(Long.MAX_VALUE, Key.EMPTY);

    private final TreeEditor<Stored> objects = new TreeEditor<>(Stored::time);
    private final TreeEditor<Long> deleteTimes = new TreeEditor<>(Long::longValue);
    /** The same deletes under keys that start with their time, so that the old are found at once. */
    private final TreeEditor<Key> deletesByTime = new TreeEditor<>();

    private long lastWrite;
    private long horizon;
    private int largestBytes;
    private long heldBytes;

    /** Returns about how much of the heap an object takes in a share, or 0 for none. */
    public static long heldBytes(Key key, byte @Nullable [] object) {
        if (object == null) {
            return 0;
        }
        return HELD_BYTES_PER_ENTRY + key.length() + (object.length > LARGE_OBJECT_BYTES ? 2L : 1L) * object.length;
    }

    /** Returns about how much of the heap its objects and remembered deletes take. */
    public long heldBytes() {
        return heldBytes;
    }

    public @Nullable Stored get(Key key) {
        return objects.get(key);
    }

    public byte @Nullable [] objectAt(Key key) {
        Stored stored = objects.get(key);
        return stored == null ? null : stored.object();
    }

    public OrderedMap<Stored> objects() {
        return objects;
    }

    /** Returns the highest time of any write so far. */
    public long lastWrite() {
        return lastWrite;
    }

    /** Returns the time of the newest forgotten delete. */
    public long horizon() {
        return horizon;
    }

    /** Returns a size that no object exceeds. Replicas may differ in it, so it may only spare a look-up. */
    public int largestBytes() {
        return largestBytes;
    }

    /** Returns a prefetcher that suits the trees of shares. */
    public static Prefetcher newPrefetcher() {
        return new Prefetcher(value -> value instanceof Stored stored ? stored.object() : null);
    }

    /** Notes the look-ups that the write is likely to need. */
    public void prefetchFor(Write write, Prefetcher prefetcher) {
        prefetcher.add(objects, write.key());
        if (write instanceof Change.Put || write instanceof Change.Delete) {
            prefetcher.add(deleteTimes, write.key());
        }
        if (write instanceof Change.Delete) {
            prefetcher.add(deletesByTime, AFTER_ALL_TIMES);
        }
    }

    /** Makes the change, and tells whether it did anything: deleting an absent key does not. */
    public boolean apply(Change change, long time) {
        lastWrite = Math.max(lastWrite, time);
        Key key = change.key();
        if (change instanceof Change.Delete) {
            Stored removed = objects.remove(key);
            if (removed != null) {
                heldBytes -= heldBytes(key, removed.object());
                rememberDelete(key, time);
            }
            return removed != null;
        }
        objects.update(key, before -> {
            if (before == null) {
                forgetDelete(key);
                return stored(key, time, Objects.requireNonNull(change.applyTo(null)));
            }
            heldBytes -= heldBytes(key, before.object());
            // Adds that commute can be applied out of time order.
            return stored(key, Math.max(time, before.time()), Objects.requireNonNull(change.applyTo(before.object())));
        });
        return true;
    }

    /** Returns a key of the span that was written after the time, as far as is remembered, or null. */
    public @Nullable Key writtenAfter(Span span, long time) {
        if (lastWrite <= time) {
            return null;
        }
        if (span instanceof KeyRange range) {
            Key written = objects.firstAfter(range, time);
            return written != null ? written : deleteTimes.firstAfter(range, time);
        }
        return lastWriteOf(span.from()) > time ? span.from() : null;
    }

    /** Returns the time of the key's last write or delete, or 0 if none is remembered. */
    public long lastWriteOf(Key key) {
        Stored stored = objects.get(key);
        if (stored != null) {
            return stored.time();
        }
        Long deleted = deleteTimes.get(key);
        return deleted == null ? 0 : deleted;
    }

    /** Returns the keys whose remembered deletes are at or below the time. */
    private List<Key> deletedThrough(long time) {
        List<Key> old = new ArrayList<>();
        var range = new KeyRange(Key.EMPTY, Key.EMPTY.plusLong(Math.max(0, time) + 1));
        for (Cursor<Key> deletes = deletesByTime.scan(range); deletes.next(); ) {
            old.add(deletes.value());
        }
        return old;
    }

    public void forgetDeletesThrough(long time) {
        for (Key key : deletedThrough(time)) {
            horizon = Math.max(horizon, forgetDelete(key));
        }
    }

    /** Returns the present state, in constant time. */
    public ShareCopy freeze() {
        return new ShareCopy(objects.freeze(), deleteTimes.freeze(), lastWrite, horizon);
    }

    /** Adds a chunk that {@link ShareCopy#chunks} made. */
    public void load(ByteReader chunk) {
        read(chunk, key -> {});
    }

    /** Takes a chunk of a later copy of the same share, whose objects and deletes replace what is here under their keys. */
    public void overlay(ByteReader chunk) {
        read(chunk, key -> {
            Stored replaced = objects.remove(key);
            heldBytes -= replaced == null ? 0 : heldBytes(key, replaced.object());
            forgetDelete(key);
        });
    }

    private void read(ByteReader chunk, Consumer<Key> makeRoom) {
        lastWrite = chunk.readVarint();
        horizon = chunk.readVarint();
        while (chunk.hasMore()) {
            Key key = Key.read(chunk);
            long time = chunk.readVarint();
            makeRoom.accept(key);
            if (chunk.readBoolean()) {
                objects.put(key, stored(key, time, chunk.readBytes()));
            } else {
                rememberDelete(key, time);
            }
        }
    }

    private Stored stored(Key key, long time, byte[] object) {
        heldBytes += heldBytes(key, object);
        largestBytes = Math.max(largestBytes, object.length);
        return new Stored(time, object);
    }

    private void rememberDelete(Key key, long time) {
        heldBytes += heldBytesOfDelete(key);
        deleteTimes.put(key, time);
        deletesByTime.put(timeFirst(time, key), key);
    }

    private long forgetDelete(Key key) {
        Long time = deleteTimes.remove(key);
        if (time == null) {
            return 0;
        }
        heldBytes -= heldBytesOfDelete(key);
        deletesByTime.remove(timeFirst(time, key));
        return time;
    }

    /** A delete is in two trees, and the second has its key twice. */
    private static long heldBytesOfDelete(Key key) {
        return 2L * HELD_BYTES_PER_ENTRY + 3L * key.length();
    }

    private static Key timeFirst(long time, Key key) {
        return Key.EMPTY.plusLong(time).plus(key.bytes());
    }
}
