package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long each kind of failure holds the writers up, with one group and with several. A round trip takes 1 ms. */
class FailoverTest {
    private static final long STALL_MILLIS = 500;
    private static final long NORMAL_MILLIS = 25;

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "3, 1, 2", "3, 3, 3", "5, 1, 4"})
    void aLeaderDiesSilently(int replicas, int groups, long seed) {
        var port = new BusyPort(replicas, groups, seed);
        port.leader().cutPower();
        assertStallsAtMost(STALL_MILLIS + 50, port);
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void theFirstToStandLacksTheDeadLeadersLastEntries(long seed) {
        var port = new BusyPort(3, 1, seed);
        int leader = port.leader().id();
        int first = firstFollower(port).id();
        port.story
                .cluster
                .meshes()
                .tap((from, to, parcel) -> !(from == leader && to.equals(new Mailbox(first, Mailbox.Kind.RAFT, 1))));
        port.story.passMillis(5);
        port.leader().cutPower();
        port.story.passMillis(1_000);
        assertThat(port.ordinary.longestWaitMillis()).isBetween(300L, STALL_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"1", "8"})
    void aFollowerThatFeedsGatewaysDiesSilently(long seed) {
        var port = new BusyPort(3, 1, seed);
        firstFollower(port).cutPower();
        assertStallsAtMost(100, port);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2"})
    void aGatewayDiesSilently(int groups, long seed) {
        var port = new BusyPort(3, groups, seed);
        String host = port.story
                .cluster
                .links()
                .peerOf(port.ordinary.all.get(0).client.name())
                .orElseThrow();
        port.gateways.stream()
                .filter(gateway -> gateway.host().equals(host))
                .findAny()
                .orElseThrow()
                .cutPower();
        assertStallsAtMost(STALL_MILLIS, port);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2"})
    void eachServerRestartsOnPurpose(int groups, long seed) {
        var port = new BusyPort(3, groups, seed);
        port.story.cluster.servers().forEach(port::restart);
        assertThat(port.longestWaitMillisUntil(0)).isLessThanOrEqualTo(150);

        // Handing the leads back is a part of the restart, but a lighter one.
        new Operator(port.story).awaitStatus(ClusterStatus::settled);
        assertStallsAtMost(2 * NORMAL_MILLIS, port);
    }

    /** Its gateway ends the shortcuts at once, and a hot key would go the long way for as long as the other sessions take to move. */
    @Test
    void aLeaderThatStopsHandsOverBeforeItsProcessesMove() {
        var port = new BusyPort(3, 1, 1);
        SimulatedServer first = port.leader();
        port.story.passMillis(500);
        int usualCommits = port.hot.commits();
        port.hot.resetScore();

        first.stop();
        port.story.passMillis(500);

        assertThat(port.leader()).isNotEqualTo(first);
        assertThat(port.hot.commits()).isGreaterThan(usualCommits * 4 / 5);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2"})
    void neitherLongTasksNorWithheldCoresCauseAnElection(int groups, long seed) {
        var story = new Scenario(3, 3, groups);
        var operator = new Operator(story);
        List<Integer> terms = terms(operator.awaitStatus(ClusterStatus::settled));
        var dice = new Dice(seed);
        for (int strike = 0; strike < 60; strike++) {
            var process = dice.pick(story.cluster.stores()).process();
            process.stall("store-" + dice.between(0, 1), Micros.ofMillis(600));
            story.passMillis(dice.between(0, 300));
            process.pause(Micros.ofMillis(100));
            story.passMillis(600);
        }
        assertThat(terms(operator.status())).isEqualTo(terms);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void aReturningStoreThatIsShortOfProcessorTimeSlowsNobody(int groups, boolean isEmpty) {
        var port = new BusyPort(3, groups, 1);
        SimulatedServer store = port.leader();
        store.swapDisk(isEmpty ? new SimulatedDisk(new Dice(1)) : store.disk());
        port.longestWaitMillisUntil(2_000);
        store.start();
        port.story.passMillis(200);
        store.process().starve(40_000);
        assertThat(port.longestWaitMillisUntil(10_000)).isLessThanOrEqualTo(100);
    }

    private static List<Integer> terms(ClusterStatus status) {
        return status.groups().stream().map(ClusterStatus.GroupStatus::term).toList();
    }

    private static SimulatedServer firstFollower(BusyPort port) {
        return port.story.cluster.stores().stream()
                .filter(store -> store != port.leader())
                .findFirst()
                .orElseThrow();
    }

    private static void assertStallsAtMost(long millis, BusyPort port) {
        assertThat(port.longestWaitMillisUntil(1_000)).isLessThanOrEqualTo(millis);
        assertThat(port.longestWaitMillisUntil(500)).isLessThanOrEqualTo(NORMAL_MILLIS);
    }
}
