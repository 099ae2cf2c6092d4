package dev.hawser.server.store.feed;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.SideNews;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers hubs that ask for a time which no confirmed commit lies above.
 *
 * <p>A commit on several groups is confirmed when the votes are in, which can be before this group has learned its
 * time. So an answer waits until the writers that were prepared at the question are decided or parked.
 *
 * <p>The answers also pass on the warnings of lanes that lack a majority of the stores, so that no view goes on with this group and one
 * that such a lane leaves out. And they name the floor of the group's {@link SharedCommits}.
 */
public final class LatestTimes {
    private static final int MAX_WAITING = 4096;

    private record Question(int server, long round, long highestProposal, long confirmedAtMicros) {}

    /** What is left of it is counted in ticks, so that a leap of the clock ends no warning. */
    private record Warning(List<Integer> side, long microsLeft) {}

    private final GroupContext context;
    private final GroupState state;
    private final Deque<Question> waiting = new ArrayDeque<>();
    private final Map<Mailbox, Warning> warnings = new LinkedHashMap<>();
    private final SharedCommits shared;
    private SideNews side;

    public LatestTimes(GroupContext context, GroupState state) {
        this.context = context;
        this.state = state;
        shared = new SharedCommits(context, state);
        side = new SideNews(List.of(), state.index());
    }

    /** Takes a question, once the log has shown that this replica still led after it arrived. */
    public void onConfirmed(int server, long round) {
        long highestProposal = 0;
        for (Prepared prepared : state.undecided().all()) {
            if (prepared.holdsViewsBack()) {
                highestProposal = Math.max(highestProposal, prepared.proposal());
            }
        }
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Question(server, round, highestProposal, context.nowMicros()));
        }
        if (state.last() - state.closed().lowest() > context.paths().silence().tickMicros() / 2) {
            context.sendToHub(
                    server, new ToHub.Reached(context.group(), round, side, shared.floorAsOf(context.nowMicros())));
        }
    }

    /** Takes the groups with which a batch has shared something. It must precede any message that tells of the batch. */
    public void onShared(BitSet partners) {
        if (!partners.isEmpty()) {
            shared.onShared(partners);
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
            context.sendToHub(
                    question.server(),
                    new ToHub.Latest(
                            context.group(),
                            question.round(),
                            state.last(),
                            side,
                            shared.floorAsOf(question.confirmedAtMicros()),
                            shared.holdTicks()));
            return true;
        });
    }

    public void onSide(Mailbox lane, List<Integer> groups) {
        if (groups.isEmpty()) {
            warnings.remove(lane);
        } else {
            warnings.put(lane, new Warning(groups, context.paths().silence().redialMicros()));
        }
        updateSide();
    }

    public void tick() {
        long tickMicros = context.paths().silence().tickMicros();
        warnings.replaceAll((lane, warning) -> new Warning(warning.side, warning.microsLeft - tickMicros));
        warnings.values().removeIf(warning -> warning.microsLeft <= 0);
        updateSide();
        shared.tick();
    }

    private void updateSide() {
        List<Integer> groups = warnings.values().stream()
                .map(Warning::side)
                .reduce((one, other) -> one.stream().filter(other::contains).toList())
                .orElse(List.of());
        if (!groups.equals(side.groups())) {
            side = new SideNews(groups, state.index());
        }
    }
}
