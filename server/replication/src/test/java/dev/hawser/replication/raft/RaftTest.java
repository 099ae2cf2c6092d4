package dev.hawser.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.Replica.Notices;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.checkpoint.CheckpointFolder;
import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.FakeLoop;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Network;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.wal.GroupLog;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.wal.HardState;
import dev.hawser.replication.wal.Recovery;
import dev.hawser.replication.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The remedies for what {@link LibraryBugsTest} shows, where the stories of the replicas do not need them already. */
class RaftTest {
    @Test
    void entriesAreCommittedAcrossTheLibrarysOwnSnapshot() throws IOException {
        var cluster = Cluster.of(3);
        long index = Integer.MAX_VALUE - 10L;
        restartFromCheckpoint(cluster, index);
        cluster.commit(20);

        cluster.node(3).restartWith(new MemoryDisk());
        cluster.awaitCaughtUp(3);
        cluster.commit(300);
        cluster.nodes().forEach(Node::restart);

        assertThat(cluster.awaitLeader().status().appliedIndex()).isGreaterThan(index + 320);
    }

    @Test
    void aLeaderThatStartedJustBeforeTheLibrarysSnapshotHasNoHolesInItsLog() throws IOException {
        var cluster = Cluster.of(3);
        MemoryDisk backup = cluster.node(3).disk().copy();
        restartFromCheckpoint(cluster, cluster.settings().checkpointEntries() - 8);
        cluster.awaitLeader();
        cluster.runMillis(200);
        cluster.node(3).crash();

        // The new leader does not know what server 3 holds, so its snapshot keeps as much as it may.
        cluster.node(1).replica().handOver(2);
        cluster.await("the handover", () -> cluster.node(2).ledger().isLeading());
        cluster.commit(5);
        cluster.node(3).restartWith(backup);

        cluster.awaitCaughtUp(3);
        cluster.commit(3);
    }

    @Test
    void aCandidateLearnsTheTermOfAVoterThatRefusesItsPreVote() {
        var cluster = Cluster.of(3);
        // Server 3 stands in vain, term after term, and is then left alone with server 2, whose log is longer.
        cluster.network().drop(packet -> packet.from() == 3 && packet.message() instanceof Message.VoteRequest);
        cluster.node(1).replica().handOver(3);
        cluster.runMillis(5);
        cluster.network().isolate(3);
        cluster.commit(5);
        cluster.runMillis(3_000);

        cluster.node(1).crash();
        cluster.network().heal();

        cluster.commit(1);
    }

    @Test
    void aNewcomerIsNotLookedForOneEntryAtATime() {
        var cluster = new Cluster(1, 4, 3, 1, ReplicationSettings.tiny().withCheckpointsAfter(1 << 20, 10_000)).start();
        cluster.commit(1_500);
        List<Network.Packet> packets = cluster.network().watch();

        cluster.moveTo(0, List.of(1, 2, 4));

        assertThat(packets)
                .filteredOn(packet -> packet.message() instanceof Message.Mismatch)
                .hasSizeLessThan(10);
    }

    @Test
    void aFollowerThatNeedsANewerCheckpointDoesNotWaitBecauseAnotherHasJustFetchedOne() {
        var cluster = Cluster.of(3);
        cluster.commit(20);
        cluster.node(3).restartWith(new MemoryDisk());
        cluster.awaitCaughtUp(3);
        cluster.commit(5);

        cluster.node(2).restartWith(new MemoryDisk());

        assertThat(cluster.awaitCaughtUp(2)).isLessThan(500);
    }

    @Test
    void aCommandDoesNotWaitForTheOneInFlight() {
        var cluster = Cluster.of(3);
        List<Network.Packet> appends = cluster.network().capture(packet -> packet.message() instanceof Message.Append);

        cluster.node(1).propose(0, 20);
        cluster.runMillis(1);
        cluster.node(1).propose(0, 20);
        cluster.runMillis(1);

        assertThat(appends)
                .extracting(
                        packet -> ((Message.Append) packet.message()).entries().size())
                .containsExactly(1, 1, 1, 1);
    }

    @Test
    void aLeaderCountsJustThePartOfItsLogThatIsSynced() {
        var cluster = Cluster.of(3);
        Node leader = cluster.node(1);
        int before = cluster.committed();
        cluster.network().isolate(3);
        List<Network.Packet> acks = cluster.network().watch();

        // The leader's disk stops after the first command, before the follower has answered for that.
        cluster.node(2).walLoop().pauseFor(Micros.ofMillis(10));
        leader.propose(0, 20);
        cluster.runMillis(5);
        leader.walLoop().pauseFor(Micros.ofMillis(50));
        leader.propose(0, 20);
        cluster.runMillis(30);

        assertThat(acks)
                .anyMatch(packet -> packet.message() instanceof Message.Ack ack
                        && ack.index() == leader.replica().last().index());
        assertThat(cluster.committed()).isEqualTo(before + 1);
        cluster.runMillis(30);
        assertThat(cluster.committed()).isEqualTo(before + 2);
    }

