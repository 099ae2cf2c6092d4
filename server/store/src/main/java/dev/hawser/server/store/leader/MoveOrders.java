package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.replication.Replica;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Moves;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does what the directory's entries ask of one group. The copy that it goes by may be old, since each command names its move.
 *
 * <p>The directory hears of the end of a move only from a log. So a group whose log lacks such a move has started from old disks, and
 * stops. As that group may be the target, a source frees its copy only once the target itself has said that it serves the share.
 */
final class MoveOrders {
    private final GroupContext context;
    private final GroupState state;
    private final Moves moves;
    private final Batcher batcher;
    private final Arrivals arrivals;
    private final Replica replica;

    /** The last shares in which no move had ended that the group's log lacks. */
    private @Nullable Shares agreed;

    /** The shares whose last moves have ended, though the log lacks that. */
    private List<ShareEntry> missed = List.of();

    /** Those of them that the group itself is known to lack, and not just this leader. */
    private List<ShareEntry> lost = List.of();

    MoveOrders(GroupContext context, GroupState state, Batcher batcher, Arrivals arrivals, Replica replica) {
        this.context = context;
        this.state = state;
        moves = state.moves();
        this.batcher = batcher;
        this.arrivals = arrivals;
        this.replica = replica;
    }

    /**
     * Takes the next steps. It must be called at every tick.
     *
     * @return the shares whose moves have ended with them in this group, which the directory should be told
     */
    List<ShareEntry> pursue(Shares shares) {
        int group = context.group();
        if (shares != agreed) {
            missed = shares.moved().filter(this::lacksLastMove).toList();
            agreed = missed.isEmpty() ? shares : null;
        }
        lost = lost.stream().filter(missed::contains).toList();
        if ((mustStop() || !lost.equals(missed)) && !batcher.isFull()) {
            // A deposed leader lacks moves that its group has, and can apply no batch.
            batcher.log(null, Haste.NEXT, unused -> {
                lost = missed.stream().filter(this::lacksLastMove).toList();
                if (mustStop()) {
                    replica.stopFork("the directory");
                }
            });
        }
        arrivals.pursue(
                shares.moving().stream()
                        .filter(share -> share.movingTo() == group && !missed.contains(share))
                        .map(share -> new Arrivals.Wanted(share.id(), share.moves() + 1, share.group()))
                        .toList(),
                (int) shares.moving().stream()
                        .mapToInt(ShareEntry::movingTo)
                        .distinct()
                        .count());
        List<ShareEntry> ended = new ArrayList<>();
        for (ShareEntry share : shares.moving()) {
            int move = share.moves() + 1;
            Moves.Place place = moves.placeOf(share.id());
            // Only the log ends a move. What a leader has found out may be out of date, as it may have been deposed.
            if (place.move() == move && place.stage() == Moves.Stage.HERE) {
                ended.add(share);
            } else if (share.callingOff() && share.group() == group && moves.mayLeave(share.id(), move)) {
                batcher.log(new Command.KeepShare(share.id(), move), Haste.NEXT, Batcher.Callback.NONE);
            }
        }
        for (int id : moves.sharesInTransit()) {
            ShareEntry share = shares.get(id);
            // A share that this copy merely lacks may still be needed by its target.
            if (share != null && share.moves() >= moves.placeOf(id).move() && share.group() != group) {
                context.sendToGroup(share.group(), new ToGroup.AskHolding(id, share.moves(), group));
            }
        }
        return ended;
    }

    /** Tells whether it has just been given these shares, and its log has every move that has ended in them. */
    boolean hasAllMovesOf(Shares shares) {
        return shares == agreed;
    }

    /** The answer waits for a batch, as a deposed leader cannot speak for its group. */
    void onAsk(ToGroup.AskHolding ask) {
        if (!batcher.isFull()) {
            batcher.log(null, Haste.LINGER, unused -> {
                Moves.Place place = moves.placeOf(ask.share());
                if (place.stage() == Moves.Stage.HERE && place.move() >= ask.move()) {
                    context.sendToGroup(ask.asker(), new ToGroup.Holding(ask.share(), ask.move()));
                }
            });
        }
    }

    void onHolding(ToGroup.Holding holding) {
        int ownMove = moves.placeOf(holding.share()).move();
        if (ownMove <= holding.move()) {
            batcher.log(new Command.FreeShare(holding.share(), ownMove), Haste.LINGER, Batcher.Callback.NONE);
        }
    }

    /**
     * Tells whether the attempt touches a share whose move the log lacks.
     *
     * @param movedIn those of its shares that were created in other groups
     */
    boolean turnsAway(Attempt attempt, List<Integer> movedIn) {
        return moves.hasNoNoteOfAny(movedIn)
                || (!missed.isEmpty()
                        && Moves.touches(attempt, id -> missed.stream().anyMatch(share -> share.id() == id)));
    }

    /** Tells whether it {@linkplain #turnsAway turns away} any attempt with such shares. */
    boolean mayTurnAway(List<Integer> movedIn) {
        return moves.hasNoNoteOfAny(movedIn) || !missed.isEmpty();
    }

    /** Returns the shares that cannot be served, as the log lacks their moves. */
    List<Integer> lostShares() {
        return lost.stream().map(ShareEntry::id).toList();
    }

    private boolean lacksLastMove(ShareEntry share) {
        boolean belongsHere = share.group() == context.group();
        return share.moves() > 0
                && (belongsHere
                        || share.firstGroup() == context.group()
                        || moves.placeOf(share.id()).move() > 0)
                && moves.lacks(share.id(), share.moves(), belongsHere);
    }

    /** A share that was lost in a past force only stays unavailable, as an operator has accepted that loss. */
    private boolean mustStop() {
        return state.pastForces().exist()
                ? state.pastForces().areUnfinished()
                : missed.stream().anyMatch(this::lacksLastMove);
    }
}
