package dev.hawser.server.host.monitor;

import dev.hawser.net.NettyLoop;
import dev.hawser.server.Server;
import dev.hawser.server.host.mesh.MeshCounters;
import dev.hawser.server.host.port.Port;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A server's meters. All but the {@link LiveMeters} are read when scraped, so the commit path pays nothing for them. */
public final class ServerMetrics implements AutoCloseable {
    private static final int REPORT_TIMEOUT_SECONDS = 3;

    private final Server server;
    private final PrometheusMeterRegistry registry;
    private final JvmGcMetrics collections = new JvmGcMetrics();
    private final ReportMeters reported;

    public ServerMetrics(
            Server server, LiveMeters live, Port port, MeshCounters mesh, Map<String, NettyLoop> loops, Path data) {
        this.server = server;
        this.registry = live.registry();
        this.reported = new ReportMeters(registry);
        Stream.of(
                        collections,
                        new JvmMemoryMetrics(),
                        new ProcessorMetrics(),
                        new UptimeMetrics(),
                        new FileDescriptorMetrics(),
                        new DiskSpaceMetrics(data.toFile()))
                .forEach(binder -> binder.bindTo(registry));
        Gauge.builder("hawser.ready", () -> server.isReady() ? 1 : 0).register(registry);
        Gauge.builder("hawser.cluster.servers", () -> server.catalog().servers().size())
                .register(registry);
        Gauge.builder("hawser.cluster.lost.groups", server::lostGroups).register(registry);
        Gauge.builder("hawser.connections", port::clients).register(registry);
        loops.forEach((name, loop) -> Gauge.builder("hawser.loop.backlog", loop::backlog)
                .tag("loop", name)
                .register(registry));
        FunctionCounter.builder("hawser.shadow.commits", server, Server::shadowCommits)
                .register(registry);
        count("hawser.mesh.sent", mesh.sent());
        count("hawser.mesh.sent.bytes", mesh.sentBytes());
        count("hawser.mesh.dropped", mesh.dropped());
        count("hawser.mesh.misrouted", mesh.misrouted());
        count("hawser.mesh.failed.connections", mesh.failedConnections());
    }

    public void showCertificate(Supplier<Instant> expiry) {
        Gauge.builder(
                        "hawser.certificate.left.seconds",
                        () -> Duration.between(Instant.now(), expiry.get()).toSeconds())
                .register(registry);
    }

    /** Returns every meter in Prometheus's text format. It may block. */
    public synchronized String scrape() {
        reported.show(server.report()
                .completeOnTimeout(null, REPORT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join());
        return registry.scrape();
    }

    private void count(String name, LongAdder counter) {
        FunctionCounter.builder(name, counter, LongAdder::sum).register(registry);
    }

    @Override
    public void close() {
        collections.close();
        registry.close();
    }
}
