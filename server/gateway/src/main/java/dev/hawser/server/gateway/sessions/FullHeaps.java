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

    private final Heap heap;

    FullHeaps(Heap heap) {
        this.heap = heap;
    }

    @Nullable
    Problem problemWith(Attempt attempt, Identity identity) {
        if (!heap.clusterLevel().isAtLeast(Heap.Level.OVERFULL) || attempt.writesNothing()) {
            return null;
        }
        boolean onlyDeletes = attempt.parts().stream()
                .flatMap(part -> part.writes().stream())
                .allMatch(write -> write instanceof Change.Delete || write instanceof Write.Unplace);
        return onlyDeletes ? problemWithFence(identity) : NO_ROOM;
    }

    /** Returns why the identity may not resolve or adopt an id now, or null. */
    @Nullable
    Problem problemWithFence(Identity identity) {
        return heap.clusterLevel() == Heap.Level.EXHAUSTED && !identity.isAdmin() ? NO_ROOM : null;
    }
}
