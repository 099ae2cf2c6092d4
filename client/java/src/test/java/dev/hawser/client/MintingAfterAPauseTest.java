package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.TransactionId;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Outcomes are kept from an id's birth, so an id must not be born at a time from before a long pause. */
class MintingAfterAPauseTest {
    private static final Duration PAUSE = Duration.ofMinutes(70);

    private final ManualLoop loop = new ManualLoop();
    private final ScriptedGateway gateway = new ScriptedGateway(loop);

    @Test
    void anIdForTheApplicationWaitsForTheClustersTime() throws Exception {
        HawserClient client = startAndPause(true);

        var minting = new FutureTask<>(client::newTransactionId);
        var thread = new Thread(minting);
        thread.start();
        while (!minting.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        gateway.time = Micros.of(PAUSE);
        loop.settle();

        assertThat(minting.get(30, TimeUnit.SECONDS).birth()).isEqualTo(gateway.time);
    }

    @Test
    void oneThatCannotWaitIsBornAtAnEstimateOfIt() {
        HawserClient client = startAndPause(false);

        List<TransactionId> ids = List.of(client.newTransactionId(), client.newTransactionId());

        assertThat(ids).doesNotHaveDuplicates();
        assertThat(ids.get(0).birth()).isBetween(Micros.of(PAUSE.minusSeconds(61)), Micros.of(PAUSE));
    }

    @Test
    void aClockThatWasSetAheadSpoilsNoLaterId() {
        HawserClient client = startAndPause(false);
        client.newTransactionId();

        loop.passMillis(1_000);

        assertThat(client.newTransactionId().birth()).isEqualTo(gateway.time);
    }

    private HawserClient startAndPause(boolean mayBlock) {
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
        var client = new HawserClient(settings, loop, gateway, () -> mayBlock, List.of());
        loop.passMillis(1_000);
        loop.freezeMillis(PAUSE.toMillis());
        return client;
    }
}
