package dev.hawser.launch;

import dev.hawser.server.host.ServerMain;
import dev.hawser.server.host.config.Memory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A cluster of real server processes on loopback, each with its own data folder.
 *
 * <pre>{@code
 * try (var cluster = LocalCluster.start(ClusterPlan.servers(3));
 *         var hawser = Hawser.connect(cluster.addresses())) {
 *     cluster.server(1).kill();
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
    private static final long MIN_HEAP_MIB = 512;
    private static final long MAX_HEAP_MIB = 8192;

    private final ClusterFolder folder;
    private final ClusterPlan plan;
    private final boolean detached;
    private final List<ServerProcess> servers = new CopyOnWriteArrayList<>();
    private boolean temporary;

    private LocalCluster(ClusterFolder folder, ClusterPlan plan, boolean detached) {
        this.folder = folder;
        this.plan = plan;
        this.detached = detached;
        folder.ids().forEach(this::adopt);
    }

    /** Founds a cluster in a temporary folder, which closing deletes, and waits until it is ready. */
    public static LocalCluster start(ClusterPlan plan) {
        var cluster = create(Folders.createTemporary(), plan);
        cluster.temporary = true;
        // Ctrl-C would end the servers by itself, but leave their data behind.
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "hawser-cluster-cleanup"));
        return cluster.startOrClose();
    }

    /** Founds a cluster in a folder, which closing keeps, and waits until it is ready. */
    public static LocalCluster start(Path folder, ClusterPlan plan) {
        return create(folder, plan).startOrClose();
    }

    /** Founds a cluster in a folder, and starts none of its servers. */
    public static LocalCluster create(Path folder, ClusterPlan plan) {
        return new LocalCluster(ClusterFolder.create(folder, plan), plan, false);
    }

    /** Takes charge of a folder's servers, running or not. Those that it starts outlive this process. */
    public static LocalCluster detached(ClusterFolder folder, ClusterPlan plan) {
        return new LocalCluster(folder, plan, true);
    }

    /** Returns the addresses for clients, separated by commas. */
    public String addresses() {
        return String.join(",", folder.clientAddresses());
    }

    public ClusterFolder folder() {
        return folder;
    }

    /** Returns every server, separate gateways included, in the order of their ids. */
    public List<ServerProcess> servers() {
        return List.copyOf(servers);
    }

    /** Returns a server by its id, which counts from 1. */
    public ServerProcess server(int id) {
        return servers.get(id - 1);
    }

    /** Starts one more store server with an empty disk, without waiting for it or making it a member. */
    public synchronized ServerProcess addServer() {
        ServerProcess added = adopt(folder.addServer(plan));
        added.start();
        return added;
    }

    /** Starts the servers that are not running, and waits until all are ready. */
    public void startAll() {
        servers.forEach(ServerProcess::start);
        servers.forEach(ServerProcess::awaitReady);
    }

    /** Kills every server. */
    @Override
    public synchronized void close() {
        servers.forEach(ServerProcess::kill);
        if (temporary) {
            Folders.delete(folder.path());
        }
    }

    private LocalCluster startOrClose() {
        try {
            startAll();
            return this;
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    private ServerProcess adopt(int id) {
        // Trials and tests mostly need little, so their heaps grow unless the configuration says otherwise.
        Memory memory = folder.config(id).memory();
        List<String> options = new ArrayList<>(
                memory.given()
                        ? FixedHeap.options(Jdk.newest(), memory.mib(), plan.jvmOptions)
                        : List.of("-Xmx" + heapMib() + "m"));
        options.addAll(JitOptions.SMALL_UNITS);
        options.add("-D" + ServerMain.WARM_UP_PROPERTY + "=" + plan.warmedUp);
        options.addAll(plan.jvmOptions);
        var server = new ServerProcess(folder, id, options, detached);
        servers.add(server);
        return server;
    }

    /** Shares half of the machine among the servers, each of which would otherwise count on a quarter. */
    private long heapMib() {

        return Math.max(
                MIN_HEAP_MIB,
                Math.min(MAX_HEAP_MIB, Memory.machineMib() / 2 / folder.ids().size()));
    }
}
