package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Findings;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.GrowthLimits;
import dev.hawser.server.store.log.GrowthUnderWay;
import dev.hawser.server.store.log.Obstacle;
import dev.hawser.server.store.log.Rehearsal;
import org.jspecify.annotations.Nullable;

/**
 * Says how a group votes on the attempts of one batch, and what time each gets. It changes nothing.
 *
 * <p>An attempt on one group commits as soon as it passes validation. An attempt on several is <em>prepared</em>: the group keeps its
 * marks, votes yes, and proposes a time. It stays so until a later command commits or aborts it.
 *
 * <p><b>Why the order of times is a serial order.</b> The group's {@code last} is the highest time that it has given out or learned.
 * Each new commit or proposal lies above it, and each commit raises it, even in a group that the commit only read. Of two attempts that
 * conflict, the marks let the second pass only when the first is decided here. So the second gets the later time.
 */
final class Rules {
    private final GroupView view;
    private final Effort effort;
    private final Validator validator;
    private final Rehearsal rehearsal;
    private final long earliestProposal;

    Rules(GroupView view, Effort effort, long earliestProposal) {
        this.view = view;
        this.earliestProposal = earliestProposal;
        this.effort = effort;
        validator = new Validator(view);
        rehearsal = new Rehearsal(view::share, view instanceof DecidedState);
    }

    void forbidGrowth() {
        rehearsal.forbidGrowth();
    }

    /**
     * Returns the vote on an attempt that has none so far, or null if it should wait.
     *
     * @param fedBytes the size of the entries that the batch has made
     * @param isClear what the {@link PlainValidator} has said of it, or false. The vote is the same
     */
    @Nullable
    Vote voteOn(Command.Validate command, int fedBytes, boolean isClear) {
        Attempt attempt = command.attempt();
        if (!mayUseItsId(command)) {
            return new Vote.No(Denial.of(Denial.Reason.ID_UNUSABLE));
        }
        if (view.readOnly.on()) {
            return new Vote.No(Denial.of(Denial.Reason.READ_ONLY));
        }
        Obstacle obstacle = isClear ? null : obstacleTo(attempt, fedBytes);
        if (obstacle != null) {
            return obstacle.passing() && command.mayWait() ? null : new Vote.No(obstacle.denial());
        }
        long time = Math.max(view.last + 1, command.leavesMarks() ? earliestProposal : command.othersProposal());
        invariant(time > attempt.snapshot(), "the time %s lies within the snapshot at %s", time, attempt.snapshot());
        // The yes of an attempt's only group, or of the last to vote, is the decision.
        return command.leavesMarks() ? new Vote.Yes(time) : new Vote.Committed(time);
    }

    void limitGrowth(GrowthLimits limits, GrowthUnderWay underWay) {
        rehearsal.limitGrowth(limits, underWay);
    }

    boolean mayStopGrowth(PlainAttempts attempts, int attempt) {
        return rehearsal.mayStopGrowth(attempts, attempt);
    }

    private @Nullable Obstacle obstacleTo(Attempt attempt, int fedBytes) {
        Obstacle obstacle = effort.spendOn(attempt);
        if (obstacle == null) {
            obstacle = validator.validate(attempt);
        }
        if (obstacle == null && view instanceof DecidedState decided) {
            obstacle = decided.unseen.obstacleTo(attempt);
        }
        return obstacle != null ? obstacle : rehearsal.tryOut(attempt, fedBytes);
    }

    /** Tells whether something that the attempt read has been overwritten, so that no copy of it can ever pass. */
    boolean isStale(Attempt attempt) {
        return validator.staleRead(attempt) != null;
    }

    private boolean mayUseItsId(Command.Validate command) {
        GroupState applied = view.applied();
        AttemptId attempt = AttemptId.of(command.attempt());
        if (applied.bornAfter > 0 && attempt.id().birth() <= applied.bornAfter) {
            return command.groups().contains(Findings.ARBITER);
        }
        return !attempt.isAdopters() || applied.ledger.adopterOf(attempt.id()) != 0;
    }
}
