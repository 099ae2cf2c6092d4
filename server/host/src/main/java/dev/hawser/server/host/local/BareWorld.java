package dev.hawser.server.host.local;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.World;
import dev.hawser.server.admin.Usage;
import java.util.function.Function;

/** A world whose mesh needs no addresses, and lets every cluster in. */
public record BareWorld(Function<String, Loop> loops, Mesh mesh, Disk disk, Usage usage) implements World {
    @Override
    public Loop loop(String name) {
        return loops.apply(name);
    }

    @Override
    public void joinCluster(long cluster) {}

    @Override
    public void locate(int server, String address) {}
}
