package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.ShareView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a group's state will be once all that its leader has decided is applied. It lives and dies with the term, and only the
 * {@link Decider} reads it, so nothing in it can leave the leader before it is committed.
 *
 * <p>It has the writes, the prepared attempts and their marks, the deleted shares and the latest time. Of outcomes, fences, floors and
 * moves it only notes which attempts they concern. An attempt that meets one of those waits until the log has applied it, just as if it had
 * arrived a moment later. That is rare, and spares a second ledger.
 */
final class DecidedState extends GroupView {
    /** So many writes of each batch are compared with what the log has made of them. */
    private static final int SAMPLED_WRITES = 8;

    private static final Integer ALL_ATTEMPTS = Integer.MAX_VALUE;

    private record Sample(int share, Key key, long time, byte @Nullable [] object) {}

    /** What one batch has added. */
    private static final class Layer {
        /** For each id, the highest number of an attempt on whose vote the batch may bear. */
        final Map<TxId, Integer> numberById;

        final Map<Long, Long> fencedThroughByOwner = new HashMap<>();
        final Set<Integer> movingShares = new HashSet<>();
        final List<Sample> samples = new ArrayList<>();
        long floor;
        long deletesThrough;
        int preparedCount;
        long last;

        /** The last time before the batch. */
        final long after;

        Layer(long after, int expectedIds) {
            this.after = after;
            numberById = new HashMap<>(2 * expectedIds);
        }

        /** Takes the id's time in the recent writes. */
        boolean concerns(Attempt attempt, long notedThrough) {
            TxId id = attempt.id();
            return (notedThrough > after && numberById.getOrDefault(id, -1) >= attempt.number())
                    || id.birth() < floor
                    || (attempt.snapshot() < deletesThrough
                            && attempt.parts().stream()
                                    .anyMatch(part -> !part.reads().isEmpty()))
                    || (!fencedThroughByOwner.isEmpty()
                            && id.birth() <= fencedThroughByOwner.getOrDefault(id.owner(), -1L))
                    || (!movingShares.isEmpty() && Moves.touches(attempt, movingShares::contains));
        }
    }

    private final GroupState applied;
    private final Deque<Layer> layers = new ArrayDeque<>();
    private final RecentWrites recentWrites = new RecentWrites();
    private final UnappliedWrites writes;
    final Lookahead lookahead;

    /** Up to this time any key may have been written, whatever the recent writes say. */
    private long unknownThrough;

    private int expectedIds;

    DecidedState(GroupState applied) {
        this.applied = applied;
        applied.undecided.all().forEach(prepared -> undecided.add(prepared.copy()));
        readOnly = applied.readOnly;
        deleted = applied.deleted;
        last = applied.last;
        unknownThrough = last;
        writes = new UnappliedWrites(applied, recentWrites);
        lookahead = new Lookahead(applied, recentWrites);
    }

    @Override
    GroupState applied() {
        return applied;
    }

    @Override
    ShareView share(int id) {
        return writes.over(id);
    }

    @Override
    ShareView shareToWrite(int id) {
        return writes.over(id);
    }

    /** Commits an attempt that the validator has found clear, and adds its entries to the writer, as {@link Commits#commit} would. */
    void commitClear(TxId id, PlainParts parts, long time, ByteWriter entries) {
        last = time;
        for (int part = 0; part < parts.size(); part++) {
            if (parts.firstWrite(part) < parts.itemsThrough(part)) {
                writes.add(parts, part, time);
                new LogEntry(time, id, parts.changes(part)).write(entries.writeVarint(parts.share(part)));
            }
        }
        noteAllAttemptsOf(id);
    }

    @Override
    boolean mayBeWrittenAfter(int share, int keyHash, long time) {
        return unknownThrough > time || recentWrites.timeOf(RecentWrites.hashOf(share, keyHash)) > time;
    }

    @Override
    void recordCommit(AttemptId attempt, Acknowledgement acknowledgement, long time, List<Integer> groups) {
        noteAllAttemptsOf(attempt.id());
    }

    @Override
    void recordDenial(AttemptId attempt, Denial.Reason reason) {
        noteVote(attempt);
    }

    /** A vote that is no commit bears on no later attempt, so a rerun need not wait for it. */
    void noteVote(AttemptId attempt) {
        note(attempt.id(), attempt.number());
    }

    void noteAllAttemptsOf(TxId id) {
        note(id, ALL_ATTEMPTS);
    }

    private void note(TxId id, Integer number) {
        Layer layer = layers.getLast();
        layer.numberById.merge(id, number, Math::max);
        recentWrites.add(RecentWrites.hashOf(id), layer.after + 1);
    }

    void noteWideFence(long owner, long birth) {
        layers.getLast().fencedThroughByOwner.merge(owner, birth, Math::max);
    }

    void noteForgetting(long floor, long deletesThrough) {
        Layer layer = layers.getLast();
        layer.floor = Math.max(layer.floor, floor);
        layer.deletesThrough = Math.max(layer.deletesThrough, deletesThrough);
    }

    void noteMoving(int share) {
        layers.getLast().movingShares.add(share);
    }

    /** Notes that a share arrives, whose keys were written up to the time. */
    void noteArrival(long time) {
        unknownThrough = Math.max(unknownThrough, time);
    }

    /** Tells whether an attempt on which the applied state has no vote must wait for a batch that is not yet applied. */
    boolean holdsBack(Attempt attempt) {
        long notedThrough = recentWrites.timeOf(RecentWrites.hashOf(attempt.id()));
        for (Layer layer : layers) {
            if (layer.concerns(attempt, notedThrough)) {
                return true;
            }
        }
        return false;
    }

    void beginBatch() {
        layers.add(new Layer(last, expectedIds));
        writes.beginBatch(last);
    }

    void endBatch() {
        Layer layer = layers.getLast();
        expectedIds = layer.numberById.size();
        layer.last = last;
        layer.preparedCount = undecided.all().size();
        List<UnappliedWrites.Version> made = writes.endBatch();
        for (UnappliedWrites.Version write : made.subList(0, Math.min(SAMPLED_WRITES, made.size()))) {
            if (!deleted.contains(write.share) && !layer.movingShares.contains(write.share)) {
                ShareView share = share(write.share);
                Key key = write.change().key();
                layer.samples.add(new Sample(write.share, key, share.lastWriteOf(key), share.objectAt(key)));
            }
        }
    }

    /** Forgets the oldest batch, which the applied state now has. */
    void onApplied() {
        checkApplied(layers.remove());
        writes.onApplied();
    }

    /** A leader applies the same bytes as its followers, by the same code, so this holds for them too. */
    private void checkApplied(Layer layer) {
        int preparedCount = applied.undecided.all().size();
        invariant(preparedCount == layer.preparedCount, "%s are prepared, not %s", preparedCount, layer.preparedCount);
        invariant(applied.last <= layer.last, "the log has reached %s, beyond %s", applied.last, layer.last);
        for (Sample sample : layer.samples) {
            ShareObjects share = applied.share(sample.share);
            invariant(
                    Arrays.equals(share.objectAt(sample.key), sample.object)
                            && (sample.object == null || share.lastWriteOf(sample.key) == sample.time),
                    "the write at %s in share %s is not what the leader decided",
                    sample.time,
                    sample.share);
        }
    }
}
