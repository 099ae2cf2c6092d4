package dev.hawser.server.store.leader;

import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.shares.SharePiece;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.index.ValueIndex;
import dev.hawser.server.store.safety.GroupState;

/**
 * Tells whether a group's stores can take another piece of a moving share, and stay short of full.
 *
 * <p>A copy can take several percent of a heap between two heartbeats. So to what a store has last reported, this adds what the group has
 * gained since, which its leader knows exactly.
 */
final class RoomForArrivals {
    /** What is left until a heap is full is for the other writers, while a move that has been called off still holds its copy. */
    private static final int MOST_PERCENT = 48;

    /** Small objects take up to about so many times more in a heap than in a piece. */
    private static final int MOST_EXPANSION = 4;

    private final GroupContext context;
    private final GroupState state;
    private int targets = 1;
    private long loggingBytes;

    /** No less than the group's objects take, or -1. To count them looks at every share, so that is not done for every piece. */
    private long objectBytes = -1;

    RoomForArrivals(GroupContext context, GroupState state) {
        this.context = context;
        this.state = state;
    }

    /** Takes the number of groups to which shares are moving. The others may be on the same stores, and gain as quickly. */
    void tick(int groups) {
        targets = Math.max(1, groups);
        objectBytes = -1;
    }

    boolean isLeftFor(SharePiece piece) {
        // Other stores may be full, since a move is how they get room.
        if (context.heap().clusterLevel().isAtLeast(Heap.Level.OVERFULL)) {
            return false;
        } else if (objectBytes >= 0 && fits(piece)) {
            return true;
        }
        objectBytes = state.heapUse().objectBytes()
                + state.indexes().values().stream()
                        .mapToLong(ValueIndex::heldBytes)
                        .sum();
        return fits(piece);
    }

    void onLogging(SharePiece piece) {
        loggingBytes += piece.data().length;
    }

    void onLogged(SharePiece piece) {
        loggingBytes -= piece.data().length;
        if (objectBytes >= 0) {
            objectBytes += (long) MOST_EXPANSION * piece.data().length;
        }
    }

    private boolean fits(SharePiece piece) {
        long bytes = objectBytes + loggingBytes + piece.data().length;
        for (Room room : context.paths().liveness().rooms()) {
            for (Room.Held reported : room.replicas()) {
                if (reported.group() == context.group()) {
                    long gain = room.costOf(new Room.Held(reported.group(), bytes, reported.historyBytes()))
                            - room.costOf(reported);
                    if (!room.staysBelow(MOST_PERCENT, targets * Math.max(0, gain))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }
}
