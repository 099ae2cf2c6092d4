package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.Tls;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Preamble;
import dev.hawser.server.host.config.SecurityConfig;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.ServerTls;
import dev.hawser.server.memory.Heap;
import java.io.DataInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway encrypts some messages itself, and leaves others to its pipeline. Their records must make one stream. */
@Timeout(60)
class LentMessagesOverTlsTest implements Link.Listener {
    private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    private final NettyLoop loop = new NettyLoop("lane", heard::add);
    private final Random written = new Random(1);
    private final Random expected = new Random(1);

    @AfterEach
    void close() {
        loop.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void theyKeepTheirOrderWhileTheSocketFillsAndTheKeysChange(String protocol, @TempDir Path folder) throws Exception {
        String address = FreePorts.nextAddress();
        var settings = new HashMap<>(TrialSecurity.create(folder, List.of()).serverSettings());
        settings.putAll(Map.of("id", "1", "data", "unused", "listen", address));
        SecurityConfig security = listen(ServerConfig.load(null, settings));

        try (var socket = (SSLSocket)
                Tls.trusting(security.authority()).getSocketFactory().createSocket()) {
            socket.setEnabledProtocols(new String[] {protocol});
            socket.connect(Addresses.resolve(address));
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(8)
                            .putInt(Preamble.CLIENT.magic())
                            .array());
            var link = (Link) heard.take();
            var in = new DataInputStream(socket.getInputStream());
            for (int length : new int[] {4_001, 65_532, 65_533, 16_380, 131_068, 200_000, 262_140}) {
                int count = CompletableFuture.supplyAsync(() -> sendUntilCongested(link, length), loop)
                        .join();
                byte[] message = new byte[length];
                for (int i = 0; i < count; i++) {
                    expected.nextBytes(message);
                    assertThat(Arrays.mismatch(in.readNBytes(in.readInt()), message))
                            .isEqualTo(-1);
                }
                assertThat(heard.take()).isEqualTo("drained");
                socket.startHandshake();
            }
        }
    }

    private SecurityConfig listen(ServerConfig config) {
        SecurityConfig security = Objects.requireNonNull(config.security());
        var tls = new ServerTls(security);
        var lanes = new Lanes(List.of(loop), (lane, link) -> {
            heard.add(link);
            return this;
        });
        new Port(
                config,
                loop,
                new Port.Services(new NettyMesh(config, loop, tls), lanes, tls, true, Port.PATIENCE, Heap.boundless()));
        return security;
    }

    private int sendUntilCongested(Link link, int length) {
        byte[] lent = new byte[length];
        int count = 0;
        for (; !link.isCongested() && count < 10_000; count++) {
            written.nextBytes(lent);
            link.sendLent(Slice.of(lent));
        }
        return count;
    }

    @Override
    public void onMessage(byte[] message) {}

    @Override
    public void onDrained() {
        heard.add("drained");
    }

    @Override
    public void onClosed(String reason) {
        heard.add(reason);
    }
}
