package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.gateway.lane.Outlet;
import java.util.ArrayDeque;
import java.util.Deque;

/** A frame on its way. It has captured all that it needs, and lets go of each piece once that is written. */
final class Frame {
    private static final int PART_BYTES = Entries.LARGE_BYTES;
    private static final int SECTION_OVERHEAD_BYTES = 12;
    private static final int END_BYTES = 96;

    private final long view;
    private final Deque<Piece> pieces = new ArrayDeque<>();
    private long tailBytes;
    private boolean bulky;

    Frame(long view) {
        this.view = view;
    }

    void addBase(BasePiece piece) {
        pieces.add(piece);
        bulky = true;
    }

    void addTail(int share, Entries entries) {
        if (!entries.isEmpty()) {
            pieces.add(new TailPiece(share, entries));
            tailBytes += entries.byteCount() + SECTION_OVERHEAD_BYTES;
        }
    }

    long view() {
        return view;
    }

    boolean isEmpty() {
        return pieces.isEmpty();
    }

    /** Tells whether it walks a base, which costs far more than copying entries. */
    boolean isBulky() {
        return bulky;
    }

    /** Writes the next part, and tells whether that was the last. */
    boolean writePart(Outlet outlet) {
        outlet.expect((int) Math.min(tailBytes, PART_BYTES) + END_BYTES);
        long limit = outlet.bytesWritten() + PART_BYTES;
        while (!pieces.isEmpty() && outlet.bytesWritten() < limit) {
            if (!pieces.element().writeSection(outlet, (int) (limit - outlet.bytesWritten()))) {
                return false;
            }
            pieces.remove();
        }
        return pieces.isEmpty();
    }
}
