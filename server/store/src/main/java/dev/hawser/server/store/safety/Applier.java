package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Seal;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Findings;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.EntryWriter;
import dev.hawser.server.store.log.FeedStep;
import dev.hawser.server.store.log.Obstacle;
import dev.hawser.server.store.log.Rehearsal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one batch of the log to a group's state. This is the commit protocol, and every replica runs it alike.
 *
 * <p>An attempt on one group commits as soon as it passes validation. An attempt on several is <em>prepared</em>: the group keeps its
 * marks, votes yes, and proposes a time. It stays so until a later command commits or aborts it. The first vote on an attempt is
 * recorded, and every later copy gets that vote again, or the decision once there is one.
 *
 * <p><b>Why the order of times is a serial order.</b> The group's {@code last} is the highest time that it has given out or learned.
 * Each new commit or proposal lies above it, and each commit raises it, even in a group that the commit only read. Of two attempts that
 * conflict, the marks let the second pass only when the first is decided here. So the second gets the later time.
 *
 * <p><b>Why a closed time is final.</b> A share is closed through {@code last}, but no further than just below the <em>earliest time</em>
 * of any prepared attempt that writes it. That is the attempt's proposal, until a {@code Raise} notes the time that all the votes give it.
 * New attempts get times above {@code last}, and a prepared one commits at its earliest time or later. So although entries are not made in
 * the order of their times, none ever enters a share's log at or below its closed time, which {@link #publish} checks. A commit has the
 * same time in all its shares. So a view that takes every entry up to a time that all its shares have closed holds each commit whole or
 * not at all. Two commits can have the same time, but only if they do not conflict.
 *
 * <p><b>Parking</b> is the one exception. An attempt that stays undecided for long would hold its shares still. Parking puts a
 * <em>doubt</em> into them at the attempt's earliest time, which names the keys that it writes and makes them unreadable. The shares
 * then close past it, and the decision enters later at a new time. From the commit's own time on, each share that it writes thus has either
 * the commit or its doubt. The client's {@code Doubts} holds back any view that has the one in one share and the other in another.
 *
 * <p><b>Deleting</b> a share denies all later attempts on it. One that is already prepared has this group's yes, so it is finished like
 * any other, and the share is dropped only after that. Its log therefore holds its part of every commit that has ever touched it.
 */
public final class Applier {

    private static final int MAX_DOUBT_BYTES = Attempt.MAX_BYTES / 2;

    private final GroupState state;
    private final Effort effort;
    private final Validator validator;
    private final Rehearsal rehearsal;
    private final long earliestProposal;
    private final ClosedTimes closedBefore;
    private final ByteWriter feed;
    private final List<Seal> seals = new ArrayList<>(0);
    private final List<Integer> deletedNow = new ArrayList<>(0);

    private Applier(GroupState state, Batch batch) {
        this.state = state;
        feed = state.feedRoom.clear();
        effort = new Effort(state);
        validator = new Validator(state);
        rehearsal = new Rehearsal(state::share);
        earliestProposal = batch.earliestProposal();
        closedBefore = state.closed();
    }

    /**
     * What a batch came to.
     *
     * @param votes for each command, the group's vote; null for an attempt that waits, and for other commands
     */
    public record Result(List<@Nullable Vote> votes, FeedStep step) {}

    public static Result apply(GroupState state, long index, Batch batch) {
        invariant(index > state.index, "batch %s follows %s", index, state.index);
        var applier = new Applier(state, batch);
        state.last = Math.max(state.last, batch.stamp());
        List<@Nullable Vote> votes = new ArrayList<>(batch.commands().size());
        while (votes.size() < batch.commands().size()) {
            int end = state.lookahead.prefetch(batch.commands(), votes.size());
            batch.commands().subList(votes.size(), end).forEach(command -> votes.add(applier.apply(command)));
        }
        applier.deletedNow.forEach(applier::dropIfEnded);
        state.closed = null;
        var step = new FeedStep(state.index, index, state.closed(), applier.feed.takeArray(), applier.seals);
        long lowestBefore = applier.closedBefore.lowest();
        invariant(step.closed().lowest() >= lowestBefore, "the closed times fall below %s", lowestBefore);
        state.index = index;
        return new Result(votes, step);
    }

