package dev.hawser.server.admin;

import dev.hawser.kernel.keys.Key;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.placement.Placer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to the {@code status} command.
 *
 * @param cluster the cluster's id, in hexadecimal
 * @param version the version in which the servers write
 * @param awaitingUpgrade during an upgrade, the servers that still have the old release
 * @param lastLossTime the cluster time at which it was restored, or last recovered with a loss, or else 0
 * @param problems what needs attention, each with what to do; empty when all is well
 * @param settled whether every replica, leader and share is where the directory wants it
 * @param awaited what must yet happen before all is well, though it needs no attention
 * @param keepers the stores that answer time rounds. With one data group there are none
 * @param merge null unless the groups are being merged
 * @param splits the last that groups have begun by themselves since a merge, the newest first
 * @param steps what was last moved and why, the newest first
 */
public record ClusterStatus(
        String cluster,
        long directoryVersion,
        int version,
        List<Integer> awaitingUpgrade,
        int replicas,
        int shares,
        Provenance.Phase phase,
        long lastLossTime,
        ReadOnlyStatus readOnly,
        List<String> problems,
        boolean settled,
        List<String> awaited,
        List<Integer> keepers,
        @Nullable Merge merge,
        List<Split> splits,
        List<Placer.PastStep> steps,
        List<ServerStatus> servers,
        List<GroupStatus> groups,
        List<MovingShare> movingShares,
        List<CommitInDoubt> inDoubt,
        List<HotObject> hottest,
        List<SlowHolder> slowHolders,
        List<SlowSubscriber> slowest,
        HistoryStatus history) {

    public ClusterStatus {
        // The status of an older release has none.
        keepers = Objects.requireNonNullElse(keepers, List.of());
        splits = Objects.requireNonNullElse(splits, List.of());
        awaited = Objects.requireNonNullElse(awaited, List.of());
    }

    /** Tells whether everything is in its place, and every server is fit. If there are no problems either, any one may be restarted. */
    public boolean allInPlace() {
        return settled && awaited.isEmpty() && servers.stream().allMatch(ServerStatus::ready);
    }

    /** What is left of a merge: the shares that have yet to reach group 1, and the groups that have yet to be retired. */
    public record Merge(int shares, List<Integer> groups) {}

    /** A split of so many shares from one group to another, of which some may be left to move. */
    public record Split(int from, int to, int shares, int sharesLeft, String reason) {}

    /** A server. If it did not answer, it is not up, and its figures are 0. */
    public record ServerStatus(
            int id,
            String address,
            List<String> roles,
            String zone,
            ServerEntry.Standing standing,
            boolean up,
            boolean ready,
            int replicas,
            int leads,
            long cpuMicros,
            long liveHeapBytes,
            long dataBytes,
            long heapBytes,
            @Nullable GatewayReport gateway) {}

    /**
     * A group. Its counts are its leader's.
     *
     * @param leader the leader's server, or 0 if there is none
     * @param wanted the servers that are meant to hold it
     * @param unavailableShares while it has no leader, the first of its shares
     */
    public record GroupStatus(
            int group,
            int leader,
            int preferredLeader,
            int term,
            List<Integer> wanted,
            boolean moving,
            List<ReplicaState> replicas,
            int shares,
            long objects,
            long commits,
            long denials,
            List<String> unavailableShares) {}

    /**
     * One replica of a group.
     *
     * @param lag how many entries it has applied fewer than the group's best replica. The replicas are asked at
     *     slightly different moments, so under load a small lag means nothing.
     */
    public record ReplicaState(int server, Role role, long appliedIndex, long lag) {}

    /** What a replica is doing. */
    public enum Role {
        LEADER,
        FOLLOWER,
        /** It is new to the group, and gets its vote once it has caught up. */
        LEARNER,
        /** It has restarted, and may not vote until it has caught up. */
        REJOINING,
        STOPPED,
        /** Its server did not answer, or has not started it. */
        DOWN
    }

    /** A share that is on its way to another group. */
    public record MovingShare(String share, int from, int to, boolean callingOff) {}

    /** An attempt that a group has prepared, and has had no decision on for a while. */
    public record CommitInDoubt(String id, int heldBy, List<Integer> groups, long ageMicros, boolean parked) {}

    /** An object over which transactions have lost lately, with the label of one of them. In JSON the key is in Base64. */
    public record HotObject(String share, Key key, long losses, String label) {}

    /** A turn that keeps quicker transactions from an object, or has just done so, and the gateway of its process. */
    public record SlowHolder(String share, Key key, String label, int gateway, long heldMicros) {}

    /** A session that is behind its gateway. */
    public record SlowSubscriber(int gateway, GatewayReport.Subscriber subscriber) {}
}
