package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Direction;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Four gateways stand before three stores, and the processes were given only the four. A gateway that reaches no group sends its
 * processes away if another might, and keeps them if they would only go round the addresses.
 */
class GatewaysInAnOutageTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
    private final List<SimulatedServer> stores = story.cluster.stores();
    private final List<SimulatedServer> gateways =
            Stream.generate(() -> story.cluster.addServer(false, true)).limit(4).toList();
    private final List<Writer> writers;

    GatewaysInAnOutageTest() {
        gateways.stream().filter(server -> !server.isUp()).forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        writers = Stream.generate(() -> new Writer(story, story.shares, gateways))
                .limit(12)
                .toList();
        story.passMillis(3_000);
    }

    @Test
    void whileAllStoresAreDownProcessesKeepTheirSessionsAndAreBackWithTheLeaders() {
        List<Integer> before = sessions(gateways);

        stores.forEach(SimulatedServer::cutPower);
        story.passMillis(3_000);
        for (int second = 0; second < 10; second++) {
            assertThat(sessions(gateways)).isEqualTo(before);
            for (Writer writer : writers) {
                assertThat(writer.client.hawser().state()).isEqualTo(ConnectionState.DEGRADED);
                assertThat(write(writer))
                        .isInstanceOfSatisfying(
                                Outcome.Refused.class,
                                refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE));
            }
            story.passMillis(1_000);
        }
        stores.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.passMillis(1_000);

        assertThat(sessions(gateways)).isEqualTo(before);
        assertThat(writers).allSatisfy(writer -> {
            assertThat(writer.client.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(1));
            assertThat(write(writer)).isInstanceOf(Outcome.Committed.class);
        });
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void whenAllGatewaysButOneAreCutOffTogetherNothingIsRefused(Direction direction) {
        writers.forEach(writer -> writer.repeat("write", tx -> writer.rewrite(tx, "share0", writer.client.name())));
        List<SimulatedServer> cutOff = gateways.subList(0, 3);
        Predicate<String> others = hostOf(stores).or(hostOf(gateways.subList(3, 4)));

        story.cluster.network().sever(hostOf(cutOff), others, direction);
        story.passMillis(5_000);

        assertThat(sessions(cutOff)).containsOnly(0);
        assertThat(writers).allSatisfy(writer -> assertThat(write(writer)).isInstanceOf(Outcome.Committed.class));
    }

    @Test
    void whenAllGatewaysAreCutFromTheStoresProcessesSoonFindTheStores() {
        story.cluster.network().sever(hostOf(gateways), hostOf(stores), Direction.BOTH_WAYS);

        story.passMillis(8_000);

        assertThat(writers).allSatisfy(writer -> assertThat(write(writer)).isInstanceOf(Outcome.Committed.class));
    }

    private Outcome<?> write(Writer writer) {
        return story.await(writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share1", writer.client.name())));
    }

    private static Predicate<String> hostOf(List<SimulatedServer> servers) {
        return servers.stream().map(SimulatedServer::host).toList()::contains;
    }

    private List<Integer> sessions(List<SimulatedServer> servers) {
        return servers.stream()
                .map(server -> Objects.requireNonNull(
                                story.await(server.report()).gateway())
                        .sessions())
                .toList();
    }
}
