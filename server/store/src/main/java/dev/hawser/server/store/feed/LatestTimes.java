package dev.hawser.server.store.feed;

import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Answers hubs that ask for a time which no confirmed commit lies above.
 *
 * <p>A commit on several groups is confirmed when the votes are in, which can be before this group has learned its
 * time. So an answer waits until the writers that were prepared at the question are decided or parked.
 */
public final class LatestTimes {

    private record Question(int server, long poll, long highestProposal) {}

    private final GroupContext context;
    private final GroupState state;
    private final Deque<Question> waiting = new ArrayDeque<>();

    public LatestTimes(GroupContext context, GroupState state) {
        this.context = context;
        this.state = state;
    }

    /** Takes a question, once the log has shown that this replica still led after it arrived. */
    public void onConfirmed(int server, long poll) {
        long highestProposal = 0;
        for (Prepared prepared : state.undecided().all()) {
            if (prepared.holdsViewsBack()) {
                highestProposal = Math.max(highestProposal, prepared.proposal());
            }
        }
        if (waiting.size() < context.sizeOf(Size.WAITING_READS)) {
            waiting.add(new Question(server, poll, highestProposal));
        }
        if (state.last() - state.closed().lowest() > context.paths().silence().tickMicros() / 2) {
            context.sendToHub(server, new ToHub.Reached(context.group(), poll));
        }
    }

    public void onApplied() {
        if (waiting.isEmpty()) {
            return;
        }
        // The closed times would not do. They pass an attempt's proposal as soon as its time is known.
        long undecidedFrom = state.undecided().lowestHoldingProposal();
        waiting.removeIf(question -> {
            if (undecidedFrom <= question.highestProposal()) {
                return false;
            }
            context.sendToHub(question.server(), new ToHub.Latest(context.group(), question.poll(), state.last()));
            return true;
        });
    }
}
