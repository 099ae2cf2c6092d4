package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.ShareView;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.tables.Lookahead;
import dev.hawser.server.store.tables.PendingIds;
import dev.hawser.server.store.tables.RecentWrites;
import dev.hawser.server.store.types.DecidedWrites;
import dev.hawser.server.store.types.UnseenWrites;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a group's state will be once all that its leader has decided is applied. It lives and dies with the term, and only the
 * {@link Decider} reads it, so nothing in it can leave the leader before it is committed.
 *
 * <p>It has the writes, the prepared attempts and their marks, the deleted shares and the latest time. Of outcomes, fences, floors and
 * moves it only notes which attempts they concern. An attempt that meets one of those waits until the log has applied it, just as if it had
 * arrived a moment later. That is rare, and spares a second ledger.
 */
final class DecidedState extends GroupView implements DecidedWrites {
    /** So many writes of each batch, of those that are not plain, are compared with what the log has made of them. */
    private static final int SAMPLED_WRITES = 8;

    private static final int ALL_ATTEMPTS = Integer.MAX_VALUE;

    private record Sample(int share, Key key, long time, byte @Nullable [] object) {}

    /** What one batch has added. */
    private static final class Layer {
        final Map<Long, Long> fencedThroughByOwner = new HashMap<>();
        final Set<Integer> movingShares = new HashSet<>();
        final List<Sample> samples = new ArrayList<>();
        long floor;
        long deletesThrough;
        int preparedCount;
        long last;

        /** Its rows in the pending ids end before this one. */
        long endOfIds;

