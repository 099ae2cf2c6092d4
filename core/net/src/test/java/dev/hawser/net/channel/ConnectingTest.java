package dev.hawser.net.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.net.NettyLoop;
import io.netty.channel.ChannelException;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ConnectingTest {
    private final NettyLoop loop = new NettyLoop("test", Throwable::printStackTrace);

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void aLackOfFileDescriptorsIsReportedOnTheLoopLikeAnyFailure() {
        var heard = new CompletableFuture<String>();

        loop.execute(() -> Sockets.connect(
                        () -> {
                            throw new ChannelException("Too many open files");
                        },
                        loop.eventLoop(),
                        Addresses.parse("127.0.0.1:1"),
                        1_000,
                        pipeline -> {})
                .addListener(result -> heard.complete(Failures.describe(result.cause()) + " on "
                        + Thread.currentThread().getName())));

        assertThat(heard.join()).isEqualTo("Too many open files on test");
    }

    /** Netty's own thread would tell the listeners. It ends a second later, and never if its class loader has been stopped by then. */
    @Test
    void connectingLeavesNoWorkForAnotherThreadAtTheLoopsEnd() throws IOException, InterruptedException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var address = InetSocketAddress.createUnresolved("localhost", listener.getLocalPort());
            Sockets.connect(loop.eventLoop(), address, 10_000, pipeline -> {})
                    .sync()
                    .getNow()
                    .close()
                    .sync();
        }
        var held = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        GlobalEventExecutor.INSTANCE.execute(() -> {
            held.complete(true);
            released.join();
        });
        held.join();

        Thread thread =
                CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
        loop.close();
        thread.join();

        int tasks = GlobalEventExecutor.INSTANCE.pendingTasks();
        released.complete(true);
        assertThat(tasks).isZero();
    }

    /** Netty logs a stack trace for each promise that is completed with nobody left to tell its listeners. */
    @Test
    void aLookUpThatOutlivesItsLoopIsDropped() {
        List<Runnable> lookUps = new ArrayList<>();
        Future<InetSocketAddress> address = new BackgroundResolver(loop.eventLoop(), lookUps::add)
                .resolve(InetSocketAddress.createUnresolved("localhost", 1));
        loop.close();

        lookUps.forEach(Runnable::run);

        assertThat(lookUps).hasSize(1);
        assertThat(address.isDone()).isFalse();
    }
}
