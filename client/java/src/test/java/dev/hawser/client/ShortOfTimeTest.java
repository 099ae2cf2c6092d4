package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import org.junit.jupiter.api.Test;

class ShortOfTimeTest extends ClientStory {
    @Test
    void aProcessThatKeepsBeingStoppedAsksForFewerFramesUntilItRunsWellAgain() {
        gateway.send(new ToProcess.Switched(ToGateway.Busy.FIRST_VERSION));
        stutter();
        assertThat(gateway.takeAll(ToGateway.Busy.class)).hasSizeGreaterThan(10);

        loop.passMillis(1_000);
        gateway.takeAll(ToGateway.Busy.class);
        loop.passMillis(5_000);
        assertThat(gateway.takeAll(ToGateway.Busy.class)).isEmpty();
    }

    @Test
    void onePauseIsNoReason() {
        gateway.send(new ToProcess.Switched(ToGateway.Busy.FIRST_VERSION));
        loop.passMillis(1_000);
        loop.freezeMillis(700);
        loop.passMillis(2_000);

        assertThat(gateway.takeAll(ToGateway.Busy.class)).isEmpty();
    }

    @Test
    void anOlderClusterIsNotAsked() {
        stutter();

        assertThat(gateway.takeAll(ToGateway.Busy.class)).isEmpty();
    }

    private void stutter() {
        for (int i = 0; i < 50; i++) {
            loop.freezeMillis(80);
            loop.passMillis(20);
        }
    }
}
