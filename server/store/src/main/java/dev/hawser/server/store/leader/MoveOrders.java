package dev.hawser.server.store.leader;

import dev.hawser.server.directory.Command.RecallMoves;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Moves;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Does what the directory's entries ask of one group. The copy that it goes by may be old, since each command names its move. */
final class MoveOrders {

    private final int group;
    private final Moves moves;
    private final Batcher batcher;
    private final Arrivals arrivals;
    private final Salvage salvage;

    /** The last shares in which no move had ended that the group's log lacks. A forced directory uses the numbers of revisions again. */
    private @Nullable Shares agreed;

    /** The last shares that lacked no move of the group's log. */
    private @Nullable Shares complete;

    MoveOrders(int group, Moves moves, Batcher batcher, Arrivals arrivals, Salvage salvage) {
        this.salvage = salvage;
        this.group = group;
        this.moves = moves;
        this.batcher = batcher;
        this.arrivals = arrivals;
    }

    /**
     * Takes the next steps. It must be called at every tick.
     *
     * @return the shares whose moves have ended with them in this group, which the directory should be told
     */
    List<ShareEntry> pursue(Shares shares) {
        List<ShareEntry> missed = missedIn(shares);
        List<Arrivals.Wanted> wanted = new ArrayList<>(salvage.pursue(missed));
        for (ShareEntry share : shares.moving()) {
            if (share.movingTo() == group && !missed.contains(share)) {
                wanted.add(new Arrivals.Wanted(share.id(), share.moves() + 1, share.group(), 0));
            }
        }
        arrivals.pursue(wanted);
        List<ShareEntry> ended = new ArrayList<>();
        for (ShareEntry share : shares.moving()) {
            int move = share.moves() + 1;
            Moves.Place place = moves.placeOf(share.id());
            boolean isSource = share.group() == group;
            // Only the log ends a move. What a leader has found out may be out of date, as it may have been deposed.
            if (place.move() == move
                    && (place.stage() == Moves.Stage.HERE || (isSource && place.stage() == Moves.Stage.ARRIVING))) {
                ended.add(share);
            } else if (isSource && salvage.lostShares().contains(share.id())) {
                // A share without a whole copy cannot move, and could not be deleted while it waited to.
                batcher.log(new Command.KeepLostShare(share.id(), move), Haste.NEXT, Batcher.Callback.NONE);
            } else if (share.callingOff()
                    && isSource
                    && moves.mayLeave(share.id(), move)
                    && !salvage.isAboutToBeSetAside(share.id())) {
                batcher.log(new Command.KeepShare(share.id(), move), Haste.NEXT, Batcher.Callback.NONE);
            }
        }
        for (int id : moves.sharesInTransit()) {
            ShareEntry share = shares.get(id);
            int move = moves.placeOf(id).move();
            // A share that this copy merely lacks may still be needed by its target.
            if (share != null && share.moves() >= move && share.group() != group) {
                salvage.freeOnceHeld(share);
            }
        }
        return ended;
    }

    /** Returns what the directory should be told of moves that a force has hidden from it. */
    List<RecallMoves> lostBy(Shares shares) {
        List<RecallMoves> lost = new ArrayList<>();
        // A share can still be sealed for a target that has yet to hear of the force.
        for (int id : shares == complete ? moves.sharesInTransit() : moves.noted()) {
            ShareEntry share = shares.get(id);
            if (share != null && knownOf(share).isNewsTo(share)) {
                lost.add(knownOf(share));
            }
        }
        complete = lost.isEmpty() ? shares : null;
        return lost;
    }

    private RecallMoves knownOf(ShareEntry entry) {
        int share = entry.id();
        Moves.Place place = moves.placeOf(share);
        if (salvage.isWronglyKept(entry)) {
            // That takes the number of one more move, so that the target and all gateways look for the share afresh.
            return new RecallMoves(share, group, place.move() + 1, place.otherGroup(), 0);
        }
        // A share that is here names no other group, and nor does one that is kept as lost.
        if (place.otherGroup() == 0) {
            return new RecallMoves(share, group, place.move(), group, 0);
        }
        if (place.stage() == Moves.Stage.ARRIVING) {
            return new RecallMoves(share, group, place.move() - 1, place.otherGroup(), group);
        }
        // A copy is freed only after its move has ended.
        return moves.sealedBy(share) > 0
                ? new RecallMoves(share, group, place.move() - 1, group, place.otherGroup())
                : new RecallMoves(share, group, place.move(), place.otherGroup(), 0);
    }

    /** Returns the shares whose last moves have ended, though the log lacks that. */
    private List<ShareEntry> missedIn(Shares shares) {
        if (shares == agreed) {
            return List.of();
        }
        List<ShareEntry> missed = shares.stream()
                .filter(share -> share.moves() > 0)
                .filter(share -> share.group() == group
                        || share.firstGroup() == group
                        || moves.placeOf(share.id()).move() > 0)
                .filter(share -> moves.lacks(share.id(), share.moves(), share.group() == group))
                .toList();
        agreed = missed.isEmpty() ? shares : null;
        return missed;
    }
}
