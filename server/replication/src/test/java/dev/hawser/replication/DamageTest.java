package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that tear, rot and fail. */
class DamageTest {
    private static final String SEGMENTS = "wal-\\d+";
    private static final String SET_ASIDE = ".*\\.damaged";

    @Test
    void aTornLastFlushIsDroppedWithoutComplaint() {
        var sole = Cluster.of(1);
        sole.commit(5);
        Node node = sole.node(1);
        String segment = newestSegment(node);
        int end = endOfFlushes(node.disk().get(segment));
        node.disk().cutPowerAfter(1, () -> {
            byte[] torn = node.disk().get(segment);
            node.crash();
            Arrays.fill(torn, end + 50, end + 100, (byte) 0);
            node.disk().put(segment, torn);
        });
        node.propose(0, 300);
        sole.await("the power cut", () -> !node.isUp());

        node.start();

        assertThat(sole.awaitLeader().ledger().count()).isEqualTo(6);
        assertThat(node.disk().namesLike(SET_ASIDE)).isEmpty();
    }

    @Test
    void aDamagedLogIsSetAsideAndRebuiltFromThePeers() {
        var cluster = Cluster.of(3);
        cluster.commit(30);
        Node node = cluster.node(3);
        node.disk().flipBit(newestSegment(node), 200);

        node.restart();
        cluster.awaitCaughtUp(3);

        assertThat(node.disk().namesLike(SET_ASIDE)).isNotEmpty();
    }

    @Test
    void aGroupWhoseReplicasHaveAllDroppedLogStaysStopped() {
        var cluster = Cluster.of(3);
        cluster.commit(10);
        cluster.nodes().forEach(DamageTest::damageLogHalfway);

        // Setting the damage aside must not make the next start forget it.
        for (int start = 0; start < 2; start++) {
            cluster.nodes().forEach(Node::restart);
            cluster.runMillis(20_000);
            assertThat(cluster.leader(0)).isEmpty();
        }

        assertThat(cluster.nodes()).allMatch(node -> node.status().incomplete());
    }

    @Test
    void aGroupWhoseCheckpointsAreAllDamagedStaysStopped() {
        var cluster = Cluster.of(3);
        cluster.commit(300);
        cluster.runMillis(100);
        for (Node node : cluster.nodes()) {
            node.disk().flipBit(node.disk().namesLike(".*\\.checkpoint").get(0), 1_000);
        }

        cluster.nodes().forEach(Node::restart);
        cluster.runMillis(20_000);

        assertThat(cluster.leader(0)).isEmpty();
        assertThat(cluster.nodes()).allMatch(node -> node.status().incomplete());
    }

    @Test
    void aMajorityThatDroppedLogStopsTheGroup() {
        var cluster = Cluster.of(3);
        cluster.commit(10);
        cluster.runMillis(100);
        damageLogHalfway(cluster.node(1));
        damageLogHalfway(cluster.node(2));
        cluster.nodes().forEach(Node::restart);
        cluster.runMillis(20_000);
        assertThat(cluster.leader(0)).isEmpty();
    }

    @Test
    void aGroupStaysStoppedWithoutAMissingReplicaIfAnotherDroppedLog() {
        var cluster = Cluster.of(3);
        cluster.commit(10);
        cluster.runMillis(100);
        cluster.node(3).crash();
        damageLogHalfway(cluster.node(1));
        List<Node> left = List.of(cluster.node(1), cluster.node(2));
        left.forEach(Node::restart);
        cluster.runMillis(20_000);

        assertThat(cluster.leader(0)).isEmpty();
    }

