package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.Seal;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.SharePiece;
import dev.hawser.server.store.log.Obstacle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which shares have come to this group or left it, and the rules by which they do. A share of which there is no note is in the group
 * where it was created, and no other group is asked about it.
 *
 * <p>The <em>target</em> of a move copies the share into its own log, in passes, while the <em>source</em> still serves it. The source then
 * logs a <em>seal</em>, after which it serves the share no more. The target takes one last pass, and with that the share has arrived.
 *
 * <p><b>Why at most one group serves a share.</b> The target starts only with a pass that was cut after the seal, and a seal is never
 * undone. Moves are numbered, and the source's log has either the seal of a move or its calling off, whichever came first.
 *
 * <p><b>Why the target has every commit.</b> A pass names the share's closed time, and whatever is written later has a later time. So the
 * next pass, which has all keys with later times, mends whatever the last one lacked. The share is sealed only while no prepared attempt
 * touches it, so nothing is written after the seal, and there are no marks, doubts or escrow to take along.
 *
 * <p><b>Why the order of times is still a serial order.</b> The seal's time is the source's {@code last}. That is no lower than any commit
 * that wrote or read the share, and no lower than any time that was closed or pledged for it. The target raises its own {@code last} to
 * the seal's time before it serves. The keys keep the times of their writes, so a snapshot from before the move is validated as ever.
 *
 * <p><b>Why an attempt has one outcome.</b> An attempt names its groups, so all its copies go to the same ones, whatever a gateway knows of
 * moves. Each of those votes once, as always, and votes no unless it serves the shares. The votes stay in their ledgers.
 * That goes for an attempt that only reads too, since a vote does not say which shares it covers.
 */
public final class Moves {
    private static final Place NEVER_MOVED = new Place(Stage.HERE, 0, 0, 0, 0);
    public static final Obstacle MOVED = new Obstacle(Denial.of(Denial.Reason.MOVED), false);

    /** What a group has to do with a share. */
    public enum Stage {
        ARRIVING,
        HERE,
        GONE
    }

    /**
     * What the latest move that concerned this group has made of a share.
     *
     * @param otherGroup the source of a share that is arriving, and the group that was left with one that is gone
     * @param time an arriving share has all that was written up to this time, and one that is gone was sealed at it
     * @param index for a share that has arrived, the index of the feed just before that
     * @param cutAt for an arriving share, where in the source's history its latest piece was cut
     * @param whole whether that piece ended a pass, so that the objects are those of one moment
     */
    public record Place(Stage stage, int move, int otherGroup, long time, long index, Bookmark cutAt, boolean whole) {
        Place(Stage stage, int move, int otherGroup, long time, long index) {
            this(stage, move, otherGroup, time, index, Bookmark.none(0), false);
        }

        void write(ByteWriter out) {
            out.writeEnum(stage)
                    .writeVarint(move)
                    .writeVarint(otherGroup)
                    .writeVarint(time)
                    .writeVarint(index);
            cutAt.write(out);
            out.writeBoolean(whole);
        }

        static Place read(ByteReader in) {
            return new Place(
                    in.readEnum(Stage.values()),
                    in.readInt(),
                    in.readInt(),
                    in.readVarint(),
                    in.readVarint(),
                    Bookmark.read(in),
                    in.readBoolean());
        }
    }

    final IntMap<Place> places = new IntMap<>();
    private long changes;

    /** The objects of the shares that are not served: those that are arriving, and sealed ones that their targets may still need. */
    final IntMap<ShareObjects> inTransit = new IntMap<>();

    private final GroupState state;

    Moves(GroupState state) {
        this.state = state;
    }

    /** Returns a number that rises whenever a share gets another place. */
    public long changes() {
        return changes;
    }

    private void place(int share, Place place) {
        places.put(share, place);
        changes++;
    }

    public Place placeOf(int share) {
        Place place = places.get(share);
        return place == null ? NEVER_MOVED : place;
    }

    /** Tells whether the group serves a share that so many moves are known to have left with it. */
    public boolean serves(int share, int moves) {
        Place place = placeOf(share);
        return place.stage == Stage.HERE && place.move >= moves;
    }

