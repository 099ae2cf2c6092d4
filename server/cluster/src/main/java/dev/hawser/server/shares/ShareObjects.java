package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Workpiece;
import dev.hawser.kernel.values.SeenOffsets;
import dev.hawser.kernel.values.TimeSpellings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The current objects of one share, and its recent deletes. No older version is kept: the time of each key's last
 * write is enough to validate a read, and to work out the net change since any view.
 *
 * <p>One thread at a time uses it, with one exception. While that applies a {@link ChangeQueue} or forgets deletes, another may look up
 * single keys, and read the numbers that sum it up.
 */
public final class ShareObjects implements ShareView {
    /** Its time, slot and entry in the index, and its part of its page's gap and of the tree. */
    private static final int HELD_BYTES_PER_ENTRY = 80;

    /** A collector gives a large array whole regions of the heap, and may waste as much again. */
    private static final int LARGE_OBJECT_BYTES = 128 << 10;

    /** The first write after a freeze copies the nodes of the tree that lead to its key. */
    private static final int COPIED_BYTES_PER_WRITE = 256;

    private final ObjectEditor objects = new ObjectEditor();

    /** Only its keys and their times matter. */
    private final TreeEditor<Boolean> deletes = new TreeEditor<>();

    private long lastWrite;
    private volatile long horizon;
    private int largestBytes;
    private long heldBytes;
    private long deleteBytes;
    private long releasedBytes;
    private SeenOffsets offsets = SeenOffsets.NONE;

    /** Returns about how much of the heap an object of this length takes in a share. An absent one has the length -1. */
    public static long heldBytes(int keyBytes, int objectBytes) {
        if (objectBytes < 0) {
            return 0;
        }
        return HELD_BYTES_PER_ENTRY + keyBytes + (objectBytes > LARGE_OBJECT_BYTES ? 2L : 1L) * objectBytes;
    }

    /** Returns about how much of the heap a delete takes for as long as it is remembered. */
    private static long heldBytesOfDelete(Key key) {
        return HELD_BYTES_PER_ENTRY + (long) key.length();
    }

