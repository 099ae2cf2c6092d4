package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.message.Message;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A server that was taken for dead, and got a stand-in, wakes. The history fails a story if a confirmed command is lost. */
class TwinTest {
    private static final long FROZEN_MICROS = 4_000_000;

    private final Cluster cluster = Cluster.of(3);

    @Test
    void aLeaderDoesNotCountTheAcknowledgementsOfAReplacedRun() {
        Node twin = replace(3);
        cluster.awaitCaughtUp(3);
        cluster.await("the twin to wake", () -> cluster.scheduler().nowMicros() > FROZEN_MICROS + 500_000);
        int before = cluster.committed();

        split(1, 2);
        cluster.node(1).propose(0, 20);
        cluster.runMillis(300);

        assertThat(cluster.committed()).isEqualTo(before);
        cluster.await("the other side to elect", () -> cluster.awaitLeader().id() != 1);
        cluster.commit(5);
        assertThat(twin.status().role()).isEqualTo(ReplicaStatus.Role.REJOINING);
    }

    @Test
    void aVoterThatNeverHeardTheStandInDoesNotCountTheVoteOfAReplacedRun() {
        cluster.network().drop(packet -> packet.touches(2) && packet.touches(3));
        replace(3);
        cluster.awaitCaughtUp(3);
        cluster.network().heal();

        split(2, 1);
        cluster.commit(5);
        cluster.runMillis(8_000);

        assertThat(cluster.node(2).status().leader()).isZero();
    }

    @Test
    void aCheckpointRemembersWhichRunsAreReplaced() {
        replace(3);
        cluster.awaitCaughtUp(3);
        cluster.commit(300);
        cluster.node(2).restartWith(new MemoryDisk());
        cluster.awaitCaughtUp(2);

        split(2, 1);
        cluster.commit(5);
        cluster.runMillis(8_000);

        assertThat(cluster.node(2).ledger().installs()).isPositive();
        assertThat(cluster.node(2).status().leader()).isZero();
    }

    @Test
    void aStandInThatHelpedToElectALeaderCommitsNothingUntilTheOthersKnowOfIt() {
        // Server 2 votes, but gets no entries. The stand-in of the leader has the best log, and so all must agree.
        cluster.network().drop(packet -> packet.to() == 2 && packet.message() instanceof Message.Append);
        cluster.commit(1);
        cluster.runMillis(300);
        cluster.network()
                .drop(packet -> packet.to() == 1
                        && packet.from() == 3
                        && cluster.leader(0).isEmpty()
                        && packet.message() instanceof Message.VoteRequest);
        cluster.network().drop(packet -> packet.to() == 2 && packet.from() == 3);
        cluster.node(1).loop().pauseFor(FROZEN_MICROS);
        cluster.startStandIn(1, cluster.node(1).disk().copy());
        cluster.await("the stand-in to win", () -> cluster.node(1).status().leader() == 1);
        cluster.runMillis(300);

        assertThat(cluster.node(1).ledger().isLeading()).isFalse();
        cluster.network().heal();
        cluster.commit(1);
    }

    @Test
    void aReplacedRunRejoinsIfItsStandInIsGone() {
        Node twin = replace(3);
        cluster.awaitCaughtUp(3);
        cluster.commit(5);

        cluster.node(3).crash();
        cluster.network().leadToTwin(Set.of(1, 2));
        cluster.await("the twin to catch up", () -> cluster.hasCaughtUp(twin, 0));
        cluster.node(2).crash();

        cluster.commit(1);
    }

    @Test
    void aFounderThatHasHelpedToElectALeaderDoesNotStartTheGroupAgainWithAReplacedRun() {
        var added = new Cluster(1, 3, 3, 1, ReplicationSettings.tiny());
        added.node(2).start();
        added.runMillis(100);
        Node twin = added.startStandIn(2, new MemoryDisk());
        // Server 3 votes, but gets no entries, and so never learns of the stand-in.
        added.network().drop(packet -> packet.to() == 3 && packet.message() instanceof Message.Append);
        added.node(1).start();
        added.node(3).start();
        added.commit(5);

        added.network().leadToTwin(Set.of(3));
        added.network().drop(packet -> packet.touches(3) && packet.touches(1));
        added.runMillis(2_000);
        twin.replica().voteAsFounder();
        added.node(3).replica().voteAsFounder();
        added.runMillis(8_000);

        assertThat(twin.ledger().isLeading()).isFalse();
        assertThat(added.node(3).status().leader()).isZero();
    }

    @Test
    void aRestartedReplicaThatNeverHeardOfTheStandInDoesNotElectTheReplacedRun() {
        // Server 2 votes for the stand-in's leader, but gets no entries.
        cluster.network().drop(packet -> packet.to() == 2 && !isAboutAnElection(packet.message()));
        // Only a stand-in on a snapshot can vote without having caught up.
        cluster.node(3).loop().pauseFor(FROZEN_MICROS);
        cluster.startStandIn(3, cluster.node(3).disk().copy());
        cluster.node(1).restart();
        cluster.node(2).restart();
        cluster.commit(5);
        cluster.network().heal();
        split(2, 1);

        cluster.runMillis(12_000);
        assertThat(cluster.node(2).status().leader()).isZero();
    }

    private static boolean isAboutAnElection(Message message) {
        return message instanceof Message.VoteRequest || message instanceof Message.Vote;
    }

    @Test
    void aReplacedRunElectsNobodyAfterALaterOutage() {
        replace(3);
        cluster.awaitCaughtUp(3);
        cluster.network().isolate(1);
        cluster.network().isolate(2);
        cluster.runMillis(1_000);
        cluster.network().heal();
        cluster.commit(1);
        cluster.nodes().forEach(node -> cluster.awaitCaughtUp(node.id()));
        int besideTwin = cluster.awaitLeader().id() == 2 ? 1 : 2;

        split(besideTwin, 3 - besideTwin);
        cluster.commit(5);
        cluster.runMillis(8_000);

        assertThat(cluster.node(besideTwin).status().leader()).isZero();
    }

    private Node replace(int server) {
        cluster.node(server).loop().pauseFor(FROZEN_MICROS);
        return cluster.startStandIn(server, new MemoryDisk());
    }

    private void split(int besideTwin, int besideStandIn) {
        cluster.network().leadToTwin(Set.of(besideTwin));
        cluster.network().drop(packet -> packet.touches(besideTwin) && packet.touches(besideStandIn));
    }
}
