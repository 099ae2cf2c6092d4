package dev.hawser.replication;

import dev.hawser.kernel.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All the replicas of one server, which share one write-ahead log and so one fsync. */
public interface ReplicaHost {
    /** Returns the groups that had data on the disk when the server started. Each must be started or discarded. */
    List<Integer> groupsOnDisk();

    /**
     * Starts this server's replica of a group, from the disk if it has data there. Called on the given loop; the
     * machine hears nothing within the call.
     *
     * @param founders the group's first voters, which never change; a server outside them joins as a newcomer
     * @param mayBeNew whether the group may start although every founder's disk is empty, which is so only until it
     *     is known to have had a leader
     */
    Replica start(int group, List<Integer> founders, boolean mayBeNew, Loop loop, StateMachine machine);

    /** Stops all replicas and closes the files. Any thread may call it. */
    CompletableFuture<Void> close();
}