    private @Nullable Vote apply(Command command) {
        if (command instanceof Command.Validate validate) {
            Vote earlier = state.voteOn(AttemptId.of(validate.attempt()));
            return earlier != null ? earlier : validate(validate);
        } else if (command instanceof Command.Deny deny) {
            Vote earlier = state.voteOn(deny.attempt());
            return earlier != null ? earlier : deny(deny.attempt(), deny.denial());
        } else if (command instanceof Command.Commit commit) {
            commitPrepared(commit.attempt(), commit.time());
        } else if (command instanceof Command.Raise raise) {
            raise(raise.attempt(), raise.time());
        } else if (command instanceof Command.Abort abort) {
            abortPrepared(abort.attempt());
        } else if (command instanceof Command.Park park) {
            park(park.attempt());
        } else if (command instanceof Command.BeginEra era) {
            state.beginEra(era.id());
        } else if (command instanceof Command.ForbidGrowth) {
            rehearsal.forbidGrowth();
        } else if (command instanceof Command.SetReadOnly set) {
            state.readOnly = state.readOnly.orLater(set.order());
        } else if (command instanceof Command.Fence fence) {
            state.ledger.recordFence(fence.id());
        } else if (command instanceof Command.WideFence fence) {
            state.ledger.recordWideFence(fence.owner(), fence.birth());
        } else if (command instanceof Command.ExpectGroups expect) {
            state.expectedGroups = Math.max(state.expectedGroups, expect.groups());
        } else if (command instanceof Command.NoteStoreSet note) {
            state.storeSetVersion = Math.max(state.storeSetVersion, note.version());
        } else if (command instanceof Command.Adopt adopt) {
            state.ledger.recordAdoption(adopt.id(), adopt.adopter());
        } else if (command instanceof Command.Delete delete) {
            state.deleted = state.deleted.plus(delete.earlier()).plus(IdRanges.of(delete.share()));
            deletedNow.add(delete.share());
        } else if (command instanceof Command.NoteDeletion note) {
            state.deletionVersion = Math.max(state.deletionVersion, note.version());
        } else if (command instanceof Command.Forget forget) {
            state.ledger.raiseFloors(forget.floor(), forget.longFloor());
            state.shares.values().forEach(share -> share.forgetDeletesThrough(forget.deletesThrough()));
            state.ages.forgetBefore(forget.longFloor());
        } else if (command instanceof Command.Age age) {
            if (age.clockMicros() == state.ages.clockMicros()) {
                state.ages.advance(age.byMicros(), age.settled());
            }
        } else if (command instanceof Command.TakePiece take) {
            state.moves.take(take.piece());
            if (take.piece().sealed()) {
                notePartner(take.piece().cutAt().group());
            }
        } else if (command instanceof Command.SealShare seal) {
            Optional.ofNullable(state.moves.seal(seal.share(), seal.move(), seal.target()))
                    .ifPresent(seals::add);
            notePartner(seal.target());
        } else if (command instanceof Command.KeepShare keep) {
            state.moves.keep(keep.share(), keep.move());
        } else if (command instanceof Command.FreeShare free) {
            state.moves.free(free.share(), free.move());
        } else if (command instanceof Command.Retired retired) {
            state.pastForces.replay(retired, seals);
        }
        return null;
    }

    private @Nullable Vote validate(Command.Validate command) {
        Attempt attempt = command.attempt();
        if (!mayUseItsId(command)) {
            return deny(AttemptId.of(attempt), Denial.of(Denial.Reason.ID_UNUSABLE));
        }
        if (state.readOnly.on()) {
            return deny(AttemptId.of(attempt), Denial.of(Denial.Reason.READ_ONLY));
        }
        Obstacle obstacle = effort.spendOn(attempt);
        if (obstacle == null) {
            obstacle = validator.validate(attempt);
        }
        if (obstacle == null) {
            obstacle = rehearsal.tryOut(attempt, feed.size());
        }
        if (obstacle != null) {
            return obstacle.passing() && command.mayWait() ? null : deny(AttemptId.of(attempt), obstacle.denial());
        }
        if (command.groups().size() > 1) {
            command.groups().forEach(this::notePartner);
        }
        if (!command.leavesMarks()) {
            // This is the attempt's only group, or the last to vote, so its yes is the decision.
            long time = Math.max(state.last + 1, command.othersProposal());
            invariant(
                    time > attempt.snapshot(),
                    "a commit at %s lies within its snapshot at %s",
                    time,
                    attempt.snapshot());
            state.last = time;
            publish(attempt, time, (part, entry) -> makeWrites(attempt, part, time, entry));
            state.ledger.recordCommit(attempt, time, command.groups());
            return new Vote.Committed(time);
        }
        long proposal = Math.max(state.last + 1, earliestProposal);
        invariant(
                proposal > attempt.snapshot(),
                "a proposal of %s lies within the snapshot at %s",
                proposal,
                attempt.snapshot());
        var prepared = new Prepared(command.groups(), attempt, proposal);
        state.undecided.add(prepared);
        return prepared.vote();
    }

    private void notePartner(int group) {
        state.highestPartner = Math.max(state.highestPartner, group);
    }

    private boolean mayUseItsId(Command.Validate command) {
        AttemptId attempt = AttemptId.of(command.attempt());
        if (state.bornAfter > 0 && attempt.id().birth() <= state.bornAfter) {
            return command.groups().contains(Findings.WITNESS);
        }
        return !attempt.isAdopters() || state.ledger.adopterOf(attempt.id()) != 0;
    }

