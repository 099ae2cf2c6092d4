package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Workpiece;
import dev.hawser.kernel.values.SeenOffsets;
import dev.hawser.kernel.values.TimeSpellings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current objects of one share, and its recent deletes. No older version is kept: the time of each key's last
 * write is enough to validate a read, and to work out the net change since any view.
 *
 * <p>One thread at a time uses it, with one exception. While that applies a {@link ChangeQueue} or forgets deletes, another may look up
 * single keys, and read the numbers that sum it up. Any thread may read a {@link ShareImage} at any time, so whatever changes it holds its lock.
 */
public final class ShareObjects implements ShareView {
    /** What even an empty one takes, which {@link #heldBytes()} leaves out. */
    public static final int OWN_BYTES = 1000;

    /** Its time, slot and entry in the index, and its part of its page's gap and of the tree. */
    static final int HELD_BYTES_PER_ENTRY = 80;

    /** A collector gives a large array whole regions of the heap, and may waste as much again. */
    private static final int LARGE_OBJECT_BYTES = 128 << 10;

    /** The first write after a freeze copies the nodes of the tree that lead to its key. */
    static final int COPIED_BYTES_PER_WRITE = 256;

    /** More records to a page mean fewer arrays for the collector, and fewer new ones as keys come and go. But a look-up passes more slots. */
    private static final int RECORDS_PER_LARGE_PAGE = 32;

    private final ObjectEditor objects;
    private final Deletes deletes = new Deletes();

    /** The image for which it sets old records aside. */
    private @Nullable ShareImage image;

    /** No record or delete has had a later time. */
    private long latestTime;

    private long lastWrite;
    private volatile long horizon;
    private int largestBytes;
    private long objectBytes;
    private long releasedBytes;
    private SeenOffsets offsets = SeenOffsets.NONE;

    /** Makes a share that may be frozen often. Its pages are small, as the first write after a freeze copies one. */
    public ShareObjects() {
        this(1);
    }

    private ShareObjects(int recordsPerPage) {
        objects = new ObjectEditor(recordsPerPage);
    }

    /** Makes a share that is seldom frozen. */
    public static ShareObjects withLargePages() {
        return new ShareObjects(RECORDS_PER_LARGE_PAGE);
    }

    /** Returns the least that an object of this length counts in a share. An absent one has the length -1. */
    public static long heldBytes(int keyBytes, int objectBytes) {
        if (objectBytes < 0) {
            return 0;
        }
        return HELD_BYTES_PER_ENTRY + keyBytes + withWaste(objectBytes);
    }

    static long withWaste(int arrayBytes) {
        return (arrayBytes > LARGE_OBJECT_BYTES ? 2L : 1L) * arrayBytes;
    }

    /** Returns about how much of the heap it has let go of so far. A frozen copy keeps alive what it had of that. */
    public long releasedBytes() {
        return releasedBytes + objects.releasedBytes() + deletes.releasedBytes();
    }

    /**
     * Returns how much of the heap its objects and remembered deletes take at most. The objects count as their pages do, if those take more
     * than the sum of {@link #heldBytes(int, int)}, as they may once objects have shrunk or gone.
     */
    public long heldBytes() {
        return Math.max(objectBytes, objects.takenBytes()) + deletes.heldBytes();
    }

    /** Returns what its objects and deletes count one by one. That is the same in every copy, however its pages lie. */
    public long leastBytes() {
        return objectBytes + deletes.leastBytes();
    }

    /** Returns the part of {@link #heldBytes()} that the remembered deletes take. */
    public long deleteBytes() {
        return deletes.heldBytes();
    }

    @Override
    public synchronized byte @Nullable [] objectAt(Key key) {
        return objects.get(key);
    }

    @Override
    public synchronized int sizeOf(Key key) {
        return objects.sizeOf(key);
    }

