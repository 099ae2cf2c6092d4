package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.hub.Entries;

/** Log entries, copied as the leader encoded them. */
final class TailPiece implements Piece {
    private final int share;
    private Entries rest;

    TailPiece(int share, Entries entries) {
        this.share = share;
        this.rest = entries;
    }

    @Override
    public boolean writeSection(ByteWriter out, int roomBytes) {
        Entries head = rest.head(roomBytes);
        new ToProcess.FramePart(new Section(share, Section.Kind.ENTRIES, head.encoded())).write(out);
        if (head.count() == rest.count()) {
            return true;
        }
        rest = rest.skip(head.count());
        return false;
    }
}
