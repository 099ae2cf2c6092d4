package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Network;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.message.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointingTest {
    private static final String CHECKPOINTS = ".*\\.checkpoint";

    @Test
    void theDiskStaysSmallWhileOneGroupIsBusyAndAnotherIsQuiet() {
        var cluster = new Cluster(1, 3, 3, 2, ReplicationSettings.tiny()).start();

        cluster.commit(0, 4_000, 500);

        assertThat(cluster.node(1).disk().sizeBytes()).isLessThan(400_000);
        cluster.nodes().forEach(Node::restart);
        cluster.commit(1, 1, 20);
    }

    @Test
    void theDiskStaysSmallWhileAnotherGroupHasNoMajority() {
        var cluster = new Cluster(1, 3, 3, 2, ReplicationSettings.tiny()).start();
        cluster.network().drop(packet -> packet.mailbox().number() == 1);
        cluster.leader(1).orElseThrow().propose(1, 20);

        cluster.commit(0, 4_000, 500);

        assertThat(cluster.nodes()).allMatch(node -> node.disk().sizeBytes() < 400_000);
        cluster.network().heal();
        cluster.nodes().forEach(Node::restart);
        cluster.commit(1, 1, 20);
    }

    @Test
    void aFollowerThatCannotApplyTakesNoMoreEntriesAndCatchesUpLater() {
        var cluster = Cluster.of(3);
        cluster.commit(0, 1, 20);
        Node slow = cluster.nodes().stream()
                .filter(node -> !node.ledger().isLeading())
                .findFirst()
                .orElseThrow();
        slow.ledger().setStalled(true);
        long bytesBefore = slow.disk().sizeBytes();

        for (int i = 0; i < 180; i++) {
            cluster.awaitLeader().propose(0, 500);
            cluster.runMillis(20);
        }

        assertThat(cluster.awaitLeader().ledger().count()).isGreaterThan(180);
        assertThat(slow.disk().sizeBytes() - bytesBefore).isLessThan(40_000);
        slow.ledger().setStalled(false);
        cluster.runMillis(5_000);
        assertThat(slow.ledger().count())
                .isEqualTo(cluster.awaitLeader().ledger().count());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaWhoseCheckpointHangsKeepsItsLogWithinItsHeapAndTheOthersGoOn(boolean leads) {
        var cluster = Cluster.of(3);
        cluster.commit(0, 1, 20);
        Node hung = cluster.nodes().stream()
                .filter(node -> node.ledger().isLeading() == leads)
                .findFirst()
                .orElseThrow();
        hung.ledger().withRoomForLog(4_000);
        hung.ledger().setRoomForLongerLog(4_000);
        hung.disk().stallFilesLike(".*writing");

        int sinceCheckpoint = 0;
        for (int i = 0; i < 90; i++) {
            int before = hung.ledger().count();
            cluster.awaitLeader().propose(0, 500);
            cluster.runMillis(200);
            // It leaps when it has fetched a checkpoint, which replaces its log.
            int gained = hung.ledger().count() - before;
            sinceCheckpoint = gained > 1 ? 0 : sinceCheckpoint + gained;
            assertThat(sinceCheckpoint).isLessThan(30);
        }

        assertThat(cluster.awaitLeader().ledger().count()).isGreaterThan(70);
    }

    @Test
    void aSlowCheckpointHoldsUpNoCommitAndTheLogIsKeptUntilItIsDurable() {
        var sole = Cluster.of(1);
        sole.commit(0, 20, 400);
        // The checkpoint gets its turn, and then hangs, while the loop's other work goes on.
        sole.node(1).disk().stallFilesLike(".*writing");
        sole.commit(0, 80, 400);

        long startMicros = sole.scheduler().nowMicros();
        sole.commit(0, 30, 400);
        assertThat(sole.scheduler().nowMicros() - startMicros).isLessThan(Micros.ofMillis(100));
        assertThat(sole.node(1).disk().namesLike(CHECKPOINTS)).isEmpty();
        sole.node(1).restart();

        assertThat(sole.awaitLeader().ledger().count()).isEqualTo(131);
    }

    @Test
    void aCheckpointWaitsUntilTheMachineIsThroughWithALargeCommand() {
        var sole = new Cluster(1, 1, 1, 1, ReplicationSettings.tiny().withSizes(256 << 10, 64 << 10)).start();
        sole.commit(0, 1, 20);
        var first = sole.node(1).disk().namesLike(CHECKPOINTS);
        sole.node(1).ledger().setBusy(true);
        sole.commit(0, 1, 2 * (int) sole.settings().checkpointLogBytes());
        sole.commit(0, 3, 20);
        sole.runMillis(1_000);
        assertThat(sole.node(1).disk().namesLike(CHECKPOINTS)).isEqualTo(first);

        sole.node(1).ledger().setBusy(false);
        sole.runMillis(1_000);
        assertThat(sole.node(1).disk().namesLike(CHECKPOINTS)).isNotEqualTo(first);
    }

    @Test
    void theDiskStaysSmallThoughTheMachineIsAlwaysBusy() {
        var sole = Cluster.of(1);
        sole.commit(0, 1, 20);
        var first = sole.node(1).disk().namesLike(CHECKPOINTS);
        sole.node(1).ledger().setBusy(true);
        sole.commit(0, 20, 2 * (int) sole.settings().checkpointLogBytes());
        assertThat(sole.node(1).disk().namesLike(CHECKPOINTS)).isNotEqualTo(first);

        sole.commit(0, 4_000, 20);
        assertThat(sole.node(1).disk().sizeBytes()).isLessThan(400_000);
    }

    @Test
    void aWipedReplicaHoldsTheLeadersCheckpointDurablyBeforeItAcknowledges() {
        var cluster = Cluster.of(3);
        cluster.commit(500);
        cluster.node(3).restartWith(new MemoryDisk());
        cluster.node(3).backgroundLoop().delayEachTask(Micros.ofMillis(50));

        List<Network.Packet> acks =
                cluster.network().capture(packet -> packet.from() == 3 && packet.message() instanceof Message.Ack);
        cluster.await("an acknowledgement", () -> !acks.isEmpty());

        assertThat(cluster.node(3).disk().copy().namesLike(CHECKPOINTS)).hasSize(1);
        assertThat(cluster.node(3).ledger().installs()).isEqualTo(1);
    }

    @Test
    void aCheckpointIsFetchedAtAQuarterOfThePaceOfWritingOne() {
        var slow = new ReplicationSettings(100_000, 450_000, 8 << 10, 512, 16 << 10, 100, 40 << 10);
        var cluster = new Cluster(1, 3, 3, 1, slow).start();
        cluster.commit(500);
        cluster.runMillis(2_000);
        List<Network.Packet> packets = cluster.network().watch();
        cluster.node(3).restartWith(new MemoryDisk());

        long millis =
                cluster.await("the checkpoint", () -> cluster.node(3).ledger().installs() == 1);

        long pieces = packets.stream()
                .filter(packet -> packet.message() instanceof Message.Piece)
                .count();
        assertThat(pieces).isGreaterThan(4);
        assertThat(millis).as("512 bytes every 50 ms").isBetween(49 * (pieces - 1), 50 * pieces + 200);
    }

    @Test
    void timersThatFireLateDoNotSlowTheFetchOfACheckpoint() {
        var slow = new ReplicationSettings(100_000, 450_000, 8 << 10, 128, 16 << 10, 100, 10 << 10);
        var cluster = new Cluster(1, 3, 3, 1, slow).start();
        cluster.commit(1_500);
        cluster.runMillis(2_000);
        List<Network.Packet> packets = cluster.network().watch();
        cluster.node(3).restartWith(new MemoryDisk());

        long millis = 0;
        for (; cluster.node(3).ledger().installs() == 0 && millis < 20_000; millis += 100) {
            cluster.node(3).loop().pauseFor(80_000);
            cluster.runMillis(100);
        }

        long pieces = packets.stream()
                .filter(packet -> packet.message() instanceof Message.Piece)
                .count();
        assertThat(pieces).isGreaterThan(15);
        assertThat(millis).as("128 bytes every 50 ms").isLessThan(50 * pieces + 500);
    }

    @Test
    void aCheckpointThatIsReplacedFasterThanThePaceAllowsArrivesAllTheSame() {
        var slow = new ReplicationSettings(100_000, 450_000, 8 << 10, 512, 16 << 10, 100, 40 << 10);
        var cluster = new Cluster(1, 3, 3, 1, slow).start();
        cluster.commit(500);
        cluster.runMillis(2_000);
        cluster.node(3).restartWith(new MemoryDisk());

        for (int round = 0; round < 40 && cluster.node(3).ledger().installs() == 0; round++) {
            cluster.commit(0, 50, 500);
            cluster.runMillis(10);
        }

        assertThat(cluster.node(3).ledger().installs()).isPositive();
    }

    @Test
    void aQuickLogIsCheckpointedLessOftenIfTheHeapHasRoom() {
        int withoutRoom = checkpointsOfAQuickLog(16 << 10);

        assertThat(checkpointsOfAQuickLog(128 << 10)).isBetween(1_000 * 500 / (80 << 10), withoutRoom / 2);
    }

    private static int checkpointsOfAQuickLog(long roomBytes) {
        var cluster = new Cluster(
                        1, 1, 1, 1, new ReplicationSettings(100_000, 450_000, 8 << 10, 512, 16 << 10, 10_000, 40 << 10))
                .start();
        cluster.node(1).ledger().withRoomForLog(roomBytes);
        Set<String> names = new HashSet<>();
        for (int i = 0; i < 1_000; i++) {
            cluster.commit(0, 1, 500);
            names.addAll(cluster.node(1).disk().namesLike(CHECKPOINTS));
        }
        return names.size();
    }

    /** A checkpoint has 2,800 bytes, and an entry counts as 100. */
    @Test
    void aLargeGroupsLogGrowsAsLargeAsItsCheckpointIfTheHeapHasRoom() {
        int checkpointsInLog = 1_000 * 100 / 2_800;

        assertThat(checkpointsOfALargeGroup(0)).isGreaterThan(2 * checkpointsInLog);
        assertThat(checkpointsOfALargeGroup(1 << 20)).isBetween(checkpointsInLog, checkpointsInLog * 3 / 2);
    }

    @Test
    void aRestartedReplicaPutsOffItsCheckpointLikeOneThatHasJustWrittenIt() {
        var cluster = largeGroup();
        MemoryDisk disk = cluster.node(1).disk();
        while (disk.namesLike(CHECKPOINTS).isEmpty()) {
            cluster.commit(0, 1, 36);
        }
        List<String> first = disk.namesLike(CHECKPOINTS);
        cluster.commit(0, 15, 36);

        cluster.node(1).restartWith(disk);
        cluster.runMillis(5_000);
        assertThat(disk.namesLike(CHECKPOINTS)).isEqualTo(first);

        cluster.runMillis(30_000);
        assertThat(disk.namesLike(CHECKPOINTS)).isNotEqualTo(first);
    }

    private static int checkpointsOfALargeGroup(long freeBytes) {
        var cluster = largeGroup();
        cluster.node(1).ledger().setRoomForLongerLog(freeBytes);
        Set<String> names = new HashSet<>();
        for (int i = 0; i < 1_000; i++) {
            cluster.commit(0, 1, 36);
            names.addAll(cluster.node(1).disk().namesLike(CHECKPOINTS));
        }
        return names.size();
    }

    private static Cluster largeGroup() {
        return new Cluster(
                        1, 1, 1, 1, new ReplicationSettings(100_000, 450_000, 8 << 10, 512, 1 << 10, 10_000, 1 << 10))
                .start();
    }

    @Test
    void aLeaderWhoseCheckpointHasRottedWritesAnotherForItsFollower() {
        var cluster = Cluster.of(3);
        cluster.commit(500);
        cluster.runMillis(100);
        MemoryDisk disk = cluster.node(1).disk();
        disk.flipBit(disk.namesLike(CHECKPOINTS).get(0), 1_000);

        cluster.node(3).restartWith(new MemoryDisk());

        cluster.awaitCaughtUp(3);
    }
}
