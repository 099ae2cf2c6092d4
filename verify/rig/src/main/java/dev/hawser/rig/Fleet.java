package dev.hawser.rig;

import dev.hawser.launch.Folders;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The servers of a run: those in service, and the spares that have yet to be started. It makes the faults and changes
 * that take more than one call to a {@link ServerProcess}. For one thread.
 */
public final class Fleet {
    private final LocalCluster cluster;
    private final List<ServerProcess> inService;
    private final Deque<ServerProcess> spares;
    private final Set<ServerProcess> withLostDisk = new LinkedHashSet<>();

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

    /** Starts the next spare, or if none is left a new server, to which no proxies lead. */
    public ServerProcess startSpare() {
        ServerProcess spare = spares.isEmpty() ? cluster.addServer() : spares.remove();
        inService.add(spare);
        spare.start();
        return spare;
    }

    /** Kills a server for good. No fault strikes it, or starts it, after this. */
    public void retire(ServerProcess server) {
        inService.remove(server);
        server.kill();
    }

    /** Kills a server for good, and returns a spare once that is ready. Removing the dead one is left to the operator. */
    public ServerProcess replace(ServerProcess dead) {
        retire(dead);
        ServerProcess spare = startSpare();
        spare.awaitReady();
        return spare;
    }

    /** Stops and starts one server after another, each once the last is ready, and tells how long each took to stop. */
    public static void restartEach(List<ServerProcess> servers, BiConsumer<ServerProcess, Duration> onStopped) {
        for (ServerProcess server : servers) {
            long askedNanos = System.nanoTime();
            server.stop();
            onStopped.accept(server, Waits.since(askedNanos));
            server.start();
            server.awaitReady();
        }
    }

    /** Sends the signals together, so that no server outlives another for long enough to notice. */
    public static void killAtOnce(List<ServerProcess> servers) {
        List<ServerProcess> running =
                servers.stream().filter(ServerProcess::isAlive).toList();
        running.forEach(server -> ProcessHandle.of(server.pid()).ifPresent(ProcessHandle::destroyForcibly));
        servers.forEach(ServerProcess::kill);
    }

    /** Thaws and starts whatever is frozen or down, and does not wait for it to be ready. */
    public void revive() {
        for (ServerProcess server : inService) {
            server.thaw();
            server.start();
        }
    }

    /** Keeps a copy of the server's disk as it is now, in place of any earlier one. */
    public void keepOldDisk(ServerProcess server) {
        server.copyDataTo(oldDiskOf(server));
    }

    /** Kills the server, and gives it the disk that was kept. */
    public void rollBack(ServerProcess server) {
        wipe(server);
        server.restoreDataFrom(oldDiskOf(server));
    }

    /** Kills the server, and leaves it an empty disk. The first that it loses is put aside for {@link #mendLostDisks}. */
    public void wipe(ServerProcess server) {
        server.kill();
        if (withLostDisk.add(server)) {
            Folders.move(server.dataFolder(), lostDiskOf(server));
        }
        server.wipe();
    }

    /**
     * Waits until the servers that have lost disks have caught up. A group that needs their votes stays stopped instead, and its status must
     * say so. They then get their disks back, so that the run goes on with the same cluster. All faults must have ended.
     */
    public void mendLostDisks(Operator operator, Duration limit) {
        withLostDisk.retainAll(inService);
        if (withLostDisk.isEmpty()) {
            return;
        }
        boolean areNeeded = operator.await(
                        limit,
                        status -> Operator.staysStopped(status)
                                || withLostDisk.stream().allMatch(ServerProcess::isReady))
                .filter(Operator::staysStopped)
                .isPresent();
        for (ServerProcess server : withLostDisk) {
            if (areNeeded) {
                server.kill();
                Folders.move(lostDiskOf(server), server.dataFolder());
                // The server may have written more to the other disk, and its witnesses would hold that against this
                // one.
                Folders.delete(server.dataFolder().resolve("witness"));
                server.start();
            }
        }
        withLostDisk.clear();
    }

    private Path lostDiskOf(ServerProcess server) {
        return cluster.folder().serverFolder(server.id()).resolve("lost-data");
    }

    private Path oldDiskOf(ServerProcess server) {
        return cluster.folder().serverFolder(server.id()).resolve("old-data");
    }
}
