package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tells whether a replica has applied what was committed a while ago. Under load it never has the very latest. */
final class Lateness {
    private final int looksAllowed;
    private final Deque<Long> committedAtLooks = new ArrayDeque<>();

    /** A look is taken at each of the server's ticks. */
    Lateness(int looksAllowed) {
        this.looksAllowed = looksAllowed;
    }

    /** Takes a supervisor's next look, and tells whether the replica is in step. */
    boolean look(ReplicaStatus status) {
        committedAtLooks.add(status.committedIndex());
        if (committedAtLooks.size() > looksAllowed + 1) {
            committedAtLooks.remove();
        }
        return status.appliedIndex() >= committedAtLooks.element();
    }

    /** Returns an index that has been committed for all of the allowed time, or 0 if it has not looked for so long. */
    long overdueIndex() {
        return committedAtLooks.size() > looksAllowed ? committedAtLooks.element() : 0;
    }
}
