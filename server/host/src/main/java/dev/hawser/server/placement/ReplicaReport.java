package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.log.Gaps;
import dev.hawser.server.directory.Outage;
import dev.hawser.server.store.GroupReport;
import org.jspecify.annotations.Nullable;

/**
 * What one replica is doing. Group 0 has no store.
 *
 * @param overdueIndex an index that was committed so long ago that a replica which lacks it is far behind
 * @param outage what an order to force the replica must name
 * @param gaps what earlier forces have made its log skip
 * @param isCleared whether it leads, and has found no reason to wait for its group's other servers
 */
public record ReplicaReport(
        int group,
        ReplicaStatus status,
        long overdueIndex,
        Outage outage,
        Gaps gaps,
        boolean isCleared,
        @Nullable GroupReport store) {}
