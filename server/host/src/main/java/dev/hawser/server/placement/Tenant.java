package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.StateMachine;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.store.GroupReport;
import org.jspecify.annotations.Nullable;

/** What lives on a replica: the store's state machine, or the directory's. It is used on the replica's loop. */
public interface Tenant {
    StateMachine machine();

    void start(Replica replica);

    /** Returns what the store has to say of the group, or null for the directory's. */
    @Nullable
    GroupReport report();

    void close();

    /** Makes the tenant of a group, on the loop that it will use. */
    interface Factory {
        Tenant create(GroupEntry group, Loop loop);
    }
}
