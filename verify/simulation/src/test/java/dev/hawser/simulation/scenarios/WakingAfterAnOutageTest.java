package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** What a process knew of an outage before it was paused is no reason to refuse a call. */
class WakingAfterAnOutageTest {
    @Test
    void aProcessThatSleptThroughTheEndOfTheOutageIsRefusedNothing() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient laptop = story.connect();
        SharedCounter counter = laptop.share("share1").counter("n");
        story.passMillis(5_000);
        Runnable mend = story.cluster.silenceGroup(2);
        story.passMillis(5_000);
        assertThat(laptop.hawser().snapshot().unavailableShares()).containsExactly("share1");

        laptop.process().pause(Micros.ofSeconds(30));
        mend.run();
        story.passMillis(30_000);

        assertThat(story.await(laptop.hawser().runAsync(tx -> counter.add(tx, 1))))
                .isInstanceOf(Outcome.Committed.class);
    }
}
