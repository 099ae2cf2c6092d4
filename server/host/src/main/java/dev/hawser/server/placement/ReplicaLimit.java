package dev.hawser.server.placement;

import dev.hawser.server.directory.Layout;
import dev.hawser.server.memory.Heap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this store's heap can hold the replicas that it has been given, even if they are empty. The cluster plans no more than fit,
 * but a founder may have less memory than the server that made the cluster, and any store may be restarted with less.
 *
 * <p>A store that is too small starts none of its groups. If it started as many as fit, its heap would be full, and every group would
 * refuse writes. It runs on the control loop.
 */
public final class ReplicaLimit {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLimit.class);

    /** This is above anything that is planned, so that a store which is only full still starts. */
    private static final int MAX_PERCENT = 70;

    private final int self;
    private final long heapBytes;
    private final long bytesPerReplica;
    private @Nullable String shortage;

    public ReplicaLimit(int self, long heapBytes, long bytesPerReplica) {
        this.self = self;
        this.heapBytes = heapBytes;
        this.bytesPerReplica = bytesPerReplica;
    }

    /** Returns what an operator must do, if the store is too small. */
    public @Nullable String shortage() {
        return shortage;
    }

    void learn(Layout layout) {
        long replicas = layout.groups().stream()
                .filter(group -> group.holders().contains(self))
                .count();
        String found = admits(replicas)
                ? null
                : ("server %d has too little memory for its %d replicas, and starts no more of them. Restart it with a 'memory' of"
                                + " over %dm, plus what its data needs")
                        .formatted(self, replicas, (replicas * bytesPerReplica * 100 / Heap.WARN_PERCENT) >> 20);
        if (found != null && !Objects.equals(found, shortage)) {
            LOG.error("Memory is short: {}", found);
        }
        shortage = found;
    }

    boolean admits(long replicas) {
        return replicas * bytesPerReplica <= heapBytes / 100 * MAX_PERCENT;
    }
}
