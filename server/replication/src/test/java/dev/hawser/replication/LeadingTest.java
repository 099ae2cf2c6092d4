package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.Network;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.message.Credential;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.world.Mailbox;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits, elections and their timing, in simulated time. */
class LeadingTest {
    private final Cluster cluster = Cluster.of(3);

    @Test
    void theFirstFounderOfEachGroupWinsAColdStart() {
        var spread = new Cluster(1, 3, 3, 7, ReplicationSettings.tiny()).start();

        for (int group = 0; group < 7; group++) {
            assertThat(spread.leader(group).orElseThrow().id())
                    .isEqualTo(spread.founders(group).get(0));
        }
    }

    @Test
    void aSilentLeaderIsReplacedWithinSevenHundredMilliseconds() {
        cluster.node(1).crash();

        assertThat(cluster.await("a leader", () -> cluster.leader(0).isPresent()))
                .isBetween(300L, 700L);
    }

    @Test
    void aFollowerAppliesALongCommandWhileItsLeaderIsBusyWithIt() {
        Node leader = cluster.node(1);
        leader.ledger().afterApply(() -> leader.loop().pauseFor(Micros.ofMillis(100)));

        cluster.commit(0, 1, 3 * cluster.settings().entryBytes());
        cluster.runMillis(50);

        assertThat(List.of(cluster.node(2), cluster.node(3)))
                .anyMatch(node -> node.ledger().count() == cluster.committed());
    }

    @Test
    void aLeaderThatIsCutOffGivesUp() {
        cluster.network().isolate(1);

        assertThat(cluster.await("its end", () -> !cluster.node(1).ledger().isLeading()))
                .isLessThan(1_100);
    }

    @Test
    void stallsAndSlowDisksCauseNoElection() {
        int term = cluster.node(1).status().term();
        cluster.nodes().forEach(node -> node.walLoop().delayEachTask(Micros.ofMillis(1_200)));

        for (int i = 0; i < 12; i++) {
            cluster.node(1 + i % 3).loop().pauseFor(Micros.ofMillis(250));
            cluster.commit(1);
        }

        assertThat(cluster.nodes()).allMatch(node -> node.status().term() == term);
    }

    @Test
    void slowDisksStillElectALeader() {
        for (Node node : cluster.nodes()) {
            node.restart();
            node.walLoop().delayEachTask(Micros.ofMillis(600));
        }

        cluster.commit(1);
    }

    @Test
    void followersThatWerePausedTogetherDoNotDeposeTheLeader() {
        int term = cluster.node(1).status().term();
        cluster.network().drop(packet -> packet.from() == 1);
        cluster.node(2).loop().pauseFor(Micros.ofMillis(700));
        cluster.node(3).loop().pauseFor(Micros.ofMillis(700));
        cluster.runMillis(720);
        cluster.network().heal();

        cluster.runMillis(2_000);

        assertThat(cluster.nodes()).allMatch(node -> node.status().term() == term);
    }

    @Test
    void nothingCommitsUntilAMajorityHasSyncedIt() {
        cluster.node(1).walLoop().pauseFor(Micros.ofMillis(500));
        cluster.node(2).walLoop().pauseFor(Micros.ofMillis(500));
        cluster.node(1).propose(0, 20);

        assertThat(cluster.await("the commit", () -> cluster.committed() == 2)).isBetween(500L, 510L);
    }

    @Test
    void aSoleReplicaCommitsOnlyWhatItHasSynced() {
        var sole = Cluster.of(1);
        sole.node(1).walLoop().pauseFor(Micros.ofMillis(500));
        sole.node(1).propose(0, 20);

        assertThat(sole.await("the commit", () -> sole.committed() == 2)).isBetween(500L, 510L);
    }

