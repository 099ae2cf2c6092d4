package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Range;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader has two gateways to choose from, and the one that it is not with would take for ever to copy its shares. */
class ReaderOfLargeSharesTest {
    private static final AffinitySettings ALL_ARE_DEAR = new AffinitySettings(Micros.ofSeconds(15), 0.125, 16, 0);

    private final Scenario story = new Scenario(
            Shapes.withGatewaysApart(Shape.plain(3, 3, 1), 3).with(GatewaySettings.DEFAULT.withAffinity(ALL_ARE_DEAR)));
    private final List<SimulatedServer> gateways = story.cluster.gateways().stream()
            .filter(server -> !server.member().store())
            .toList();

    @ParameterizedTest
    @CsvSource({"1300, false", "2500, false", "8000, false", "1300, true", "2500, true", "8000, true"})
    void itsViewStandsStillForLittleLongerThanItsGateway(int stallMillis, boolean isWritten) {
        // The copies that the story's preparation has left must go first.
        story.passMillis(65_000);
        if (isWritten) {
            var writer = new Writer(story, story.shares, gateways.subList(2, 3));
            writer.repeat("add", tx -> writer.rewrite(tx, "share0", "n"));
        }
        var reader = new Writer(story, story.shares, gateways.subList(0, 2));
        story.passMillis(3_000);
        SimulatedServer present = sessionsAt(gateways.get(0)) > 0 ? gateways.get(0) : gateways.get(1);
        holdBackCopiesButFor(present);
        // As when the stores no longer have the entries since its view.
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Past);

        present.process().pause(Micros.ofMillis(stallMillis));
        story.passMillis(stallMillis + 1_500);

        assertThat(reader.client.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(1));
        assertThat(sessionsAt(present)).isOne();
    }

    @Test
    void itsViewGoesOnWhileTheNextGatewayCopiesWhatItHasAlready() {
        story.passMillis(65_000);
        loseGatewayOf(new Writer(story, story.shares, gateways.subList(0, 2)).client);
    }

    record Bay(int block, int row) {}

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-reader-of-all-shares-stands-still.md",
            withExceptions = AssertionError.class)
    void soDoesThatOfAReaderOfARangeBetweenRecords() {
        story.passMillis(65_000);
        SimulatedClient client = story.cluster.newClient(20, gateways.subList(0, 2));
        story.await(client.open("share0", List.of(Range.of("places", new Bay(1, 0), new Bay(2, 0)))));
        loseGatewayOf(client);
    }

    private void loseGatewayOf(SimulatedClient reader) {
        story.passMillis(3_000);
        SimulatedServer present = sessionsAt(gateways.get(0)) > 0 ? gateways.get(0) : gateways.get(1);
        holdBackCopiesButFor(present);

        present.kill();
        story.passMillis(5_000);

        assertThat(reader.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(1));
    }

    private void holdBackCopiesButFor(SimulatedServer gateway) {
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.server() == gateway.id()
                        || Wiretap.unpack(to, parcel).stream().noneMatch(ToHub.CopyChunk.class::isInstance));
    }

    private int sessionsAt(SimulatedServer gateway) {
        return Objects.requireNonNull(story.await(gateway.report()).gateway()).sessions();
    }
}
