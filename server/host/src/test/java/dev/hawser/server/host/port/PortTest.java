package dev.hawser.server.host.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.hawser.net.NettyLink;
import dev.hawser.net.channel.Preamble;
import dev.hawser.server.host.Endpoint;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each hostile connection must be closed, while a polite one on the same port is still served afterwards. */
@Timeout(60)
class PortTest {
    /** It outlasts each test, so that a slow start closes no connection, and a timeout cannot stand in for a refusal. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private static final int CLOSED = -1;

    private final Endpoint server = new Endpoint(1, Map.of("limits.connections", "4"), PATIENCE);
    private final Socket polite = greeted();

    PortTest() throws IOException {}

    @AfterEach
    void thePoliteClientIsStillServed() throws IOException {
        try (server;
                polite) {
            assertEchoes(polite, new byte[3_000_000]);
        }
    }

    @Test
    void noiseIsTurnedAwayAfterAnyOpening() throws IOException {
        var random = new Random(1);
        for (int round = 0; round < 200; round++) {
            try (Socket socket = server.connect()) {
                byte[] noise = new byte[4 + random.nextInt(300)];
                random.nextBytes(noise);
                String opening = List.of("", "HWC1", "HWP1", "GET ").get(round % 4);
                byte[] prefix = opening.getBytes(StandardCharsets.US_ASCII);
                System.arraycopy(prefix, 0, noise, 0, prefix.length);
                socket.getOutputStream().write(noise);
                socket.shutdownOutput();
                lastWords(socket);
            }
        }
    }

    @Test
    void whileTheLanesAreBusyACrowdTakesOnlySoManyFiles() throws Exception {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        var lanesMayGoOn = new CompletableFuture<Boolean>();
        server.loops.subList(1, 3).forEach(lane -> lane.execute(lanesMayGoOn::join));
        long filesBefore = system.getOpenFileDescriptorCount();
        List<Socket> crowd = new ArrayList<>();
        try {
            while (crowd.size() < 3_000) {
                crowd.add(server.connect());
            }
            Thread.sleep(200);

            assertThat(system.getOpenFileDescriptorCount() - filesBefore - crowd.size())
                    .isLessThan(2_500);
        } finally {
            lanesMayGoOn.complete(true);
            for (Socket socket : crowd) {
                socket.close();
            }
        }
        try (Socket later = greeted()) {
            assertEchoes(later, new byte[10]);
        }
    }

    @Test
    void aStrangerMayNotAnnounceALargeMessage() throws IOException {
        try (Socket socket = server.connect()) {
            out(socket).writeInt(Preamble.CLIENT.magic());
            out(socket).writeInt(Watchdog.MAX_FIRST_MESSAGE_BYTES + 1);
            assertThat(lastWords(socket)).isEmpty();
        }
    }

    @Test
    void nobodyMayAnnounceAHugeOne() throws IOException {
        try (Socket socket = greeted()) {
            out(socket).writeInt(NettyLink.MAX_MESSAGE_BYTES + 1);
            assertThat(lastWords(socket)).isEmpty();
        }
    }

    @Test
    void silenceAndDripsTimeOut() throws Exception {
        try (var impatient = new Endpoint(2, Map.of(), Duration.ofSeconds(2));
                Socket idle = greeted(impatient);
                Socket silent = impatient.connect();
                Socket dripping = greeted(impatient)) {
            out(dripping).writeInt(NettyLink.MAX_MESSAGE_BYTES);
            assertThatThrownBy(() -> {
                        while (true) {
                            out(dripping).write(0);
                            Thread.sleep(50);
                        }
                    })
                    .isInstanceOf(SocketException.class);
            assertThat(lastWords(silent)).isEmpty();
            assertEchoes(idle, new byte[3_000_000]);
        }
    }

    @Test
    @SuppressWarnings("try")
    void aFullGatewaySaysSo() throws IOException {
        try (Socket second = greeted();
                Socket third = greeted();
                Socket fourth = greeted();
                Socket fifth = server.connect()) {
            out(fifth).writeInt(Preamble.CLIENT.magic());
            assertThat(lastWords(fifth)).contains("limits.connections");
        }
    }

    @Test
    void socketsThatSayNothingCannotKeepAClientOut() throws Exception {
        try (Socket second = server.connect();
                Socket third = server.connect();
                Socket fourth = server.connect()) {
            for (Socket silent : List.of(second, third, fourth)) {
                out(silent).writeInt(Preamble.CLIENT.magic());
            }
            while (server.port.clients() < 4) {
                Thread.sleep(5);
            }

            greeted().close();
        }
    }

    @Test
    void aServerThatIsOnlyAStoreSaysSo() throws IOException {
        try (var store = new Endpoint(2, Map.of("roles", "store"), PATIENCE);
                Socket socket = store.connect()) {
            out(socket).writeInt(Preamble.CLIENT.magic());
            assertThat(lastWords(socket)).contains("not a gateway");
        }
    }

    @Test
    void aWebSocketCarriesOneMessageInEachFrame() throws Exception {
        var sizes = new LinkedBlockingQueue<Integer>();
        WebSocket socket = webSocket("/hawser", "http://localhost:8080", sizes).join();

        for (int size : List.of(5, 0, 2_000_000)) {
            socket.sendPing(ByteBuffer.allocate(3)).join();
            socket.sendBinary(ByteBuffer.allocate(size), true).join();
            assertThat(sizes.take()).isEqualTo(size);
        }
        socket.abort();
    }

    @Test
    void pagesFromElsewhereAndOtherPathsAreRefused() {
        var unused = new LinkedBlockingQueue<Integer>();
        assertThatThrownBy(webSocket("/hawser", "https://example.org", unused)::join)
                .hasStackTraceContaining("403");
        assertThatThrownBy(webSocket("/other", "http://localhost", unused)::join)
                .hasStackTraceContaining("404");
    }

    @Test
    void largeCookiesAndAQueryKeepNoBrowserOut() throws Exception {
        var sizes = new LinkedBlockingQueue<Integer>();
        WebSocket socket = webSocket("/hawser?site=" + "n".repeat(15_000), "http://localhost", 63_000, sizes)
                .join();

        socket.sendBinary(ByteBuffer.allocate(Watchdog.MAX_FIRST_MESSAGE_BYTES), true)
                .join();

        assertThat(sizes.take()).isEqualTo(Watchdog.MAX_FIRST_MESSAGE_BYTES);
        socket.abort();
    }

    @Test
    void aRequestBeyondTheLimitsIsToldWhichItBreaks() {
        var unused = new LinkedBlockingQueue<Integer>();
        assertThatThrownBy(webSocket("/hawser", "http://localhost", 66_000, unused)::join)
                .hasStackTraceContaining("431");
        assertThatThrownBy(webSocket("/hawser?" + "n".repeat(17_000), "http://localhost", unused)::join)
                .hasStackTraceContaining("414");
    }

    private CompletableFuture<WebSocket> webSocket(String path, String origin, BlockingQueue<Integer> sizes) {
        return webSocket(path, origin, 0, sizes);
    }

    private CompletableFuture<WebSocket> webSocket(
            String path, String origin, int cookieBytes, BlockingQueue<Integer> sizes) {
        return HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .header("Cookie", "session=" + "x".repeat(cookieBytes))
                .header("Origin", origin)
                .buildAsync(URI.create("ws://" + server.address() + path), new WebSocket.Listener() {
                    private int size;

                    @Override
                    public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer part, boolean last) {
                        size += part.remaining();
                        if (last) {
                            sizes.add(size);
                            size = 0;
                        }
                        return WebSocket.Listener.super.onBinary(socket, part, last);
                    }

                    @Override
                    public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
                        sizes.add(CLOSED);
                        return WebSocket.Listener.super.onClose(socket, status, reason);
                    }

                    @Override
                    public void onError(WebSocket socket, Throwable failure) {
                        sizes.add(CLOSED);
                    }
                });
    }

    private Socket greeted() throws IOException {
        return greeted(server);
    }

    private static Socket greeted(Endpoint endpoint) throws IOException {
        Socket socket = endpoint.connect();
        out(socket).writeInt(Preamble.CLIENT.magic());
        assertEchoes(socket, new byte[] {1, 2, 3});
        return socket;
    }

    private static void assertEchoes(Socket socket, byte[] message) throws IOException {
        out(socket).writeInt(message.length);
        out(socket).write(message);
        var in = new DataInputStream(socket.getInputStream());
        assertThat(in.readNBytes(in.readInt())).isEqualTo(message);
    }

    private static DataOutputStream out(Socket socket) throws IOException {
        return new DataOutputStream(socket.getOutputStream());
    }

    /** Waits until the server closes the connection. */
    private static String lastWords(Socket socket) throws IOException {
        socket.setSoTimeout(20_000);
        try {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (SocketException reset) {
            return "";
        }
    }
}
