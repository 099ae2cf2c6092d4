package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that have lost something, though all that is left on them can be read. */
class LostFilesTest {
    private static final String CHECKPOINTS = ".*\\.checkpoint";
    private static final String SEGMENTS = "wal-\\d+";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartDoesNotBelieveAFlushWhoseSyncFailed(boolean cacheIsShort) {
        var cluster = Cluster.of(3);
        cluster.runMillis(3_000);
        cluster.nodes().forEach(node -> node.disk().failNextSync());
        cluster.awaitLeader().propose(0, 100);
        cluster.runMillis(1_000);
        assertThat(cluster.nodes()).allMatch(node -> node.diskFailures().size() == 1);

        cluster.nodes().forEach(Node::kill);
        if (cacheIsShort) {
            cluster.nodes().forEach(node -> node.disk().evictOnceRead());
        }
        cluster.nodes().forEach(Node::start);
        cluster.commit(10);
        cluster.nodes().forEach(Node::restart);

        cluster.commit(1);
    }

    @Test
    void logsThatHaveLostTheirEndStopTheGroup() {
        var cluster = Cluster.of(3);
        cluster.commit(10);
        cluster.runMillis(1_100);
        cluster.nodes().forEach(Node::crash);
        cluster.nodes().forEach(node -> keepOfNewestSegment(node, 512));

        assertStaysStopped(cluster);
    }

    @Test
    void aSoleReplicaNoticesALostEndRightAfterAnOrderlyStop() {
        var sole = Cluster.of(1);
        sole.commit(10);
        Node node = sole.node(1);
        CompletableFuture<Void> closed = node.host().close();
        sole.await("the close", closed::isDone);
        node.crash();
        keepOfNewestSegment(node, 512);

        assertThatThrownBy(node::start).hasMessageContaining("has no other replica");
    }

    @Test
    void logsThatHaveLostTheirOldestSegmentsStopAQuietGroup() throws IOException {
        var cluster = new Cluster(1, 3, 3, 2, ReplicationSettings.tiny()).start();
        cluster.commit(310);
        cluster.runMillis(1_000);
        cluster.commit(1, 25, 300);
        for (Node node : cluster.nodes()) {
            node.crash();
            List<String> segments = node.disk().namesLike(SEGMENTS);
            for (String segment : segments.subList(0, segments.size() - 1)) {
                remove(node, segment);
            }
        }

        assertStaysStopped(cluster);
    }

    @Test
    void aCheckpointWithoutAnyLogIsIncomplete() throws IOException {
        var cluster = Cluster.of(3);
        cluster.commit(310);
        cluster.runMillis(1_000);
        for (Node node : cluster.nodes()) {
            node.crash();
            remove(node, SEGMENTS + "|log-extent");
        }

        assertStaysStopped(cluster);
    }

    @Test
    void aMissingCheckpointIsNoticedThoughNoEntryFollowsIt() throws IOException {
        var cluster = Cluster.of(3);
        cluster.network().isolate(3);
        cluster.commit(300);
        // Server 3 gets nothing but a checkpoint, so its log is empty.
        cluster.network().heal();
        cluster.network().drop(packet -> packet.to() == 3 && packet.message() instanceof Message.Append);
        Node node = cluster.node(3);
        cluster.await("a checkpoint", () -> node.ledger().installs() > 0);
        cluster.runMillis(10);
        node.crash();
        remove(node, CHECKPOINTS);
        cluster.network().isolate(3);

        node.start();
        cluster.runMillis(100);

        assertThat(node.status().incomplete()).isTrue();
    }

    @Test
    void theLogAfterAMissingCheckpointIsNotDestroyed() throws IOException {
        var cluster = Cluster.of(3);
        cluster.commit(310);
        cluster.runMillis(1_000);
        List<MemoryDisk> whole =
                cluster.nodes().stream().map(node -> node.disk().copy()).toList();
        Position last = cluster.awaitLeader().replica().last();
        for (Node node : cluster.nodes()) {
            node.crash();
            remove(node, CHECKPOINTS);
        }
        // So many starts make the log move its entries out of the old segments.
        for (int start = 0; start < 30; start++) {
            cluster.nodes().forEach(Node::restart);
            cluster.runMillis(200);
        }
        assertStaysStopped(cluster);

        // The operator finds the checkpoints, and puts them back.
        for (Node node : cluster.nodes()) {
            node.crash();
            MemoryDisk before = whole.get(node.id() - 1);
            before.namesLike(CHECKPOINTS).forEach(name -> node.disk().put(name, before.get(name)));
            node.start();
        }
        cluster.runMillis(1_000);

        assertThat(cluster.nodes()).allMatch(node -> !node.replica().last().isBefore(last));
    }

