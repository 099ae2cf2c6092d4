package dev.hawser.replication;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.replica.Host;
import dev.hawser.replication.sofa.SofaHost;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mesh;
import java.io.IOException;
import java.util.function.Consumer;

/** Takes the place of the product's class. The toy cluster that warms a server up has no files, and keeps MicroRaft. */
public final class Replication {
    private Replication() {}

    public static ReplicaHost open(
            Disk disk, Mesh mesh, Loop walLoop, Loop background, ReplicationSettings settings, Consumer<Throwable> onDiskFailure)
            throws IOException {
        var guarded = new GuardedDisk(disk, onDiskFailure);
        return !disk.getClass().getSimpleName().equals("ToyDisk")
                ? new SofaHost(guarded, mesh, walLoop, background, settings)
                : Host.open(guarded, mesh, walLoop, background, settings);
    }
}