    @Test
    void aLeaderWhoseLogIsNeverAllSyncedNeedsNoMoreFollowersThanAMajority() {
        var cluster = Cluster.of(3);
        Node leader = cluster.node(1);
        int before = cluster.committed();
        cluster.network().isolate(3);

        // The leader hears of its first fsync only when its log has grown again.
        leader.loop().pauseFor(Micros.ofMillis(10));
        leader.propose(0, 20);
        cluster.runMillis(5);
        leader.walLoop().pauseFor(Micros.ofMillis(50));
        leader.propose(0, 20);
        cluster.runMillis(30);

        assertThat(cluster.committed()).isEqualTo(before + 1);
    }

    @Test
    void smallAppendsGoEightAtATimeAndLargeOnesTwo() {
        assertThat(appendsSentWithoutAnswer(20)).isEqualTo(8);
        assertThat(appendsSentWithoutAnswer(4 * ReplicationSettings.tiny().entryBytes()))
                .isEqualTo(2);
    }

    private static int appendsSentWithoutAnswer(int commandBytes) {
        var cluster = Cluster.of(3);
        List<Network.Packet> appends =
                cluster.network().capture(packet -> packet.to() == 2 && packet.message() instanceof Message.Append);
        for (int i = 0; i < 12; i++) {
            cluster.node(1).propose(0, commandBytes);
            cluster.runMillis(1);
        }
        return appends.size();
    }

    @Test
    void anAnnouncedCommitReachesEvenAFollowerWhoseDiskHasNotAnswered() {
        var cluster = Cluster.of(3);
        cluster.node(1).replica().announceCommits(Notices.AT_ONCE);
        cluster.node(3).walLoop().pauseFor(Micros.ofMillis(80));
        List<Network.Packet> packets = cluster.network().watch();

        cluster.commit(1);
        cluster.runMillis(1);

        assertThat(cluster.nodes()).allMatch(node -> node.ledger().count() == cluster.committed());
        cluster.runMillis(100);
        assertThat(packets)
                .filteredOn(packet -> packet.message() instanceof Message.Beat beat && !beat.wantsAnswer())
                .hasSize(2);
    }

    @Test
    void aFollowerIsServedThoughTheLibrarysSnapshotFellInsideACommand() {
        var cluster = Cluster.of(3);
        int interval = cluster.settings().checkpointEntries();
        cluster.network().isolate(3);
        cluster.nodes().forEach(node -> node.backgroundLoop().pauseFor(Micros.ofMillis(500)));
        cluster.commit((int) (interval - 3 - cluster.node(1).status().appliedIndex()));

        // Server 2 takes the command's parts up to the snapshot and a few more, and is then gone.
        cluster.network()
                .drop(packet -> packet.message() instanceof Message.Append append
                        && packet.to() == 2
                        && append.previous().index() >= interval);
        cluster.node(1).propose(0, 10 * cluster.settings().entryBytes());
        cluster.runMillis(20);
        cluster.node(2).crash();
        cluster.network().heal();

        cluster.commit(1);
    }

    @Test
    void aSoleVoterLeadsOnlyOnceItsTermIsDurable() {
        var sole = Cluster.of(1);
        sole.node(1).restart();
        sole.node(1).walLoop().pauseFor(Micros.ofMillis(500));

        assertThat(sole.await("the lead", () -> sole.node(1).ledger().isLeading()))
                .isBetween(500L, 510L);
    }

    private static void restartFromCheckpoint(Cluster cluster, long index) throws IOException {
        cluster.nodes().forEach(Node::crash);
        var header = new CheckpointHeader(0, new Position(1, index), 0, new Members(List.of(1, 2, 3), List.of()));
        for (Node node : cluster.nodes()) {
            var disk = new MemoryDisk();
            var loop = new FakeLoop(cluster.scheduler());
            var guarded = new GuardedDisk(disk, failure -> {});
            // A checkpoint that the log knows nothing of would count as damage.
            var wal = new WriteAheadLog(
                    Recovery.read(disk, Map.of(), List.of()), guarded, loop, loop, cluster.settings(), group -> {});
            var log = new GroupLog(wal, 0, HardState.NEW);
            log.setVote(1, 0);
            log.flush();
            var files = new CheckpointFolder(guarded, loop, 1 << 30, 0).filesOf(0, 0, loop);
            files.awaitTurn(() -> files.write(header, node.ledger().checkpoint(), stored -> {}));
            cluster.runMillis(10);
            loop.kill();
            node.restartWith(disk);
        }
    }
}
