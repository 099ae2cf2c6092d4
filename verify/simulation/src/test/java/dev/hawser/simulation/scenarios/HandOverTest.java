package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import org.junit.jupiter.api.Test;

/** What is planned costs a few round trips, of 1 ms here, and fails nothing. */
class HandOverTest {
    private static final long FEW_ROUND_TRIPS_MILLIS = 60;

    @Test
    void aRollingRestartHoldsNoWriterUpForLong() {
        var story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
        Writers writers = writersAcrossGroups(story);

        for (SimulatedServer server : story.cluster.servers()) {
            stop(story, server);
            server.start();
            story.passMillis(9_000);
        }

        writers.finish();
        assertThat(writers.longestWaitMillis()).isLessThan(FEW_ROUND_TRIPS_MILLIS);
    }

    @Test
    void processesStayUntilTheirNextGatewayHasCopiedTheirShares() {
        var story = new Scenario(3, 3, 3);
        SimulatedServer first = story.gateway();
        Writers writers = writersAcrossGroups(story);
        story.cluster.addServer(false, true).start();
        story.cluster.awaitReady();
        Runnable letCopiesThrough = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        story.cluster.timeline().after(Micros.ofSeconds(3), letCopiesThrough);

        stop(story, first);
        story.passMillis(3_000);

        writers.finish();
        assertThat(writers.longestWaitMillis()).isLessThan(FEW_ROUND_TRIPS_MILLIS);
    }

    @Test
    void aProcessWithNowhereToGoDoesNotHoldTheGatewayUp() {
        var story = new Scenario(3, 3, 1);
        story.connect();
        var process = story.gateway().process();

        story.gateway().stop();
        story.passMillis(500);

        assertThat(process.isAlive()).isFalse();
    }

    private static Writers writersAcrossGroups(Scenario story) {
        var writers = new Writers(story, 3)
                .repeat(
                        "across",
                        (writer, tx) -> story.shares.forEach(
                                share -> writer.share(share).counter("n").add(tx, 1)));
        story.passMillis(500);
        writers.resetScore();
        return writers;
    }

    private static void stop(Scenario story, SimulatedServer server) {
        var process = server.process();
        server.stop();
        story.cluster.await(() -> !process.isAlive(), Micros.ofSeconds(8), () -> server + " stops");
    }
}
