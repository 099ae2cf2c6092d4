package dev.hawser.server.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.compute.Returned;
import dev.hawser.server.peers.Vote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * Decides an attempt from the votes of the groups that it touches. The attempt commits if every group votes yes, and its time is then
 * the highest of their proposals. It aborts if any group votes no.
 *
 * <p><b>Why there is one outcome.</b> A group votes once on an attempt, and repeats that vote to whoever asks, through any crash. The
 * decision is a function of those votes alone. So each leader and each gateway works it out for itself, at any later moment, and
 * all get the same. No timeout enters here: a group that is tired of waiting can only ask the silent group for its vote.
 *
 * <p>A group that has already logged the decision answers with that in place of its vote, which comes to the same.
 */
public final class Tally {
    private final List<Integer> yeses = new ArrayList<>(4);
    private long highestProposal;
    private long commitTime;
    private boolean denied;
    private Returned returned = Returned.NONE;

    /** Counts a group's vote. Repeats do no harm. */
    public void add(int group, Vote vote) {
        returned = returned.plus(vote.returned());
        if (vote instanceof Vote.Yes yes) {
            if (!yeses.contains(group)) {
                yeses.add(group);
            }
            highestProposal = Math.max(highestProposal, yes.proposal());
        } else if (vote instanceof Vote.Committed committed) {
            invariant(committed.time() > 0, "group %s reports a commit without a time", group);
            commitTime = committed.time();
        } else {
            denied = true;
        }
    }

    /** Returns the values that the votes have brought. Each group logs all of them with the commit, so any one can repeat them. */
    public Returned returned() {
        return returned;
    }

    /** Returns the groups that have voted yes. */
    public List<Integer> yeses() {
        return Collections.unmodifiableList(yeses);
    }

    public boolean hasYesFrom(int group) {
        return yeses.contains(group);
    }

    /** Tells whether the attempt will never commit. */
    public boolean isDenied() {
        return denied && commitTime == 0;
    }

    /** Returns the time at which the attempt on these groups has committed, or nothing if it has not or that is not known yet. */
    public OptionalLong commitTime(List<Integer> groups) {
        if (commitTime > 0) {
            return OptionalLong.of(commitTime);
        }
        return !denied && yeses.containsAll(groups) ? OptionalLong.of(highestProposal) : OptionalLong.empty();
    }

    /** Returns the highest proposal if every one of the groups but the given one has voted yes, or else 0. */
    public long proposalOfAllBut(int group, List<Integer> groups) {
        for (int other : groups) {
            if (other != group && !yeses.contains(other)) {
                return 0;
            }
        }
        return denied ? 0 : highestProposal;
    }

    /** Returns the time of the commit if some group has reported that it logged one, or else 0. */
    public long reportedCommitTime() {
        return commitTime;
    }
}
