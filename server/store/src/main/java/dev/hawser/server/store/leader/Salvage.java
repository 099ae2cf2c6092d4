package dev.hawser.server.store.leader;

import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Moves;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a share whose move a forced group has lost. The directory still knows of that move, so its word does not prove that the
 * <em>holder</em>, which is the group that it names, has the share.
 *
 * <p>So a group frees its copy only once the holder itself has said that it serves the share. A group that serves the share by an older
 * move seals its copy. And a holder that lacks the share asks all groups for their sealed copies, and takes the one of the latest move.
 * Only if there is none does it go on with what it has.
 */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    private final GroupContext context;
    private final Moves moves;
    private final Batcher batcher;

    /** For each share that is being looked for, what the groups have answered. */
    private final Map<Integer, Map<Integer, ToGroup.Holding>> answersByShare = new HashMap<>();

    Salvage(GroupContext context, Moves moves, Batcher batcher) {
        this.context = context;
        this.moves = moves;
        this.batcher = batcher;
    }

    /** Takes the shares whose last moves the log lacks, at every tick, and returns the copies to pull. */
    List<Arrivals.Wanted> pursue(List<ShareEntry> missed) {
        answersByShare.keySet().retainAll(missed.stream().map(ShareEntry::id).collect(Collectors.toSet()));
        List<Arrivals.Wanted> wanted = new ArrayList<>();
        for (ShareEntry share : missed) {
            if (moves.lacks(share.id(), share.moves(), false)) {
                batcher.log(
                        new Command.SetShareAside(
                                share.id(), share.moves(), share.group(), share.firstGroup() == context.group()),
                        Haste.NEXT,
                        Batcher.Callback.NONE);
            } else {
                lookFor(share, wanted);
            }
        }
        return wanted;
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
        int sealedBy = moves.sealedBy(share.id());
        for (ToGroup.Holding answer : answers.values()) {
            if (answer.sealedBy() > sealedBy) {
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
            wanted.add(new Arrivals.Wanted(share.id(), share.moves(), source, sealedBy));
            return;
        }
        if (sealedBy == 0) {
            LOG.error(
                    "No whole copy of '{}' has survived, and group {} goes on with what it has of it",
                    share.name(),
                    context.group());
        }
        batcher.log(new Command.ReviveShare(share.id(), share.moves()), Haste.NEXT, Batcher.Callback.NONE);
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
                                ask.share(), ask.move(), context.group(), serves, moves.sealedBy(ask.share())));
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
