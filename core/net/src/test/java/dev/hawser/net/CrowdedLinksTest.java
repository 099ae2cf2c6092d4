package dev.hawser.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.channel.Preamble;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real sockets on a loop that naps, whose numbers are used again as they come and go. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrowdedLinksTest {
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    @Test
    void everyMessageItsEchoAndEveryEndAreHeardWhileLinksChangeTheirUrgency() throws IOException {
        var random = new SplittableRandom(1);
        try (var server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
                var loop = new NettyLoop("crowded", failures::add, ForkJoinPool.commonPool())) {
            List<Pair> pairs = new ArrayList<>();
            for (int i = 0; i < 2 * CrowdedSockets.LEAST_SOCKETS; i++) {
                pairs.add(new Pair(loop, server));
            }
            for (int step = 1; step <= 5_000; step++) {
                int index = random.nextInt(pairs.size());
                pairs.get(index).send(random.nextBoolean());
                if (step % 50 == 0) {
                    pairs.set(index, new Pair(loop, server)).end();
                }
                LockSupport.parkNanos(100_000);
            }
            for (Pair pair : pairs) {
                pair.end();
            }
        }
        assertThat(failures).isEmpty();
    }

    /** A link, and its other end. Each message has its number, and says whether the link is urgent from then on. It is echoed, and sets off a task. */
    private static final class Pair implements Link.Listener {
        private final NettyLoop loop;
        private final Semaphore tasks = new Semaphore(0);
        private final Socket far;
        private final CompletableFuture<Integer> heardAtEnd = new CompletableFuture<>();
        private @Nullable Link link;
        private int sent;
        private int heard;

        Pair(NettyLoop loop, ServerSocket server) throws IOException {
            this.loop = loop;
            loop.execute(() -> link = new NettyDialer(loop, null).dial("127.0.0.1:" + server.getLocalPort(), this));
            far = server.accept();
        }

        void send(boolean isUrgent) throws IOException {
            var message = ByteBuffer.allocate(9).putInt(5).putInt(sent++).put((byte) (isUrgent ? 1 : 0));
            far.getOutputStream().write(message.array());
        }

        void end() throws IOException {
            try (far) {
                var echoes = new DataInputStream(far.getInputStream());
                echoes.skipNBytes(Preamble.CLIENT.toBuffer().readableBytes());
                for (int number = 0; number < sent; number++) {
                    assertThat(ByteBuffer.wrap(echoes.readNBytes(9)).getInt(4)).isEqualTo(number);
                }
                far.shutdownOutput();
                assertThat(heardAtEnd.join()).isEqualTo(sent);
                tasks.acquireUninterruptibly(sent);
            }
        }

        @Override
        public void onMessage(byte[] message) {
            assertThat(ByteBuffer.wrap(message).getInt()).isEqualTo(heard++);
            if (link != null) {
                link.setUrgent(message[4] == 1);
                link.send(message);
            }
            Runnable task = () -> {
                LockSupport.parkNanos(message[3] == 100 ? 20_000_000 : 0);
                tasks.release();
            };
            if (!loop.tryTake(task)) {
                ForkJoinPool.commonPool().execute(task);
            }
        }

        @Override
        public void onDrained() {}

        @Override
        public void onClosed(String reason) {
            heardAtEnd.complete(heard);
        }
    }
}
