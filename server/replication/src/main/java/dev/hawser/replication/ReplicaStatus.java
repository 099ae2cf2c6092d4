package dev.hawser.replication;

import java.util.List;

/**
 * What a replica knows of itself and its group.
 *
 * @param leader the leader's server, or 0 if none is known
 * @param committedIndex the highest index that it has heard to be committed, whether or not it holds that entry
 * @param voters the committed voters
 * @param learners the members that do not vote yet
 * @param electors the voters by its newest entry, committed or not, of whom it needs a majority to be elected
 * @param waitingFor while rejoining, the servers that it has yet to hear from
 * @param incomplete whether it has dropped damaged data that may have been confirmed, and has not fetched it again yet
 * @param resting whether it has lately given up the lead for its narrow link, and should not be handed it back yet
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
        boolean incomplete,
        boolean resting) {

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
