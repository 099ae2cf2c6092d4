package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.lane.Outlet;

/** What a frame holds of one share's base or tail. It is encoded bit by bit, as the link takes it. */
interface Piece {
    /**
     * Writes the next section.
     *
     * @param roomBytes how large it should be at most; it exceeds that by one object or one entry if it must
     * @return whether the piece is now complete
     */
    boolean writeSection(Outlet outlet, int roomBytes);
}
