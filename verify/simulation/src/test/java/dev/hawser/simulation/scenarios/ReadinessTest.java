package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The next server is restarted or wiped as soon as one says that it is ready, so that must be true. */
class ReadinessTest {
    @Test
    void aServerIsNotReadyBeforeItHasCaughtUpInAGroupWhoseMoveIsStuck() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        story.shares.forEach(share -> operator.fill(share, 100));
        SimulatedServer newcomer = story.cluster.addServer(true, false);
        newcomer.start();
        int moving =
                operator.awaitStatus(status -> status.groups().stream().anyMatch(GroupStatus::moving)).groups().stream()
                        .filter(GroupStatus::moving)
                        .findFirst()
                        .orElseThrow()
                        .group();
        story.cluster.retire(newcomer);
        story.passMillis(5_000);
        operator.fill(story.shares.get(moving - 1), 400);

        for (int id = 1; id <= 3; id++) {
            wipeAndDemandThatReadyMeansCaughtUp(operator, id, moving);
        }
    }

    @Test
    void aServerIsNotReadyBeforeItHasCaughtUpInAGroupThatIsMoving() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        operator.fill("share0", 400);
        story.cluster.addServer(true, false).start();
        operator.awaitStatus(status -> status.groups().get(1).moving());

        wipeAndDemandThatReadyMeansCaughtUp(operator, 3, 1);
    }

    @Test
    void aServerStaysReadyWhileItTakesOnAReplicaButNotIfItRestartsMeanwhile() {
        var story = new Scenario(3, 4, 1);
        var operator = new Operator(story);
        story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT || to.number() != 1 || to.server() != 4);
        operator.order("drain", Order.forServer(3));
        operator.awaitStatus(status -> status.groups().get(1).moving());
        story.passMillis(3_000);
        SimulatedServer newcomer = story.cluster.server(4);
        assertThat(newcomer.isReady()).isTrue();

        // It cannot know whether its last run had become a voter.
        newcomer.swapDisk(new SimulatedDisk(new Dice(4)));
        newcomer.start();
        story.passMillis(10_000);

        assertThat(newcomer.isReady()).isFalse();
    }

    @Test
    void aServerThatHearsEverythingSecondsLateIsNotReadyUntilThatEnds() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        SimulatedServer remote = story.cluster.server(3);
        // The delay grows slowly, as behind a queue that is filling, so the server never misses its leader.
        long startMicros = story.cluster.timeline().nowMicros();
        Runnable mend = story.cluster.meshes().tap((from, to, parcel) -> {
            if (to.server() != 3 || from == 3) {
                return true;
            }
            long delayMicros = Math.min((story.cluster.timeline().nowMicros() - startMicros) / 4, Micros.ofSeconds(10));
            story.cluster
                    .timeline()
                    .after(delayMicros, () -> story.cluster.meshes().deliverLate(from, to, parcel));
            return false;
        });

        Deque<Long> committedAtSeconds = new ArrayDeque<>();
        for (int second = 0; second < 60; second++) {
            story.passMillis(1_000);
            committedAtSeconds.add(
                    operator.replica(story.leaderOf("share0"), 1).orElseThrow().committedIndex());
            long overdue = committedAtSeconds.size() > 7 ? committedAtSeconds.remove() : 0;
            if (remote.isReady()) {
                assertThat(operator.replica(remote, 1).orElseThrow().appliedIndex())
                        .as("what a ready server has applied, against what was committed 7 s ago")
                        .isGreaterThanOrEqualTo(overdue);
            }
        }
        mend.run();
        story.cluster.await(remote::isReady, Micros.ofSeconds(30), () -> remote + " is ready");
    }

    @Test
    void aServerIsNotReadyWhileTheLoopOfAGroupThatItLedHangs() {
        var story = new Scenario(3, 3, 1);
        new Operator(story).fill("share0", 1);
        SimulatedServer leader = story.leaderOf("share0");
        for (int loop = 0; loop <= story.cluster.shape().loops(); loop++) {
            leader.process().stall("store-" + loop, Micros.ofSeconds(30));
        }

        story.passMillis(20_000);

        assertThat(story.leaderOf("share0")).isNotEqualTo(leader);
        assertThat(leader.isReady()).isFalse();
        story.cluster.await(leader::isReady, Micros.ofSeconds(30), () -> leader + " is ready");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aServerThatWakesFromALongPauseIsNotReadyUntilItHasCaughtUp(int id) {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        SimulatedServer sleeper = story.cluster.server(id);
        sleeper.process().pause(Micros.ofSeconds(3_600));
        Runnable mend = story.cluster.meshes().tap((from, to, parcel) -> to.server() != id || from == id);
        story.passMillis(5_000);
        operator.fill("share0", 10);
        story.passMillis(10_000);

        sleeper.process().resume();
        story.passMillis(300);

        assertThat(sleeper.isReady()).isFalse();
        mend.run();
        story.cluster.await(sleeper::isReady, Micros.ofSeconds(5), () -> sleeper + " is ready");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLeaderWhoseClockLeapsIsReadyAgainWithinASecond(int replicas) {
        var story = new Scenario(Shape.plain(replicas, replicas, 2).withGatewaysOnStores());
        story.connect();
        SimulatedServer leader = story.leaderOf("share0");

        story.cluster.jumpClock(leader.process(), Micros.ofSeconds(30));
        story.passMillis(1_000);

        assertThat(leader.isReady()).isTrue();
    }

    private static void wipeAndDemandThatReadyMeansCaughtUp(Operator operator, int id, int group) {
        SimulatedServer server = operator.story().cluster.server(id);
        server.swapDisk(new SimulatedDisk(new Dice(id)));
        server.start();
        operator.story().cluster.await(server::isReady, Micros.ofSeconds(300), () -> server + " is ready");

        assertThat(operator.replica(server, group).map(ReplicaStatus::role))
                .as("the replica of group %d on %s, which says that it is ready", group, server)
                .isNotEqualTo(Optional.of(ReplicaStatus.Role.REJOINING));
    }
}