        boolean concerns(Attempt attempt) {
            TxId id = attempt.id();
            return id.birth() < floor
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
    private final List<Map.Entry<Integer, Key>> toSample = new ArrayList<>();
    private final PendingIds ids = new PendingIds();
    final UnappliedWrites writes;
    final Lookahead lookahead;
    final UnseenWrites unseen;

    // The highest floor and the latest forgetting that it has decided on.
    private long floor;
    private long deletesThrough;

    /** The last unapplied batch that fences widely, or takes a step in a move. */
    private @Nullable Layer lastUnusual;

    /** The index of the last batch that it has seen applied. */
    long appliedIndex;

    DecidedState(GroupState applied) {
        this.applied = applied;
        applied.catchUp();
        appliedIndex = applied.index;
        applied.undecided.all().forEach(prepared -> undecided.add(prepared.copy()));
        readOnly = applied.readOnly;
        uniqueIndexes = applied.uniqueIndexes;
        deleted = applied.deleted;
        last = applied.last;
        recentWrites.addAll(last);
        writes = new UnappliedWrites(applied, recentWrites, (share, key) -> {
            if (toSample.size() < SAMPLED_WRITES) {
                toSample.add(Map.entry(share, key));
            }
        });
        lookahead = new Lookahead(applied.ledger, applied.prefetcher, recentWrites, writes.pending, ids);
        unseen = new UnseenWrites(
                this, last, undecided.all().stream().map(Prepared::attempt).toList());
    }

    @Override
    GroupState applied() {
        return applied;
    }

    @Override
    public ShareView share(int id) {
        return writes.over(id);
    }

    @Override
    public ShareView appliedShare(int id) {
        return applied.share(id);
    }

    @Override
    ShareView shareToWrite(int id) {
        return writes.over(id);
    }

    @Override
    public @Nullable Mark writeMarkIn(int share, KeyRange range, Predicate<Key> test) {
        ClaimTable.Held<Prepared> mark = undecided
                .marks()
                .find(
                        new Claim(share, range, Claim.Mode.READ),
                        held -> held.claim().mode() != Claim.Mode.READ
                                && test.test(held.claim().span().from()));
        return mark == null
                ? null
                : new Mark(mark.claim().span().from(), mark.holder().isParked());
    }

    /** Commits an attempt that has been found clear, and adds its entries to the writer, as {@link Commits#commit} would. */
    void commitClear(PlainAttempts attempts, int attempt, long time, ByteWriter entries) {
        last = time;
        for (int part = attempts.firstPart(attempt); part < attempts.partsThrough(attempt); part++) {
            if (attempts.firstWrite(part) < attempts.itemsThrough(part)) {
                writes.add(attempts, attempt, part, time);
                attempts.writeEntry(attempt, part, time, entries);
            }
        }
        ids.add(attempts.owner(attempt), attempts.origin(attempt), attempts.birth(attempt), ALL_ATTEMPTS);
    }

    @Override
    boolean isWrittenAfter(int share, Key key, long time) {
        return writes.isWrittenAfter(share, key, time, /* mustBeApplied= */ false);
    }

    @Override
    boolean hasForgottenDeleteAfter(int share, long time) {
        return applied.hasForgottenDeleteAfter(share, time);
    }

    /** A delete that is later than the term's beginning and all arrivals can have been forgotten only by this term's decision. */
    boolean mayHaveForgottenDeleteAfter(long time) {
        return time < Math.max(deletesThrough, recentWrites.unknownThrough());
    }

    @Override
    boolean mayBeWrittenAfter(int share, int keyHash, long time) {
        return recentWrites.timeOf(RecentWrites.hashOf(share, keyHash)) > time;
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

    private void note(TxId id, int number) {
        ids.add(id.owner(), id.origin(), id.birth(), number);
    }

    void noteWideFence(long owner, long birth) {
        lastUnusual = layers.getLast();
        lastUnusual.fencedThroughByOwner.merge(owner, birth, Math::max);
    }

    void noteForgetting(long floor, long deletesThrough) {
        Layer layer = layers.getLast();
        layer.floor = Math.max(layer.floor, floor);
        layer.deletesThrough = Math.max(layer.deletesThrough, deletesThrough);
        this.floor = Math.max(this.floor, floor);
        this.deletesThrough = Math.max(this.deletesThrough, deletesThrough);
    }

    void noteMoving(int share) {
        lastUnusual = layers.getLast();
        lastUnusual.movingShares.add(share);
    }

    /** Notes that a share arrives, whose keys were written up to the time. */
    void noteArrival(long time) {
        recentWrites.addAll(time);
        writes.sizeBounds.forget();
        unseen.noteArrival(time);
    }

    /** Tells whether an attempt on which the applied state has no vote must wait for a batch that is not yet applied. */
    boolean holdsBack(Attempt attempt) {
        for (Layer layer : layers) {
            if (layer.concerns(attempt)) {
                return true;
            }
        }
        TxId id = attempt.id();
        return ids.mayBearOn(id.owner(), id.origin(), id.birth(), attempt.number());
    }

    /** Returns true only if nothing has been said of the attempt's id, and no batch would hold it back. */
    boolean isNew(PlainAttempts attempts, int attempt) {
        long owner = attempts.owner(attempt);
        long origin = attempts.origin(attempt);
        long birth = attempts.birth(attempt);
        int number = attempts.number(attempt);
        return lastUnusual == null
                && birth >= floor
                && attempts.snapshot(attempt) >= deletesThrough
                && applied.ledger.isUnused(owner, origin, birth)
                && !ids.mayBearOn(owner, origin, birth, number)
                && (applied.undecided.isEmpty()
                        || applied.undecided.namesakeOf(new AttemptId(new TxId(owner, origin, birth), number)) == null);
    }

    void beginBatch() {
        layers.add(new Layer());
        writes.beginBatch(last);
    }

    void endBatch() {
        Layer layer = layers.getLast();
        layer.endOfIds = ids.rows.end();
        layer.last = last;
        layer.preparedCount = undecided.all().size();
        writes.endBatch();
        for (Map.Entry<Integer, Key> write : toSample) {
            int id = write.getKey();
            Key key = write.getValue();
            if (!deleted.contains(id) && !layer.movingShares.contains(id)) {
                layer.samples.add(new Sample(
                        id, key, writes.lastWriteOf(id, key), share(id).objectAt(key)));
            }
        }
        toSample.clear();
    }

    /** Forgets the oldest batch, which the applied state now has. */
    void onApplied() {
        Layer oldest = layers.remove();
        checkApplied(oldest);
        ids.rows.dropBelow(oldest.endOfIds);
        lastUnusual = oldest.equals(lastUnusual) ? null : lastUnusual;
        appliedIndex = applied.index;
        writes.onApplied();
    }

    /** A leader applies the same bytes as its followers, by the same code, so this holds for them too. */
    private void checkApplied(Layer layer) {
        int preparedCount = applied.undecided.all().size();
        invariant(preparedCount == layer.preparedCount, "%s are prepared, not %s", preparedCount, layer.preparedCount);
        invariant(applied.last <= layer.last, "the log has reached %s, beyond %s", applied.last, layer.last);
        if (!layer.samples.isEmpty()) {
            applied.objects.then(() -> check(layer.samples));
        }
    }

    private void check(List<Sample> samples) {
        for (Sample sample : samples) {
            ShareObjects share = applied.objects.lagging(sample.share);
            invariant(
                    Arrays.equals(share.objectAt(sample.key), sample.object)
                            && (sample.object == null || share.lastWriteOf(sample.key) == sample.time),
                    "the write at %s in share %s is not what the leader decided",
                    sample.time,
                    sample.share);
        }
    }
}
