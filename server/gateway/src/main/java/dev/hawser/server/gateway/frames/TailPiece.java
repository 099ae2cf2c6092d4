package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.Section;
import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.gateway.lane.Counts;
import org.jspecify.annotations.Nullable;

/** Log entries, copied as the leader encoded them. For a slow link, those that are left can be sent as their net change instead. */
final class TailPiece implements Piece {
    /** Watchers lose the single commits with a net change, so it must be at most this part of the entries' size. */
    private static final double WORTH_FOLDING = 0.75;

    private final int share;
    private final Counts counts;
    private Entries rest;
    private boolean isSent;
    private boolean triedFolding;
    private @Nullable FoldedChanges folding;
    private @Nullable Piece netChange;

    TailPiece(int share, Entries entries, Counts counts) {
        this.share = share;
        this.rest = entries;
        this.counts = counts;
    }

    boolean nextEntryExceeds(int bytes) {
        return rest.head(0).byteCount() > bytes;
    }

    /** Has the entries that are left folded, and their net change sent if that is much smaller. */
    void tryFolding() {
        if (!triedFolding) {
            triedFolding = true;
            folding = new FoldedChanges(rest);
        }
    }

    @Override
    public @Nullable Section next(Room room) {
        if (folding != null) {
            if (!folding.fold(room)) {
                return null;
            } else if (folding.bytes() <= WORTH_FOLDING * rest.byteCount()) {
                counts.netChanges++;
                netChange = NetChangePiece.of(share, folding);
            }
            folding = null;
            if (netChange == null) {
                // The entries may need room of their own.
                return null;
            }
        }
        if (netChange != null) {
            return netChange.next(room);
        }
        Entries head = rest.head(room.bytes);
        isSent = head.count() == rest.count();
        rest = isSent ? rest : rest.skip(head.count());
        return new Section(share, Section.Kind.ENTRIES, head.encoded());
    }

    /** A process with ranges gets a copy of the entries. */
    @Override
    public @Nullable Section nextWithin(RangeFilter filter, Room room) {
        boolean copiesEntry = !filter.ranges.isAll() && folding == null && netChange == null;
        return copiesEntry && !room.allows(rest.head(0).byteCount()) ? null : Piece.super.nextWithin(filter, room);
    }

    @Override
    public boolean shares(Section section) {
        return rest.sharesArrayWith(section.data());
    }

    @Override
    public int share() {
        return share;
    }

    @Override
    public boolean isDone() {
        return netChange != null ? netChange.isDone() : isSent;
    }

    @Override
    public long ownBytes() {
        return folding != null ? folding.heldBytes() : netChange != null ? netChange.ownBytes() : 0;
    }
}
