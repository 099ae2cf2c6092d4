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
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.EntryWriter;
import dev.hawser.server.store.log.FeedStep;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Turns commits into entries of their shares' logs, and takes prepared attempts to their ends. A leader runs it on what it has decided,
 * and every replica on what it has applied.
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
final class Commits {
    private static final int MAX_DOUBT_BYTES = Attempt.MAX_BYTES / 2;

    private final GroupView view;
    private final ClosedTimes closedBefore;
    private final ByteWriter feed;
    private final ByteWriter entryRoom;

    /** It serves for one batch, and adds the entries to the writer. */
    Commits(GroupView view, ByteWriter feed) {
        this.view = view;
        this.feed = feed;
        closedBefore = view.applied().closed();
        entryRoom = view.applied().entryRoom;
    }

    /** Applies the command if it is one that concerns nothing but the view, and tells whether it is. */
    boolean tryApply(Command command) {
        if (command instanceof Command.Commit commit) {
            commitPrepared(commit.attempt(), commit.time());
        } else if (command instanceof Command.Raise raise) {
            raise(raise.attempt(), raise.time());
        } else if (command instanceof Command.Abort abort) {
            abortPrepared(abort.attempt());
        } else if (command instanceof Command.Park park) {
            park(park.attempt(), park.isWide());
        } else if (command instanceof Command.Reach reach) {
            view.last = Math.max(view.last, reach.time());
        } else if (command instanceof Command.EnforceIndexes enforce) {
            view.uniqueIndexes = view.uniqueIndexes.orLater(enforce.indexes());
        } else if (command instanceof Command.SetReadOnly set) {
            view.readOnly = view.readOnly.orLater(set.order());
        } else {
            return false;
        }
        return true;
    }

    /** Lets no further attempt on the share pass. */
    void delete(Command.Delete delete) {
        view.deleted = view.deleted.plus(delete.earlier()).plus(IdRanges.of(delete.share()));
    }

    /** Commits an attempt that has just passed. */
    void commit(Attempt attempt, long time, List<Integer> groups) {
        view.last = time;
        publish(attempt, time, (part, entry) -> makeWrites(attempt, part, time, entry));
        view.recordCommit(AttemptId.of(attempt), attempt.acknowledgement(), time, groups);
    }

    private void commitPrepared(AttemptId id, long time) {
        Prepared prepared = view.undecided.remove(id);
        if (prepared == null) {
            return;
        }
        long earliest = prepared.earliestTime();
        invariant(time >= earliest, "a commit at %s lies below its earliest time %s", time, earliest);
        prepared.raiseTo(time);
        // Even a group that was only read does this, so that whoever overwrites those reads commits later.
        view.last = Math.max(view.last, time);
        if (view instanceof GroupState state) {
            state.recorder().beginCommit(time, id.id(), prepared.author(), prepared.votedAtMicros(time));
        }
        Attempt attempt = prepared.attempt();
        publish(attempt, prepared.isParked() ? ++view.last : time, (part, entry) -> {
            if (prepared.isParked()) {
                entry.apply(Doubt.committedAt(Doubt.keyOf(id.id(), id.number()), time));
            }
            makeWrites(attempt, part, time, entry);
            if (prepared.isParked()) {
                liftDoubt(attempt, entry);
            }
        });
        view.recordCommit(id, attempt.acknowledgement(), time, prepared.groups());
    }

    private void raise(AttemptId id, long time) {
        Prepared prepared = view.undecided.get(id);
        if (prepared != null) {
            prepared.raiseTo(time);
        }
    }

    private void abortPrepared(AttemptId id) {
        Prepared prepared = view.undecided.remove(id);
        if (prepared == null) {
            return;
        }
        if (prepared.isParked()) {
            publish(prepared.attempt(), ++view.last, (part, entry) -> liftDoubt(prepared.attempt(), entry));
        }
        view.recordDenial(id, Denial.Reason.ABANDONED);
    }

    private void park(AttemptId id, boolean isWide) {
        Prepared prepared = view.undecided.get(id);
        if (prepared == null || prepared.isParked()) {
            return;
        }
        // The doubt starts at the lowest time at which another group could show the commit.
        long time = prepared.earliestTime();
        view.last = Math.max(view.last, time);
        Attempt attempt = prepared.attempt();
        List<Integer> otherShares = isWide ? Doubt.bounds(prepared.sharesElsewhere()) : prepared.sharesElsewhere();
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
                var entry = new EntryWriter(view.shareToWrite(part.share()), time, entryRoom, (change, objects) -> {
                    if (view instanceof GroupState state) {
                        state.recorder().beforeChange(part.share(), change, objects);
                    }
                });
                changes.accept(part, entry);
                // A step that is past the limit will be dropped, so the rest of it need not be built.
                if (feed.size() <= FeedStep.MAX_BYTES) {
                    entry.publish(part.share(), attempt.id(), feed);
                }
                entryRoom.clear();
            }
        }
    }
}
