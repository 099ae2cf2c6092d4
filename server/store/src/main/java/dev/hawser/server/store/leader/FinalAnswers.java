package dev.hawser.server.store.leader;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Voter;
import java.util.function.Consumer;

/**
 * Answers from the final state of a group that has ended its log. Its own leader does that at first, and the survivor's once it is retired.
 * That state is committed and takes no more batches, so no answer needs a proof that the speaker still leads.
 *
 * @param onLost hears who has seen a part of the group's history that the state lacks
 */
record FinalAnswers(GroupContext context, int group, GroupState state, Consumer<String> onLost) {
    void handle(int server, ToGroup message) {
        if (message instanceof ToGroup.Given given) {
            if (given.bookmarks().stream().noneMatch(bookmark -> bookmark.group() == group && state.lacks(bookmark))) {
                handle(server, (ToGroup) given.message());
            } else if (given.message() instanceof ToGroup.AskLatest) {
                onLost.accept("gateway " + server);
            }
        } else if (message instanceof ToGroup.Withdraw withdraw) {
            vote(server, withdraw.lane(), withdraw.attempt());
        } else if (message instanceof ToGroup.Validate validate) {
            vote(server, validate.lane(), AttemptId.of(validate.attempt()));
        } else if (message instanceof ToGroup.Bundle bundle) {
            bundle.unpack(group).forEach(validate -> handle(server, validate));
        } else if (message instanceof ToGroup.Ballot ballot && ballot.asking()) {
            Vote vote = Voter.finalVoteOn(ballot.attempt(), state);
            context.courier()
                    .send(
                            new Mailbox(server, Mailbox.Kind.GROUP, ballot.group()),
                            new ToGroup.Ballot(ballot.attempt(), group, vote, false));
        } else if (message instanceof ToGroup.Check check) {
            toLane(
                    server,
                    check.lane(),
                    new ToLane.Voted(
                            AttemptId.of(check.attempt()), group, Voter.onReadOnlyOfAbsentShare(), storeSet()));
        } else if (message instanceof ToGroup.Recheck recheck) {
            toLane(
                    server,
                    recheck.lane(),
                    new ToLane.Rechecked(
                            AttemptId.of(recheck.attempt()), recheck.denier(), group, Voter.onReadOnlyOfAbsentShare()));
        } else if (message instanceof ToGroup.Fence fence) {
            toLane(server, fence.lane(), findingOn(fence.question()));
        } else if (message instanceof ToGroup.FindCommit find) {
            ToLane.Fenced found = findingOn(find.question());
            if (found.finding() == ToLane.Finding.COMMITTED) {
                toLane(server, find.lane(), found);
            }
        } else if (message instanceof ToGroup.Judge judge) {
            if (state.lacks(judge.fed()) || state.lacks(judge.asked())) {
                onLost.accept("gateway " + server + " or one of its clients");
            } else {
                toLane(server, judge.lane(), new ToLane.Judged(judge.session(), judge.asked(), judge.fed()));
            }
        } else if (message instanceof ToGroup.AskKept ask && context.roster().agreesWith(ask.directory())) {
            if (state.hasLost(ask.seen())) {
                onLost.accept("server " + server);
            } else {
                toServer(
                        server,
                        new ToServer.Kept(ask.seen(), new Progress(ask.seen().term(), state.bookmark(group))));
            }
        } else if (message instanceof ToGroup.AskLatest ask) {
            context.sendToHub(server, new ToHub.Latest(group, ask.poll(), state.last()));
        } else if (message instanceof ToGroup.AskHighestTime ask) {
            toServer(server, new ToServer.HighestTime(ask.request(), group, state.highestTime()));
        } else if (message instanceof ToGroup.AskDecided ask) {
            context.sendToGroup(ask.group(), new ToGroup.HasDecided(state.decidedWith(ask.group(), group)));
        } else if (message instanceof ToGroup.NoteDeletion note) {
            // It vouches for no share any more, so it has no use for the note.
            toServer(server, new ToServer.Agreed(note.request()));
        }
    }

    private void vote(int server, int lane, AttemptId attempt) {
        toLane(server, lane, new ToLane.Voted(attempt, group, Voter.finalVoteOn(attempt, state), storeSet()));
    }

    private ToLane.Fenced findingOn(Question question) {
        return state.findingOn(question, group).withStoreSet(storeSet());
    }

    private int storeSet() {
        return LeaderRounds.oldestStoreSet(context, state);
    }

    private void toLane(int server, int lane, ToLane answer) {
        context.courier().send(new Mailbox(server, Mailbox.Kind.LANE, lane), answer);
    }

    private void toServer(int server, ToServer answer) {
        context.courier().send(Mailbox.ofServer(server), answer);
    }
}