    @Test
    void oldCopiesOfMostFoldersStopTheGroup() {
        var cluster = Cluster.of(3);
        cluster.network().isolate(3);
        List<MemoryDisk> old = List.of(
                cluster.node(1).disk().copyOfFiles(), cluster.node(2).disk().copyOfFiles());
        cluster.commit(10);
        cluster.node(1).restartWith(old.get(0));
        cluster.node(2).restartWith(old.get(1));
        cluster.network().heal();

        assertStaysStopped(cluster);
    }

    @Test
    void oneOldSnapshotAndOneEmptyDiskStopTheGroup() {
        var cluster = Cluster.of(3);
        MemoryDisk old = cluster.node(2).disk().copy();
        cluster.node(1).crash();
        cluster.commit(10);
        cluster.node(2).restartWith(old);
        cluster.node(3).restartWith(new MemoryDisk());
        cluster.node(1).start();

        assertStaysStopped(cluster);
    }

    @Test
    void aSoleVoterDoesNotAnswerFromAnOldCopy() {
        var sole = Cluster.of(1);
        MemoryDisk old = sole.node(1).disk().copyOfFiles();
        sole.commit(10);
        sole.node(1).restartWith(old);

        assertStaysStopped(sole);
    }

    @Test
    void anOldCopyIsNoticedThoughItWasWrittenOverThePresentFiles() throws IOException {
        var sole = Cluster.of(1);
        Node node = sole.node(1);
        MemoryDisk old = node.disk().copyOfFiles();
        sole.commit(10);
        sole.runMillis(1_100);
        node.crash();
        for (String name : old.list()) {
            try (Disk.File file = node.disk().open(name)) {
                file.write(0, ByteBuffer.wrap(old.get(name)));
                file.sync();
            }
        }

        assertStaysStopped(sole);
    }

