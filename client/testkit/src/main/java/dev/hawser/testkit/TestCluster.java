package dev.hawser.testkit;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.launch.ClusterFolder;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.server.host.HostedServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Real servers on threads of this process, with loopback sockets and a temporary folder. Any thread may call it.
 *
 * <pre>{@code
 * try (var cluster = TestCluster.start()) {
 *     Hawser hawser = cluster.connect();
 *     ...
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(10);

    private final ClusterFolder folder;
    private final Map<Integer, HostedServer> running = new ConcurrentHashMap<>();
    private final List<Hawser> clients = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();

    private TestCluster(ClusterFolder folder) {
        this.folder = folder;
    }

    /** Starts one server, which is all that most tests need, and waits until it is ready. */
    public static TestCluster start() {
        return start(ClusterPlan.servers(1));
    }

    /** Starts that many servers, with three replicas if they suffice, and waits until they are ready. */
    public static TestCluster start(int servers) {
        return start(ClusterPlan.servers(servers));
    }

    /** Starts a cluster of any shape, and waits until it is ready. The plan's JVM options have no effect here. */
    public static TestCluster start(ClusterPlan plan) {
        var cluster = new TestCluster(ClusterFolder.create(Folders.createTemporary(), plan));
        try {
            cluster.folder.ids().forEach(cluster::startServer);
            cluster.awaitReady();
            return cluster;
        } catch (RuntimeException failure) {
            cluster.release();
            throw failure;
        }
    }

    /** Returns the addresses for clients, separated by commas. */
    public String addresses() {
        return String.join(",", folder.clientAddresses());
    }

    /** Returns the address of one server. Ids count from 1. */
    public String address(int server) {
        return folder.config(server).advertise();
    }

    /** Returns the servers' configurations and data, and the certificates and token signer of a secured cluster. */
    public ClusterFolder folder() {
        return folder;
    }

    /** Connects a client with all rights, which is closed with the cluster. */
    public Hawser connect() {
        Hawser client = builder().connect();
        clients.add(client);
        return client;
    }

    /**
     * Prepares a client with all rights, for the caller to adjust, connect and close. Its deadline and its connect timeout
     * are a minute, so that a busy machine fails no test.
     */
    public HawserBuilder builder() {
        HawserBuilder builder =
                Hawser.builder(addresses()).connectTimeout(PATIENCE).deadline(PATIENCE);
        folder.security()
                .ifPresent(security -> builder.trust(security.authority())
                        .token(() -> security.token("admin", Duration.ofHours(1), TrialSecurity.ADMIN)));
        return builder;
    }

    /**
     * Starts a server that was stopped, without waiting until it is ready. If two of three were stopped, the cluster goes on only once both
     * are back.
     */
    public synchronized void startServer(int server) {
        if (!running.containsKey(server)) {
            running.put(server, HostedServer.start(folder.config(server), failure -> onFailure(server, failure)));
        }
    }

    /** Stops a server in good order, after it has handed over its leaderships. */
    public void stopServer(int server) {
        end(server, HostedServer::stop);
    }

    /** Stops a server without warning. */
    public void crashServer(int server) {
        end(server, HostedServer::halt);
    }

    /** Crashes a server and starts it again, without waiting until it is ready. */
    public synchronized void restartServer(int server) {
        crashServer(server);
        startServer(server);
    }

    /** Waits until every running server has caught up. */
    public void awaitReady() {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        while (!running.values().stream().allMatch(HostedServer::isReady)) {
            throwIfFailed();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("The servers are not ready after " + READY_TIMEOUT.toSeconds() + " s");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        throwIfFailed();
    }

    /**
     * Closes the clients from {@link #connect}, ends the servers and deletes their data.
     *
     * @throws IllegalStateException if a server failed at any time, so that a test cannot miss it
     */
    @Override
    public void close() {
        release();
        throwIfFailed();
    }

    private void release() {
        clients.forEach(Hawser::close);
        List.copyOf(running.keySet()).forEach(this::crashServer);
        Folders.delete(folder.path());
    }

    private synchronized void end(int server, Consumer<HostedServer> how) {
        HostedServer ending = running.remove(server);
        if (ending != null) {
            how.accept(ending);
        }
    }

    private void onFailure(int server, Throwable failure) {
        if (firstFailure.complete(failure)) {
            LoggerFactory.getLogger(TestCluster.class).error("Server {} failed", server, failure);
            CompletableFuture.runAsync(() -> crashServer(server));
        }
    }

    private void throwIfFailed() {
        if (firstFailure.isDone()) {
            throw new IllegalStateException("A server failed", firstFailure.join());
        }
    }
}
