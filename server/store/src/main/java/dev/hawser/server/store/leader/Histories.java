package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.Replica;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import java.util.Objects;

/**
 * Tells gateways whether what they and their processes have seen is still the group's history.
 *
 * <p>A deposed leader lacks what its successor has logged, too. So a bookmark is called lost only once a later batch has been applied.
 * This leader has then applied all that the group had committed when the question came.
 */
final class Histories {
    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final VoteExchange exchange;
    private final Replica replica;
    private final int term;

    Histories(
            GroupContext context, GroupState state, Batcher batcher, VoteExchange exchange, Replica replica, int term) {
        this.exchange = exchange;
        this.replica = replica;
        this.term = term;
        this.context = context;
        this.state = state;
        this.batcher = batcher;
    }

    /** Tells whether the message may be acted on. If not, a hub that asks for a round is told why. */
    boolean admit(int server, ToGroup.Given given) {
        for (Bookmark bookmark : given.bookmarks()) {
            if (bookmark.group() == Directory.GROUP) {
                if (!context.roster().agreesWith(bookmark)) {
                    return false;
                }
            } else if (!state.holds(bookmark)) {
                if (given.message() instanceof ToGroup.AskLatest ask) {
                    ifLost(bookmark, () -> context.sendToHub(server, new ToHub.Lost(context.group(), ask.round())));
                } else if (given.message() instanceof ToGroup.Validate validate
                        && validate.groups().size() > 1) {
                    voteNo(validate);
                }
                return false;
            }
        }
        return true;
    }

    /** The other groups may have prepared their parts, and would hold their views back until they gave up on this one. */
    private void voteNo(ToGroup.Validate validate) {
        var id = AttemptId.of(validate.attempt());
        if (state.voteOn(id) == null && !batcher.isFull()) {
            batcher.log(
                    new Command.Deny(id, Denial.of(Denial.Reason.ABANDONED)),
                    Haste.NEXT,
                    vote -> exchange.onOwnVote(id, validate.groups(), Objects.requireNonNull(vote)));
        }
    }

    void judge(int server, ToGroup.Judge judge) {
        if (!state.holds(judge.fed())) {
            return;
        }
        if (state.holds(judge.asked())) {
            answer(server, judge, true);
        } else {
            ifLost(judge.asked(), () -> answer(server, judge, false));
        }
    }

    /** Stops the group if it lacks what a server has seen committed. */
    void onAskKept(int server, ToGroup.AskKept ask) {
        Progress seen = ask.seen();
        if (!context.roster().agreesWith(ask.directory())) {
            return;
        }
        if (!state.hasLost(seen)) {
            var reached = new Bookmark(context.group(), state.eras().at(state.index()), state.index());
            context.courier().send(Mailbox.ofServer(server), new ToServer.Kept(seen, new Progress(term, reached)));
        } else {
            ifLost(seen.bookmark(), replica::stopFork);
        }
    }

    private void answer(int server, ToGroup.Judge judge, boolean held) {
        context.courier()
                .send(
                        new Mailbox(server, Mailbox.Kind.LANE, judge.lane()),
                        new ToLane.Judged(judge.session(), judge.asked(), judge.fed(), held));
    }

    private void ifLost(Bookmark bookmark, Runnable tell) {
        if (!batcher.isFull()) {
            batcher.log(null, Haste.LINGER, unused -> {
                if (!state.holds(bookmark)) {
                    tell.run();
                }
            });
        }
    }
}
