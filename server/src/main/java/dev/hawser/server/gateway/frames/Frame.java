package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.gateway.hub.Entries;
import java.util.ArrayDeque;
import java.util.Deque;

/** A frame on its way. It has captured all that it needs, and lets go of each piece once that is written. */
final class Frame {
    static final int PART_BYTES = 128 << 10;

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

    /** Returns about how much room the next part needs. */
    int expectedBytes() {
        return (int) Math.min(tailBytes, PART_BYTES) + END_BYTES;
    }

    /** Writes the next part, and tells whether that was the last. */
    boolean writePart(ByteWriter out) {
        int limit = out.size() + PART_BYTES;
        while (!pieces.isEmpty() && out.size() < limit && pieces.element().writeSection(out, limit - out.size())) {
            pieces.remove();
        }
        return pieces.isEmpty();
    }
}
