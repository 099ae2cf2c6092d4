package dev.hawser.server.store.leader;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.SharePiece;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Moves;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The target's part in the moves of shares: it pulls each from its source, and has the seal made when little is left to pull.
 *
 * <p>A piece is asked for only when the one before has been applied, so a move takes at most one small command of each batch. All that
 * must last is in the log, and a new leader starts with a new pass.
 *
 * <p>It has the move called off if the copy would fill a heap, or if the share is rewritten so fast that the writers would wait long for
 * the last pass.
 */
final class Arrivals {
    private static final Logger LOG = LoggerFactory.getLogger(Arrivals.class);

    /** The share is sealed only after a pass of one piece, or one that took no longer than this. */
    private static final int LONGEST_PAUSE_TICKS = 10;

    private static final int MAX_FUTILE_PASSES = 3;

    private final GroupContext context;
    private final Moves moves;
    private final Batcher batcher;
    private final RoomForArrivals room;
    private final Map<Integer, Pull> pulls = new TreeMap<>();

    Arrivals(GroupContext context, Moves moves, Batcher batcher, RoomForArrivals room) {
        this.room = room;
        this.context = context;
        this.moves = moves;
        this.batcher = batcher;
    }

    /** A share that is to arrive by a move. */
    record Wanted(int share, int move, int source) {}

    /** Takes the shares that are to come to this group, and the number of groups to which any are moving, at every tick. */
    void pursue(List<Wanted> incoming, int targets) {
        room.tick(targets);
        pulls.values().removeIf(pull -> pull.isOver() || !incoming.contains(pull.wanted));
        for (Wanted wanted : incoming) {
            pulls.computeIfAbsent(wanted.share(), unused -> new Pull(wanted)).tick();
        }
    }

    void onPiece(ToGroup.Piece message) {
        Pull pull = pulls.get(message.piece().share());
        if (pull != null) {
            pull.take(message);
        }
    }

    private final class Pull {
        private final int share;
        private final int move;
        private final Wanted wanted;

        /** The request that is unanswered, or null between passes and while a piece is being logged. */
        private ToGroup.@Nullable AskPiece asked;

        private boolean logging;
        private Bookmark cutAt = Bookmark.none(0);
        private long askedAtMicros;
        private long patienceMicros = context.settings().askForVotesMicros();
        private int repeats;
        private long passBeganAtMicros;
        private int futilePasses;
        private boolean callingOff;
        private int piecesOfLastPass = Integer.MAX_VALUE;

        /** Whether further passes would not make the last one shorter. */
        private boolean caughtUp;

        Pull(Wanted wanted) {
            this.wanted = wanted;
            share = wanted.share();
            move = wanted.move();
        }

        boolean isOver() {
            Moves.Place place = moves.placeOf(share);
            return place.move() > move || (place.move() == move && place.stage() != Moves.Stage.ARRIVING);
        }

        void tick() {
            if (logging || isOver()) {
                return;
            }
            if (callingOff) {
                context.sendToGroup(wanted.source(), new ToGroup.CallOff(share, move));
            }
            if (asked == null) {
                startPass();
            } else if (context.nowMicros() - askedAtMicros >= patienceMicros) {
                // A source whose leader has changed knows nothing of the pass. A slow link only needs more time.
                // A pass that has not begun is asked for more often, as the share may be sealed and serve nobody.
                long parkAfterMicros = context.settings().parkAfterMicros();
                long mostMicros = asked.number() == 0 ? parkAfterMicros / 2 : parkAfterMicros + patienceMicros / 2;
                patienceMicros = Math.min(2 * patienceMicros, mostMicros);
                if (asked.sealing() && !isPassShort()) {
                    // Much may have been written since the last pass. If the seal has been made, any request finds it.
                    caughtUp = false;
                    startPass();
                } else if (asked.number() > 0 && ++repeats > 2) {
                    startPass();
                } else {
                    ask(asked);
                }
            }
        }

        private boolean isPassShort() {
            return context.nowMicros() - passBeganAtMicros
                    <= context.paths().silence().microsOf(LONGEST_PAUSE_TICKS);
        }

        private void startPass() {
            Moves.Place place = moves.placeOf(share);
            long since = place.move() == move ? place.time() : 0;
            long pass = context.loop().random().nextLong();
            repeats = 0;
            passBeganAtMicros = context.nowMicros();
            ask(new ToGroup.AskPiece(pass, share, move, context.group(), since, place.cutAt(), 0, caughtUp));
        }

        private void ask(ToGroup.AskPiece ask) {
            asked = ask;
            askedAtMicros = context.nowMicros();
            context.sendToGroup(wanted.source(), ask);
        }

        void take(ToGroup.Piece message) {
            ToGroup.AskPiece ask = asked;
            SharePiece piece = message.piece();
            if (ask == null || ask.pass() != message.pass() || ask.number() != piece.number()) {
                return;
            }
            asked = null;
            // A tick would have asked again after any longer wait, so that was this server's own pause.
            long waitedMicros = Math.min(
                    context.nowMicros() - askedAtMicros,
                    patienceMicros + context.paths().silence().tickMicros());
            patienceMicros = context.settings().askForVotesMicros() + 2 * waitedMicros;
            repeats = 0;
            // Once the share is sealed, it must arrive however full the heap is.
            boolean lacksRoom = !piece.sealed() && !callingOff && !room.isLeftFor(piece);
            if (lacksRoom) {
                callOff("a heap has no room for its copy");
            }
            // In all these cases the next tick starts another pass.
            if ((piece.number() > 0 && !piece.cutAt().equals(cutAt)) || (callingOff && !piece.sealed())) {
                return;
            }
            cutAt = piece.cutAt();
            logging = true;
            room.onLogging(piece);
            batcher.log(new Command.TakePiece(piece), Haste.NEXT, unused -> onLogged(ask, piece));
        }

        /** The passes go on, in case the share has been sealed already. */
        private void callOff(String reason) {
            if (!callingOff) {
                callingOff = true;
                caughtUp = false;
                LOG.warn("The move of share {} to group {} is called off, because {}", share, context.group(), reason);
            }
        }

        private void onLogged(ToGroup.AskPiece ask, SharePiece piece) {
            logging = false;
            room.onLogged(piece);
            if (isOver()) {
                return;
            }
            if (!piece.last()) {
                ask(new ToGroup.AskPiece(
                        ask.pass(),
                        share,
                        ask.move(),
                        ask.target(),
                        ask.since(),
                        ask.cutAt(),
                        piece.number() + 1,
                        false));
                return;
            }
            int pieces = piece.number() + 1;
            boolean sealWasPutOff = caughtUp;
            boolean shrinks = pieces < piecesOfLastPass;
            caughtUp = pieces == 1 || (!shrinks && isPassShort());
            futilePasses = caughtUp ? 0 : futilePasses + (shrinks ? 0 : 1);
            if (futilePasses >= MAX_FUTILE_PASSES) {
                callOff("it is rewritten faster than it can be copied");
            }
            piecesOfLastPass = pieces;
            if (!(sealWasPutOff && caughtUp)) {
                startPass();
            }
        }
    }
}
