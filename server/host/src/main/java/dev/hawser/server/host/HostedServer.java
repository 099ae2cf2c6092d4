package dev.hawser.server.host;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.net.NettyLoop;
import dev.hawser.replication.checkpoint.CheckpointFolder;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.Server;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.host.config.SecurityConfig;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.config.StartupException;
import dev.hawser.server.host.imports.ImportSettler;
import dev.hawser.server.host.monitor.LiveMeters;
import dev.hawser.server.host.monitor.Monitor;
import dev.hawser.server.host.monitor.ServerMetrics;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.JwtAuthenticator;
import dev.hawser.server.host.security.ServerTls;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.meters.Meters;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running server, with everything that was opened for it. */
public final class HostedServer {
    private static final Logger LOG = LoggerFactory.getLogger(HostedServer.class);
    private static final int STOP_TIMEOUT_SECONDS = 25;
    private static final Duration CERTIFICATE_NOTICE = Duration.ofDays(30);

    /** Objects count one and a half times their size, and may take half of the heap. */
    private static final int HEAP_PER_CHECKPOINT_BYTE = 3;

    /** What to close, the last opened first. */
    private final Deque<AutoCloseable> opened;

    private final Server server;

    private HostedServer(Server server, Deque<AutoCloseable> opened) {
        this.server = server;
        this.opened = opened;
    }

    /**
     * Reads the data folder and starts listening.
     *
     * @param onFailure hears of a bug, a failed disk or another server with this id, after which the server must not go on
     * @throws StartupException if something is wrong that an operator can mend
     */
    public static HostedServer start(ServerConfig config, Consumer<Throwable> onFailure) {
        Deque<AutoCloseable> opened = new ArrayDeque<>();
        try {
            return new HostedServer(assemble(config, onFailure, opened), opened);
        } catch (IOException failure) {
            closeAll(opened);
            throw StartupException.ofSurroundings(
                    "Cannot use the data folder " + config.data() + ": " + failure.getMessage(), failure);
        } catch (RuntimeException failure) {
            closeAll(opened);
            throw failure;
        }
    }

    private static Server assemble(ServerConfig config, Consumer<Throwable> onFailure, Deque<AutoCloseable> opened)
            throws IOException {
        SecurityConfig security = config.security();
        ServerTls tls = security == null ? null : keep(opened, new ServerTls(security));
        var started = new CompletableFuture<Server>();
        Supplier<@Nullable Secret> secret =
                () -> started.isDone() ? started.join().secret() : null;
        // A server that is only a store has no lane, and so is never shown a token.
        JwtAuthenticator tokens = security == null || !config.member().gateway()
                ? null
                : keep(opened, new JwtAuthenticator(security, config.data(), secret));
        Supplier<String> securityProblem =
                () -> Stream.of(tls == null ? "" : tls.problem(), tokens == null ? "" : tokens.problem())
                        .filter(problem -> !problem.isEmpty())
                        .collect(Collectors.joining("; "));
        FileDisk disk = keep(opened, FileDisk.lock(config.data()));
        config.requireDetectableCopies(disk.keepsBirths());
        warnIfHeapIsTooSmall(CheckpointFolder.bytesOn(disk));
        LiveMeters meters = config.monitor() == null ? null : new LiveMeters();
        RealWorld world = keep(
                opened,
                new RealWorld(config, disk, meters == null ? Meters.NONE : meters, tls, securityProblem, onFailure));
        Server server = Server.start(settings(config), world, tokens == null ? Authenticator.ALLOW_ALL : tokens);
        started.complete(server);
        keep(opened, () -> await(server.halt()));

        if (tls != null) {
            tls.holdClientsUntil(server::isServing);
        }
        var lanes = new Lanes(
                server.lanes().stream().map(NettyLoop.class::cast).toList(),
                server::accept,
                cluster -> server.catalog().predecessors().contains(cluster));
        var services = new Port.Services(world.mesh(), lanes, tls, security != null, Port.PATIENCE, server.heap());
        Port port = keep(opened, new Port(config, world.networkLoop(), services));
        if (tls != null) {
            warnOfExpiry(tls, world.networkLoop());
        }
        if (config.member().gateway()) {
            keep(opened, ImportSettler.start(server, tokens == null ? "" : tokens.ownToken()));
        }
        if (config.monitor() != null && meters != null) {
            var metrics =
                    new ServerMetrics(server, meters, port, world.mesh().counters(), world.loops(), config.data());
            keep(opened, metrics);
            BooleanSupplier admitsNobody =
                    () -> (tls != null && tls.hasExpired()) || (tokens != null && !tokens.canAcceptAnyToken());
            if (tls != null) {
                metrics.showCertificate(tls::expiry);
            }
            keep(
                    opened,
                    new Monitor(
                            config.monitor(),
                            metrics::scrape,
                            world::isResponsive,
                            () -> admitsNobody.getAsBoolean() ? securityProblem.get() : server.whyUnfit(),
                            () -> server.isServing() && !admitsNobody.getAsBoolean(),
                            server::doesItsPart));
        }
        return server;
    }

