package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A take waits on a share that is not open, and loses sight of it. */
class WaitingOnARemoteShareTest {
    enum Cut {
        GATEWAY_FROM_STORES,
        PROCESS_FROM_GATEWAY,
        GROUP_FROM_ALL
    }

    @CartesianTest
    void itIsNotToldThatNothingChanged(
            @CartesianTest.Enum Cut cut, @Values(booleans = {false, true}) boolean hasAnotherOpen) {
        var story = new Scenario(3, 3, 2);
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.passMillis(3_000);
        SimulatedClient taker = story.cluster.connect(
                story.cluster.newClient(0, List.of(gateway)), hasAnotherOpen ? List.of("share0") : List.of());
        var jobs = story.await(taker.findRemote("share1")).queue("jobs", String.class);
        var call = taker.hawser()
                .transactAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(3_300)), jobs::take);
        story.passMillis(2_000);
        assertThat(call).isNotDone();

        String own = gateway.process().host();
        var unused = switch (cut) {
            case GATEWAY_FROM_STORES ->
                story.cluster
                        .network()
                        .partition(
                                List.of(own, taker.name())::contains,
                                host -> !host.equals(own) && !host.equals(taker.name()));
            case PROCESS_FROM_GATEWAY -> story.cluster.network().partition(taker.name()::equals, host -> true);
            case GROUP_FROM_ALL -> story.cluster.silenceGroup(story.stage.groupOf("share1"));
        };

        assertThat(story.await(call)).isInstanceOf(Outcome.Refused.class);
    }
}
