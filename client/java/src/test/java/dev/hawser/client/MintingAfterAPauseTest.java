package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Outcomes are kept from an id's birth, so an id must not be born at a time from before a long pause. */
class MintingAfterAPauseTest {
    private final ManualLoop loop = new ManualLoop();
    private final ScriptedGateway gateway = new ScriptedGateway(loop);

    @Test
    void anIdForTheApplicationWaitsForTheClustersTime() throws Exception {
        Duration patience = Duration.ofSeconds(10);
        var settings = new ClientSettings(
                List.of("a:1"),
                patience,
                patience,
                () -> "",
                false,
                null,
                loop,
                false,
                false,
                false,
                ClientTuning.DEFAULT);
        var client = new HawserClient(settings, loop, gateway, () -> true, List.of());
        loop.passMillis(1_000);
        Duration pause = Duration.ofMinutes(70);
        loop.freezeMillis(pause.toMillis());

        var minting = new FutureTask<>(client::newTransactionId);
        var thread = new Thread(minting);
        thread.start();
        while (!minting.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        gateway.time = Micros.of(pause);
        loop.settle();

        assertThat(minting.get(30, TimeUnit.SECONDS).birth()).isEqualTo(gateway.time);
    }
}
