package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Moves;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a share whose move a forced group has lost. The directory still knows of that move, so its word does not prove that the
 * <em>holder</em>, which is the group that it names, has the share.
 *
 * <p>So a group frees its copy only once the holder itself has said that it serves the share. A group that serves the share by an older
 * move seals its copy. And a holder that lacks the share asks all groups for their sealed copies, and takes the one of the latest move.
 * If there is none, it goes on from its own last whole pass. A part of a pass could hold half of a commit, and an empty share would hide
 * the loss, so without a whole copy the share stays unavailable until it is deleted.
 *
 * <p>A forced group may also have lost the seal of a move of whose end the directory has yet to hear. The target then serves the share
 * already, so the group seals its copy at once, and the move must finish.
 *
 * <p><b>The log says whether there has been a force,</b> as a leader may have restarted since, or have missed the order. A force skips
 * many terms. A leader that is so far beyond the last {@code MovesChecked} serves nobody until it has read the directory afresh, and logs
 * that command only when the shares have been set aside. If it fails before that, its successor does the same.
 */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    private final GroupContext context;
    private final Moves moves;
    private final Batcher batcher;
    private final int term;

    /** For each share that is being looked for, what the groups have answered. */
    private final Map<Integer, Map<Integer, ToGroup.Holding>> answersByShare = new HashMap<>();

    /** The moves that must have taken shares from this group, or will, though its log may still have it serve them. */
    private final Map<Integer, Integer> leavingBy = new HashMap<>();

    /** The shares of which no copy was found, each with the move by which it should be here. */
    private final Map<Integer, Integer> lost = new TreeMap<>();

    /** The shares that may have been sealed before a force. It is null until the directory has said which those are. */
    private @Nullable List<ShareEntry> movingWhenForced;

    private boolean checked;

    Salvage(GroupContext context, Moves moves, Batcher batcher, int term) {
        this.context = context;
        this.moves = moves;
        this.batcher = batcher;
        this.term = term;
        movingWhenForced = moves.mayHaveLostASeal(term) ? null : List.of();
    }

    /** Tells whether nobody may be served until the directory has been read in this term. */
    boolean awaitsDirectory() {
        return movingWhenForced == null;
    }

    /** Takes the shares of a version of the directory that was asked for in this term. */
    void onFreshShares(Shares shares) {
        if (movingWhenForced == null) {
            movingWhenForced = shares.moving();
        }
    }

    /**
     * Takes the next steps, at every tick, and returns the copies to pull.
     *
     * @param missed the shares whose last moves the log lacks
     */
    List<Arrivals.Wanted> pursue(List<ShareEntry> missed) {
        leavingBy.clear();
        answersByShare.keySet().retainAll(missed.stream().map(ShareEntry::id).collect(Collectors.toSet()));
        lost.entrySet()
                .removeIf(entry -> missed.stream()
                        .noneMatch(share -> share.id() == entry.getKey() && share.moves() == entry.getValue()));
        List<Arrivals.Wanted> wanted = new ArrayList<>();
        for (ShareEntry share : missed) {
            if (moves.lacks(share.id(), share.moves(), false)) {
                setAside(share, share.moves(), share.group());
            } else if (!isWronglyKept(share)) {
                lookFor(share, wanted);
            }
        }
        for (ShareEntry share : Objects.requireNonNull(movingWhenForced)) {
            int move = share.moves() + 1;
            if (share.group() != context.group()) {
                continue;
            }
            if (answersByShare.containsKey(share.id()) || leavingBy.containsKey(share.id())) {
                // The log lacks an earlier move too. The copy that it gets back for that one must not be served either.
                leavingBy.merge(share.id(), move, Math::max);
            } else if (moves.mayLeave(share.id(), move)) {
                setAside(share, move, share.movingTo());
            }
        }
        if (!checked
                && leavingBy.entrySet().stream()
                        .allMatch(leaving -> moves.placeOf(leaving.getKey()).move() >= leaving.getValue())) {
            checked = true;
            batcher.log(new Command.MovesChecked(term), Haste.LINGER, Batcher.Callback.NONE);
        }
        return wanted;
    }

    /**
     * Tells whether the attempt touches a share that is about to be set aside or to arrive, where whatever it did could be lost. A forced
     * source seals without waiting for the target's first piece, so gateways may come here before the log has a note of the share.
     *
     * @param movedIn those of its shares that were created in other groups
     */
    boolean turnsAway(Attempt attempt, List<Integer> movedIn) {
        return moves.hasNoNoteOfAny(movedIn)
                || (!leavingBy.isEmpty() && Moves.touches(attempt, this::isAboutToBeSetAside));
    }

    /** Tells whether the share's target may serve it already, so that it is too late to call the move off. */
    boolean isAboutToBeSetAside(int share) {
        return moves.lacks(share, leavingBy.getOrDefault(share, 0), false);
    }

    /**
     * Tells whether the directory has heard late of a calling off that this group has lost. The group has sealed the share for the target
     * since, which may have confirmed commits, so its own copy must not come back.
     */
    boolean isWronglyKept(ShareEntry share) {
        return share.group() == context.group()
                && moves.sealedBy(share.id()) > 0
                && moves.isSealedForAnother(share.id(), share.moves(), context.group());
    }

    /** Returns the shares of which no group has a whole copy. */
    Set<Integer> lostShares() {
        return Collections.unmodifiableSet(lost.keySet());
    }

    private void setAside(ShareEntry share, int move, int holder) {
        leavingBy.put(share.id(), move);
        batcher.log(
                new Command.SetShareAside(share.id(), move, holder, share.firstGroup() == context.group()),
                Haste.NEXT,
                Batcher.Callback.NONE);
    }

    private void lookFor(ShareEntry share, List<Arrivals.Wanted> wanted) {
        if (!answersByShare.containsKey(share.id())) {
            LOG.warn(
                    "Group {} has lost the move of '{}' from its log. The share is unavailable until a copy is found, or all groups have answered",
                    context.group(),
                    share.name());
        }
        Map<Integer, ToGroup.Holding> answers = answersByShare.computeIfAbsent(share.id(), unused -> new TreeMap<>());
        // A group that serves it has taken it over by a move of which the directory has yet to hear.
        answers.values().removeIf(answer -> answer.move() != share.moves() || answer.serves());
        int source = context.group();
        // A copy that was never written may be all that a group without any log can offer, so it comes last.
        boolean keepsWrites = moves.keepsWritesOf(share.id());
        int sealedBy = keepsWrites ? moves.sealedBy(share.id()) : 0;
        boolean leftEmpty = moves.sealedBy(share.id()) == share.moves();
        for (ToGroup.Holding answer : answers.values()) {
            leftEmpty |= answer.sealedBy() == share.moves();
            if (answer.written() && answer.sealedBy() > sealedBy) {
                source = answer.group();
                sealedBy = answer.sealedBy();
            }
        }
        boolean awaitsAnswers = false;
        for (int group = 1;
                sealedBy < share.moves() && group <= context.roster().groupCount();
                group++) {
            if (group != context.group() && !answers.containsKey(group)) {
                ask(group, share);
                awaitsAnswers = true;
            }
        }
        if (awaitsAnswers) {
            return;
        }
        if (source != context.group()) {
            lost.remove(share.id());
            wanted.add(new Arrivals.Wanted(share.id(), share.moves(), source, sealedBy));
            return;
        }
        if (sealedBy > 0 || moves.placeOf(share.id()).whole() || (leftEmpty && !keepsWrites)) {
            batcher.log(new Command.ReviveShare(share.id(), share.moves()), Haste.NEXT, Batcher.Callback.NONE);
        } else if (!lost.containsKey(share.id()) && !batcher.isFull()) {
            // A deposed leader lacks moves that its group has, and can apply no batch.
            batcher.log(null, Haste.NEXT, unused -> giveUp(share));
        }
    }

    private void giveUp(ShareEntry share) {
        if (answersByShare.containsKey(share.id())
                && moves.lacks(share.id(), share.moves(), true)
                && lost.put(share.id(), share.moves()) == null) {
            LOG.error("No whole copy of '{}' has survived, so it stays unavailable until it is deleted", share.name());
        }
    }

    /** Asks whether the holder serves a share of which this group keeps a copy. */
    void freeOnceHeld(ShareEntry share) {
        ask(share.group(), share);
    }

    private void ask(int group, ShareEntry share) {
        context.sendToGroup(
                group, new ToGroup.AskHolding(share.id(), share.moves(), share.firstGroup(), context.group()));
    }

    /** The answer waits for a batch, as a deposed leader may lack a copy that its group has. */
    void onAsk(ToGroup.AskHolding ask) {
        if (batcher.isFull()) {
            return;
        }
        batcher.log(null, Haste.LINGER, unused -> {
            Moves.Place place = moves.placeOf(ask.share());
            boolean serves =
                    place.stage() == Moves.Stage.HERE && (place.move() > 0 || ask.firstGroup() == context.group());
            if (!serves || place.move() >= ask.move()) {
                context.sendToGroup(
                        ask.asker(),
                        new ToGroup.Holding(
                                ask.share(),
                                ask.move(),
                                context.group(),
                                serves,
                                moves.sealedBy(ask.share()),
                                moves.keepsWritesOf(ask.share())));
            }
        });
    }

    void onHolding(ToGroup.Holding holding) {
        Map<Integer, ToGroup.Holding> answers = answersByShare.get(holding.share());
        int ownMove = moves.placeOf(holding.share()).move();
        if (answers != null) {
            answers.put(holding.group(), holding);
        } else if (holding.serves() && ownMove <= holding.move()) {
            batcher.log(new Command.FreeShare(holding.share(), ownMove), Haste.LINGER, Batcher.Callback.NONE);
        }
    }
}
