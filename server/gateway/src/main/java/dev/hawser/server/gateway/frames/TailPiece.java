package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.gateway.lane.Outlet;

/** Log entries, copied as the leader encoded them. */
final class TailPiece implements Piece {
    private final int share;
    private Entries rest;

    TailPiece(int share, Entries entries) {
        this.share = share;
        this.rest = entries;
    }

    @Override
    public boolean writeSection(Outlet outlet, int roomBytes) {
        Entries head = rest.head(roomBytes);
        byte[] packet = head.count() == 1 ? head.firstAsPacket() : null;
        if (packet != null) {
            outlet.sendShared(packet);
        } else {
            outlet.send(new ToProcess.FramePart(new Section(share, Section.Kind.ENTRIES, head.encoded())));
        }
        if (head.count() == rest.count()) {
            return true;
        }
        rest = rest.skip(head.count());
        return false;
    }
}
