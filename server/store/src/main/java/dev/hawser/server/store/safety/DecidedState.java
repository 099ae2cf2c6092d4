package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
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

    private record Sample(int share, Key key, long time, byte @Nullable [] object) {}

    /** What one batch has added. */
    private static final class Layer {
        final List<DecidedShare.Version> writes = new ArrayList<>();

        /** For each id, the highest number of an attempt on whose vote the batch may bear. */
        final Map<TxId, Integer> numberById = new HashMap<>();

        final Map<Long, Long> fencedThroughByOwner = new HashMap<>();
        final Set<Integer> movingShares = new HashSet<>();
        final List<Sample> samples = new ArrayList<>();
        long floor;
        long deletesThrough;
        int preparedCount;
        long last;

        boolean concerns(Attempt attempt) {
            TxId id = attempt.id();
            return numberById.getOrDefault(id, -1) >= attempt.number()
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
    private final IntMap<DecidedShare> shares = new IntMap<>();
    private final Deque<Layer> layers = new ArrayDeque<>();
    private final RecentWrites recentWrites = new RecentWrites();

    DecidedState(GroupState applied) {
        this.applied = applied;
        applied.undecided.all().forEach(prepared -> undecided.add(prepared.copy()));
        readOnly = applied.readOnly;
        deleted = applied.deleted;
        last = applied.last;
        recentWrites.addUnknownThrough(last);
    }

    @Override
    GroupState applied() {
        return applied;
    }

    @Override
    ShareView share(int id) {
        DecidedShare share = shares.get(id);
        return share != null ? share : applied.share(id);
    }

    @Override
    ShareView shareToWrite(int id) {
        DecidedShare share = shares.get(id);
        return share != null ? share : new DecidedShare(applied, id, this::onWrite);
    }

    private void onWrite(DecidedShare.Version write) {
        shares.put(write.share().id(), write.share());
        layers.getLast().writes.add(write);
        recentWrites.add(write.share().id(), write.key(), write.time());
    }

    @Override
    boolean mayBeWrittenAfter(int share, Key key, long time) {
        return recentWrites.mayBeWrittenAfter(share, key, time);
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
        layers.getLast().numberById.merge(attempt.id(), attempt.number(), Math::max);
    }

    void noteAllAttemptsOf(TxId id) {
        layers.getLast().numberById.put(id, Integer.MAX_VALUE);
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
        recentWrites.addUnknownThrough(time);
    }

    /** Tells whether an attempt on which the applied state has no vote must wait for a batch that is not yet applied. */
    boolean holdsBack(Attempt attempt) {
        for (Layer layer : layers) {
            if (layer.concerns(attempt)) {
                return true;
            }
        }
        return false;
    }

    void beginBatch() {
        layers.add(new Layer());
    }

    void endBatch() {
        Layer layer = layers.getLast();
        recentWrites.growFor(layer.writes.size());
        layer.last = last;
        layer.preparedCount = undecided.all().size();
        for (DecidedShare.Version write : layer.writes.subList(0, Math.min(SAMPLED_WRITES, layer.writes.size()))) {
            DecidedShare share = write.share();
            if (!deleted.contains(share.id()) && !layer.movingShares.contains(share.id())) {
                Key key = write.key();
                layer.samples.add(new Sample(share.id(), key, share.lastWriteOf(key), share.objectAt(key)));
            }
        }
    }

    /** Forgets the oldest batch, which the applied state now has. */
    void onApplied() {
        Layer layer = layers.remove();
        checkApplied(layer);
        for (DecidedShare.Version write : layer.writes) {
            write.share().onApplied(write);
            if (write.share().isEmpty()) {
                shares.remove(write.share().id());
            }
        }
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
