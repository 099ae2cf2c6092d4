package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.log.Position;
import dev.hawser.server.store.GroupReport;
import org.jspecify.annotations.Nullable;

/**
 * What one replica is doing. Group 0 has no store.
 *
 * @param overdueIndex an index that was committed so long ago that a replica which lacks it is far behind
 * @param last the end of its log
 */
public record ReplicaReport(
        int group,
        ReplicaStatus status,
        long overdueIndex,
        Position last,
        @Nullable GroupReport store) {}
