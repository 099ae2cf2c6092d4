package dev.hawser.torture.faults;

import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The servers of a run: those in service, and the spares that have yet to be started. For one thread. */
public final class Fleet {
    private final LocalCluster cluster;
    private final List<ServerProcess> inService;
    private final Deque<ServerProcess> spares;

    /** Starts so many of the cluster's servers, and waits until they are ready. The rest are spares. */
    public Fleet(LocalCluster cluster, int founders) {
        this.cluster = cluster;
        List<ServerProcess> all = cluster.servers();
        inService = new ArrayList<>(all.subList(0, founders));
        spares = new ArrayDeque<>(all.subList(founders, all.size()));
        inService.forEach(ServerProcess::start);
        inService.forEach(ServerProcess::awaitReady);
    }

    public List<ServerProcess> servers() {
        return List.copyOf(inService);
    }

    public String addresses() {
        return inService.stream().map(ServerProcess::address).collect(Collectors.joining(","));
    }

    public ServerProcess any(RandomGenerator random) {
        return inService.get(random.nextInt(inService.size()));
    }

    /** Returns the servers in service that are in this one's zone. */
    public List<ServerProcess> zoneOf(ServerProcess server) {
        return inService.stream()
                .filter(other -> other.zone().equals(server.zone()))
                .toList();
    }

    public @Nullable ServerProcess nextSpare() {
        return spares.peek();
    }

    public ServerProcess startSpare() {
        ServerProcess spare = spares.remove();
        inService.add(spare);
        spare.start();
        return spare;
    }

    /** Kills a server for good. No fault strikes it, or starts it, after this. */
    public void retire(ServerProcess server) {
        inService.remove(server);
        server.kill();
    }

    Path folderOf(ServerProcess server) {
        return cluster.folder().serverFolder(server.id());
    }
}
