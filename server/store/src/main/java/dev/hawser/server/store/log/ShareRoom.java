package dev.hawser.server.store.log;

import dev.hawser.kernel.keys.Key;
import dev.hawser.server.shares.ShareObjects;

/**
 * The room that a limit leaves a share at one moment.
 *
 * <p>The deletes that the share remembers count as its objects do, but for an allowance. So objects can still move within a share that is at its
 * limit, while one that keeps replacing its keys cannot fill the heap with the old ones.
 */
public final class ShareRoom {
    private final ShareObjects objects;
    private final long freeBytes;

    /** What the deletes have left of their allowance. It is negative if they exceed it. */
    private final long allowedDeleteBytes;

    /** Takes objects that another thread may be changing. */
    public ShareRoom(long limitBytes, long allowanceBytes, ShareObjects objects) {
        this.objects = objects;
        long deleteBytes = objects.deleteBytes();
        allowedDeleteBytes = allowanceBytes - deleteBytes;
        freeBytes = limitBytes - (objects.heldBytes() - deleteBytes) - Math.max(0, -allowedDeleteBytes);
    }

    /**
     * Tells whether writes of at most this size can pass without a closer look. They may be overwrites, so together they get only half
     * of the room, and do not keep a commit waiting that needs the rest.
     */
    boolean isAmpleFor(long mostBytes, long underWayBytes) {
        return mostBytes == 0 || mostBytes + underWayBytes <= freeBytes / 2;
    }

    /** Tells whether the objects and the deletes may grow by so much, or shrink, if so many other bytes come first. */
    boolean fits(long objectBytes, long deleteBytes, long underWayBytes) {
        long allowedBytes = allowedDeleteBytes - underWayBytes;
        long countedDeleteBytes = Math.max(0, deleteBytes - allowedBytes) - Math.max(0, -allowedBytes);
        return objectBytes + countedDeleteBytes <= Math.max(0, freeBytes - underWayBytes);
    }

    /** Returns by how much the remembered deletes grow if a key's object goes from one length to another, of which -1 is none. */
    long deleteBytesFor(Key key, int bytesBefore, int bytesAfter) {
        long bytes = ShareObjects.heldBytes(key.length(), 0);
        if (bytesBefore >= 0) {
            return bytesAfter < 0 ? bytes : 0;
        }
        return bytesAfter >= 0 && objects.lastWriteOf(key) > 0 ? -bytes : 0;
    }
}
