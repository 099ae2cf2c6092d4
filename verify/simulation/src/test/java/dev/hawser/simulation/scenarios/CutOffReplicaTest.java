package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import org.junit.jupiter.api.Test;

/** The directory's log is quiet, so a replica that hears nothing of it does not fall behind. */
class CutOffReplicaTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final Operator operator = new Operator(story);

    @Test
    void aReplicaThatHearsNoLeaderIsReportedThoughItLacksNothing() {
        story.passMillis(8_000);
        int follower = operator.status().groups().get(0).leader() % 3 + 1;
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT
                        || to.number() != 0
                        || (from != follower && to.server() != follower));
        story.passMillis(10_000);

        ClusterStatus status = operator.status();

        assertThat(status.problems()).singleElement().asString().contains("server " + follower, "groups [0]");
        assertThat(status.settled()).isFalse();
        mend.run();
        assertThat(operator.awaitStatus(ClusterStatus::settled).problems()).isEmpty();
    }
}
