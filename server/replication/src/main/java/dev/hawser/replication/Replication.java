package dev.hawser.replication;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.replica.Host;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mesh;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Opens a server's replicated logs. */
public final class Replication {
    private Replication() {}

    /**
     * Reads the write-ahead log, and blocks until it has. A damaged part of it is set aside, and the replicas get what
     * it held from their peers.
     *
     * @param soleGroups the groups that are known to have run on this disk, and to have no other replica
     * @param walLoop does nothing but write and sync the log
     * @param backgroundLoop reads and writes checkpoints
     * @param keepAliveLoop sends signs of life for replicas whose own loops are busy, so it must have only short tasks
     * @param onDiskFailure hears once, on any loop, that the disk is full or broken; all replicas then stop
     * @throws IOException if the disk cannot be read, or the only copy of a group's log is damaged, in which case the
     *     log is left as it was
     */
    public static ReplicaHost open(
            Disk disk,
            List<Integer> soleGroups,
            Mesh mesh,
            Loop walLoop,
            Loop backgroundLoop,
            Loop keepAliveLoop,
            ReplicationSettings settings,
            Consumer<Throwable> onDiskFailure)
            throws IOException {
        return Host.open(
                new GuardedDisk(disk, onDiskFailure),
                soleGroups,
                mesh,
                walLoop,
                backgroundLoop,
                keepAliveLoop,
                settings);
    }
}
