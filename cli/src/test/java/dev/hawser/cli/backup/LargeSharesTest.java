package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.cli.backup.LargeShares.Placed;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LargeSharesTest {
    @Test
    @ExpectedToFail(value = "journal/bugs/a-restore-lumps-the-large-shares.md", withExceptions = AssertionError.class)
    void sharesThatFilledTwoStoresEvenlyAreSpreadEvenlyAgain() {
        ClusterStatus status;
        try (var cluster = TestCluster.start(ClusterPlan.servers(2).replicas(1).groups(2))) {
            status = Json.read(cluster.connect().admin("status", "{}"), ClusterStatus.class);
        }
        List<Placed> allInOne = List.of(share("a", 3), share("b", 3), share("c", 2), share("d", 2), share("e", 2));

        long moved = LargeShares.moves(status, allInOne).stream()
                .mapToLong(Placed::bytes)
                .sum();

        assertThat(moved).isEqualTo(6L << 20);
    }

    private static Placed share(String name, long megabytes) {
        return new Placed(name, megabytes << 20, 1);
    }
}
