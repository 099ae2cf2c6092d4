package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Seal;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.CommitCursor;
import dev.hawser.server.store.log.FeedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Applies one batch of the log to a group's state. Every replica runs it alike, the leader too. It validates no attempt: the
 * {@link Decider} has done that, on the very state that the batch finds here.
 */
public final class Applier {
    private final GroupState state;
    private final long index;
    private final ClosedTimes closedBefore;
    private final ByteWriter feed;
    private final Commits commits;
    private final List<Seal> seals = new ArrayList<>(0);
    private final List<Integer> deletedNow = new ArrayList<>(0);
    private int commitCount;
    private boolean endsGroup;

    Applier(GroupState state, long index, long stamp) {
        invariant(index > state.index, "batch %s follows %s", index, state.index);
        this.state = state;
        this.index = index;
        state.decided = state.decidedIfCurrent();
        feed = state.feedRoom.clear();
        closedBefore = state.closed();
        commits = new Commits(state, feed);
        state.last = Math.max(state.last, stamp);
    }

    /**
     * What a batch came to.
     *
     * @param votes for each effect but a {@link Command.Committed}, the group's vote on its attempt, or null if it has none
     * @param commitCount how many attempts it has committed
     */
    public record Result(List<@Nullable Vote> votes, FeedStep step, int commitCount) {}

    public static Result apply(GroupState state, long index, byte[] bytes) {
        if (LoggedAttempts.areIn(bytes)) {
            return LoggedAttempts.replay(state, index, bytes);
        }
        var in = new ByteReader(bytes);
        var header = Batch.Header.read(in);
        invariant(
                header.number() == 1
                        ? state.index == header.baseIndex()
                        : state.term == header.term() && state.batchNumber == header.number() - 1,
                "batch %s of its term does not follow the batch at index %s",
                header.number(),
                state.index);
        state.term = header.term();
        state.batchNumber = header.number();
        state.objects.beginBatch(state.index, state.last, index, header.timeOfDayMicros());
        return new Applier(state, index, header.stamp()).applyAll(in);
    }

    private Result applyAll(ByteReader in) {
        List<@Nullable Vote> votes = new ArrayList<>();
        List<Command> others = new ArrayList<>();
        while (in.hasMore()) {
            commitCount += state.commitApplier.applyRun(in, feed);
            others.clear();
            while (in.hasMore() && !CommitCursor.isNextIn(in)) {
                others.add(Command.read(in));
            }
            for (int next = 0, prefetched = 0; next < others.size(); next++) {
                if (others.get(next) instanceof Command.Commit && next >= prefetched) {
                    prefetched = prefetchPrepared(others, next);
                }
                votes.add(apply(others.get(next)));
            }
        }
        return finish(votes);
    }

    /** Prefetches the objects that the next few commits of prepared attempts will write, and returns how far it has got. */
    private int prefetchPrepared(List<Command> effects, int first) {
        int next = first;
        while (next < effects.size() && !state.prefetcher.isFull()) {
            Prepared prepared =
                    effects.get(next++) instanceof Command.Commit commit ? state.undecided.get(commit.attempt()) : null;
            for (Part part :
                    prepared == null ? List.<Part>of() : prepared.attempt().parts()) {
                part.writes()
                        .forEach(write ->
                                state.prefetcher.add(part.share(), write.key().hashCode()));
            }
        }
        state.prefetcher.run();
        return next;
    }

    Result finish(List<@Nullable Vote> votes) {

        deletedNow.forEach(this::dropIfEnded);
        state.closed = null;
        var step = new FeedStep(state.index, index, state.closed(), feed.takeArray(), seals);
        long lowestBefore = closedBefore.lowest();
        invariant(step.closed().lowest() >= lowestBefore, "the closed times fall below %s", lowestBefore);
        state.objects.endBatch(index, state.settled(), state.expectedGroups);
        state.index = index;
        state.isFinal = endsGroup && state.undecided.all().isEmpty();
        return new Result(votes, step, commitCount);
    }

    int fedBytes() {
        return feed.size();
    }