    /** Returns about how much of the heap it has let go of so far. A frozen copy keeps alive what it had of that. */
    public long releasedBytes() {
        return releasedBytes + objects.releasedBytes();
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
    public synchronized byte @Nullable [] objectAt(Key key) {
        return objects.get(key);
    }

    @Override
    public synchronized int sizeOf(Key key) {
        return objects.sizeOf(key);
    }

    /** Tells whether the key that is in a part of an array is present. */
    public synchronized boolean has(byte[] array, int from, int to, int hash) {
        return objects.seek(array, from, to, hash);
    }

    @Override
    public ObjectEditor copyOfObjects() {
        return objects.fork();
    }

    @Override
    public ObjectTable objects() {
        return objects.table();
    }

    public TimeSpellings spellings() {
        return new TimeSpellings(objects()::firstIn, offsets);
    }

    /** Returns the highest time of any write so far. */
    public long lastWrite() {
        return lastWrite;
    }

    /** Returns the time of the newest forgotten delete. */
    public long horizon() {
        return horizon;
    }

    @Override
    public long largestBytes() {
        return largestBytes;
    }

    ObjectEditor editor() {
        return objects;
    }

    /** Notes the look-up that it takes to remember the key's delete, or to forget it. */
    void prefetchDelete(Key key, Prefetcher prefetcher) {
        prefetcher.add(deletes, key);
    }

    @Override
    public boolean apply(Change change, long time) {
        lastWrite = Math.max(lastWrite, time);
        Key key = change.key();
        int before = objects.sizeOf(key);
        int after = objects.apply(change, time);
        count(key.length(), before, after);
        noteExistence(key, before, after, time);
        return before >= 0 || after >= 0;
    }

    /** Makes an encoded change, to whose key the editor has just gone, with the help of a workpiece. */
    void applyToSought(ChangeCursor change, long time, Workpiece object) {
        lastWrite = Math.max(lastWrite, time);
        int before = objects.objectBytes();
        int after = objects.apply(change, time, object);
        count(change.keyEnd() - change.keyStart(), before, after);
        if (before < 0 || after < 0) {
            noteExistence(change.key(), before, after, time);
        }
    }

    private void noteExistence(Key key, int bytesBefore, int bytesAfter, long time) {
        if (bytesBefore < 0 && bytesAfter >= 0) {
            offsets = offsets.with(key.bytes(), 0, key.length());
            forgetDelete(key);
        } else if (bytesBefore >= 0 && bytesAfter < 0) {
            rememberDelete(key, time);
        }
    }

    @Override
    public @Nullable Key writtenAfter(Span span, long time) {
        if (lastWrite <= time) {
            return null;
        }
        if (span instanceof KeyRange range) {
            // Deletes come first. A page keeps the time of an object that it has lost, and would be searched in vain.
            Key deleted = deletes.firstAfter(range, time);
            return deleted != null ? deleted : objects.firstAfter(range, time);
        }
        return lastWriteOf(span.from()) > time ? span.from() : null;
    }

    public synchronized long lastWriteOf(Key key) {
        return objects.seek(key) ? objects.time() : deletes.timeOf(key);
    }

    public synchronized void forgetDeletesThrough(long time) {
        for (Key key : deletes.keysThrough(time)) {
            horizon = Math.max(horizon, deletes.timeOf(key));
            forgetDelete(key);
        }
    }

    /** Returns the present state, in constant time. */
    public ShareCopy freeze() {
        return new ShareCopy(objects.freeze(), deletes.freeze(), lastWrite, horizon);
    }

    /** Takes a chunk of a {@link ShareCopy}, whose objects and deletes replace what is here under their keys. */
    public void load(ByteReader chunk) {
        lastWrite = chunk.readVarint();
        horizon = chunk.readVarint();
        objects.seekEnd();
        byte[] array = chunk.array();
        while (chunk.hasMore()) {
            int keyBytes = Key.readLength(chunk);
            int keyStart = chunk.position();
            chunk.skip(keyBytes);
            int keyEnd = chunk.position();
            offsets = offsets.with(array, keyStart, keyEnd);
            long time = chunk.readVarint();
            int start = chunk.readBoolean() ? chunk.skipBytes() : -1;
            int end = chunk.position();
            if (start < 0 || end - start > Page.MAX_OBJECT_BYTES || !objects.isBeyondEnd(array, keyStart, keyEnd)) {
                replace(
                        Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd)),
                        time,
                        start < 0 ? null : new Slice(array, start, end - start));
                objects.seekEnd();
                continue;
            }
            count(keyBytes, -1, end - start);
            // A record takes a little more room in a page than in a chunk.
            objects.append(array, keyStart, keyEnd, time, start, end, chunk.remaining() / 4 * 5);
            if (deletes.size() > 0) {
                forgetDelete(Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd)));
            }
        }
    }

    private void replace(Key key, long time, @Nullable Slice object) {
        count(key.length(), objects.sizeOf(key), object == null ? -1 : object.length());
        forgetDelete(key);
        if (object != null) {
            objects.put(time, object.array(), object.offset(), object.offset() + object.length());
        } else {
            objects.remove();
            rememberDelete(key, time);
        }
    }

    private void count(int keyBytes, int bytesBefore, int bytesAfter) {
        heldBytes += heldBytes(keyBytes, bytesAfter) - heldBytes(keyBytes, bytesBefore);
        largestBytes = Math.max(largestBytes, bytesAfter);
        releasedBytes += COPIED_BYTES_PER_WRITE;
    }

    private void rememberDelete(Key key, long time) {
        heldBytes += heldBytesOfDelete(key);
        deleteBytes += heldBytesOfDelete(key);
        deletes.put(key, time, true);
    }

    private void forgetDelete(Key key) {
        if (deletes.remove(key) != null) {
            heldBytes -= heldBytesOfDelete(key);
            releasedBytes += heldBytesOfDelete(key) + COPIED_BYTES_PER_WRITE;
            deleteBytes -= heldBytesOfDelete(key);
        }
    }
}
