package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.OrderedMap;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current objects of one share, and its recent deletes. No older version is kept: the time of each key's last
 * write is enough to validate a read, and to work out the net change since any view.
 */
public final class ShareObjects implements ShareView {
    /** The headers of its arrays and records, and its part of the tree, with references of eight bytes. */
    private static final int HELD_BYTES_PER_ENTRY = 80;

    /** A collector gives a large array whole regions of the heap, and may waste as much again. */
    private static final int LARGE_OBJECT_BYTES = 128 << 10;

    /** The first write after a freeze copies the nodes of the tree that lead to its key. */
    private static final int COPIED_BYTES_PER_WRITE = 256;

    /** The tree keeps the time of each key's last write. */
    private final TreeEditor<byte[]> objects = new TreeEditor<>();

    /** Only its keys and their times matter. */
    private final TreeEditor<Boolean> deletes = new TreeEditor<>();

    private long lastWrite;
    private long horizon;
    private int largestBytes;
    private long heldBytes;
    private long deleteBytes;
    private long releasedBytes;

    /** Returns about how much of the heap an object takes in a share, or 0 for none. */
    public static long heldBytes(Key key, byte @Nullable [] object) {
        if (object == null) {
            return 0;
        }
        return HELD_BYTES_PER_ENTRY + key.length() + (object.length > LARGE_OBJECT_BYTES ? 2L : 1L) * object.length;
    }

    /** Returns about how much of the heap a delete takes for as long as it is remembered. */
    private static long heldBytesOfDelete(Key key) {
        return HELD_BYTES_PER_ENTRY + (long) key.length();
    }

    /** Returns about how much of the heap it has let go of so far. A frozen copy keeps alive what it had of that. */
    public long releasedBytes() {
        return releasedBytes;
    }

    /** Returns about how much of the heap its objects and remembered deletes take. */
    public long heldBytes() {
        return heldBytes;
    }

    /** Returns the part of {@link #heldBytes()} that the remembered deletes take. */
    public long deleteBytes() {
        return deleteBytes;
    }

    @Override
    public byte @Nullable [] objectAt(Key key) {
        return objects.get(key);
    }

    @Override
    public TreeEditor<byte[]> copyOfObjects() {
        return objects.freeze().edit();
    }

    @Override
    public OrderedMap<byte[]> objects() {
        return objects;
    }

    /** Returns the highest time of any write so far. */
    public long lastWrite() {
        return lastWrite;
    }

    @Override
    public long horizon() {
        return horizon;
    }

    @Override
    public long largestBytes() {
        return largestBytes;
    }

    /** Notes the look-ups that the write is likely to need. */
    public void prefetchFor(Write write, Prefetcher prefetcher) {
        prefetcher.add(objects, write.key());
        if (write instanceof Change.Put || write instanceof Change.Delete) {
            prefetcher.add(deletes, write.key());
        }
    }

    @Override
    public boolean apply(Change change, long time) {
        lastWrite = Math.max(lastWrite, time);
        Key key = change.key();
        if (change instanceof Change.Delete) {
            byte[] removed = objects.remove(key);
            if (removed != null) {
                release(heldBytes(key, removed));
                rememberDelete(key, time);
            }
            return removed != null;
        }
        // Adds that commute can be applied out of time order. The tree then keeps the later time.
        objects.update(key, time, before -> {
            if (before == null) {
                forgetDelete(key);
            }
            release(heldBytes(key, before));
            return counted(key, Objects.requireNonNull(change.applyTo(before)));
        });
        return true;
    }

    @Override
    public @Nullable Key writtenAfter(Span span, long time) {
        if (lastWrite <= time) {
            return null;
        }
        if (span instanceof KeyRange range) {
            Key written = objects.firstAfter(range, time);
            return written != null ? written : deletes.firstAfter(range, time);
        }
        return lastWriteOf(span.from()) > time ? span.from() : null;
    }

    @Override
    public long lastWriteOf(Key key) {
        long written = objects.timeOf(key);
        return written > 0 ? written : deletes.timeOf(key);
    }

    public void forgetDeletesThrough(long time) {
        for (Key key : deletes.keysThrough(time)) {
            horizon = Math.max(horizon, deletes.timeOf(key));
            forgetDelete(key);
        }
    }

    /** Returns the present state, in constant time. */
    public ShareCopy freeze() {
        return new ShareCopy(objects.freeze(), deletes.freeze(), lastWrite, horizon);
    }

    /** Adds a chunk that {@link ShareCopy#chunks} made. */
    public void load(ByteReader chunk) {
        read(chunk, key -> {});
    }

    /** Takes a chunk of a later copy of the same share, whose objects and deletes replace what is here under their keys. */
    public void overlay(ByteReader chunk) {
        read(chunk, key -> {
            release(heldBytes(key, objects.remove(key)));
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
                objects.put(key, time, counted(key, chunk.readBytes()));
            } else {
                rememberDelete(key, time);
            }
        }
    }

    private byte[] counted(Key key, byte[] object) {
        heldBytes += heldBytes(key, object);
        largestBytes = Math.max(largestBytes, object.length);
        return object;
    }

    private void release(long bytes) {
        heldBytes -= bytes;
        releasedBytes += bytes + COPIED_BYTES_PER_WRITE;
    }

    private void rememberDelete(Key key, long time) {
        heldBytes += heldBytesOfDelete(key);
        deleteBytes += heldBytesOfDelete(key);
        deletes.put(key, time, true);
    }

    private void forgetDelete(Key key) {
        if (deletes.remove(key) != null) {
            release(heldBytesOfDelete(key));
            deleteBytes -= heldBytesOfDelete(key);
        }
    }
}
