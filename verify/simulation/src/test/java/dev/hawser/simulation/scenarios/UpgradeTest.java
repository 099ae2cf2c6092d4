package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The servers get the next release, one after the other. */
class UpgradeTest {
    private static final int OLD = Versions.CLUSTER.newest();
    private static final Versions NEXT = new Versions(OLD, OLD + 1);

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 100", "1, 200", "1, 300", "2, 105", "2, 205", "2, 400", "2, 2000"})
    void theSwitchOutlastsAPowerCutAtAnyMoment(int groups, int millisUntilTheCut) {
        var story = new Scenario(Shape.plain(3, 3, groups), millisUntilTheCut);
        var crowd = new Writers(story, 4);
        crowd.repeat("work", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        restart(story, 1, NEXT);
        restart(story, 2, NEXT);
        crowd.finish();
        restart(story, story.gateway().id(), NEXT);
        assertThat(versions(story)).containsOnly(OLD);

        story.cluster.server(3).kill();
        story.cluster.server(3).install(NEXT);
        story.cluster.server(3).start();
        story.passMillis(millisUntilTheCut);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.recoverAndJudge();

        assertThat(versions(story)).hasSize(4).containsOnly(OLD + 1);
    }

    @Test
    void theLeadersTakeTheTimeRoundsOverUnderLoadAndTimesStayInOrder() {
        int lanesVersion = ToGroup.AskRound.FIRST_VERSION - 1;
        var story = new Scenario(Shape.plain(3, 7, 3).withGatewaysOnStores(), 1, lanesVersion);
        Set<Boolean> areLeaders = new HashSet<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpackForServer(to, parcel)) {
                if (message instanceof ToServer.AskTime ask) {
                    areLeaders.add(ask.asker() > ToServer.AskTime.LEADERS);
                }
            }
            return true;
        });
        var crowd = new Writers(story, 4)
                .repeat("work", (writer, tx) -> story.shares.forEach(share -> writer.rewrite(tx, share, "hot")));
        SimulatedClient clerk = story.connect();
        long earlier = 0;

        for (SimulatedServer server : story.cluster.servers()) {
            assertThat(areLeaders).doesNotContain(true);
            restart(story, server.id(), Versions.CLUSTER);
            story.cluster.jumpClock(server.process(), Micros.ofMillis(200));
            for (String share : story.shares) {
                Outcome<?> outcome = story.await(clerk.hawser()
                        .runAsync(tx -> clerk.share(share).counter("n").add(tx, 1)));
                assertThat(((Outcome.Committed<?>) outcome).time()).isGreaterThan(earlier);
                earlier = ((Outcome.Committed<?>) outcome).time();
            }
        }
        areLeaders.clear();
        story.passMillis(1_500);
        assertThat(story.gateway().catalog().storeSet().asked()).hasSize(7);
        story.await(clerk.hawser().adminAsync("keepers", Json.write(new Order.KeeperCount(5))));
        story.passMillis(1_500);
        crowd.finish();

        assertThat(areLeaders).containsExactly(true);
        assertThat(story.gateway().catalog().storeSet().asked()).hasSize(5);
        story.recoverAndJudge(clerk);
    }

    @Test
    void aServerThatGoesBackTakesItsWordBack() {
        var story = new Scenario(3, 3, 1);
        restart(story, 1, NEXT);
        restart(story, 1, Versions.CLUSTER);
        restart(story, 2, NEXT);
        restart(story, 3, NEXT);
        restart(story, story.gateway().id(), NEXT);

        assertThat(versions(story)).hasSize(4).containsOnly(OLD);
        restart(story, 1, NEXT);
        assertThat(versions(story)).containsOnly(OLD + 1);
    }

    @Test
    void aDeadServerHoldsTheSwitchBackUntilItIsRemovedAndThenHaltsIfItReturns() {
        var story = new Scenario(3, 4, 1);
        List.of(1, 2, 3, story.gateway().id()).forEach(server -> restart(story, server, NEXT));
        story.cluster.server(4).kill();
        story.passMillis(5_000);
        assertThat(versions(story)).containsOnly(OLD);

        story.await(story.connect().hawser().adminAsync("remove", "{\"server\":4}"));
        story.passMillis(10_000);
        assertThat(versions(story)).containsOnly(OLD + 1);

        story.cluster.server(4).start();
        story.passMillis(2_000);
        assertThat(story.cluster.server(4).isUp()).isFalse();
    }

    private static void restart(Scenario story, int id, Versions release) {
        SimulatedServer server = story.cluster.server(id);
        server.stop();
        while (server.isUp()) {
            story.passMillis(100);
        }
        server.install(release);
        server.start();
        story.passMillis(3_000);
    }

    private static List<Integer> versions(Scenario story) {
        return story.cluster.servers().stream()
                .filter(SimulatedServer::isUp)
                .map(server -> server.catalog().clusterVersion())
                .toList();
    }
}
