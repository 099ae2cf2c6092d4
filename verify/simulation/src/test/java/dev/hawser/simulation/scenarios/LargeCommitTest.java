package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commit of torture's {@code LargeTransactionTest}, here with the demand that rests on time. */
class LargeCommitTest {
    private static final int OBJECTS_PER_SHARE = 600;
    private static final int OBJECT_BYTES = 10 << 10;
    private static final int BULK_BYTES = 100_000;

    private final Scenario story = new Scenario(Shapes.with(Shape.plain(3, 3, 3), ReplicationSettings.defaults()));

    /** Work takes no time here, so the stores' threads are held up. On starved cores, this commit has done so for 1.75 s. */
    @ParameterizedTest
    @CsvSource({"0, 3", "1750, 1", "1750, 2", "1750, 3"})
    void eighteenMegabytesOverThreeGroupsCauseNoElection(int busyMillis, int busyLeaders) {
        var operator = new Operator(story);
        SimulatedClient planner = story.connect();
        SimulatedClient console = story.connect();
        List<Integer> termsBefore = terms(operator.awaitStatus(ClusterStatus::settled));
        Set<Integer> busy = new HashSet<>();
        story.cluster.meshes().tap((from, to, message) -> {
            if (to.kind() == Mailbox.Kind.RAFT
                    && message.length > BULK_BYTES
                    && busy.size() < busyLeaders
                    && busy.add(from)) {
                List.of("store-0", "store-1")
                        .forEach(loop -> story.cluster.server(from).process().stall(loop, Micros.ofMillis(busyMillis)));
            }
            return true;
        });

        var commit = planner.hawser().runAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(90)), tx -> {
            for (int key = 0; key < OBJECTS_PER_SHARE; key++) {
                for (String share : story.shares) {
                    manifest(planner, share).put(tx, key, new byte[OBJECT_BYTES]);
                }
            }
        });

        assertThat(story.await(commit)).isInstanceOf(Outcome.Committed.class);
        story.passMillis(5_000);
        assertThat(story.shares)
                .allMatch(
                        share -> manifest(console, share).size(console.hawser().snapshot()) == OBJECTS_PER_SHARE);
        assertThat(busy).as("the leaders that were held up").hasSize(busyLeaders);
        assertThat(terms(operator.awaitStatus(ClusterStatus::settled))).isEqualTo(termsBefore);
    }

    private static SharedMap<Integer, byte[]> manifest(SimulatedClient client, String share) {
        return client.share(share).map("manifest", Integer.class, byte[].class);
    }

    private static List<Integer> terms(ClusterStatus status) {
        return status.groups().stream().map(ClusterStatus.GroupStatus::term).toList();
    }
}
