package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.UnavailableException;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Outcomes are kept from an id's birth, so an id must not be born at a time from before a long pause, nor at one that may not have come. */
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
    void oneThatCannotWaitIsNotGivenOut() {
        HawserClient client = startAndPause(false);

        assertThatThrownBy(client::newTransactionId).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aClockThatWasSetAheadSpoilsNoId() {
        HawserClient client = start(false);
        loop.moveWallClockMillis(5_000_000);
        assertThatThrownBy(client::newTransactionId).isInstanceOf(UnavailableException.class);

        loop.passMillis(1_000);

        assertThat(client.newTransactionId().birth()).isEqualTo(gateway.time);
    }

    /** The cluster's time may have stood still meanwhile, as it does while all servers are down. */
    @Test
    void afterAFewMinutesWithoutNewsAnIdIsBornAtTheLastTimeHeard() {
        HawserClient client = start(false);

        loop.freezeMillis(200_000);

        assertThat(client.newTransactionId().birth()).isEqualTo(gateway.time);
    }

    private HawserClient startAndPause(boolean mayBlock) {
        HawserClient client = start(mayBlock);
        loop.freezeMillis(PAUSE.toMillis());
        return client;
    }

    private HawserClient start(boolean mayBlock) {
        Duration patience = Duration.ofSeconds(10);
        var settings = new ClientSettings(
                List.of("a:1"),
                patience,
                patience,
                () -> "",
                false,
                null,
                loop,
                loop,
                loop,
                false,
                false,
                false,
                ClientTuning.DEFAULT);
        var client = new HawserClient(settings, loop, gateway, () -> mayBlock, List.of());
        loop.passMillis(1_000);
        return client;
    }
}
