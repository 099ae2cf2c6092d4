package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Tally;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.Obstacle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader may say and decide outside the log. Every other vote comes out of the {@link Decider}, once its batch is
 * durable on a majority.
 *
 * <p>A leader may have been deposed without knowing it, and its state is then an old prefix of the log. So each rule here either
 * rests on a fact that no later entry can undo, or on a proof that the leader still led.
 */
public final class Voter {
    private final int group;
    private final GroupState state;
    private final Validator validator;
    private final Effort effort;

    public Voter(int group, GroupState state) {
        this.group = group;
        this.state = state;
        validator = new Validator(state);
        effort = new Effort(state);
    }

    /**
     * Returns the one no that needs no record, or null. If the log has no vote on the attempt so far, and something that the attempt
     * read has been overwritten, then every copy of it will fail validation wherever it enters the log later.
     */
    public Vote.@Nullable No unloggedNo(Attempt attempt) {
        Obstacle stale = state.voteOn(AttemptId.of(attempt)) == null ? validator.staleRead(attempt) : null;
        return stale == null ? null : new Vote.No(stale.denial());
    }

    /**
     * Votes on an attempt that writes nowhere. It leaves no record, and if every group passes it, it has committed. Its reads then hold
     * from its snapshot through {@code last}, since whatever overwrites them has yet to be prepared, and will get a higher time.
     *
     * <p>That is strictly serializable only if the state holds every commit that was confirmed before the attempt was sent. The
     * proof is a batch that was started after the attempt arrived and has been applied, since a deposed leader can apply none.
     *
     * @param indexAtArrival the index of the last batch that had been applied when the attempt arrived
     * @param time its time, unless its snapshot is later
     */
    public Vote onReadOnly(Attempt attempt, long indexAtArrival, long time) {
        invariant(time <= state.last(), "reads are checked for the time %s at %s", time, state.last());
        invariant(
                state.index() > indexAtArrival,
                "a read-only attempt is checked with no batch after %s",
                indexAtArrival);
        Obstacle obstacle = effort.spendOn(attempt);
        if (obstacle == null) {
            obstacle = validator.validateReadOnly(attempt);
        }
        return obstacle == null ? new Vote.Yes(Math.max(attempt.snapshot(), time)) : new Vote.No(obstacle.denial());
    }

    /** Turns away an attempt that writes nowhere, since one of its shares may have left. It has no effect, so a no is always safe. */
    public static Vote onReadOnlyOfAbsentShare() {
        return new Vote.No(Moves.MOVED.denial());
    }

    /** Turns away an attempt that writes nowhere, since its time round may have missed a commit. */
    public static Vote onReadOnlyOfOldRound() {
        return new Vote.No(Denial.of(Denial.Reason.ABANDONED));
    }

    /** Returns the vote of a group that has ended its log. No attempt can pass there any more, so its no needs no record. */
    public static Vote finalVoteOn(AttemptId attempt, GroupState ended) {
        invariant(ended.isFinal, "a group that goes on at index %s votes without its log", ended.index);
        Vote earlier = ended.voteOn(attempt);
        return earlier != null ? earlier : new Vote.No(Moves.MOVED.denial());
    }

    /**
     * Returns the command that has the log vote on an attempt. If all the other groups have voted yes already, this group's vote is
     * the decision, and the command then carries their highest proposal so that it can commit at once.
     */
    public Command.Validate validation(
            List<Integer> groups, Attempt attempt, Author author, boolean mayWait, @Nullable Tally others) {
        return new Command.Validate(
                groups,
                attempt,
                mayWait,
                others == null ? 0 : others.proposalOfAllBut(group, groups),
                author,
                others == null ? Returned.NONE : others.returned());
    }

    /**
     * Returns the command that ends a prepared attempt, or null while a vote is missing.
     *
     * <p>A client that breaks the rules for ids can send different work under one name, so some votes may be on another attempt.
     * That may spoil its own transaction, but must not keep this group from deciding, or lead it to a time that it has closed.
     */
    public @Nullable Command decision(Prepared prepared, Tally others) {
        long reported = others.reportedCommitTime();
        if (reported >= prepared.earliestTime()) {
            return new Command.Commit(prepared.id(), reported, others.returned());
        }
        // A commit below this group's proposal was made without its vote, so it is that of an earlier use of the id.
        if (others.isDenied() || reported > 0) {
            return new Command.Abort(prepared.id());
        }
        long proposal = others.proposalOfAllBut(group, prepared.groups());
        return proposal > 0
                ? new Command.Commit(prepared.id(), Math.max(proposal, prepared.earliestTime()), others.returned())
                : null;
    }

    /** Returns the command that notes a decided commit's time, so that its shares can close up to it before it is logged. */
    public static Command announcing(Command.Commit decision) {
        return new Command.Raise(decision.attempt(), decision.time());
    }
}
