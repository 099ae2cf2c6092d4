package dev.hawser.replication.replica;

import java.util.List;

/**
 * The news that a group has gone on from old disks, without commits that it had confirmed. A replica that has it counts as incomplete,
 * neither votes nor is admitted, and keeps telling the others.
 *
 * @param witness who has seen those commits, in words for an operator
 * @param members those that the replica's log named when it heard
 */
record Fork(String witness, List<Integer> members) {}
