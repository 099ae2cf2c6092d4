package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.ShareView;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.log.Obstacle;
import dev.hawser.server.store.log.Rehearsal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how much of a group's state one attempt, and one batch, may make a replica search through.
 *
 * <p>Most items cost about one descent of a tree, and the limit on an attempt's items covers them. But a patch, and a guard
 * on fields, passes over the whole of its object, and a claim is compared with the claims that others hold nearby. That
 * effort is added up before any of it is spent. It is counted in bytes, each of which takes about a nanosecond at worst.
 *
 * <p>What the writes themselves may cost is bounded by the {@link Rehearsal}.
 */
public final class Effort {
    private static final long MAX_ATTEMPT_BYTES = 128 << 20;
    private static final long MAX_BATCH_BYTES = 64 << 20;

    /** An attempt that costs no more than this is never put off, so costly ones cannot shut ordinary ones out. */
    private static final long LITTLE_BYTES = 4 << 10;

    private static final int BYTES_PER_COMPARISON = 16;
    private static final Obstacle NOT_NOW = new Obstacle(Denial.of(Denial.Reason.ABANDONED), true);

    private final GroupView state;
    private final boolean countsLittle;
    private long batchIndex;
    private long spentBytes;

    /** Makes a count that starts again with each batch that is applied to the state. */
    public Effort(GroupView state) {
        this(state, false);
    }

    /** Takes whether to look up even objects that are sure to cost little. Only then does the count come out alike on all replicas. */
    Effort(GroupView state, boolean countsLittle) {
        this.countsLittle = countsLittle;
        this.state = state;
    }

    /** Counts the effort of validating and applying the attempt, or returns why it must not be spent. */
    public @Nullable Obstacle spendOn(Attempt attempt) {
        startOverIfApplied();
        ObjectsSearched objects =
                countsLittle || mostBytesOf(attempt) > LITTLE_BYTES ? new ObjectsSearched(attempt) : null;
        if (objects != null && objects.excess != null) {
            return objects.excess;
        }
        ClaimTable<Prepared> marks = state.undecided.marks();
        long bytes = (objects == null ? 0 : objects.bytes)
                + (marks.mayMeet(attempt) ? bytesToSearch(marks, Claim.of(attempt)) : 0);
        if (bytes > MAX_ATTEMPT_BYTES || (bytes > LITTLE_BYTES && spentBytes > MAX_BATCH_BYTES)) {
            return NOT_NOW;
        }
        spentBytes += bytes;
        return null;
    }

    /** Counts an estimate that is too high, if the batch can easily afford that, and tells whether it has. */
    boolean trySpend(long mostBytes) {
        startOverIfApplied();
        if (mostBytes > LITTLE_BYTES && spentBytes + mostBytes > MAX_BATCH_BYTES / 4) {
            return false;
        }
        spentBytes += mostBytes > LITTLE_BYTES ? mostBytes : 0;
        return true;
    }

    private void startOverIfApplied() {
        if (batchIndex != state.applied().index) {
            batchIndex = state.applied().index;
            spentBytes = 0;
        }
    }

    /** Returns why no batch could take the attempt, or null. It is quick unless the attempt is large. */
    public @Nullable Obstacle excessOf(Attempt attempt) {
        boolean hasManyItems = attempt.itemCount() > MAX_ATTEMPT_BYTES / Fields.MAX_OBJECT_BYTES;
        return hasManyItems && mostBytesOf(attempt) > MAX_ATTEMPT_BYTES ? new ObjectsSearched(attempt).excess : null;
    }

    private long mostBytesOf(Attempt attempt) {
        long mostBytes = 0;
        for (Part part : attempt.parts()) {
            int items = part.guards().size() + part.writes().size();
            mostBytes += items == 0 ? 0 : items * state.share(part.share()).largestBytes();
        }
        return mostBytes;
    }

    /** Tells whether looking up all the claims in the table takes no more than one attempt may. */
    public static boolean canSearch(ClaimTable<?> table, List<Claim> claims) {
        return bytesToSearch(table, claims) <= MAX_ATTEMPT_BYTES;
    }

    private static long bytesToSearch(ClaimTable<?> table, List<Claim> claims) {
        return BYTES_PER_COMPARISON * table.mostComparisonsFor(claims);
    }

    /** Adds up the sizes of the objects that an attempt searches, each as often as it does so. */
    private final class ObjectsSearched {
        long bytes;

        @Nullable
        Obstacle excess;

        ObjectsSearched(Attempt attempt) {
            for (Part part : attempt.parts()) {
                ShareView share = state.share(part.share());
                for (Guard guard : part.guards()) {
                    if (guard instanceof Guard.Matches) {
                        add(part, share, guard.key());
                    }
                }
                for (Write write : part.writes()) {
                    if (write.isPatch()) {
                        add(part, share, write.key());
                    }
                }
            }
        }

        private void add(Part part, ShareView share, Key key) {
            if (excess == null) {
                bytes += Math.max(0, share.sizeOf(key));
                if (bytes > MAX_ATTEMPT_BYTES) {
                    excess = Obstacle.lasting(Denial.Reason.TOO_MUCH_WORK, part.share(), key);
                }
            }
        }
    }
}
