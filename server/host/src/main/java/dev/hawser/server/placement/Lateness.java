package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tells whether a replica has applied what was committed a few looks ago. Under load it never has the very latest. */
final class Lateness {
    /** A steward looks ten times a second. */
    private static final int LOOKS_ALLOWED = 3;

    private final Deque<Long> committedAtLooks = new ArrayDeque<>();

    /** Takes the next look, and tells whether the replica is in step. */
    boolean look(ReplicaStatus status) {
        committedAtLooks.add(status.committedIndex());
        if (committedAtLooks.size() > LOOKS_ALLOWED + 1) {
            committedAtLooks.remove();
        }
        return status.appliedIndex() >= committedAtLooks.element();
    }
}
