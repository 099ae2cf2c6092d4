package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.gateway.safety.Capture;
import java.util.ArrayDeque;
import java.util.Deque;

/** A frame on its way. It has captured all that it needs, and lets go of each piece once that is written. */
final class Frame {
    static final int PART_BYTES = Entries.LARGE_BYTES;
    static final int SECTION_OVERHEAD_BYTES = 12;
    private static final int END_BYTES = 96;

    private final long view;
    private final Deque<Piece> pieces = new ArrayDeque<>();
    private long tailBytes;
    private boolean bulky;

    private Frame(long view) {
        this.view = view;
    }

    /** Makes the frame to a view. Each share gets its entries, after a net change or a fresh copy if the process needs one. */
    static Frame of(Capture capture, long view, Counts counts) {
        var frame = new Frame(view);
        long oldView = capture.oldView();
        for (Capture.Source source : capture.sourcesThrough(view)) {
            ShareWindow window = source.window();
            Entries entries = window.tail().through(view);
            if (source.joining() || oldView < window.base().horizon()) {
                counts.freshCopies++;
                frame.addBase(BasePiece.freshCopy(source.share(), window.base()));
            } else if (oldView < window.baseTime()) {
                counts.netChanges++;
                frame.addBase(BasePiece.netChange(source.share(), window.base(), oldView));
            } else {
                entries = entries.after(oldView);
            }
            frame.addTail(source.share(), entries);
        }
        return frame;
    }

    private void addBase(BasePiece piece) {
        pieces.add(piece);
        bulky = true;
    }

    private void addTail(int share, Entries entries) {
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
