package dev.hawser.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Addresses;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.ServerTls;
import dev.hawser.server.memory.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** A server's loops, mesh and port with nothing behind them but a gateway that echoes. */
public final class Endpoint implements AutoCloseable {
    public final List<Throwable> failures = new CopyOnWriteArrayList<>();
    public final List<NettyLoop> loops;
    public final ServerConfig config;
    public final NettyMesh mesh;
    public final Port port;
    private boolean closed;

    public Endpoint(int id, Map<String, String> settings) {
        this(id, settings, Duration.ofSeconds(2));
    }

    public Endpoint(int id, Map<String, String> settings, Duration patience) {
        var all = new HashMap<>(Map.of("id", "" + id, "data", "unused", "listen", freeAddress()));
        all.putAll(settings);
        config = ServerConfig.load(null, all);
        loops = IntStream.range(0, 3)
                .mapToObj(index -> new NettyLoop("server-" + id + "-" + index, failures::add))
                .toList();
        ServerTls tls = config.security() == null ? null : new ServerTls(config.security());
        mesh = new NettyMesh(config, loops.get(0), tls);
        loops.subList(1, 3).forEach(mesh::addLoop);
        var lanes = new Lanes(config.gateway() ? loops.subList(1, 3) : List.of(), (lane, link) -> new Echo(link));
        port = new Port(config, loops.get(0), new Port.Services(mesh, lanes, tls, false, patience, Heap.boundless()));
    }

    public String address() {
        return config.listen();
    }

    public Socket connect() throws IOException {
        var socket = new Socket();
        socket.connect(Addresses.resolve(address()));
        return socket;
    }

    @Override
    public void close() {
        assertThat(closeAndTakeFailures()).isEmpty();
    }

    public List<Throwable> closeAndTakeFailures() {
        if (closed) {
            return List.of();
        }
        closed = true;
        port.close();
        loops.forEach(NettyLoop::close);
        return failures;
    }

    private static String freeAddress() {
        try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + probe.getLocalPort();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private record Echo(Link link) implements Link.Listener {
        @Override
        public void onMessage(byte[] message) {
            link.send(message);
        }

        @Override
        public void onDrained() {}

        @Override
        public void onClosed(String reason) {}
    }
}
