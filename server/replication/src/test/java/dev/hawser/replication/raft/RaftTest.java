package dev.hawser.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.checkpoint.CheckpointFolder;
import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.FakeLoop;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.wal.GuardedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftTest {
    @Test
    void entriesAreCommittedAcrossTheLibrarysOwnSnapshot() {
        var cluster = Cluster.of(3);
        cluster.nodes().forEach(Node::crash);
        long index = Integer.MAX_VALUE - 10L;
        var header = new CheckpointHeader(0, new Position(1, index), 0, new Members(List.of(1, 2, 3), List.of()));
        for (Node node : cluster.nodes()) {
            var disk = new MemoryDisk();
            var loop = new FakeLoop(cluster.scheduler());
            var files = new CheckpointFolder(new GuardedDisk(disk, failure -> {}), loop, 1 << 30).filesOf(0, 0, loop);
            files.awaitTurn(() -> files.write(header, node.ledger().checkpoint(), stored -> {}));
            cluster.runMillis(10);
            node.restartWith(disk);
        }
        cluster.commit(20);

        cluster.node(3).restartWith(new MemoryDisk());
        cluster.awaitCaughtUp(3);
        cluster.commit(300);
        cluster.nodes().forEach(Node::restart);

        assertThat(cluster.awaitLeader().status().appliedIndex()).isGreaterThan(index + 320);
    }
}
