package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.Node;
import org.junit.jupiter.api.Test;

/** Followers of a machine that allows it apply commands some time after the leader. */
class GatheringTest {
    private final Cluster cluster = Cluster.of(3);

    GatheringTest() {
        cluster.nodes().forEach(node -> node.ledger().allowLag());
    }

    @Test
    void followersApplyALastFewCommandsLateButUnasked() {
        Node leader = cluster.awaitLeader();
        int before = leader.ledger().count();

        leader.propose(0, 10);
        cluster.runMillis(20);
        assertThat(leader.ledger().count()).isEqualTo(before + 1);
        assertThat(cluster.node(2).ledger().count()).isEqualTo(before);

        cluster.runMillis(80);
        assertThat(cluster.node(2).ledger().count()).isEqualTo(before + 1);
    }

    @Test
    void aFollowerThatIsHandedTheLeadHasAppliedAllThatItGathered() {
        Node leader = cluster.awaitLeader();
        cluster.commit(5);
        int applied = leader.ledger().count();

        leader.replica().handOver(2);
        cluster.await("the handover", () -> cluster.node(2).ledger().isLeading());

        assertThat(cluster.node(2).ledger().count()).isEqualTo(applied);
    }
}