    @Nullable
    Vote apply(Command command) {
        if (command instanceof Command.Return note) {
            state.returned.add(note.attempt(), note.values());
            return null;
        } else if (command instanceof Command.Commit commit) {
            commitCount++;
            state.returned.add(commit.attempt(), commit.othersReturned());
        }
        if (command instanceof Command.Prepare prepare) {
            var prepared = new Prepared(
                    prepare.groups(),
                    prepare.attempt(),
                    prepare.proposal(),
                    prepare.author(),
                    prepare.timeOfDayMicros());
            state.ledger.acknowledge(prepare.attempt().id(), prepare.attempt().acknowledgement());
            state.notePartners(prepare.groups());
            state.undecided.add(prepared);
            return prepared.vote();
        } else if (command instanceof Command.Deny deny) {
            state.ledger.acknowledge(deny.attempt().id(), deny.acknowledgement());
            Vote earlier = state.voteOn(deny.attempt());
            return earlier != null ? earlier : deny(deny.attempt(), deny.denial());
        } else if (command instanceof Command.BeginEra era) {
            state.beginEra(era.id());
        } else if (command instanceof Command.BeginHistory) {
            state.hasHistory = true;
            state.objects.beginHistory();
        } else if (command instanceof Command.NoteName note) {
            state.recorder().noteName(note.share(), note.name());
        } else if (command instanceof Command.ChangeConsumer change) {
            state.consumers.apply(change.change(), index, state.last);
        } else if (command instanceof Command.Fence fence) {
            state.ledger.recordFence(fence.id());
        } else if (command instanceof Command.WideFence fence) {
            state.ledger.recordWideFence(fence.owner(), fence.birth());
        } else if (command instanceof Command.ExpectGroups expect) {
            state.expectedGroups = Math.max(state.expectedGroups, expect.groups());
        } else if (command instanceof Command.SettleGroups settle) {
            state.expectedGroups = settle.groups();
            state.pastForces.onGroupsCounted();
        } else if (command instanceof Command.NoteStoreSet note) {
            state.storeSetVersion = Math.max(state.storeSetVersion, note.version());
        } else if (command instanceof Command.Adopt adopt) {
            state.ledger.recordAdoption(adopt.id(), adopt.adopter());
        } else if (command instanceof Command.Delete delete) {
            commits.delete(delete);
            deletedNow.add(delete.share());
        } else if (command instanceof Command.NoteDeletion note) {
            state.deletionVersion = Math.max(state.deletionVersion, note.version());
        } else if (command instanceof Command.Forget forget) {
            state.ledger.raiseFloors(forget.floor(), forget.longFloor());
            state.returned.onFloorsRaised();
            state.retiredGroups.raiseFloors(forget.floor(), forget.longFloor());
            state.objects.forgetDeletesThrough(forget.deletesThrough());
            state.ages.forgetBefore(forget.longFloor());
        } else if (command instanceof Command.Acknowledge last) {
            state.ledger.acknowledge(last.id(), last.acknowledgement());
        } else if (command instanceof Command.NotePartner note) {
            state.ledger.recordPartner(note.word());
        } else if (command instanceof Command.Age age) {
            if (age.clockMicros() == state.ages.clockMicros()) {
                state.ages.advance(age.byMicros(), age.settled());
            }
        } else if (command instanceof Command.TakePiece take) {
            state.moves.take(take.piece());
            if (take.piece().sealed()) {
                state.notePartner(take.piece().cutAt().group());
            }
        } else if (command instanceof Command.SealShare seal) {
            Optional.ofNullable(state.moves.seal(seal.share(), seal.move(), seal.target()))
                    .ifPresent(seals::add);
            state.notePartner(seal.target());
        } else if (command instanceof Command.KeepShare keep) {
            state.moves.keep(keep.share(), keep.move());
        } else if (command instanceof Command.FreeShare free) {
            state.moves.free(free.share(), free.move());
        } else if (command instanceof Command.EndGroup) {
            endsGroup = true;
        } else if (command instanceof Command.TakeFinalState take) {
            state.retiredGroups.take(take.piece());
        } else if (command instanceof Command.Retired retired) {
            state.pastForces.replay(retired, seals);
        } else {
            invariant(commits.tryApply(command), "%s is no effect", command.getClass());
        }
        return null;
    }

    /** Commits an attempt whose entries the log lacks. */
    void commit(Attempt attempt, long time, List<Integer> groups) {
        state.notePartners(groups);
        commits.commit(attempt, time, groups);
        commitCount++;
    }

    /** It comes last in the batch, so a leader that then finds the share ended knows that it has been dropped. */
    private void dropIfEnded(int share) {
        if (state.hasEnded(share)) {
            ShareObjects dropped = state.shares().remove(share);
            if (dropped != null) {
                state.recorder().onShareDeleted(share, dropped.objects(), state.last + 1);
            }
            state.moves.forget(share);
            LogEntry.endAt(++state.last).write(feed.writeVarint(share));
        }
    }

    private Vote deny(AttemptId attempt, Denial denial) {
        state.recordDenial(attempt, denial.reason());
        return new Vote.No(denial);
    }
}
