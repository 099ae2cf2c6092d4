package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three stores are gateways too, beside six that are nothing else. Each process opens four adjacent yards and the one berth. */
class GatewayAffinityTest {
    private static final int YARDS = 120;
    private static final int PROCESSES = 60;

    private final Scenario story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
    private final List<SimulatedServer> stores = story.cluster.stores();
    private final List<SimulatedServer> gateways =
            Stream.generate(() -> story.cluster.addServer(false, true)).limit(6).toList();

    GatewayAffinityTest() {
        gateways.stream().filter(server -> !server.isUp()).forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        SimulatedClient creator = story.cluster.newClient(20, stores.subList(0, 1));
        story.await(creator.open(shares(0, YARDS)));
        creator.hawser().close();
        story.passMillis(1_000);
        for (int i = 0; i < PROCESSES; i++) {
            // They start all round the yard.
            new Writer(story, shares(2 * (i * 11 % PROCESSES), 4), story.cluster.gateways());
            story.passMillis(100);
        }
        story.passMillis(1_000);
    }

    @Test
    void gatewaysNeverCopyMostOfTheSharesAndStoresServeNobody() {
        assertThat(sessions(stores)).containsOnly(0);
        assertThat(sessions(gateways)).allSatisfy(count -> assertThat(count).isBetween(7, 13));
        assertEachHoldsAThirdAtMost();
    }

    @Test
    void afterAllStoresHaveLostPowerProcessesAreWhereTheyWere() {
        stores.forEach(SimulatedServer::cutPower);
        story.passMillis(5_000);
        assertThat(sessions(gateways)).containsOnly(0);

        stores.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.passMillis(3_000);

        assertThat(sessions(stores)).containsOnly(0);
        assertThat(sessions(gateways).stream().mapToInt(Integer::intValue).sum())
                .isEqualTo(PROCESSES);
        assertEachHoldsAThirdAtMost();
    }

    /** A busy group hands out copies slowly, so views would stand still for as long as the gateways take to copy each other's shares. */
    @ParameterizedTest
    @ValueSource(ints = {7, 13})
    void processesThatWereCutOffComeBackToTheGatewaysThatHaveTheirShares(int seconds) {
        Runnable mend =
                story.cluster.network().partition(SimulatedServer::isServer, host -> !SimulatedServer.isServer(host));
        story.passMillis(1_000L * seconds);
        mend.run();
        story.passMillis(4_000);

        assertThat(sessions(gateways).stream().mapToInt(Integer::intValue).sum())
                .isEqualTo(PROCESSES);
        assertEachHoldsAThirdAtMost();
    }

    /** Each process asks another gateway whether it reaches the group. Copies for those questions would double the feeds. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLostGroupMakesNoGatewayCopyItsNeighboursShares(int group) {
        // Gateways even out their loads once they are steady, which makes copies too.
        story.cluster.timeline().runFor(AffinitySettings.DEFAULT.steadyMicros());
        List<Integer> before = sharesHeld();

        Runnable bringBack = story.cluster.silenceGroup(group);
        story.passMillis(12_000);
        bringBack.run();
        story.passMillis(3_000);

        assertThat(sharesHeld()).isEqualTo(before);
    }

    @Test
    void theProcessesOfAGatewayThatDiesGoToItsNeighboursAndLaterComeBack() {
        List<Integer> before = sessions(gateways);

        gateways.get(2).cutPower();
        story.passMillis(2_000);
        assertThat(sessions(stores)).containsOnly(0);
        assertThat(sessions(List.of(gateways.get(0), gateways.get(4), gateways.get(5))))
                .containsExactly(before.get(0), before.get(4), before.get(5));

        gateways.get(2).start();
        story.passMillis(25_000);
        assertThat(sessions(gateways).get(2)).isGreaterThanOrEqualTo(before.get(2) / 2);
    }

    private void assertEachHoldsAThirdAtMost() {
        assertThat(sharesHeld()).allSatisfy(held -> assertThat(held).isLessThanOrEqualTo(YARDS / 3));
    }

    private List<Integer> sharesHeld() {
        return gateways.stream().map(server -> report(server).sharesHeld()).toList();
    }

    private static List<String> shares(int firstYard, int yards) {
        return Stream.concat(
                        Stream.of("berth"),
                        IntStream.range(firstYard, firstYard + yards).mapToObj(yard -> "yard/" + yard % YARDS))
                .toList();
    }

    private List<Integer> sessions(List<SimulatedServer> servers) {
        return servers.stream().map(server -> report(server).sessions()).toList();
    }

    private GatewayReport report(SimulatedServer server) {
        return Objects.requireNonNull(story.await(server.report()).gateway());
    }
}