    /**
     * A JVM that runs out of memory exits at once, so this is said before the data is read. The server still tries, as a heap that is only
     * full must start for data to be deleted.
     */
    private static void warnIfHeapIsTooSmall(long checkpointBytes) {
        long leastBytes = checkpointBytes * HEAP_PER_CHECKPOINT_BYTE;
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (leastBytes > heapBytes) {
            LOG.error(
                    "Memory is short: this server has at least {} MB of data on its disk, and a heap of {} MB. If it runs out of memory"
                            + " now, its files are unharmed; restart it with a 'memory' of over {}m",
                    checkpointBytes >> 20,
                    heapBytes >> 20,
                    (2 * leastBytes) >> 20);
        }
    }

    private static void warnOfExpiry(ServerTls tls, NettyLoop loop) {
        Instant expiry = tls.expiry();
        if (Instant.now().plus(CERTIFICATE_NOTICE).isAfter(expiry)) {
            LOG.warn(
                    "This server's certificate expires at {}, and nobody can connect after that. Renew it: see docs/security.md",
                    expiry);
        }
        loop.schedule(Micros.of(Duration.ofDays(1)), () -> warnOfExpiry(tls, loop));
    }

    private static ServerSettings settings(ServerConfig config) {
        List<Integer> seeds =
                config.seeds().keySet().stream().filter(id -> id != config.id()).toList();
        return ServerSettings.of(config.member(), seeds)
                .withLoops(config.storeThreads(), config.gatewayThreads())
                .withHeap(Heap.usableOf(Runtime.getRuntime().maxMemory()))
                .withStore(config.tuning().store())
                .withHistory(config.tuning().history())
                .withSplitAfter(config.tuning().splitAfterMicros())
                .withGateway(config.tuning().gateway());
    }

    /** Tells whether the server has joined its cluster and caught up. */
    public boolean isReady() {
        return server.isReady();
    }

    /** Hands over leadership, sends clients elsewhere, and ends. Blocks, and must not be called on a loop. */
    public synchronized void stop() {
        if (!opened.isEmpty()) {
            opened.push(() -> await(server.stop()));
        }
        halt();
    }

    /** Ends without a word to anyone, much as a crash would. Blocks, and must not be called on a loop. */
    public synchronized void halt() {
        closeAll(opened);
    }

    private static <T extends AutoCloseable> T keep(Deque<AutoCloseable> opened, T resource) {
        opened.push(resource);
        return resource;
    }

    private static void await(CompletableFuture<Void> ended) {
        ended.orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    private static void closeAll(Deque<AutoCloseable> opened) {
        while (!opened.isEmpty()) {
            try {
                opened.pop().close();
            } catch (Exception failure) {
                LOG.warn("A part of the server did not stop cleanly", failure);
            }
        }
    }
}
