package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Direction;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However many gateways copy shares over the stores' narrow links, the copies end at about the pace of a link, and commits go on. */
class ManyCopiesTest {
    private static final int BLOBS = 100;
    private static final int BLOB_BYTES = 10_000;

    private final Scenario story = new Scenario(Shapes.withGatewaysApart(Shape.plain(3, 3, 1), 1));
    private int endedCopies;

    @ParameterizedTest
    @CsvSource({"40, 2, 2000000", "24, 2, 1200000"})
    void allCopiesEndAndCommitsGoOn(int gatewayCount, int shareCount, int bytesPerSecond) {
        List<String> names = IntStream.range(0, shareCount)
                .mapToObj(number -> "yard" + number)
                .toList();
        fill(names);
        var writer = new Writer(story, List.of("share0"));
        List<SimulatedServer> gateways = Stream.generate(() -> story.cluster.addServer(false, true))
                .limit(gatewayCount)
                .toList();
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.cluster
                .stores()
                .forEach(store -> story.cluster.meshes().narrow(store.id(), Direction.OUTWARDS, bytesPerSecond));
        writer.repeat(
                "busy",
                tx -> writer.share("share0")
                        .map("blobs", Integer.class, String.class)
                        .put(tx, 0, "x".repeat(2_000)));
        story.passMillis(300);
        countEndedCopies();

        for (SimulatedServer gateway : gateways) {
            SimulatedClient reader = story.cluster.newClient(20, List.of(gateway));
            story.cluster.network().partition(reader.name()::equals, host -> !host.equals(gateway.host()));
            var unused = reader.hawser().openAsync(names);
        }

        int copies = gatewayCount * shareCount;
        long leastSeconds = (long) copies * BLOBS * BLOB_BYTES / bytesPerSecond;
        for (int second = 0; endedCopies < copies; second++) {
            assertThat((long) second)
                    .as("seconds for %d copies of %d", endedCopies, copies)
                    .isLessThan(2 * leastSeconds);
            story.passMillis(1_000);
        }
        assertThat(writer.commits).isGreaterThan(20);
        assertThat(writer.longestWaitMillis()).isLessThan(3_000);
    }

    private void fill(List<String> names) {
        var filler = new Writer(story, names);
        for (String name : names) {
            story.await(filler.client.hawser().runAsync(tx -> {
                for (int key = 0; key < BLOBS; key++) {
                    filler.share(name).map("blobs", Integer.class, String.class).put(tx, key, "x".repeat(BLOB_BYTES));
                }
            }));
        }
    }

    private void countEndedCopies() {
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (var message : Wiretap.unpack(to, parcel)) {
                endedCopies += message instanceof ToHub.CopyChunk chunk && chunk.chunk() > 0 && chunk.last() ? 1 : 0;
            }
            return true;
        });
    }
}
