package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.StateMachine;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.store.GroupReport;
import dev.hawser.server.store.ShareUse;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What lives on a replica: the store's state machine, or the directory's. It is used on the replica's loop. */
public interface GroupService {
    StateMachine machine();

    void start(Replica replica);

    /** Returns what the store has to say of the group, or null for the directory's. */
    @Nullable
    GroupReport report();

    /** Takes the directory's shares, by a version that is no older than the replica's start. */
    default void learn(Shares shares) {}

    /** Says whether a store must serve nobody, though it may lead. */
    default void holdBack(boolean isHeldBack) {}

    /** Takes a leader's next steps in the moves of shares, and returns the shares whose moves have ended with them in its group. */
    default List<ShareEntry> pursueMoves() {
        return List.of();
    }

    /** Takes a leader's next steps in a merge, and returns the groups that the directory should retire. */
    default List<Integer> pursueMerge(Directory directory) {
        return List.of();
    }

    /** Tells whether the stores that the layout wants for the group have yet to fetch its history. */
    default boolean awaitsHistory(Layout layout) {
        return false;
    }

    /** Returns how many commits a store has applied since it started. */
    default long commits() {
        return 0;
    }

    /** Returns some of the transactions that a store's leader has been sent since the last call. */
    default List<ShareUse> takeSample() {
        return List.of();
    }

    /** Returns about how much of the heap each of a store's shares takes, by id. */
    default Map<Integer, Long> bytesByShare() {
        return Map.of();
    }

    void close();

    /** Makes the service of a group, on the loop that it will use. */
    interface Factory {
        GroupService create(GroupEntry group, Loop loop);
    }

    /** Takes the directory at each tick. Any version will do, however old. */
    default void keepIndexesOf(Directory directory) {}
}
