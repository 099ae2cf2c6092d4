package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Network;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.message.Message;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 3 of three is down, so the group commits only if server 2 counts. */
class PlannedRestartTest {
    private final Cluster cluster = Cluster.of(3);
    private final Node second = cluster.node(2);

    @BeforeEach
    void loseAServer() {
        cluster.node(3).crash();
        cluster.commit(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 5_000})
    void bothSurvivorsCanRestartInTurnAgainAndAgain(int downMillis) {
        for (int server : List.of(2, 1, 1, 2, 2)) {
            stop(cluster.node(server));
            cluster.runMillis(downMillis);
            cluster.node(server).start();
            cluster.commit(3);
            cluster.awaitCaughtUp(server);
        }
    }

    @Test
    void aDiskFromBeforeTheStopDoesNotVote() {
        MemoryDisk old = second.disk().copy();
        cluster.commit(3);
        stop(second);
        second.restartWith(old);
        assertStopped();
    }

    @Test
    void anOldLogBesideTheLatestTokenDoesNotVote() {
        MemoryDisk old = second.disk().copy();
        cluster.commit(3);
        stop(second);
        old.put("restart-tokens", second.disk().get("restart-tokens"));
        second.restartWith(old);
        assertStopped();
    }

    @Test
    void aTokenServesOnceEvenIfTheNewsOfTheStopIsRepeated() {
        List<Network.Packet> sent = cluster.network().watch();
        stop(second);
        MemoryDisk snapshot = second.disk().copy();
        second.start();
        cluster.commit(3);
        stop(second);
        repeatNewsOfStops(sent);
        second.restartWith(snapshot);
        assertStopped();
    }

    @Test
    void aTrusteeThatHasRestartedHonoursNoEarlierToken() {
        List<Network.Packet> sent = cluster.network().watch();
        stop(second);
        MemoryDisk snapshot = second.disk().copy();
        second.start();
        cluster.commit(3);
        stop(cluster.node(1));
        cluster.node(1).start();
        cluster.commit(3);
        repeatNewsOfStops(sent);
        second.restartWith(snapshot);
        assertStopped();
    }

    @Test
    void aCopiedFolderDoesNotVote() {
        stop(second);
        second.restartWith(second.disk().copyOfFiles());
        assertStopped();
    }

    @Test
    void aTokenLapsesWhenARunWithoutItIsAdmitted() {
        cluster.node(3).start();
        cluster.awaitCaughtUp(3);
        stop(second);
        MemoryDisk snapshot = second.disk().copy();
        second.restartWith(new MemoryDisk());
        cluster.awaitCaughtUp(2);
        cluster.network().isolate(1);
        cluster.await("the others to elect", () -> cluster.awaitLeader().id() != 1);
        cluster.commit(3);
        cluster.node(3).crash();
        second.restartWith(snapshot);
        cluster.network().heal();
        assertStopped();
    }

    private void repeatNewsOfStops(List<Network.Packet> sent) {
        sent.stream()
                .filter(packet -> packet.message() instanceof Message.Stopped)
                .toList()
                .forEach(cluster.network()::deliver);
    }

    private void stop(Node node) {
        node.stopOnPurpose();
        cluster.await("the stop", () -> !node.isUp());
    }

    private void assertStopped() {
        cluster.runMillis(5_000);
        assertThat(cluster.leader(0)).isEmpty();
        assertThat(second.status().role()).isEqualTo(ReplicaStatus.Role.REJOINING);
    }
}
