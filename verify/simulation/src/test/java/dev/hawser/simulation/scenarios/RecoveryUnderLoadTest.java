package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Transaction;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** What a server does to catch up, or to help a slow one along, must not take the cluster's capacity. */
class RecoveryUnderLoadTest {
    private static final int BLOB_BYTES = 10_000;

    private Scenario story = new Scenario(3, 3, 3);

    @Test
    void aCrowdedLeaderGivesOutCopiesAtAPaceWhileItIsBusyAndOtherwiseAtOnce() {
        Shape plain = Shape.plain(3, 3, 1);
        story = new Scenario(Shapes.of(plain, plain.loops(), plain.latencyMicros(), Shapes.alwaysCrowded()));
        var writer = new Writer(story, List.of("share0"));
        story.await(writer.client.hawser().runAsync(tx -> {
            for (int key = 0; key < 400; key++) {
                writeBlob(writer, tx, key);
            }
        }));
        story.passMillis(300);
        int leader = story.leaderOf("share0").id();
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.server() == leader
                        || Wiretap.unpack(to, parcel).stream().noneMatch(ToGroup.AskCopy.class::isInstance));
        long quietMillis = millisForANewGatewayToCopy();

        writer.repeat("busy", tx -> writeBlob(writer, tx, 0));
        story.passMillis(300);
        long busyMillis = millisForANewGatewayToCopy();

        assertThat(quietMillis).isLessThan(50);
        assertThat(busyMillis).as("4 MB at 32 MB a second").isBetween(110L, 150L);
    }

    @Test
    void votesAreNotChasedWhileAllOfThemAreSlow() {
        var writers = new Writers(story, 8).repeat("across", (writer, tx) -> {
            writer.share("share0").counter("n").add(tx, 1);
            writer.share("share1").counter("n").add(tx, 1);
        });
        story.cluster.network().setWeather(Weather.calm(40_000));
        story.passMillis(2_000);

        writers.resetScore();
        List<Long> chases = timesOf(message -> message instanceof ToGroup.Detour);
        story.passMillis(2_000);

        assertThat(chases.size()).isLessThan(writers.commits() / 10);
        // The writers commit in waves, so their pace is taken over a longer time.
        story.passMillis(8_000);
        assertThat(chases.size()).isLessThan(writers.commits() / 10);
        // A call may take 400 ms, and 60 ms more for the time round before its attempt.
        assertThat(writers.commits()).isGreaterThan(8 * 10_000 / 460);
    }

    private static void writeBlob(Writer writer, Transaction tx, int key) {
        writer.share("share0").map("blobs", Integer.class, String.class).put(tx, key, "x".repeat(BLOB_BYTES));
    }

    private long millisForANewGatewayToCopy() {
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        List<Long> chunks = timesOf(ToHub.CopyChunk.class::isInstance);
        SimulatedClient reader = story.cluster.newClient(20, List.of(gateway));
        story.cluster.network().partition(reader.name()::equals, host -> !host.equals(gateway.host()));
        story.await(reader.open(List.of("share0")));
        return (chunks.get(chunks.size() - 1) - chunks.get(0)) / 1_000;
    }

    /** Notes from now on when such messages are sent. */
    private List<Long> timesOf(Predicate<Message> kind) {
        List<Long> times = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            Wiretap.unpack(to, parcel).stream()
                    .filter(kind)
                    .forEach(message -> times.add(story.cluster.timeline().nowMicros()));
            return true;
        });
        return times;
    }
}
