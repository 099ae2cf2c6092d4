package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.checker.history.Fate;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.acts.PartialCut;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.world.Direction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PartialCutTest {
    @ParameterizedTest
    @EnumSource(Direction.class)
    void theOnlyGatewayGoesRoundItsBrokenPathToALeader(Direction direction) {
        var story = new Scenario(3, 3, 3);

        new PartialCut(story.stage)
                .play(story.connect(), story.leaderOf("share1").host(), direction);

        story.audit.judge();
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void twoLeadersThatAreGatewaysTooGoRoundTheirs(Direction direction) {
        var story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
        SimulatedClient client = story.connect();
        String gateway = story.cluster.links().peerOf(client.name()).orElseThrow();
        String otherLeader = story.shares.stream()
                .map(share -> story.leaderOf(share).host())
                .filter(host -> !host.equals(gateway))
                .findFirst()
                .orElseThrow();

        new PartialCut(story.stage).play(client, otherLeader, direction);

        story.audit.judge();
    }

    @Test
    void serversAtBothEndsOfACutPathSayThatTheyServe() {
        var story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
        story.passMillis(5_000);

        cut(story, 1, 2);

        for (int second = 0; second < 15; second++) {
            story.passMillis(1_000);
            assertThat(story.cluster.servers()).allMatch(SimulatedServer::isServing);
        }
        assertThat(story.cluster.servers())
                .as("so no rollout stops the third")
                .map(SimulatedServer::hasWholePaths)
                .containsExactly(false, false, true);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 3", "2, 3, 1", "3, 1, 2"})
    void groupsComeBackAfterARestartWhileTheOtherTwoStoresAreCutOffFromEachOther(int restarted, int one, int other) {
        var story = new Scenario(3, 3, 3);
        story.passMillis(5_000);
        cut(story, one, other);
        story.passMillis(3_000);
        SimulatedServer server = story.cluster.server(restarted);
        server.stop();
        story.passMillis(10_000);

        server.start();
        story.passMillis(15_000);

        Job job = story.startAppending(story.connect(), story.newLists(story.shares));
        story.passMillis(3_000);
        assertThat(job.fate()).isEqualTo(Fate.COMMITTED);
    }

    @Test
    void statusNamesACutBetweenTwoFollowersUntilItIsMended() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        operator.awaitStatus(ClusterStatus::settled);

        Runnable mend = cut(story, 2, 3);
        story.passMillis(7_000);
        assertThat(operator.status().problems()).singleElement().asString().contains("between servers 2 and 3 is cut");

        mend.run();
        story.passMillis(1_000);
        assertThat(operator.status().problems()).isEmpty();
    }

    @Test
    void statusHearsAServerThatItReachesOnlyByWayOfAnother() {
        var story = new Scenario(3, 3, 3);
        var operator = new Operator(story);
        operator.awaitStatus(ClusterStatus::settled);

        cut(story, story.gateway().id(), 3);
        story.passMillis(7_000);

        assertThat(operator.status().problems()).singleElement().asString().contains("path between servers 3 and 4");
    }

    static Runnable cut(Scenario story, int one, int other) {
        return story.cluster
                .network()
                .partition(
                        story.cluster.server(one).host()::equals,
                        story.cluster.server(other).host()::equals);
    }

    @Test
    void aGroupWithoutAMajorityIsStillRefusedAfterTwoSeconds() {
        var story = new Scenario(3, 3, 3);
        SimulatedClient client = story.connect();
        story.cluster
                .network()
                .partition(
                        story.gateway().host()::equals, story.leaderOf("share1").host()::equals);
        story.cluster.silenceGroup(story.stage.groupOf("share2"));
        story.passMillis(2_500);

        Job refused = story.startAppending(client, story.newLists(List.of("share2")));
        Job bypassed = story.startAppending(client, story.newLists(List.of("share1")));
        story.passMillis(100);

        assertThat(refused.outcome())
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(RefusalReason.UNAVAILABLE));
        assertThat(bypassed.fate()).isEqualTo(Fate.COMMITTED);
    }
}
