package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Processes go to a gateway that has far fewer, and otherwise stay. A writer fails the story unless every call commits. */
class EvenGatewaysTest {
    private static final int PROCESSES = 24;
    private static final long FEW_ROUND_TRIPS_MILLIS = 60;

    private final Scenario story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
    private final List<SimulatedServer> gateways = story.cluster.gateways();
    private final List<String> referred = new ArrayList<>();

    EvenGatewaysTest() {
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            if (!fromProcess && Wiretap.unpack(false, bytes).stream().anyMatch(ToProcess.Referral.class::isInstance)) {
                referred.add(to);
            }
        });
    }

    @Test
    void afterARollingRestartTheLastGatewayGetsItsPartAndThenNobodyMoves() {
        var crowd = new Writers(story, PROCESSES);
        for (SimulatedServer server : gateways) {
            restart(server);
        }
        assertThat(sessions().get(2)).isZero();
        story.passMillis(10_000);
        assertThat(referred).isEmpty();

        keepAdding(crowd);
        story.passMillis(12_000);
        crowd.finish();

        assertThat(sessions()).allSatisfy(count -> assertThat(count).isBetween(7, 9));
        assertThat(crowd.longestWaitMillis()).isLessThan(FEW_ROUND_TRIPS_MILLIS);
        assertThat(referred).doesNotHaveDuplicates();
        referred.clear();
        story.passMillis(65_000);
        assertThat(referred).isEmpty();
    }

    @Test
    void aProcessStaysUntilTheEmptyGatewayHasItsSharesAndIsNoWorseOffIfThatDies() {
        var crowd = new Writers(story, PROCESSES);
        restart(gateways.get(2));
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.CopyChunk);
        story.passMillis(13_000);
        keepAdding(crowd);
        story.passMillis(5_000);
        assertThat(referred).hasSizeBetween(1, PROCESSES / 4);
        assertThat(crowd.longestWaitMillis()).isLessThan(FEW_ROUND_TRIPS_MILLIS);

        gateways.get(2).cutPower();
        story.passMillis(5_000);

        crowd.finish();
    }

    @Test
    void aGatewayThatIsLeftOutOnPurposeGetsNobodyAndHoldsNoOtherUp() {
        new Writers(story, PROCESSES, gateways.subList(0, 2));
        gateways.get(1).kill();
        story.passMillis(3_000);
        // Those that its death sent to the third gateway, which they had only heard of, go back too.
        gateways.get(1).start();

        story.passMillis(25_000);

        assertThat(sessions()).containsExactly(12, 12, 0);
    }

    /** Half of them write, and the others only watch. */
    private void keepAdding(Writers crowd) {
        for (Writer writer : crowd.all.subList(0, PROCESSES / 2)) {
            writer.repeat(
                    "across",
                    tx -> story.shares.forEach(
                            share -> writer.share(share).counter("n").add(tx, 1)));
        }
    }

    private void restart(SimulatedServer server) {
        var process = server.process();
        server.stop();
        story.cluster.await(() -> !process.isAlive(), Micros.ofSeconds(8), () -> server + " stops");
        server.start();
        story.cluster.awaitReady();
    }

    private List<Integer> sessions() {
        return gateways.stream()
                .map(server -> Objects.requireNonNull(
                                story.await(server.report()).gateway())
                        .sessions())
                .toList();
    }
}
