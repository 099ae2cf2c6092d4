package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.workload.Job;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process falls asleep in an outage, and wakes when all is well but for one frozen server, whose host still accepts connections. */
class WakingProcessTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
    private final SimulatedClient sleeper = story.connect();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itsFirstCallCommitsWhicheverServerThatIs(int frozen) {
        var lists = story.newLists(story.shares);
        Runnable mend = story.cluster.network().partition(sleeper.name()::equals, host -> true);
        story.passMillis(4_000);
        sleeper.process().pause(Micros.ofSeconds(60));
        story.passMillis(12_000);
        mend.run();
        story.cluster.server(frozen).process().pause(Micros.ofSeconds(60));
        story.passMillis(3_000);

        sleeper.process().resume();
        Job first = story.startAppending(sleeper, lists);

        assertThat(story.await(first.ended()).outcome()).isInstanceOf(Outcome.Committed.class);
        story.cluster.server(frozen).process().resume();
        story.recoverAndJudge(sleeper);
    }
}
