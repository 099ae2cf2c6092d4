package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.Replica;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import java.util.Objects;

/**
 * Holds the group to what servers and processes have seen of it. A bookmark that it lacks stops it.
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
    private long ownEra;

    Histories(
            GroupContext context, GroupState state, Batcher batcher, VoteExchange exchange, Replica replica, int term) {
        this.exchange = exchange;
        this.replica = replica;
        this.term = term;
        this.context = context;
        this.state = state;
        this.batcher = batcher;
    }

    Command beginEra() {
        ownEra = context.loop().random().nextLong() | 1;
        return new Command.BeginEra(ownEra);
    }

    /** Runs the action now, or once this leader has caught up with the message, or never. */
    void admit(int server, ToGroup.Given given, Runnable action) {
        if (!needsNoAppliedState(given.message()) && given.bookmarks().stream().anyMatch(this::isAhead)) {
            afterBatch(() -> {
                if (admits(server, given)) {
                    action.run();
                }
            });
        } else if (admits(server, given)) {
            action.run();
        }
    }

    /** A hub's question for a round has only the hub's own bookmark, but an attempt may have a forged one. */
    private boolean admits(int server, ToGroup.Given given) {
        for (Bookmark bookmark : given.bookmarks()) {
            if (bookmark.group() == Directory.GROUP) {
                if (!context.roster().agreesWith(bookmark)) {
                    return false;
                }
            } else if (state.lacks(bookmark) && !(isAhead(bookmark) && needsNoAppliedState(given.message()))) {
                if (given.message() instanceof ToGroup.AskLatest) {
                    stopIfLost(bookmark, "gateway " + server);
                } else if (given.message() instanceof ToGroup.Validate validate
                        && validate.groups().size() > 1) {
                    voteNo(validate);
                }
                return false;
            }
        }
        return true;
    }

    /** A follower feeds a batch before this leader has applied it. The leader has still decided all of its own era. */
    private boolean isAhead(Bookmark bookmark) {
        return bookmark.era() == ownEra && state.lacks(bookmark);
    }

    /** These are answered only after a later batch, or with a no that is final. */
    private static boolean needsNoAppliedState(Message message) {
        return message instanceof ToGroup.Bundle
                || message instanceof ToGroup.AboutAttempt
                || message instanceof ToGroup.AskLatest;
    }

    /** The other groups may have prepared their parts, and would hold their views back until they gave up on this one. */
    private void voteNo(ToGroup.Validate validate) {
        var id = AttemptId.of(validate.attempt());
        if (state.voteOn(id) == null && !batcher.isFull()) {
            batcher.log(
                    new Command.Deny(validate.attempt(), Denial.of(Denial.Reason.ABANDONED)),
                    Haste.NEXT,
                    vote -> exchange.onOwnVote(id, validate.groups(), Objects.requireNonNull(vote)));
        }
    }

    void judge(int server, ToGroup.Judge judge) {
        if (isAhead(judge.fed()) || isAhead(judge.asked())) {
            afterBatch(() -> judgeNow(server, judge));
        } else {
            judgeNow(server, judge);
        }
    }

    private void judgeNow(int server, ToGroup.Judge judge) {
        if (state.lacks(judge.fed())) {
            stopIfLost(judge.fed(), "gateway " + server);
        } else if (state.lacks(judge.asked())) {
            stopIfLost(judge.asked(), "a client of gateway " + server);
        } else {
            context.courier()
                    .send(
                            new Mailbox(server, Mailbox.Kind.LANE, judge.lane()),
                            new ToLane.Judged(judge.session(), judge.asked(), judge.fed()));
        }
    }

    void onAskKept(int server, ToGroup.AskKept ask) {
        Progress seen = ask.seen();
        if (!context.roster().agreesWith(ask.directory())) {
            return;
        }
        if (state.hasLost(seen)) {
            stopIfLost(seen.bookmark(), "server " + server);
        } else {
            var reached = new Bookmark(context.group(), state.eras().at(state.index()), state.index());
            context.courier().send(Mailbox.ofServer(server), new ToServer.Kept(seen, new Progress(term, reached)));
        }
    }

    private void stopIfLost(Bookmark bookmark, String witness) {
        afterBatch(() -> {
            if (state.lacks(bookmark)) {
                replica.stopFork(witness);
            }
        });
    }

    /** The task is posted, as it may propose. If the queue for the log is full it is dropped, and its sender asks again. */
    private void afterBatch(Runnable task) {
        if (!batcher.isFull()) {
            batcher.log(null, Haste.LINGER, unused -> context.loop().execute(task));
        }
    }
}
