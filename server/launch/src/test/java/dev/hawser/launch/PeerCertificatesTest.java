package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.wire.Versions;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Preamble;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.config.StartupException;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.ServerTls;
import dev.hawser.server.memory.Heap;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who may pass as a server. Each caller sends a faultless greeting, so only its certificate differs. */
@Timeout(60)
class PeerCertificatesTest {
    private final Path folder;
    private final TrialAuthority authority = new TrialAuthority();
    private final List<NettyLoop> loops = List.of(newLoop(), newLoop());
    private final String address = FreePorts.nextAddress();
    private final NettyMesh mesh;

    PeerCertificatesTest(@TempDir Path folder) throws Exception {
        this.folder = folder;
        authority.writeCertificate(folder.resolve("authority.pem"));
        authority.issue("server", List.of(), true, folder);
        authority.issue("client", List.of(), false, folder);
        new TrialAuthority().issue("foreign", List.of(), true, folder);

        ServerConfig config = config(1, "server");
        ServerTls tls = tls(config);
        mesh = new NettyMesh(config, loops.get(0), tls);
        mesh.addLoop(loops.get(1));
        var noLanes = new Lanes(List.of(), (lane, link) -> {
            throw new AssertionError();
        });
        new Port(config, loops.get(0), new Port.Services(mesh, noLanes, tls, true, Port.PATIENCE, Heap.boundless()));
    }

    @AfterEach
    void close() {
        loops.forEach(NettyLoop::close);
    }

    @Test
    void serversTalkOverMutualTlsOnAnyLoop() throws Exception {
        var delivered = new Semaphore(0);
        mesh.open(Mailbox.Kind.HUB, 0, loops.get(1), (from, message) -> delivered.release());
        ServerConfig config = config(2, "server");
        var other = new NettyMesh(config, loops.get(0), tls(config));

        for (int round = 0; round < 20; round++) {
            other.send(new Mailbox(1, Mailbox.Kind.HUB, 0), new byte[200_000]);
            delivered.acquire();
        }
        assertThat(mesh.counters().misrouted().sum()).isLessThan(20);
        assertThat(greetAs("server")).endsWith(address);
    }

    @Test
    void aClientsCertificateFromTheSameAuthorityDoesNotPass() throws Exception {
        assertThat(greetAs("client")).contains("a server needs a certificate");
    }

    @Test
    void norDoesNoCertificateOrAnotherAuthoritys() throws Exception {
        assertThat(greetAs(null)).contains("a server needs a certificate");
        assertThatThrownBy(() -> greetAs("foreign")).isInstanceOf(IOException.class);
    }

    @Test
    void norDoesLeavingTlsOut() throws Exception {
        try (var plain = new Socket()) {
            assertThat(greet(plain)).contains("requires TLS");
        }
    }

    @Test
    void aServerDoesNotStartWithACertificateThatOthersWouldRefuse() {
        assertThatThrownBy(() -> tls(config(2, "client"))).hasMessageContaining("URI:urn:hawser:server");
        assertThatThrownBy(() -> tls(config(2, "foreign"))).isInstanceOf(StartupException.class);
    }

    @Test
    void anAuthorityCountsUntilTheLastOfItsCertificatesExpires() throws Exception {
        Path earlier = folder.resolve("earlier.pem");
        for (int hours = 1; hours <= 10; hours++) {
            authority.writeCertificate(earlier, Duration.ofHours(-hours));
            Files.writeString(folder.resolve("authority.pem"), Files.readString(earlier), StandardOpenOption.APPEND);
            try (ServerTls tls = tls(config(2, "server"))) {
                assertThat(tls.hasExpired()).isFalse();
            }
        }

        Files.writeString(folder.resolve("authority.pem"), Files.readString(earlier));
        try (ServerTls tls = tls(config(2, "server"))) {
            assertThat(tls.hasExpired()).isTrue();
        }
    }

    /** Chromium would cancel its WebSocket if it were asked, whether or not it has a certificate. */
    @Test
    void aCallerThatDoesNotUseTheServersNameIsNotAskedForItsCertificate() throws Exception {
        assertThat(greetAs("server", "localhost")).contains("a server needs a certificate");
    }

    private String greetAs(@Nullable String certificate) throws IOException {
        return greetAs(certificate, ServerTls.PEER_NAME);
    }

    private String greetAs(@Nullable String certificate, String serverName) throws IOException {
        var builder = SslContextBuilder.forClient()
                .trustManager(folder.resolve("authority.pem").toFile());
        if (certificate != null) {
            builder.keyManager(
                    folder.resolve(certificate + ".pem").toFile(),
                    folder.resolve(certificate + ".key").toFile());
        }
        try (var socket = (SSLSocket)
                ((JdkSslContext) builder.build()).context().getSocketFactory().createSocket()) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(serverName)));
            socket.setSSLParameters(parameters);
            return greet(socket);
        }
    }

    /** Greets as server 2, and returns the answer: a greeting that ends in the server's address, or a refusal. */
    private String greet(Socket socket) throws IOException {
        socket.connect(Addresses.resolve(address));
        var greeting =
                ByteBuffer.allocate(51).putInt(Preamble.PEER.magic()).putInt(39).putInt(-1);
        greeting.putInt(Versions.CLUSTER.oldest())
                .putInt(Versions.CLUSTER.newest())
                .putLong(0)
                .putInt(2)
                .putLong(7)
                .putInt(1)
                .putInt(0)
                .put("a:1".getBytes(StandardCharsets.UTF_8));
        socket.getOutputStream().write(greeting.array());
        var in = new DataInputStream(socket.getInputStream());
        int length = in.readInt() & Integer.MAX_VALUE;
        in.skipNBytes(Integer.BYTES);
        return new String(in.readNBytes(length), StandardCharsets.UTF_8);
    }

    private ServerConfig config(int id, String certificate) {
        return ServerConfig.load(
                null,
                Map.of(
                        "id",
                        Integer.toString(id),
                        "data",
                        "unused",
                        "listen",
                        id == 1 ? address : FreePorts.nextAddress(),
                        "seeds.1",
                        address,
                        "security.certificate",
                        folder.resolve(certificate + ".pem").toString(),
                        "security.key",
                        folder.resolve(certificate + ".key").toString(),
                        "security.authority",
                        folder.resolve("authority.pem").toString(),
                        "security.jwks-url",
                        "https://unused",
                        "security.token-issuer",
                        "port",
                        "security.token-audience",
                        "port"));
    }

    private static ServerTls tls(ServerConfig config) {
        return new ServerTls(Objects.requireNonNull(config.security()));
    }

    private static NettyLoop newLoop() {
        return new NettyLoop("test", Throwable::printStackTrace);
    }
}
