package dev.hawser.server.store.safety;

import static dev.hawser.server.directory.PastForces.SKIPPED_TERMS;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.peers.Seal;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Command.Retired;
import dev.hawser.server.store.safety.Moves.Place;
import dev.hawser.server.store.safety.Moves.Stage;
import java.util.List;

/**
 * Replays what a group's log of format 5 holds about forces, by which an operator could make it go on without some of its commits. Nothing
 * writes these commands any more. Their rules are part of that format, so they must not change.
 */
public final class PastForces {
    private final GroupState state;

    /** The latest term whose leader had set aside all shares that a force had brought back. */
    private int checkedTerm;

    /** The term of the last era of format 5, or 0 once the groups have been counted since. */
    private int eraTerm;

    /** The term of the first era after the last force, or 0. */
    private int forcedTerm;

    PastForces(GroupState state) {
        this.state = state;
    }

    public boolean exist() {
        return forcedTerm != 0;
    }

    /** Tells whether the group may still serve shares that had left it before the last force. */
    public boolean areUnfinished() {
        return checkedTerm < forcedTerm;
    }

    /** Tells whether a force may have taken the news of a growth. */
    boolean mayHideGroups() {
        return exist() && eraTerm != 0;
    }

    void onGroupsCounted() {
        eraTerm = 0;
    }

    /** Notes that a recovery has settled every share. */
    void finish() {
        checkedTerm = forcedTerm;
    }

    /** Tells whether an operator has accepted the loss of what was committed in this term. */
    boolean excuse(int term) {
        return forcedTerm - term >= SKIPPED_TERMS;
    }

    void write(ByteWriter out) {
        out.writeVarint(checkedTerm).writeVarint(eraTerm).writeVarint(forcedTerm);
    }

    void load(ByteReader in) {
        checkedTerm = in.readInt();
        eraTerm = in.readInt();
        forcedTerm = in.readInt();
    }

    void replay(Retired command, List<Seal> seals) {
        if (command instanceof Retired.BeginEra era) {
            state.beginEra(era.id());
            forcedTerm = era.term() - eraTerm >= SKIPPED_TERMS ? era.term() : forcedTerm;
            eraTerm = era.term();
        } else if (command instanceof Retired.MovesChecked checked) {
            checkedTerm = checked.term();
        } else if (command instanceof Retired.SetShareAside aside) {
            setAside(aside, seals);
        } else if (command instanceof Retired.ReviveShare revive) {
            revive(revive.share(), revive.move());
        } else if (command instanceof Retired.KeepLostShare keep
                && lacksArrival(keep.share(), keep.move() - 1)
                && sealedBy(keep.share()) < keep.move() - 1) {
            state.moves.places.put(keep.share(), new Place(Stage.ARRIVING, keep.move(), 0, 0, 0));
        }
    }

    /** Seals a share that the group served by an older move. */
    private void setAside(Retired.SetShareAside aside, List<Seal> seals) {
        Moves moves = state.moves;
        int share = aside.share();
        if (!moves.lacks(share, aside.move(), false)
                || moves.preparedOn(share).findAny().isPresent()) {
            return;
        }
        int arrivedBy = moves.placeOf(share).move();
        if (arrivedBy > 0 || aside.firstGroup()) {
            moves.seal(share, arrivedBy + 1, aside.holder());
        } else {
            state.shares().remove(share);
            moves.places.put(share, new Place(Stage.GONE, 0, aside.holder(), 0, 0));
        }
        seals.add(new Seal(share, aside.move(), aside.holder(), 0));
    }

    /** Goes on with the copy that the group kept of the share, or else with an empty one. */
    private void revive(int share, int move) {
        if (lacksArrival(share, move)) {
            ShareObjects rest = state.moves.inTransit.remove(share);
            if (rest != null) {
                state.shares().put(share, rest);
                state.last = Math.max(state.last, rest.lastWrite());
            }
            state.moves.places.put(share, new Place(Stage.HERE, move, 0, 0, state.index));
        }
    }

    private boolean lacksArrival(int share, int move) {
        return state.moves.lacks(share, move, true) && !state.moves.lacks(share, move, false);
    }

    private int sealedBy(int share) {
        Place place = state.moves.placeOf(share);
        return place.stage() == Stage.GONE && state.moves.inTransit.get(share) != null ? place.move() : 0;
    }
}
