package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.Liveness;
import org.jspecify.annotations.Nullable;

/**
 * Refuses work while some server has no room left for history. That cannot be left to the groups, since they must remember a no just as
 * they do a commit.
 */
final class FullHeaps {
    private static final Problem NO_ROOM = new Problem(
            Problem.Code.OVERLOADED,
            "the cluster's memory is full of recent outcomes and deletes, and it has room again once some have expired");

    private static final Problem NO_DISK = new Problem(
            Problem.Code.OVERLOADED,
            "the stores' disks are full of history that a consumer has yet to read. See 'hawser status'");

    private static final int COMMIT_LIMIT_STEP = 1 << 20;

    /** A ration then buys eight fences at once, and one in about five minutes. */
    private static final int HIGH_PRICE = 32;

    private final Heap heap;
    private final Liveness liveness;

    FullHeaps(Heap heap, Liveness liveness) {
        this.liveness = liveness;
        this.heap = heap;
    }

    @Nullable
    Problem problemWith(Attempt attempt, Identity identity) {
        EncodedParts parts = EncodedParts.of(attempt.parts());
        if (parts.heldBytes() > roomForOneCommit()) {
            return ToProcess.CommitLimit.EXCEEDED;
        }
        if (liveness.isAnyHistoryFull() && !parts.writeNothing() && !parts.onlyDelete()) {
            return NO_DISK;
        }
        Heap.Level level = heap.clusterLevel();
        if (!level.isAtLeast(Heap.Level.OVERFULL) || parts.writeNothing()) {
            return null;
        }
        Heap.Level stopsDeletes = identity.isAdmin() ? Heap.Level.ONLY_RESOLVES : Heap.Level.EXHAUSTED;
        return parts.onlyDelete() && !level.isAtLeast(stopsDeletes) ? null : NO_ROOM;
    }

    /**
     * Returns the size on the wire beyond which an attempt is sure to be refused. It is rounded up, so that it seldom changes, but stays
     * far below {@link Heap#roomForArrivals}.
     */
    int commitLimit() {
        return (int) Math.min(Attempt.MAX_BYTES, (roomForOneCommit() / COMMIT_LIMIT_STEP + 1) * COMMIT_LIMIT_STEP);
    }

    private long roomForOneCommit() {
        return heap.roomForWork() / 2;
    }

    /** Returns why the groups may keep no record of any id that the identity resolves or adopts now, or null. */
    @Nullable
    Problem problemWithFence(Identity identity) {
        return heap.clusterLevel() == Heap.Level.CLOSED && !identity.isAdmin() ? NO_ROOM : null;
    }

    /**
     * Tells whether an id for whose fence there is no room may be resolved by shutting all the older ids of its owner too. That waits until
     * the identity's writes are refused anyway, and nobody may do it to another.
     */
    boolean allowsWideFence(Caller caller, TxId id) {
        return caller.identity().owns(id)
                && caller.identity().mayWriteSomewhere()
                && heap.clusterLevel().isAtLeast(Heap.Level.EXHAUSTED);
    }

    /**
     * Returns how much of its ration the identity pays to resolve or adopt an id, which every group then remembers for an hour. So one that
     * may write nothing cannot fill the heaps, and one that has filled them cannot use up the room for the resolves of all others.
     */
    int priceOfFence(Identity identity) {
        Heap.Level level = heap.clusterLevel();
        if (identity.isAdmin()) {
            return level == Heap.Level.CLOSED ? HIGH_PRICE : 0;
        } else if (!identity.mayWriteSomewhere()) {
            return level == Heap.Level.ROOMY ? 1 : HIGH_PRICE;
        } else if (level.isAtLeast(Heap.Level.ONLY_RESOLVES)) {
            return HIGH_PRICE;
        }
        return level == Heap.Level.EXHAUSTED ? 1 : 0;
    }
}
