package dev.hawser.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShadowThreadTest {
    @Test
    void aBrokenInvariantEndsItsThread() throws InterruptedException {
        try (var shadow = new ShadowThread("shadow")) {
            Loop loop = shadow.sandbox().loop();
            Thread thread =
                    CompletableFuture.supplyAsync(Thread::currentThread, loop).join();

            loop.execute(() -> {
                throw new AssertionError("a bug in a play");
            });
            thread.join(60_000);

            assertThat(thread.isAlive()).isFalse();
        }
    }
}
