package dev.hawser.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerPoolTest {
    private final WorkerPool pool = new WorkerPool(4, task -> new Thread(task).start());

    @Test
    void aTaskThatBlocksDelaysNeitherThoseBehindItNorOneThatItGave() {
        for (int round = 0; round < 200; round++) {
            var released = new Semaphore(0);
            pool.execute(released::acquireUninterruptibly);
            pool.execute(released::acquireUninterruptibly);
            CompletableFuture<Boolean> last = CompletableFuture.supplyAsync(
                    () -> {
                        pool.execute(() -> released.release(3));
                        released.acquireUninterruptibly();
                        return true;
                    },
                    pool);

            assertThat(last.join()).isTrue();
        }
    }

    @Test
    void tasksThatBlockOrSpinLeaveRoomForOthers() throws Exception {
        var released = new CountDownLatch(1);
        Pipe pipe = Pipe.open();
        List<Callable<?>> holdUps = List.of(
                () -> released.await(1, TimeUnit.DAYS), () -> pipe.source().read(ByteBuffer.allocate(1)), () -> {
                    while (released.getCount() > 0) {
                        Thread.onSpinWait();
                    }
                    return true;
                });
        for (int i = 0; i < 12; i++) {
            pool.execute(new FutureTask<>(holdUps.get(i / 4)));
        }

        pool.execute(released::countDown);

        assertThat(released.await(1, TimeUnit.DAYS)).isTrue();
        pipe.sink().close();
    }

    @Test
    void everyTaskRunsOnceAndInheritsNoInterrupt() throws InterruptedException {
        var runs = new AtomicInteger();
        var ended = new CountDownLatch(100);
        for (int chain = 0; chain < 100; chain++) {
            runChain(1_000, runs, ended);
        }
        ended.await();

        assertThat(runs).hasValue(100_000);
    }

    private void runChain(int left, AtomicInteger runs, CountDownLatch ended) {
        pool.execute(() -> {
            runs.addAndGet(Thread.currentThread().isInterrupted() ? 0 : 1);
            Thread.currentThread().interrupt();
            if (left == 1) {
                ended.countDown();
            } else {
                runChain(left - 1, runs, ended);
            }
        });
    }
}
