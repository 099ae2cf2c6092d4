package dev.hawser.server.placement;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.store.GroupReport;
import org.jspecify.annotations.Nullable;

/** What one replica is doing. Group 0 has no store. */
public record ReplicaReport(
        int group, ReplicaStatus status, @Nullable GroupReport store) {}
