package dev.hawser.replication.replica;

import dev.hawser.replication.Replica;
import java.util.List;

/**
 * The news that a group has gone on from old disks, without commits that it had confirmed. A replica that has it counts as incomplete,
 * neither votes nor is admitted, and keeps telling the others, until the group has been forced.
 *
 * @param term the term of the leader that found it out
 * @param members those that the replica's log named when it heard
 */
record Fork(int term, List<Integer> members) {

    boolean wasForcedBy(int laterTerm) {
        return laterTerm - term >= Replica.TELLING_TERMS;
    }
}
