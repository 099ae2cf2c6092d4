import dev.hawser.launch.Folders;
import dev.hawser.launch.FreePorts;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Sockets;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.ServerTls;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/** Makes the figures in transport.md. Run with the distribution's jars: java -cp 'lib/*' MeshProbe.java */
public class MeshProbe {
    public static void main(String[] arguments) throws Exception {
        timers("turn-taking loop", new NettyLoop("timers", Throwable::printStackTrace).eventLoop());
        timers("Netty's own loop", new MultiThreadIoEventLoopGroup(1, Sockets.ioHandlers()).next());
        if (arguments.length == 0) {
            Path folder = Folders.createTemporary();
            Map<String, String> tls = TrialSecurity.create(folder, List.of()).serverSettings();
            for (int inFlight : new int[] {1, 64}) {
                for (int round = 0; round < 2; round++) {
                    echo("loop to loop", inFlight, true, Map.of());
                    echo("network thread", inFlight, false, Map.of());
                    echo("loop to loop, TLS", inFlight, true, tls);
                }
            }
            Folders.delete(folder);
        }
        System.exit(0);
    }

    /** How late a 200 us timer fires, on an idle loop and on one that works in slices of 200 us for a second. */
    static void timers(String name, ScheduledExecutorService loop) throws Exception {
        long[] late = new long[2_000];
        for (int i = 0; i < late.length; i++) {
            late[i] = lateMicros(loop, () -> {});
        }
        Arrays.sort(late);
        long busy = lateMicros(loop, () -> work(loop, System.nanoTime() + 1_000_000_000));
        Thread.sleep(1_000);
        System.out.printf("%s: timer late by p50 %d us, p99 %d us; behind work %d us%n", name, late[1000], late[1980], busy);
    }

    static long lateMicros(ScheduledExecutorService loop, Runnable meanwhile) {
        var late = new CompletableFuture<Long>();
        loop.execute(() -> {
            long start = System.nanoTime();
            loop.schedule(() -> late.complete((System.nanoTime() - start) / 1000 - 200), 200, TimeUnit.MICROSECONDS);
            meanwhile.run();
        });
        return late.join();
    }

    static void work(Executor loop, long untilNanos) {
        for (long end = System.nanoTime() + 200_000; System.nanoTime() < end; ) {}
        if (System.nanoTime() < untilNanos) {
            loop.execute(() -> work(loop, untilNanos));
        }
    }

    /** Bounces 200-byte messages. A worker that the mesh does not know has its sockets served by the network thread. */
    static void echo(String name, int inFlight, boolean direct, Map<String, String> security) throws Exception {
        String[] addresses = {FreePorts.nextAddress(), FreePorts.nextAddress()};
        var roundTrips = new Recorder(3);
        List<NettyLoop> loops = new ArrayList<>();
        for (int id = 2; id >= 1; id--) {
            var settings = new HashMap<>(security);
            settings.putAll(Map.of("id", "" + id, "data", "unused", "listen", addresses[id - 1], "seeds.2", addresses[1]));
            var config = ServerConfig.load(null, settings);
            var tls = config.security() == null ? null : new ServerTls(config.security());
            var network = new NettyLoop("network", Throwable::printStackTrace);
            var worker = new NettyLoop("worker", Throwable::printStackTrace);
            loops.addAll(List.of(network, worker));
            var mesh = new NettyMesh(config, network, tls);
            if (direct) {
                mesh.addLoop(worker);
            }
            new Port(config, network, new Port.Services(mesh, new Lanes(List.of(), null), tls, false, Port.PATIENCE));
            var other = new Mailbox(3 - id, Mailbox.Kind.HUB, 0);
            Runnable ping = () -> mesh.send(other, ByteBuffer.allocate(200).putLong(System.nanoTime()).array());
            if (id == 2) {
                mesh.open(Mailbox.Kind.HUB, 0, worker, (from, message) -> mesh.send(other, message));
            } else {
                mesh.open(Mailbox.Kind.HUB, 0, worker, (from, message) -> {
                    roundTrips.recordValue((System.nanoTime() - ByteBuffer.wrap(message).getLong()) / 1000);
                    ping.run();
                });
                for (int i = 0; i < inFlight; i++) {
                    worker.execute(ping);
                }
            }
        }
        Thread.sleep(2_000);
        roundTrips.reset();
        Duration before = cpu();
        Thread.sleep(2_000);
        var measured = roundTrips.getIntervalHistogram();
        System.out.printf(
                "%-18s %2d in flight: p50 %4d us, p99 %5d us, %7d round trips/s, %6.2f us CPU a message%n",
                name,
                inFlight,
                measured.getValueAtPercentile(50),
                measured.getValueAtPercentile(99),
                measured.getTotalCount() / 2,
                cpu().minus(before).toNanos() / 2000.0 / measured.getTotalCount());
        loops.forEach(NettyLoop::close);
    }

    static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
