package dev.hawser.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows of itself and its group.
 *
 * @param leader the leader's server, or 0 if none is known
 * @param committedIndex the highest index that it has heard to be committed, whether or not it holds that entry
 * @param voters the committed voters
 * @param learners the members that do not vote yet
 * @param electors the voters by its newest entry, committed or not, of whom it needs a majority to be elected
 * @param waitingFor while rejoining, the servers that it has yet to hear from
 * @param loss why it may lack confirmed data, until it has caught up. It takes no part in elections meanwhile
 * @param resting whether it has lately given up the lead for its narrow link or its slow disk, and should not be handed it back yet
 */
public record ReplicaStatus(
        Role role,
        int term,
        int leader,
        long appliedIndex,
        long committedIndex,
        List<Integer> voters,
        List<Integer> learners,
        List<Integer> electors,
        List<Integer> waitingFor,
        @Nullable Loss loss,
        boolean resting) {

    /**
     * What is known of the data that a replica lacks.
     *
     * @param startedEmpty whether this run began without any, as every newcomer does
     * @param witness who has seen commits that the whole group lacks, if this run has heard of that
     */
    public record Loss(boolean startedEmpty, @Nullable String witness) {}

    /** Tells whether an operator should hear that it has lost data, though its group may still mend that. */
    public boolean incomplete() {
        return loss != null && !loss.startedEmpty();
    }

    /** What a replica may do. */
    public enum Role {
        /** It has restarted, and may not vote until it has caught up. */
        REJOINING,
        FOLLOWER,
        LEADER,
        /** It was discarded or closed, its disk failed, or it holds commits that its group may lack. */
        STOPPED
    }
}
