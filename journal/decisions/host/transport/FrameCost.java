import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.launch.Folders;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.net.NettyDialer;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.Tls;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.ServerTls;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The writes of a lane alone: 400 links each get a frame every 20 ms, a tenth of them at a time.
 * java -cp 'lib/*' FrameCost.java FRAME_BYTES plain|tls PORT
 */
public class FrameCost implements Link.Listener {
    static final List<Link> LINKS = new ArrayList<>();
    static long sent;

    public static void main(String[] arguments) throws Exception {
        byte[] frame = new byte[Integer.parseInt(arguments[0])];
        String address = "127.0.0.1:" + arguments[2];
        Path folder = Folders.createTemporary();
        var settings = new HashMap<>(Map.of("id", "1", "data", "unused", "listen", address));
        if (arguments[1].equals("tls")) settings.putAll(TrialSecurity.create(folder, List.of()).serverSettings());
        var config = ServerConfig.load(null, settings);
        ServerTls tls = config.security() == null ? null : new ServerTls(config.security());
        var lane = new NettyLoop("lane", Throwable::printStackTrace);
        var client = new NettyLoop("client", Throwable::printStackTrace);
        var lanes = new Lanes(List.of(lane), (number, link) -> {
            LINKS.add(link);
            return new FrameCost();
        });
        var mesh = new NettyMesh(config, lane, tls);
        new Port(config, lane, new Port.Services(mesh, lanes, tls, false, Duration.ofSeconds(9), () -> Long.MAX_VALUE));
        var dialer = new NettyDialer(client, tls == null ? null : Tls.trusting(config.security().authority()));
        for (int i = 0; i < 400; i++, Thread.sleep(4)) {
            client.execute(() -> dialer.dial(address, new FrameCost()).send(new byte[1]));
        }
        lane.execute(() -> lane.every(1_600, () -> {
            for (int i = 0; i < 40; i++) LINKS.get((int) (sent++ % LINKS.size())).sendLent(Slice.of(frame));
        }));
        Thread.sleep(4_000);
        long[] lane0 = usage(lane), client0 = usage(client);
        Thread.sleep(3_000);
        long[] lane1 = usage(lane), client1 = usage(client);
        double frames = lane1[2] - lane0[2];
        System.out.printf("%.0f frames/s; a frame: lane %.1f us %.0f B; client %.1f us %.0f B%n", frames / 3,
                (lane1[0] - lane0[0]) / frames / 1000, (lane1[1] - lane0[1]) / frames,
                (client1[0] - client0[0]) / frames / 1000, (client1[1] - client0[1]) / frames);
        Folders.delete(folder);
        System.exit(0);
    }

    static long[] usage(NettyLoop loop) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        return CompletableFuture.supplyAsync(
                () -> new long[] {threads.getCurrentThreadCpuTime(), threads.getCurrentThreadAllocatedBytes(), sent}, loop).join();
    }

    public void onMessage(byte[] message) {}

    public void onDrained() {}

    public void onClosed(String reason) {
        System.out.println("Closed: " + reason);
    }
}