    /** Tells whether the key that is in a part of an array is present. As a rule it takes no lock, so it does not wait for a writer that has lost its core. */
    public boolean has(byte[] array, int from, int to, int hash) {
        Boolean isPresent = objects.peek(array, from, to, hash);
        if (isPresent != null) {
            return isPresent;
        }
        synchronized (this) {
            return objects.seek(array, from, to, hash);
        }
    }

    @Override
    public synchronized ObjectEditor copyOfObjects() {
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

    /** Reads from the memory that a write will need. */
    int load() {
        return (int) (latestTime + releasedBytes) + (image == null ? 0 : 1);
    }

    Deletes deletes() {
        return deletes;
    }

    @Override
    public synchronized boolean apply(Change change, long time) {
        Key key = change.key();
        int before = objects.sizeOf(key);
        beginWrite(time);
        int after = objects.apply(change, time);
        endWrite(key.bytes(), 0, key.length(), key.hashCode(), before, after, time);
        return before >= 0 || after >= 0;
    }

    /** Makes an encoded change, to whose key the editor has just gone, with the help of a workpiece. The caller holds the lock. */
    void applyToSought(ChangeCursor change, int hash, long time, Workpiece object) {
        int before = objects.objectBytes();
        beginWrite(time);
        int after = objects.apply(change, time, object);
        endWrite(change.array(), change.keyStart(), change.keyEnd(), hash, before, after, time);
    }

    private void beginWrite(long time) {
        lastWrite = Math.max(lastWrite, time);
        latestTime = Math.max(latestTime, time);
        if (image != null && !image.tryKeep(objects, time)) {
            settleImage();
        }
    }

    private void endWrite(byte[] key, int from, int to, int hash, int bytesBefore, int bytesAfter, long time) {
        objects.endMoving();
        count(to - from, bytesBefore, bytesAfter);
        if (bytesBefore < 0 && bytesAfter >= 0) {
            offsets = offsets.with(key, from, to);
            deletes.remove(key, from, to, hash);
        } else if (bytesBefore >= 0 && bytesAfter < 0) {
            deletes.add(key, from, to, hash, time);
        }
    }

    @Override
    public synchronized @Nullable Key writtenAfter(Span span, long time) {
        if (lastWrite <= time) {
            return null;
        }
        if (span instanceof KeyRange range) {
            // Deletes come first. A page keeps the time of an object that it has lost, and would be searched in vain.
            Key deleted = deletes.sorted().firstAfter(range, time);
            return deleted != null ? deleted : objects.firstAfter(range, time);
        }
        return lastWriteOf(span.from()) > time ? span.from() : null;
    }

    public synchronized long lastWriteOf(Key key) {
        return objects.seek(key) ? objects.time() : deletes.timeOf(key);
    }

    public synchronized void forgetDeletesThrough(long time) {
        horizon = Math.max(horizon, deletes.removeThrough(time));
    }

    /** Returns the present state. It copies no object. */
    public synchronized ShareCopy freeze() {
        return new ShareCopy(objects.freeze(), deletes.sorted().freeze(), lastWrite, horizon);
    }

    /** Returns the number of its objects, and of its deletes if those count. */
    public long keyCount(boolean withDeletes) {
        return (long) objects.size() + (withDeletes ? deletes.size() : 0);
    }

    /** Returns what {@link ShareCopy#stretchFrom} would for a copy of now, with or without its deletes. It freezes no page. */
    public ShareCopy.Stretch stretchFrom(Key from, int chunkBytes, boolean withDeletes) {
        if (!withDeletes || deletes.size() == 0) {
            return new ShareCopy(objects(), Tree.empty(), lastWrite, deletes.size() == 0 ? horizon : lastWrite)
                    .stretchFrom(from, chunkBytes);
        }
        // A record takes more than its object and one byte, so the stretch ends no later than this.
        ObjectTable.Walk walk = objects().scan(new KeyRange(from, KeyRange.ALL.to()));
        long bytes = 0;
        while (bytes < chunkBytes && walk.next()) {
            bytes += 1 + walk.valueBytes();
        }
        Tree<Boolean> within = deletes.sortedWithin(new KeyRange(from, walk.next() ? walk.key() : KeyRange.ALL.to()));
        return new ShareCopy(objects(), within, lastWrite, horizon).stretchFrom(from, chunkBytes);
    }

    /** Returns the present state for a checkpoint, in constant time unless the last image is still unread. */
    public synchronized ShareImage beginImage() {
        settleImage();
        var begun = new ShareImage(this, latestTime, deletes.tree().freeze());
        deletes.watchQueueWith(begun::keepDelete);
        image = begun;
        return begun;
    }

    /** Sets nothing more aside for the image, which gets the deletes that are still in the queue. The caller holds the lock. */
    @SuppressWarnings("ReferenceEquality")
    void endImage(ShareImage begun) {
        if (image == begun) {
            deletes.watchQueueWith(null);
            deletes.forEachQueued(begun::keepDelete);
            image = null;
        }
    }

    private void settleImage() {
        if (image != null) {
            image.settleOn(objects.lendPages());
            endImage(image);
        }
    }

    /** Takes a chunk of a {@link ShareCopy}, whose objects and deletes replace what is here under their keys. */
    public synchronized void load(ByteReader chunk) {
        settleImage();
        lastWrite = chunk.readVarint();
        horizon = chunk.readVarint();
        objects.seekEnd();
        byte[] array = chunk.array();
        List<LoadedDelete> deleted = new ArrayList<>();
        while (chunk.hasMore()) {
            int keyBytes = Key.readLength(chunk);
            int keyStart = chunk.position();
            chunk.skip(keyBytes);
            int keyEnd = chunk.position();
            offsets = offsets.with(array, keyStart, keyEnd);
            long time = chunk.readVarint();
            latestTime = Math.max(latestTime, time);
            int start = chunk.readBoolean() ? chunk.skipBytes() : -1;
            int end = chunk.position();
            if (start < 0) {
                deleted.add(new LoadedDelete(Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd)), time));
                continue;
            }
            loadDeletes(deleted);
            if (end - start > Page.MAX_OBJECT_BYTES || !objects.isBeyondEnd(array, keyStart, keyEnd)) {
                replace(
                        Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd)),
                        time,
                        new Slice(array, start, end - start));
                objects.seekEnd();
                continue;
            }
            count(keyBytes, -1, end - start);
            // A record takes a little more room in a page than in a chunk.
            objects.append(array, keyStart, keyEnd, time, start, end, chunk.remaining() / 4 * 5);
            if (deletes.size() > 0) {
                deletes.remove(array, keyStart, keyEnd, KeyHash.of(array, keyStart, keyEnd));
            }
        }
        loadDeletes(deleted);
        objects.endMoving();
    }

    private record LoadedDelete(Key key, long time) {}

    /** Takes a run of deletes out of the list. In the order of their times they can wait in the queue, which is far cheaper than the tree. */
    private void loadDeletes(List<LoadedDelete> deleted) {
        if (!deleted.isEmpty()) {
            deleted.sort(Comparator.comparingLong(LoadedDelete::time));
            deleted.forEach(delete -> replace(delete.key, delete.time, null));
            deleted.clear();
            objects.seekEnd();
        }
    }

    private void replace(Key key, long time, @Nullable Slice object) {
        count(key.length(), objects.sizeOf(key), object == null ? -1 : object.length());
        deletes.remove(key.bytes(), 0, key.length(), key.hashCode());
        if (object != null) {
            objects.put(time, object.array(), object.offset(), object.offset() + object.length());
        } else {
            objects.remove();
            deletes.add(key.bytes(), 0, key.length(), key.hashCode(), time);
        }
    }

    private void count(int keyBytes, int bytesBefore, int bytesAfter) {
        objectBytes += heldBytes(keyBytes, bytesAfter) - heldBytes(keyBytes, bytesBefore);
        largestBytes = Math.max(largestBytes, bytesAfter);
        releasedBytes += COPIED_BYTES_PER_WRITE;
    }
}
