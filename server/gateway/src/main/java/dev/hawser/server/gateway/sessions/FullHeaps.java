package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.memory.Heap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses work while some server has no room left for history. That cannot be left to the groups, since they must remember a no just as
 * they do a commit.
 */
final class FullHeaps {
    private static final Problem NO_ROOM = new Problem(
            Problem.Code.OVERLOADED,
            "the cluster's memory is full of recent outcomes and deletes, and it has room again once some have expired");

    private static final Problem TOO_LARGE = new Problem(
            Problem.Code.OVERLOADED,
            "the commit is too large for the memory that some server has left; split it, or raise the servers' 'memory'");

    private final Heap heap;

    FullHeaps(Heap heap) {
        this.heap = heap;
    }

    @Nullable
    Problem problemWith(Attempt attempt, Identity identity) {
        if (attempt.heldBytes() > heap.roomForWork() / 2) {
            return TOO_LARGE;
        }
        Heap.Level level = heap.clusterLevel();
        if (!level.isAtLeast(Heap.Level.OVERFULL) || attempt.writesNothing()) {
            return null;
        }
        boolean onlyDeletes = attempt.parts().stream()
                .flatMap(part -> part.writes().stream())
                .allMatch(write -> write instanceof Change.Delete || write instanceof Write.Unplace);
        Heap.Level stopsDeletes = identity.isAdmin() ? Heap.Level.ONLY_RESOLVES : Heap.Level.EXHAUSTED;
        return onlyDeletes && !level.isAtLeast(stopsDeletes) ? null : NO_ROOM;
    }

    /** Returns why no id may be resolved or adopted now, or null. */
    @Nullable
    Problem problemWithFence() {
        return heap.clusterLevel() == Heap.Level.CLOSED ? NO_ROOM : null;
    }
}
