package dev.hawser.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Link;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Plays the gateway with a plain socket, which also pins down the bytes on the wire. */
@Timeout(30)
class NettyLinkTest {
    private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    private final NettyLoop loop = new NettyLoop("test", heard::add);
    private final ServerSocket gateway = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    NettyLinkTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        loop.close();
        gateway.close();
    }

    @Test
    void messagesQueuedWhileConnectingArriveWholeAndInOrder() throws Exception {
        var random = new Random(1);
        List<byte[]> messages = IntStream.of(0, 1, 65_524, 3, 0, 5_000_000, 65_532, 17)
                .mapToObj(byte[]::new)
                .toList();
        messages.forEach(random::nextBytes);
        Link link = dial("localhost:" + gateway.getLocalPort());
        assertThat(onLoop(() -> {
                    messages.forEach(link::send);
                    return link.isCongested();
                }))
                .isTrue();

        try (Socket socket = gateway.accept()) {
            var in = new DataInputStream(socket.getInputStream());
            assertThat(in.readNBytes(4)).asString(StandardCharsets.US_ASCII).isEqualTo("HWC1");
            for (byte[] message : messages) {
                assertThat(in.readNBytes(in.readInt())).isEqualTo(message);
            }
            assertThat(heard.take()).isEqualTo("drained");

            var out = new DataOutputStream(socket.getOutputStream());
            for (byte[] message : messages) {
                out.writeInt(message.length);
                out.write(message);
                assertThat(heard.take()).isEqualTo(message);
            }
        }
        assertThat(heard.take()).isEqualTo("closed by the other end");
    }

    @Test
    void lentMessagesKeepTheirOrderAndBytesWhileTheSocketFillsAndDrains() throws Exception {
        Link link = dial("127.0.0.1:" + gateway.getLocalPort());
        var written = new Random(1);
        var expected = new Random(1);
        byte[] lent = new byte[300_000];
        try (Socket socket = gateway.accept()) {
            var in = new DataInputStream(socket.getInputStream());
            in.skipNBytes(4);
            for (int length : new int[] {4_001, 65_532, 65_533, 30_000, 131_068, 200_000, 290_000}) {
                int count = onLoop(() -> {
                    int sent = 0;
                    for (; !link.isCongested(); sent++) {
                        written.nextBytes(lent);
                        link.sendLent(new Slice(lent, 3, length));
                    }
                    return sent;
                });
                byte[] source = new byte[lent.length];
                for (int i = 0; i < count; i++) {
                    expected.nextBytes(source);
                    assertThat(in.readNBytes(in.readInt())).isEqualTo(Arrays.copyOfRange(source, 3, 3 + length));
                }
                assertThat(heard.take()).isEqualTo("drained");
            }
        }
    }

    @Test
    void anotherKindOfServerIsNamedAsSuch() throws Exception {
        dial("127.0.0.1:" + gateway.getLocalPort());
        try (Socket socket = gateway.accept()) {
            socket.getOutputStream().write("HTTP/1.1 400 Bad Request".getBytes(StandardCharsets.US_ASCII));

            assertThat(heard.take()).asString().contains("may not be Hawser");
        }
    }

    @Test
    void wrongAddressesAreReportedToTheListener() throws Exception {
        dial("no-port");
        assertThat(heard.take()).asString().contains("write host:port");

        gateway.close();
        dial("127.0.0.1:" + gateway.getLocalPort());
        assertThat(heard.take()).asString().contains("refused");
    }

    private Link dial(String address) {
        return onLoop(() -> new NettyDialer(loop, null).dial(address, new Link.Listener() {
            @Override
            public void onMessage(byte[] message) {
                heard.add(message);
            }

            @Override
            public void onDrained() {
                heard.add("drained");
            }

            @Override
            public void onClosed(String reason) {
                heard.add(reason);
            }
        }));
    }

    private <T> T onLoop(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, loop).join();
    }
}