    @Test
    void aLeaderWithAStuckDiskHandsOver() {
        cluster.node(1).walLoop().pauseFor(Micros.ofSeconds(100));

        cluster.commit(60);

        assertThat(cluster.awaitLeader().id()).isNotEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"3, 300", "3, 1000", "5, 300", "5, 1000"})
    void aBusyLeaderWithACrawlingDiskHandsOverAndRests(int replicas, int syncMillis) {
        Cluster busy = Cluster.of(replicas);
        Node crawling = busy.node(1);
        crawling.walLoop().delayEachTask(Micros.ofMillis(syncMillis));

        flood(busy, 2_000);

        assertThat(busy.awaitLeader().id()).isNotEqualTo(1);
        assertThat(crawling.status().resting()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"300, 300, 300", "350, 300, 320", "1000, 900, 1100", "300, 1, 1000", "15, 1, 1"})
    void aBusyLeaderStaysUnlessItsDiskAloneHoldsUpTheGroup(int ownMillis, int secondMillis, int thirdMillis) {
        int term = cluster.node(1).status().term();
        cluster.node(1).walLoop().delayEachTask(Micros.ofMillis(ownMillis));
        cluster.node(2).walLoop().delayEachTask(Micros.ofMillis(secondMillis));
        cluster.node(3).walLoop().delayEachTask(Micros.ofMillis(thirdMillis));

        flood(cluster, 10_000);

        assertThat(cluster.nodes()).allMatch(node -> node.status().term() == term);
    }

    /** Proposes a window's worth in each 80 ms. */
    private static void flood(Cluster flooded, int millis) {
        for (int passed = 0; passed < millis; passed += 5) {
            flooded.leader(0).ifPresent(leader -> leader.propose(0, 500));
            flooded.runMillis(5);
        }
    }

    @Test
    void aBusyLeaderSendsOneAppendPerEntryAndFollowerAndLittleElse() {
        Node leader = cluster.node(1);
        List<Network.Packet> packets = cluster.network().watch();
        leader.ledger().afterApply(() -> {
            if (cluster.committed() <= 50) {
                leader.propose(0, 20);
            }
        });

        leader.propose(0, 20);
        cluster.await("fifty commits", () -> cluster.committed() > 50);

        assertThat(packets.size()).isBetween(2 * 2 * 50 - 2, 2 * 2 * 50 + 4);
    }

    @Test
    void idleFollowersLearnOfACommitWithinMilliseconds() {
        cluster.commit(1);

        assertThat(cluster.awaitCaughtUp(2) + cluster.awaitCaughtUp(3)).isLessThanOrEqualTo(4);
    }

    @Test
    void theLargestCommandTravelsInSmallMessagesAndOnlyOnce() {
        var real = new Cluster(1, 3, 3, 1, ReplicationSettings.defaults().withSizes(2 << 20, 512 << 10)).start();
        List<Network.Packet> packets = real.network().watch();

        real.commit(0, 1, Replica.MAX_COMMAND_BYTES);
        real.awaitCaughtUp(3);

        assertThat(packets).allMatch(packet -> packet.bytes().length < 3 << 20);
        assertThat(packets.stream().mapToLong(packet -> packet.bytes().length).sum())
                .isLessThan(2L * Replica.MAX_COMMAND_BYTES + (1 << 20));
    }

    @Test
    void anExceptionFromApplyEscapesOnTheLoop() {
        cluster.node(2).ledger().afterApply(() -> {
            throw new IllegalStateException("a bug");
        });

        assertThatThrownBy(() -> cluster.commit(2)).hasMessage("a bug");
    }

    @Test
    void leadershipIsHandedOverWithinMilliseconds() {
        cluster.node(1).propose(0, 20);
        cluster.node(1).replica().handOver(3);

        assertThat(cluster.await("the handover", () -> cluster.node(3).ledger().isLeading()))
                .isLessThan(20);
        assertThat(cluster.committed()).isEqualTo(2);
    }

    @Test
    void commitsDoNotWaitForASuccessorThatIsBehind() {
        var real = new Cluster(1, 3, 3, 1, ReplicationSettings.defaults()).start();
        real.awaitCaughtUp(3);
        real.network().drop(packet -> packet.to() == 3 && packet.message() instanceof Message.Append);
        real.commit(100);
        real.runMillis(200);

        real.node(1).replica().handOver(3);
        int before = real.committed();
        real.node(1).propose(0, 20);

        assertThat(real.await("the commit", () -> real.committed() > before)).isLessThan(20);
    }

    @Test
    void anAcknowledgementFromAnEarlierTermCountsForNothing() {
        cluster.node(1).replica().handOver(2);
        cluster.await("the handover", () -> cluster.node(2).ledger().isLeading());
        cluster.network().drop(packet -> packet.message() instanceof Message.Ack);
        cluster.node(2).propose(0, 20);
        cluster.runMillis(10);

        ReplicaStatus leader = cluster.node(2).status();
        var stale =
                new Envelope(leader.term() - 1, 7, Credential.FOUNDER, new Message.Ack(1, leader.appliedIndex() + 1));
        cluster.network().deliver(new Network.Packet(3, new Mailbox(2, Mailbox.Kind.RAFT, 0), stale.encode()));
        cluster.runMillis(100);

        assertThat(cluster.committed()).isEqualTo(1);
    }

    @Test
    void fourHundredGroupsShareOneLog() {
        var many = new Cluster(1, 3, 3, 400, ReplicationSettings.tiny().withSizes(64 << 10, 512));
        many.nodes().forEach(Node::start);
        many.nodes().forEach(node -> node.loop().delayEachTask(1));
        for (int group = 0; group < 400; group++) {
            many.commit(group, 1, 20);
        }

        many.node(1).crash();

        for (int group = 0; group < 400; group++) {
            many.commit(group, 1, 20);
        }
    }
}
