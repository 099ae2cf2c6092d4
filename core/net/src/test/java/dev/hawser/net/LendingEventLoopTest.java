package dev.hawser.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.net.channel.Sockets;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LendingEventLoopTest {
    private static final ThreadLocal<String> USER = new InheritableThreadLocal<>();

    private final ExecutorService pool = Executors.newCachedThreadPool();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final NettyLoop loop = new NettyLoop("lender", failures::add, pool);
    private final Executor offering = task -> {
        if (!loop.tryTake(task)) {
            pool.execute(task);
        }
    };
    private final Thread home = startOnBehalfOfAUser();

    private Thread startOnBehalfOfAUser() {
        USER.set("the first to connect");
        try {
            return CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
        } finally {
            USER.remove();
        }
    }

    @AfterEach
    void close() {
        loop.close();
        pool.shutdownNow();
        assertThat(failures).isEmpty();
    }

    /** Runs the task on the loop's own thread, which a busy machine may keep from taking it at first. */
    private CompletableFuture<Void> lend(Runnable task) {
        var ended = new CompletableFuture<Void>();
        var wasLent = new CompletableFuture<Boolean>();
        offering.execute(() -> {
            if (wasLent.complete(Thread.currentThread().equals(home)) && wasLent.join()) {
                CompletableFuture.runAsync(task, Runnable::run).whenComplete((unused, failure) -> {
                    var unusedToo = failure == null ? ended.complete(null) : ended.completeExceptionally(failure);
                });
            }
        });
        if (wasLent.join()) {
            return ended;
        }
        LockSupport.parkNanos(50_000_000);
        return lend(task);
    }

    @Test
    void toItsTaskALentThreadIsNoLoop() {
        lend(() -> {
                    assertThat(NettyLoop.current()).isNull();
                    assertThat(loop.eventLoop().inEventLoop()).isFalse();
                })
                .join();

        assertThat(CompletableFuture.supplyAsync(NettyLoop::current, loop).join())
                .isSameAs(loop);
    }

    @Test
    void aTaskInheritsNothingFromTheThreadThatStartedTheLoop() {
        lend(() -> assertThat(USER.get()).isNull()).join();
    }

    @Test
    void aTaskMayWaitForItsOwnLoopsTimersAndOtherTasks() {
        lend(() -> {
                    var rung = new CompletableFuture<Boolean>();
                    loop.schedule(10_000, () -> offering.execute(() -> rung.complete(NettyLoop.current() == null)));
                    assertThat(rung.join()).isTrue();
                })
                .join();

        Thread driver;
        do {
            driver = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
            assertThat(driver).isIn(home, standIn());
        } while (!driver.equals(home));
    }

    @Test
    void aTaskThatSaysItWillBlockIsRelievedAtOnce() {
        lend(() -> {}).join();
        Thread standIn = standIn();

        lend(() -> {
                    assertThat(NettyLoop.prepareToBlock()).isTrue();
                    assertThat(loop.eventLoop().inEventLoop(standIn)).isTrue();
                    assertThat(CompletableFuture.supplyAsync(NettyLoop::prepareToBlock, loop)
                                    .join())
                            .isFalse();
                })
                .join();
    }

    private static Thread standIn() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("lender-stand-in"))
                .findAny()
                .orElseThrow();
    }

    @Test
    void whileATaskSpinsTheLoopGoesOnAndOffersGoToThePool() {
        var spins = new AtomicBoolean(true);
        var spinning = lend(() -> {
            while (spins.get()) {
                Thread.onSpinWait();
            }
        });

        Thread driver =
                CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
        Thread worker =
                CompletableFuture.supplyAsync(Thread::currentThread, offering).join();
        spins.set(false);
        spinning.join();

        assertThat(driver).isSameAs(standIn());
        assertThat(worker).isNotIn(home, driver);
    }

    @Test
    void bothThreadsEndWithTheLoopAndLaterOffersAreDeclined() throws InterruptedException {
        var released = new Semaphore(0);
        var blocked = lend(released::acquireUninterruptibly);
        Thread standIn = standIn();

        CompletableFuture.runAsync(loop::close, loop).join();
        released.release();
        blocked.join();
        home.join();

        assertThat(standIn.isAlive()).isFalse();
        assertThat(loop.tryTake(() -> {})).isFalse();
    }

    @Test
    void tasksThatNeverLetUpLeaveTheSocketsTheirTime() throws Exception {
        int sockets = 64;
        var passes = new AtomicInteger();
        var read = new CountDownLatch(sockets);
        var allSent = new CountDownLatch(1);
        List<Socket> accepted = new ArrayList<>();
        try (var listener = new ServerSocket(0, sockets, InetAddress.getLoopbackAddress())) {
            var address = (InetSocketAddress) listener.getLocalSocketAddress();
            for (int i = 0; i < sockets; i++) {
                Sockets.connect(loop.eventLoop(), address, 60_000, pipeline -> pipeline.addLast(new Counter(read)))
                        .sync();
                accepted.add(listener.accept());
            }
            var isBusy = new CountDownLatch(1);
            loop.execute(new Runnable() {
                @Override
                public void run() {
                    isBusy.countDown();
                    while (allSent.getCount() > 0) {
                        Thread.onSpinWait();
                    }
                    if (read.getCount() > 0) {
                        passes.incrementAndGet();
                        LockSupport.parkNanos(500_000_000);
                        loop.execute(this);
                    }
                }
            });
            isBusy.await();
            for (Socket socket : accepted) {
                socket.getOutputStream().write(1);
            }
            allSent.countDown();
            read.await();
        } finally {
            for (Socket socket : accepted) {
                socket.close();
            }
        }

        // A few sockets in each pass would take eight passes or more.
        assertThat(passes.get()).isLessThan(5);
    }

    private static final class Counter extends SimpleChannelInboundHandler<Object> {
        private final CountDownLatch read;

        Counter(CountDownLatch read) {
            this.read = read;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object bytes) {
            read.countDown();
        }
    }

    @Test
    void everyTaskRunsOnceAndTheLoopHasOneDriverAtATime() throws InterruptedException {
        int each = 3_000;
        var drivers = new AtomicInteger();
        var runs = new AtomicInteger();
        int[] loopTasks = {0};
        var ended = new CountDownLatch(3 * each);
        Runnable onLoop = () -> {
            assertThat(drivers.incrementAndGet()).isOne();
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            loopTasks[0]++;
            drivers.decrementAndGet();
            ended.countDown();
        };
        List<CompletableFuture<Void>> sources = new ArrayList<>();
        for (int source = 0; source < 3; source++) {
            sources.add(CompletableFuture.runAsync(
                    () -> {
                        for (int i = 1; i <= each; i++) {
                            long blockNanos = i % 500 == 0 ? 3_000_000 + 1_000L * i : 0;
                            offering.execute(() -> {
                                runs.incrementAndGet();
                                LockSupport.parkNanos(blockNanos);
                                Thread.currentThread().interrupt();
                                loop.execute(onLoop);
                            });
                            LockSupport.parkNanos(200_000);
                        }
                    },
                    pool));
        }
        sources.forEach(CompletableFuture::join);
        ended.await();

        assertThat(runs).hasValue(3 * each);
        assertThat(loopTasks[0]).isEqualTo(3 * each);
    }
}