    /** It comes last in the batch, so a leader that then finds the share ended knows that it has been dropped. */
    private void dropIfEnded(int share) {
        if (state.hasEnded(share)) {
            state.droppedBytes += state.share(share).heldBytes();
            state.shares.remove(share);
            state.moves.forget(share);
            LogEntry.endAt(++state.last).write(feed.writeVarint(share));
        }
    }

    private Vote deny(AttemptId attempt, Denial denial) {
        // Without the record, a late copy of the attempt could pass after its sender had moved on.
        state.ledger.recordDenial(attempt, denial.reason());
        return new Vote.No(denial);
    }

    private void commitPrepared(AttemptId id, long time) {
        Prepared prepared = state.undecided.remove(id);
        if (prepared == null) {
            return;
        }
        long earliest = prepared.earliestTime();
        invariant(time >= earliest, "a commit at %s lies below its earliest time %s", time, earliest);
        prepared.raiseTo(time);
        prepared.groups().forEach(this::notePartner);
        // Even a group that was only read does this, so that whoever overwrites those reads commits later.
        state.last = Math.max(state.last, time);
        Attempt attempt = prepared.attempt();
        publish(attempt, prepared.isParked() ? ++state.last : time, (part, entry) -> {
            if (prepared.isParked()) {
                entry.apply(Doubt.committedAt(Doubt.keyOf(id.id(), id.number()), time));
            }
            makeWrites(attempt, part, time, entry);
            if (prepared.isParked()) {
                liftDoubt(attempt, entry);
            }
        });
        state.ledger.recordCommit(attempt, time, prepared.groups());
    }

    private void raise(AttemptId id, long time) {
        Prepared prepared = state.undecided.get(id);
        if (prepared != null) {
            prepared.raiseTo(time);
        }
    }

    private void abortPrepared(AttemptId id) {
        Prepared prepared = state.undecided.remove(id);
        if (prepared == null) {
            return;
        }
        if (prepared.isParked()) {
            publish(prepared.attempt(), ++state.last, (part, entry) -> liftDoubt(prepared.attempt(), entry));
        }
        state.ledger.recordDenial(id, Denial.Reason.ABANDONED);
    }

    private void park(AttemptId id) {
        Prepared prepared = state.undecided.get(id);
        if (prepared == null || prepared.isParked()) {
            return;
        }
        // The doubt starts at the lowest time at which another group could show the commit.
        long time = prepared.earliestTime();
        state.last = Math.max(state.last, time);
        Attempt attempt = prepared.attempt();
        // An empty part only mentions a share that the attempt writes in another group.
        List<Integer> otherShares =
                attempt.parts().stream().filter(Part::isEmpty).map(Part::share).toList();
        publish(attempt, time, (part, entry) -> {
            var doubt = new Doubt(id.id(), spansWritten(part, time), otherShares);
            entry.apply(new Change.Put(Doubt.keyOf(id.id(), id.number()), doubt.toObject()));
        });
        prepared.park();
    }

    /** Lists what the part writes, or the whole share if that list would be too large for one object. */
    private static List<Span> spansWritten(Part part, long proposal) {
        // Not a hash set, as a writer could choose ranges that all hash alike.
        Set<Span> seen = new TreeSet<>(Comparator.comparing(Span::from)
                .thenComparing(span -> span instanceof KeyRange range ? range.to() : Key.EMPTY));
        List<Span> spans = part.writes().stream()
                .map(write -> Claim.of(part.share(), write, proposal - 1).span())
                .filter(seen::add)
                .toList();
        int bytes = new ByteWriter().writeList(spans, Span::write).size();
        return bytes <= MAX_DOUBT_BYTES ? spans : List.of(KeyRange.ORDINARY);
    }

    private static void makeWrites(Attempt attempt, Part part, long commitTime, EntryWriter entry) {
        var effects = new Effects(entry, commitTime, attempt.id());
        part.writes().forEach(effects::apply);
    }

    private static void liftDoubt(Attempt attempt, EntryWriter entry) {
        entry.apply(new Change.Delete(Doubt.keyOf(attempt.id(), attempt.number())));
    }

    /** Makes one log entry at the time in each share that the attempt writes. */
    private void publish(Attempt attempt, long time, BiConsumer<Part, EntryWriter> changes) {
        for (Part part : attempt.parts()) {
            if (!part.writes().isEmpty()) {
                long closed = closedBefore.ofShare(part.share());
                invariant(time > closed, "an entry at %s lies within the closed time %s", time, closed);
                var entry = new EntryWriter(state.shareToWrite(part.share()), time, state.entryRoom);
                changes.accept(part, entry);
                // A step that is past the limit will be dropped, so the rest of it need not be built.
                if (feed.size() <= FeedStep.MAX_BYTES) {
                    entry.publish(part.share(), attempt.id(), feed);
                }
                state.entryRoom.clear();
            }
        }
    }
}