    @Test
    void aRealFileKeepsItsBirthAndItsCopyDoesNot(@TempDir Path folder) throws Exception {
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("first")) {
            long birth = disk.birthMillis("first");
            Thread.sleep(30);
            file.write(0, ByteBuffer.allocate(1));
            disk.rename("first", "second");
            Files.copy(folder.resolve("second"), folder.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);

            assertThat(disk.birthMillis("second")).isEqualTo(birth);
            assumeTrue(birth != 0, "this file system keeps no times of birth");
            assertThat(disk.birthMillis("copy")).isNotEqualTo(birth);
        }
    }

    @Test
    void aRestartedReplicaKeepsTheCommitsThatARolledBackGroupLost() {
        var cluster = rolledBackWithoutServerOne();

        cluster.node(1).start();
        cluster.runMillis(3_000);

        assertThat(cluster.node(1).status().role()).isEqualTo(Role.STOPPED);
    }

    @Test
    void aCheckpointDoesNotReplaceTheCommitsThatARolledBackGroupLost() {
        var cluster = rolledBackWithoutServerOne();
        // Neither the beginning of the leader's term nor its log now tells where the two histories part.
        cluster.commit(300);
        cluster.node(2).replica().handOver(3);
        cluster.node(3).replica().handOver(2);
        cluster.runMillis(500);
        cluster.commit(1);

        cluster.node(1).start();
        cluster.runMillis(3_000);

        assertThat(cluster.node(1).status().role()).isEqualTo(Role.STOPPED);
        assertThat(cluster.node(1).disk().namesLike(CHECKPOINTS)).isEmpty();
    }

    /** Server 1 is not told of its removal, so its log still has both as voters. */
    @Test
    void aSoleVotersPredecessorDoesNotGoOnWithItsEmptyDisk() {
        var cluster = new Cluster(1, 2, 1, 1, ReplicationSettings.tiny()).start();
        cluster.moveTo(0, List.of(2));
        cluster.commit(5);
        cluster.node(1).restart();
        cluster.node(2).restartWith(new MemoryDisk());

        cluster.runMillis(10_000);

        assertThat(cluster.leader(0)).isEmpty();
    }

    @Test
    void aSoleVotersMoveGoesOnAfterALossOfPowerAtAnyMoment() {
        for (int millis = 0; millis < 150; millis++) {
            var cluster = new Cluster(millis, 2, 1, 1, ReplicationSettings.tiny()).start();
            cluster.node(2).restartWith(new MemoryDisk());
            cluster.runMillis(100);
            for (int passed = 0; passed < millis; passed++) {
                cluster.leader(0).ifPresent(leader -> leader.replica().moveTowards(List.of(2)));
                cluster.runMillis(1);
            }

            cluster.nodes().forEach(Node::restart);

            cluster.moveTo(0, List.of(2));
            cluster.commit(1);
        }
    }

    @Test
    void aCheckpointThatIsDurableBeforeItsGroupsFirstRecordPutsNoOtherGroupInDoubt() {
        var sole = Cluster.of(1);
        sole.commit(300);
        Node node = sole.node(1);
        node.crash();
        // A newcomer does not wait for the log when it fetches a checkpoint, and then the power may go.
        String checkpoint = node.disk().namesLike(CHECKPOINTS).get(0);
        node.disk().put(checkpoint.replace("group-0", "group-7"), node.disk().get(checkpoint));

        node.start();

        assertThat(node.disk().namesLike(".*incomplete")).containsExactly("group-7.incomplete");
        sole.commit(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedReplicaKeepsItsEntriesButNotTheOtherGroupsLog(boolean stopsWhileStarting) {
        var cluster = new Cluster(1, 3, 3, 2, ReplicationSettings.tiny()).start();
        cluster.commit(10);
        cluster.runMillis(500);
        Node node = cluster.node(3);
        if (stopsWhileStarting) {
            node.restart();
        }
        node.replica(0).stop();

        cluster.commit(1, 2_000, 400);

        assertThat(node.disk().namesLike(SEGMENTS)).hasSizeLessThan(30);
        cluster.network().isolate(3);
        node.restart();
        cluster.runMillis(100);
        assertThat(node.status().incomplete()).isFalse();
        assertThat(node.replica(0).committed().index()).isGreaterThan(10);
    }

    @Test
    void restartsDoNotFillTheDisk() {
        int checkpointLogBytes = 16 << 10;
        var settings = ReplicationSettings.tiny().withCheckpointsAfter(checkpointLogBytes, 10_000);
        var cluster = new Cluster(1, 3, 3, 1, settings).start();
        Node node = cluster.node(3);

        for (int i = 0; i < 100; i++) {
            node.restart();
            cluster.awaitCaughtUp(3);
            cluster.runMillis(500);
        }

        // With the real settings, this is 1 GB.
        assertThat(node.disk().sizeBytes()).isLessThan(32L * checkpointLogBytes);
    }

    /** All disks are rolled back, and the group goes on. Server 1 is then down, and has its true disk again. */
    private static Cluster rolledBackWithoutServerOne() {
        var cluster = Cluster.of(3);
        List<MemoryDisk> old =
                cluster.nodes().stream().map(node -> node.disk().copy()).toList();
        int kept = cluster.committed();
        cluster.commit(10);
        cluster.runMillis(1_000);
        MemoryDisk whole = cluster.node(1).disk().copy();
        cluster.nodes().forEach(node -> node.restartWith(old.get(node.id() - 1)));
        cluster.history(0).giveUpAfter(kept);
        cluster.commit(1);
        cluster.runMillis(200);
        cluster.node(1).restartWith(whole);
        cluster.node(1).crash();
        cluster.commit(1);
        return cluster;
    }

    /** It restarts all twice, as a start must not forget what the one before it has found. */
    private static void assertStaysStopped(Cluster cluster) {
        for (int start = 0; start < 2; start++) {
            cluster.nodes().forEach(Node::restart);
            cluster.runMillis(5_000);
            assertThat(cluster.leader(0)).isEmpty();
        }
    }

    private static void keepOfNewestSegment(Node node, int bytes) {
        String segment = Collections.max(node.disk().namesLike(SEGMENTS));
        node.disk().put(segment, Arrays.copyOf(node.disk().get(segment), bytes));
    }

    private static void remove(Node node, String pattern) throws IOException {
        for (String name : node.disk().namesLike(pattern)) {
            node.disk().delete(name);
        }
        node.disk().syncFolder();
    }
}
