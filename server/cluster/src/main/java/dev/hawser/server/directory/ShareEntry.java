package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ClosedShare;

/**
 * A share as one version of the directory has it. Its id, name and generation never change.
 *
 * @param id is never given to another share, so nothing that was meant for a deleted share can reach a later one
 * @param generation tells the share from others that have had its name, and is higher for later ones. References hold it, as unlike the id
 *     it survives a restore
 * @param firstGroup the group in which it was created
 * @param moves how many of its moves have ended, those that were called off included. The one under way has the next number
 * @param movingTo the group to which it is moving, or 0
 * @param callingOff whether the move under way is to be called off, if it is not too late for that
 * @param deleting whether its deletion has begun. It keeps its name until its group has logged that
 * @param deletionAskedAt 0, or the cluster time since which somebody may hold a ticket to delete it
 * @param filler 0, or the number of the import or restore for which it is {@linkplain ClosedShare closed}
 */
public record ShareEntry(
        int id,
        String name,
        long generation,
        int group,
        int firstGroup,
        int moves,
        int movingTo,
        boolean callingOff,
        boolean deleting,
        long deletionAskedAt,
        long filler) {
    private static final int DELETING = 1;

    /** Says that the filler comes last. */
    private static final int CLOSED = 2;

    public ShareEntry(int id, String name, int group) {
        this(id, name, 0, group, false);
    }

    /** Makes the entry of a share that has never moved. */
    public ShareEntry(int id, String name, long generation, int group, boolean deleting) {
        this(id, name, generation, group, group, 0, 0, false, deleting, 0, 0);
    }

    public String qualifiedName() {
        return ListedShare.qualifiedName(name, generation);
    }

    public boolean isMoving() {
        return movingTo != 0;
    }

    /** Tells whether another group may have taken the share over from this one. The groups between its first and its last are not known. */
    public boolean mayHaveLeft(int former) {
        return group == former ? isMoving() : moves > 1 || firstGroup == former;
    }

    ShareEntry moving(int to, boolean calledOff) {
        return new ShareEntry(
                id, name, generation, group, firstGroup, moves, to, calledOff, deleting, deletionAskedAt, filler);
    }

    /** Returns the entry as it will be once the move under way has left the share in that group. */
    public ShareEntry afterMove(int to) {
        return placed(to, moves + 1, 0);
    }

    ShareEntry placed(int in, int endedMoves, int to) {
        return new ShareEntry(
                id, name, generation, in, firstGroup, endedMoves, to, false, deleting, deletionAskedAt, filler);
    }

    ShareEntry beingDeleted() {
        return new ShareEntry(
                id, name, generation, group, firstGroup, moves, movingTo, callingOff, true, deletionAskedAt, filler);
    }

    ShareEntry withDeletionAskedAt(long time) {
        return new ShareEntry(
                id, name, generation, group, firstGroup, moves, movingTo, callingOff, deleting, time, filler);
    }

    ShareEntry withFiller(long next) {
        return new ShareEntry(
                id, name, generation, group, firstGroup, moves, movingTo, callingOff, deleting, deletionAskedAt, next);
    }

    public boolean isClosed() {
        return filler != 0;
    }

    /** Tells whether it is closed for an import. An operator may have corrected a restored share, so that never lapses. */
    public boolean mayLapse() {
        return filler < 0 && !deleting;
    }

    /** Tells whether it is closed for an import that may have changed other shares, so that only its notes tell what must become of it. */
    public boolean isPinned() {
        return ClosedShare.isPinned(filler) && !deleting;
    }

    void write(ByteWriter out) {
        out.writeVarint(id)
                .writeString(name)
                .writeVarint(generation)
                .writeVarint(group)
                .writeVarint(firstGroup)
                .writeVarint(moves)
                .writeVarint(movingTo)
                .writeBoolean(callingOff)
                .writeByte((deleting ? DELETING : 0) | (isClosed() ? CLOSED : 0))
                .writeVarint(deletionAskedAt);
        if (isClosed()) {
            out.writeLong(filler);
        }
    }

    static ShareEntry read(ByteReader in) {
        int flags;
        var share = new ShareEntry(
                in.readInt(),
                in.readString(),
                in.readVarint(),
                in.readInt(),
                in.readInt(),
                in.readInt(),
                in.readInt(),
                in.readBoolean(),
                ((flags = in.readByte()) & DELETING) != 0,
                in.readVarint(),
                (flags & CLOSED) == 0 ? 0 : in.readLong());
        ByteReader.require((flags & ~(DELETING | CLOSED)) == 0, "a share has an unknown state");
        ByteReader.require(share.name.length() <= Shares.MAX_NAME_BYTES, "a share's name is too long");
        return share;
    }
}
