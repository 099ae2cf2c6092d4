package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.Network;
import dev.hawser.replication.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new leader finds the end of a follower's log, which is 1,500 entries before that of its own, and sends the entries that it has. */
class FarBehindTest {
    private final Cluster cluster = new Cluster(1, 3, 3, 1, ReplicationSettings.defaults()).start();

    @Test
    void aFollowerThatTheMajorityNeedsGetsNoCheckpoint() {
        cluster.commit(5);
        cluster.network().isolate(3);
        cluster.commit(1_500);

        assertThat(loseLeaderAndCatchUp(3)).noneMatch(Message.Offer.class::isInstance);
    }

    @Test
    void norDoesOneWhoseLastEntriesWereNeverCommitted() {
        cluster.commit(5);
        cluster.network().isolate(1);
        for (int lost = 0; lost < 5; lost++) {
            cluster.node(1).propose(0, 20);
            cluster.runMillis(5);
        }
        cluster.commit(1_500);

        assertThat(loseLeaderAndCatchUp(1)).noneMatch(Message.Offer.class::isInstance);
    }

    /** The leaps then pass the start of the log, so it gets a checkpoint. */
    @Test
    void oneMostOfWhoseEntriesWereNeverCommittedIsNotAskedAboutEach() {
        cluster.commit(5);
        cluster.network().isolate(1);
        for (int lost = 0; lost < 16; lost++) {
            cluster.node(1).propose(0, 20);
            cluster.runMillis(5);
        }
        cluster.commit(1_500);

        loseLeaderAndCatchUp(1);
    }

    private List<Message> loseLeaderAndCatchUp(int behind) {
        cluster.awaitLeader().kill();
        cluster.network().heal();
        List<Network.Packet> sent = cluster.network().watch();

        cluster.commit(5);
        cluster.awaitCaughtUp(behind);

        assertThat(sent)
                .filteredOn(packet -> packet.message() instanceof Message.Mismatch)
                .hasSizeBetween(1, 50);
        return sent.stream().map(Network.Packet::message).toList();
    }
}