    @Test
    void oneDamagedReplicaAtATimeIsMendedWhileTheOthersRun() {
        var cluster = Cluster.of(3);
        for (Node damaged : cluster.nodes()) {
            cluster.commit(10);
            damageLogHalfway(damaged);

            damaged.restart();

            cluster.nodes().forEach(node -> cluster.awaitCaughtUp(node.id()));
            assertThat(damaged.disk().namesLike(SET_ASIDE)).isNotEmpty();
            assertThat(damaged.status().incomplete()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void oneDamagedReplicaStopsAColdStart(int replicas) {
        var cluster = Cluster.of(replicas);
        cluster.commit(10);
        damageLogHalfway(cluster.node(2));

        cluster.nodes().forEach(Node::restart);
        cluster.runMillis(10_000);

        assertThat(cluster.leader(0)).isEmpty();
        assertThat(cluster.nodes())
                .filteredOn(node -> node.status().incomplete())
                .containsExactly(cluster.node(2));
    }

    @Test
    void aPowerCutDuringRecoveryDoesNotHideTheDamage() {
        for (int steps = 0; steps < 15; steps++) {
            var cluster = Cluster.of(3);
            cluster.commit(10);
            Node node = cluster.node(3);
            damageLogHalfway(node);
            node.crash();
            cluster.network().isolate(3);
            node.disk().cutPowerAfter(steps, () -> {});
            try {
                node.start();
            } catch (MemoryDisk.Abandoned expected) {
                // The power went before recovery had finished.
            }

            node.restart();

            assertThat(node.status().incomplete())
                    .as("cut after %d steps", steps)
                    .isTrue();
        }
    }

    @Test
    void tornTailsOnAllReplicasRecoverUnattended() {
        var cluster = Cluster.of(3);
        for (int round = 0; round < 30; round++) {
            cluster.commit(3);
            cluster.runMillis(10);
            cluster.nodes().forEach(node -> node.disk().cutPowerAfter(1, node::crash));
            cluster.awaitLeader().propose(0, 500);
            cluster.runMillis(10);

            cluster.nodes().forEach(Node::restart);

            cluster.nodes().forEach(node -> cluster.awaitCaughtUp(node.id()));
        }
        assertThat(cluster.nodes())
                .allMatch(node -> node.disk().namesLike(SET_ASIDE).isEmpty());
    }

    @Test
    void aSoleReplicaRefusesToStartIfEvenItsLastCommitIsDamagedAndChangesNothing() {
        var sole = Cluster.of(1);
        Node node = sole.node(1);
        String segment = newestSegment(node);
        int end = endOfFlushes(node.disk().get(segment));
        sole.commit(0, 1, 300);
        sole.runMillis(600);
        node.disk().flipBit(segment, end + 200);

        assertThatThrownBy(node::restart).hasMessageContaining("has no other replica");

        node.disk().flipBit(segment, end + 200);
        node.start();
        assertThat(sole.awaitLeader().ledger().count()).isEqualTo(2);
    }

    @Test
    void aMissingSegmentIsDamage() throws IOException {
        var sole = Cluster.of(1);
        sole.node(1).backgroundLoop().kill();
        sole.commit(0, 60, 400);
        MemoryDisk disk = sole.node(1).disk();
        disk.delete(disk.namesLike(SEGMENTS).get(1));
        disk.syncFolder();

        assertThatThrownBy(sole.node(1)::restart).hasMessageContaining("damaged");
    }

    @Test
    void aDamagedCheckpointIsSetAsideAndRebuiltFromThePeers() {
        var cluster = Cluster.of(3);
        Node node = damageCheckpoint(cluster, 3);

        cluster.awaitCaughtUp(3);

        assertThat(node.disk().namesLike(SET_ASIDE)).hasSize(1);
    }

    @Test
    void aSoleReplicaWithADamagedCheckpointStopsAndKeepsIt() {
        var sole = Cluster.of(1);
        Node node = damageCheckpoint(sole, 1);

        sole.runMillis(1_000);

        assertThat(node.status().role()).isEqualTo(Role.STOPPED);
        assertThat(node.diskFailures()).singleElement().asString().contains("no other replica");
        assertThat(node.disk().namesLike(".*\\.checkpoint")).hasSize(1);
    }

    @Test
    void aFullDiskStopsItsReplicaAndTheGroupGoesOn() {
        var cluster = Cluster.of(3);
        Node leader = cluster.node(1);
        leader.disk().setFailing(true);

        cluster.commit(200);

        assertThat(leader.status().role()).isEqualTo(Role.STOPPED);
        assertThat(leader.diskFailures()).hasSize(1);
        leader.disk().setFailing(false);
        leader.restart();
        cluster.awaitCaughtUp(1);
    }

    @Test
    void aClosedHostStopsItsReplicas() {
        var sole = Cluster.of(1);

        CompletableFuture<Void> closed = sole.node(1).host().close();
        sole.await("the close", closed::isDone);

        assertThat(closed).isCompleted();
        assertThat(sole.node(1).status().role()).isEqualTo(Role.STOPPED);
        assertThat(sole.node(1).ledger().isLeading()).isFalse();
    }

    @Test
    void aDataFolderServesOneServerAtATime(@TempDir Path folder) throws IOException {
        byte[] written = new byte[3 << 20];
        new Random(1).nextBytes(written);
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("first")) {
            file.write(5, ByteBuffer.wrap(written));
            disk.rename("first", "second");
            assertThatThrownBy(() -> FileDisk.lock(folder)).hasMessageContaining("in use by another Hawser server");
        }

        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("second")) {
            byte[] read = new byte[written.length];
            file.read(5, ByteBuffer.wrap(read));
            assertThat(read).isEqualTo(written);
            assertThat(disk.list()).containsExactly("second");
        }
    }

    private static Node damageCheckpoint(Cluster cluster, int server) {
        cluster.commit(300);
        cluster.runMillis(100);
        Node node = cluster.node(server);
        node.disk().flipBit(node.disk().namesLike(".*\\.checkpoint").get(0), 1_000);
        node.restart();
        return node;
    }

    private static void damageLogHalfway(Node node) {
        String segment = node.disk().namesLike(SEGMENTS).stream()
                .max(Comparator.comparingInt(name -> endOfFlushes(node.disk().get(name))))
                .orElseThrow();
        node.disk().flipBit(segment, endOfFlushes(node.disk().get(segment)) / 2);
    }

    private static String newestSegment(Node node) {
        return Collections.max(node.disk().namesLike(SEGMENTS));
    }

    /** Returns about where the flushes of a zero-filled segment end. */
    private static int endOfFlushes(byte[] segment) {
        int end = segment.length;
        while (segment[end - 1] == 0) {
            end--;
        }
        return end;
    }
}
