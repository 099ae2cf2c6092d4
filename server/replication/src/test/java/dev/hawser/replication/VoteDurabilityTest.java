package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A vote that a crash can erase could be cast again for a rival, so it counts only once it is durable. With the leader
 * of three gone, an election needs both other votes, and so nobody may win while either is not on its disk. These tests
 * read no message, and so hold for any engine behind {@link Replication}.
 */
class VoteDurabilityTest {
    private static final int WATCH_MILLIS = 5_000;

    private final Cluster cluster = Cluster.of(3);

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void nobodyWinsWhileAVoteWaitsForItsDisk(int slow) {
        cluster.runMillis(1_000);
        cluster.node(slow).walLoop().pauseFor(Micros.ofMillis(WATCH_MILLIS + 1));

        cluster.node(1).crash();

        assertThatNobodyWins();
        assertThat(cluster.awaitLeader().id()).isIn(2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void nobodyWinsWithAVoteThatWasWrittenButNeverSynced(int unlucky) {
        cluster.runMillis(1_000);
        Node voter = cluster.node(unlucky);
        voter.disk().cutPowerAfter(1, voter::crash);

        cluster.node(1).crash();

        assertThatNobodyWins();
        assertThat(voter.isUp()).as("the voter's power is on").isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void theTermDoesNotRiseWhileADiskHangs(int hung) {
        int before = cluster.awaitLeader().status().term();
        cluster.runMillis(1_000);
        cluster.node(hung).walLoop().pauseFor(Micros.ofSeconds(120));

        cluster.node(1).crash();
        cluster.runMillis(120_000);

        assertThat(cluster.awaitLeader().status().term()).isLessThan(before + 10);
    }

    @Test
    void norDoesItWhileACandidateIsLeftAlone() {
        int before = cluster.awaitLeader().status().term();
        cluster.runMillis(1_000);
        cluster.node(1).crash();
        cluster.await("server 2 to stand", () -> cluster.node(2).status().term() > before);

        cluster.node(3).crash();
        cluster.runMillis(120_000);
        assertThat(cluster.node(2).status().term()).isLessThan(before + 10);
        cluster.node(1).start();
        cluster.node(3).start();

        assertThat(cluster.awaitLeader().status().term()).isLessThan(before + 10);
    }

    /** A winner shows in the status at once, though it could commit nothing without that same disk. */
    private void assertThatNobodyWins() {
        for (int millis = 0; millis < WATCH_MILLIS; millis++) {
            cluster.runMillis(1);
            for (int server = 2; server <= 3; server++) {
                assertThat(cluster.node(server).status().leader())
                        .as("the leader that server %d knows after %d ms", server, millis)
                        .isIn(0, 1);
            }
        }
    }
}
