package dev.hawser.server.store.leader;

import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Moves;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what the directory's entries ask of one group. The copy that it goes by may be old, since each command names its move. */
final class MoveOrders {
    private static final Logger LOG = LoggerFactory.getLogger(MoveOrders.class);

    private final int group;
    private final Moves moves;
    private final Batcher batcher;
    private final Arrivals arrivals;

    /** The last revision of the shares in which no move had ended that the group's log lacks. */
    private long agreedRevision;

    MoveOrders(int group, Moves moves, Batcher batcher, Arrivals arrivals) {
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
        if (!agreesWith(shares)) {
            return List.of();
        }
        arrivals.pursue(shares.moving().stream()
                .filter(share -> share.movingTo() == group)
                .toList());
        List<ShareEntry> ended = new ArrayList<>();
        for (ShareEntry share : shares.moving()) {
            int move = share.moves() + 1;
            Moves.Place place = moves.placeOf(share.id());
            if (place.move() == move && place.stage() == Moves.Stage.HERE) {
                ended.add(share);
            } else if (share.callingOff() && share.group() == group && moves.mayLeave(share.id(), move)) {
                batcher.log(new Command.KeepShare(share.id(), move), Haste.NEXT, Batcher.Callback.NONE);
            }
        }
        for (int id : moves.sharesInTransit()) {
            ShareEntry share = shares.get(id);
            int move = moves.placeOf(id).move();
            // A share that this copy merely lacks may still be needed by its target.
            if (share != null && share.moves() >= move) {
                batcher.log(new Command.FreeShare(id, move), Haste.LINGER, Batcher.Callback.NONE);
            }
        }
        return ended;
    }

    /** Tells whether the log has every move that has ended, and has the log mended if not. */
    private boolean agreesWith(Shares shares) {
        if (shares.revision() == agreedRevision) {
            return true;
        }
        List<ShareEntry> missed = shares.stream()
                .filter(share -> share.moves() > 0)
                .filter(share -> share.group() == group
                        || share.firstGroup() == group
                        || moves.placeOf(share.id()).move() > 0)
                .filter(share -> moves.lacks(share.id(), share.moves(), share.group() == group))
                .toList();
        for (ShareEntry share : missed) {
            var mend = new Command.PlaceShare(share.id(), share.moves(), share.group(), share.group() == group);
            batcher.log(
                    mend,
                    Haste.NEXT,
                    unused -> LOG.warn(
                            "Group {} has lost the move of '{}' to group {} from its log, and goes by the directory",
                            group,
                            share.name(),
                            share.group()));
        }
        agreedRevision = missed.isEmpty() ? shares.revision() : agreedRevision;
        return missed.isEmpty();
    }
}
