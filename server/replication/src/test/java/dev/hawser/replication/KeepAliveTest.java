package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.Node;
import org.junit.jupiter.api.Test;

/** A replica that is busy with one long task is told from one that is gone. */
class KeepAliveTest {
    private final Cluster cluster = new Cluster(1, 3, 3, 1, ReplicationSettings.tiny())
            .withKeepAliveLoops()
            .start();
    private final Node leader = cluster.node(1);
    private final int term = leader.status().term();

    @Test
    void aLeaderThatIsBusyForTwoSecondsKeepsItsPlace() {
        leader.loop().pauseFor(Micros.ofSeconds(2));

        assertThatNoElectionFollows();
    }

    @Test
    void aLeaderWhoseFollowersAreBusyForTwoSecondsKeepsItsPlace() {
        cluster.node(2).loop().pauseFor(Micros.ofSeconds(2));
        cluster.node(3).loop().pauseFor(Micros.ofSeconds(2));

        assertThatNoElectionFollows();
    }

    @Test
    void aLeaderWhoseLoopHangsIsReplacedWithinThreeSeconds() {
        leader.loop().pauseFor(Micros.ofSeconds(60));

        assertThat(awaitSuccessorMillis()).isLessThan(3_000);
    }

    @Test
    void aLeaderWhoseWholeServerIsPausedIsReplacedAsSoonAsADeadOne() {
        leader.loop().pauseFor(Micros.ofSeconds(60));
        leader.keepAliveLoop().pauseFor(Micros.ofSeconds(60));

        assertThat(awaitSuccessorMillis()).isLessThan(700);
    }

    @Test
    void aLeaderThatIsDiscardedIsNotKeptAlive() {
        leader.replica().discard();

        assertThat(awaitSuccessorMillis()).isLessThan(700);
    }

    private void assertThatNoElectionFollows() {
        cluster.runMillis(3_000);
        cluster.commit(1);

        assertThat(cluster.nodes()).allMatch(node -> node.status().term() == term);
    }

    private long awaitSuccessorMillis() {
        return cluster.await(
                "a successor",
                () -> cluster.leader(0).filter(node -> node.id() != 1).isPresent());
    }
}
