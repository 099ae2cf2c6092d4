package dev.hawser.client.threads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WakeupsTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allThreadsWakeEachOtherOrElseTheLoopWakesThem(boolean theyPassOn) throws InterruptedException {
        var loop = new ManualLoop();
        var wakeups = new Wakeups(loop);
        var hasEnded = new AtomicBoolean();
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            var thread = new Thread(() -> {
                while (!hasEnded.get()) {
                    LockSupport.park();
                }
                if (theyPassOn) {
                    wakeups.passOn();
                }
            });
            thread.setDaemon(true);
            thread.start();
            threads.add(thread);
            while (thread.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
        }

        hasEnded.set(true);
        threads.forEach(wakeups::add);
        loop.settle();
        if (!theyPassOn) {
            loop.passMillis(10);
        }

        for (Thread thread : threads) {
            thread.join(60_000);
            assertThat(thread.isAlive()).isFalse();
        }
    }
}
