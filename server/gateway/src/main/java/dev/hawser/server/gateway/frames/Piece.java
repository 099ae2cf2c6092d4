package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.Section;
import org.jspecify.annotations.Nullable;

/** What a frame holds of one share. It is encoded bit by bit, as the link takes it and the lane has time. */
interface Piece {
    int share();

    /**
     * Returns the next section, or null if the room's work has been used up without one.
     *
     * <p>The section exceeds the room's bytes by one object or one entry if it must.
     */
    @Nullable
    Section next(Room room);

    /** Does the same for a process that wants only some keys, and also returns null if a section has nothing for that. */
    default @Nullable Section nextWithin(RangeFilter filter, Room room) {
        if (filter.ranges.isAll()) {
            return next(room);
        }
        skipToAnyOf(filter, room);
        Section whole = room.work > 0 ? next(room) : null;
        if (whole == null) {
            return null;
        }
        room.work -= whole.data().length() / Room.FILTERED_BYTES_PER_WORK;
        Section section = filter.cut(whole);
        boolean replacesCopy = section.kind() == Section.Kind.FRESH_COPY || section.kind() == Section.Kind.RESUMED_COPY;
        return replacesCopy || section.data().length() > 0 ? section : null;
    }

    /** Passes over the keys before the next of the ranges, if it can do that without looking at each. */
    default void skipToAnyOf(RangeFilter filter, Room room) {}

    /** Tells whether a section that it has made lies in bytes that all sessions share. */
    default boolean shares(Section section) {
        return false;
    }

    boolean isDone();

    /** Returns about how much of the heap it takes, apart from the window that it was made of. */
    long ownBytes();

    /** What is left of one part of a frame. A net change may pick a few keys out of millions, so work is rationed as well as bytes. */
    final class Room {
        /** The unit is to look at one key of a base. All of it takes about a millisecond. */
        private static final int WORK_PER_PART = 8_192;

        private static final int FILTERED_BYTES_PER_WORK = 64;

        int bytes;
        int work = WORK_PER_PART;

        /** A fold or a section that takes more of the heap than this must wait. */
        final long mostFoldBytes;

        boolean isFoldHeldUp;

        Room(int bytes, long mostFoldBytes) {
            this.mostFoldBytes = mostFoldBytes;
            this.bytes = bytes;
        }

        /** Tells whether the frame may build something so large for itself. If not, the part ends, and the frame waits. */
        boolean allows(long ownBytes) {
            if (ownBytes > mostFoldBytes) {
                isFoldHeldUp = true;
                work = 0;
            }
            return !isFoldHeldUp;
        }
    }
}