    /** Tells whether the group has no note of one of the shares, and so would take it for an empty one that was created here. */
    public boolean hasNoNoteOfAny(List<Integer> shares) {
        for (int share : shares) {
            if (places.get(share) == null && !state.deleted.contains(share)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the shares of which the group keeps objects that it does not serve. */
    public List<Integer> sharesInTransit() {
        List<Integer> shares = new ArrayList<>();
        inTransit.forEach((share, objects) -> shares.add(share));
        Collections.sort(shares);
        return shares;
    }

    /** Returns those of some shares of which the group has a note. */
    public List<Integer> notedAmong(IdRanges ids) {
        List<Integer> noted = new ArrayList<>();
        places.forEach((share, place) -> noted.add(share));
        noted.removeIf(share -> !ids.contains(share));
        return noted;
    }

    /** Tells whether the attempt reads or writes a share that is at the stage. It must be a stage that only a move leads to. */
    public boolean touchesAny(Attempt attempt, Stage stage) {
        return !places.isEmpty() && touches(attempt, share -> placeOf(share).stage == stage);
    }

    /** Tells whether the attempt reads or writes such a share in this group. A mere mention does not count. */
    public static boolean touches(Attempt attempt, IntPredicate shares) {
        for (int part = 0; part < attempt.parts().size(); part++) {
            if (shares.test(attempt.shareOf(part)) && !attempt.parts().get(part).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    boolean serves(int share) {
        return places.isEmpty() || placeOf(share).stage == Stage.HERE;
    }

    /** Returns an obstacle if the group does not serve all the attempt's shares. */
    public @Nullable Obstacle absenceIn(Attempt attempt) {
        return !places.isEmpty() && touches(attempt, share -> placeOf(share).stage != Stage.HERE) ? MOVED : null;
    }

    /** Returns the prepared attempts that keep the share from being sealed. */
    public Stream<Prepared> preparedOn(int share) {
        return state.undecided.all().stream()
                .filter(prepared -> touches(prepared.attempt(), touched -> touched == share));
    }

    /** Tells whether the group serves the share, and this is the next of its moves. */
    public boolean mayLeave(int share, int move) {
        Place place = placeOf(share);
        return place.stage == Stage.HERE && place.move == move - 1 && !state.deleted.contains(share);
    }

    /** Tells whether the move has taken the share to another group than this one. A directory on old disks may be wrong about that. */
    public boolean isSealedForAnother(int share, int move, int target) {
        Place place = placeOf(share);
        return place.stage == Stage.GONE && place.move == move && place.otherGroup != target;
    }

    /**
     * One moment of a share, for the target of its move.
     *
     * @param since the pass has what was written after this time
     */
    public record Pass(ShareCopy copy, long since, long through, boolean sealed) {}

    /**
     * Cuts a pass for a target that has the share up to a time, or returns null if this state has nothing for that move. A deposed leader may
     * do this too, since the pass names how far it reaches.
     */
    public @Nullable Pass passFor(int share, int move, long since) {
        Place place = placeOf(share);
        boolean sealed = place.stage == Stage.GONE && place.move == move;
        ShareObjects objects = sealed ? inTransit.get(share) : mayLeave(share, move) ? state.share(share) : null;
        if (objects == null) {
            return null;
        }
        // A delete that has been forgotten can be passed on only by a whole copy.
        long from = objects.horizon() > since ? 0 : since;
        return new Pass(
                objects.freeze(), from, sealed ? place.time : state.closed().ofShare(share), sealed);
    }

    void take(SharePiece piece) {
        int share = piece.share();
        Place place = placeOf(share);
        if (state.deleted.contains(share)
                || place.move > piece.move()
                || (place.move == piece.move() && place.stage != Stage.ARRIVING)) {
            return;
        }
        invariant(state.shares().get(share) == null, "share %s arrives in a group that serves it", share);
        if (piece.since() == 0 && piece.number() == 0) {
            place = new Place(Stage.ARRIVING, piece.move(), piece.cutAt().group(), 0, 0);
            place(share, place);
            inTransit.put(share, ShareObjects.withLargePages());
        }
        invariant(
                place.move == piece.move() && (piece.number() > 0 || piece.since() <= place.time),
                "share %s lacks what was written before %s",
                share,
                piece.since());
        ShareObjects objects = Objects.requireNonNull(inTransit.get(share));
        objects.load(new ByteReader(piece.data()));
        if (piece.last() && piece.sealed()) {
            state.last = Math.max(state.last, piece.through());
            inTransit.remove(share);
            state.shares().put(share, objects);
            place(share, new Place(Stage.HERE, piece.move(), 0, 0, state.index));
        } else {
            // A pass from a deposed leader may reach less far than the last, and its first piece already brings older
            // objects.
            long through = piece.last() ? piece.through() : Math.min(place.time, piece.through());
            place(
                    share,
                    new Place(Stage.ARRIVING, piece.move(), place.otherGroup, through, 0, piece.cutAt(), piece.last()));
        }
    }

    /** Returns the seal, or null if the share cannot be sealed now. */
    @Nullable
    Seal seal(int share, int move, int target) {
        if (!mayLeave(share, move) || preparedOn(share).findAny().isPresent()) {
            return null;
        }
        // Every later answer to a round now lies above the seal, so a view that ends at the seal cannot pass for a
        // fresh one.
        long time = state.last++;
        inTransit.put(share, state.shareToWrite(share));
        state.shares().remove(share);
        place(share, new Place(Stage.GONE, move, target, time, 0));
        return new Seal(share, move, target, time);
    }

    void keep(int share, int move) {
        if (mayLeave(share, move)) {
            place(share, new Place(Stage.HERE, move, 0, 0, 0));
        }
    }

    /**
     * Tells whether the state lacks the end of a move, which has left the share here or taken it away. The directory hears of an end only
     * from a log, so that can be so only in a deposed leader, or on old disks.
     */
    public boolean lacks(int share, int move, boolean here) {
        if (state.deleted.contains(share)) {
            return false;
        }
        Place place = placeOf(share);
        return here
                ? place.move < move || (place.move == move && place.stage != Stage.HERE)
                : place.move < move && place.stage == Stage.HERE;
    }

    void free(int share, int move) {
        Place place = placeOf(share);
        if (place.move == move && inTransit.remove(share) != null) {
            place(share, new Place(Stage.GONE, move, place.otherGroup, 0, 0));
        }
    }

    /**
     * Ends all moves of a share at once, which is safe only while no group runs and all do so.
     *
     * @param objects what this group serves from now on, or null if the holder is another group
     */
    void settle(int share, int move, int holder, @Nullable ShareObjects objects) {
        inTransit.remove(share);
        if (objects != null) {
            state.shares().put(share, objects);
            place(share, new Place(Stage.HERE, move, 0, 0, state.index));
        } else {
            state.shares().remove(share);
            place(share, new Place(Stage.GONE, move, holder, 0, 0));
        }
    }

    /** A deleted share needs no note, as nothing of it is served, sealed or taken in again. */
    void forget(int share) {
        places.remove(share);
        inTransit.remove(share);
    }
}
