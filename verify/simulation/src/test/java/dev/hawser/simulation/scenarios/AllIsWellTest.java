package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.Server;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the restart of some server would fail calls, the status and the probes say so, and they do not for long afterwards. */
class AllIsWellTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final Operator operator = new Operator(story);

    @BeforeEach
    void settle() {
        story.passMillis(8_000);
        assertWell();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 750, 900, 1_100, 1_500, 2_500, 4_000})
    void aDiskWhoseSyncsAreSlowIsNamedAllTheWhile(int syncMillis) {
        SimulatedServer slow = follower();
        syncSlowly(slow, syncMillis, 4);

        for (int look = 0; look < 5; look++) {
            syncSlowly(slow, syncMillis, 1);
            assertThat(operator.status().problems()).anyMatch(text -> text.contains("disk of server " + slow.id()));
            assertThat(whyUnfit(slow)).contains("disk");
            assertThat(slow.doesItsPart()).isFalse();
        }
        story.passMillis(3_500);
        assertWell();
    }

    /** With several groups, a restart beside such a disk fails calls. */
    @Test
    void aDiskWhoseSyncsTakeLessThanASecondIsNamedToo() {
        SimulatedServer slow = follower();
        syncSlowly(slow, 750, 8);

        assertThat(operator.status().problems()).anyMatch(text -> text.contains("disk of server " + slow.id()));
    }

    @Test
    void twoStallsOfADiskAreNoProblem() {
        syncSlowly(follower(), 1_500, 2);

        assertWell();
    }

    @Test
    void aServerThatIsStoppingIsNamed() {
        SimulatedServer stopping = follower();

        stopping.stop();

        assertThat(operator.status().problems()).anyMatch(text -> text.contains(stopping.id() + " is stopping"));
    }

    @Test
    void aGatewaysCutPathsAreNamedAndFailItsProbe() {
        SimulatedServer gateway = story.gateway();
        for (int store = 1; store <= 2; store++) {
            PartialCutTest.cut(story, gateway.id(), store);
        }
        story.passMillis(10_000);

        assertThat(operator.status().problems())
                .anyMatch(text -> text.contains("between servers 1 and " + gateway.id()))
                .anyMatch(text -> text.contains("between servers 2 and " + gateway.id()));
        assertThat(whyUnfit(gateway)).contains("cut");
        assertThat(gateway.isServing()).isTrue();
    }

    @Test
    void aServerThatHasJustStartedIsNamedUntilItIsReady() {
        SimulatedServer restarted = follower();
        restarted.kill();
        story.passMillis(2_000);
        restarted.start();

        int unreadyLooks = 0;
        for (ClusterStatus status = operator.status(); !status.allInPlace(); status = operator.status()) {
            assertThat(status.problems().size() + status.awaited().size()).isPositive();
            unreadyLooks += status.awaited().toString().contains(restarted.id() + " is not ready") ? 1 : 0;
            story.passMillis(20);
        }
        assertThat(unreadyLooks).isPositive();
        assertWell();
    }

    private SimulatedServer follower() {
        return story.cluster.server(story.leaderOf("share0").id() % 3 + 1);
    }

    private void syncSlowly(SimulatedServer server, int millis, int times) {
        for (int sync = 0; sync < times; sync++) {
            server.process().stall(Server.LOG_LOOP, millis * 1_000L);
            story.passMillis(millis + 20);
        }
    }

    private String whyUnfit(SimulatedServer server) {
        return story.await(server.report()).whyUnfit();
    }

    private void assertWell() {
        ClusterStatus status = operator.status();
        assertThat(status.problems()).isEmpty();
        assertThat(status.awaited()).isEmpty();
        assertThat(status.allInPlace()).isTrue();
        assertThat(story.cluster.servers()).allMatch(server -> whyUnfit(server).isEmpty() && server.doesItsPart());
    }
}
