package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.Replica.Notices;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Network.Packet;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.message.Message;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A follower commits on its leader's word and its own disk, and on nothing less. A hop takes 500 µs here, and an fsync 300. */
class CountingFollowersTest {
    private Cluster cluster = announcing(Cluster.of(3));

    @Test
    void followersApplyAfterOneHopAndOneFsyncAndNeedNoNotice() {
        List<Packet> packets = cluster.network().watch();
        int before = cluster.committed();

        cluster.node(1).propose(0, 20);
        cluster.scheduler().runFor(900);

        assertThat(cluster.nodes().stream().map(node -> node.ledger().count() - before))
                .containsExactly(0, 1, 1);
        cluster.runMillis(10);
        assertThat(cluster.node(1).ledger().count()).isEqualTo(before + 1);
        assertThat(packets).noneMatch(packet -> packet.message() instanceof Message.Beat);
    }

    @Test
    void followersHearOfACommitThatTheLeadersDiskHasNoPartIn() {
        cluster.node(1).walLoop().pauseFor(Micros.ofMillis(80));

        cluster.commit(1);
        cluster.runMillis(1);

        assertThat(cluster.nodes()).allMatch(node -> node.ledger().count() == cluster.committed());
    }

    @Test
    void aFollowerWhoseDiskHangsLearnsFromTheNextAppend() {
        cluster.node(3).walLoop().pauseFor(Micros.ofMillis(80));

        cluster.commit(3);

        assertThat(cluster.node(3).ledger().count()).isGreaterThanOrEqualTo(cluster.committed() - 1);
    }

    @Test
    void aLeaderWhoseFsyncFailsGivesNoWord() {
        cluster.network().isolate(3);
        cluster.node(1).disk().failNextSync();

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    @Test
    void aFollowerWhoseFsyncFailsDoesNotCountItself() {
        cluster.network().isolate(3);
        cluster.node(2).disk().failNextSync();

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    @Test
    void aFollowerDoesNotCountItselfWhileItsFsyncLasts() {
        cluster.network().isolate(3);
        cluster.node(2).walLoop().pauseFor(Micros.ofSeconds(1));

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    @Test
    void theWordOfADeposedLeaderCommitsNothingOfItsSuccessors() {
        List<Packet> words = cluster.network().capture(packet -> packet.to() == 3 && isWord(packet));
        cluster.network().isolate(1);
        for (int count = 0; count < 5; count++) {
            cluster.node(1).propose(0, 20);
        }
        cluster.await("a successor", () -> cluster.node(2).ledger().isLeading());
        cluster.node(2).walLoop().pauseFor(Micros.ofSeconds(1));

        assertThat(words).isNotEmpty();
        words.forEach(cluster.network()::deliver);

        assertThat(commitsAfterAProposalOf(2)).isZero();
    }

    /** A follower may have acknowledged only entries of an earlier term, which a majority can hold and still lose. */
    @Test
    void noWordIsGivenBeforeAnEntryOfTheTermIsCommitted() {
        cluster.network().isolate(1);
        cluster.network().drop(packet -> packet.message() instanceof Message.Append);
        cluster.await("a successor", () -> cluster.node(2).status().leader() == 2);
        cluster.runMillis(150);
        List<Packet> words = cluster.network().capture(CountingFollowersTest::isWord);

        cluster.node(2).replica().announceCommits(Notices.AHEAD);
        cluster.node(2).propose(0, 20);
        cluster.runMillis(50);

        assertThat(words).isEmpty();
    }

    @Test
    void aRejoiningFollowerGetsNoWord() {
        cluster.network().isolate(2);
        cluster.node(3).restart();
        cluster.runMillis(200);

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    @Test
    void aWordForItsLastRunDoesNotCountAtAFollowerThatHasRestarted() {
        cluster.network().isolate(2);
        cluster.network().drop(packet -> packet.from() == 3);
        cluster.node(3).restart();
        cluster.runMillis(50);

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    @Test
    void aReplacedRunThatDoesNotKnowItCommitsNothing() {
        cluster.node(3).loop().pauseFor(Micros.ofSeconds(2));
        List<Packet> packets = cluster.network().watch();
        Node twin = cluster.startStandIn(3, new MemoryDisk());
        cluster.awaitCaughtUp(3);
        cluster.runMillis(2_500);

        cluster.network().leadToTwin(Set.of(1));
        cluster.network().drop(packet -> packet.touches(1) && packet.touches(2));
        cluster.network().drop(packet -> packet.message() instanceof Message.Replaced);
        List.copyOf(packets).stream()
                .filter(packet -> packet.to() == 3 && packet.message() instanceof Message.Append)
                .forEach(cluster.network()::deliver);

        assertThat(commitsAfterAProposalOf(1)).isZero();
        assertThat(twin.replica().last().index())
                .isGreaterThan(cluster.node(1).status().committedIndex());
    }

    @Test
    void aLearnerGetsNoWord() {
        cluster = announcing(new Cluster(1, 4, 3, 1, ReplicationSettings.tiny()).start());
        cluster.node(1).replica().moveTowards(List.of(1, 2, 4));
        cluster.awaitCaughtUp(4);
        cluster.runMillis(10);
        assertThat(cluster.node(1).status().learners()).containsExactly(4);
        cluster.network().isolate(2);
        cluster.network().isolate(3);

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    @Test
    void twoOfFiveCommitNothing() {
        cluster = announcing(Cluster.of(5));
        List.of(3, 4, 5).forEach(cluster.network()::isolate);

        assertThat(commitsAfterAProposalOf(1)).isZero();
    }

    private static Cluster announcing(Cluster cluster) {
        cluster.node(1).replica().announceCommits(Notices.AHEAD);
        cluster.commit(1);
        cluster.runMillis(5);
        return cluster;
    }

    private static boolean isWord(Packet packet) {
        return packet.message() instanceof Message.Synced;
    }

    /** Returns how many more commands any replica has applied a little later. */
    private int commitsAfterAProposalOf(int leader) {
        int before = cluster.committed();
        cluster.node(leader).propose(0, 20);
        cluster.runMillis(300);
        return cluster.committed() - before;
    }
}
