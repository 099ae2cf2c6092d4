package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedCounter;
import dev.hawser.testkit.TestCluster;
import org.junit.jupiter.api.Test;

class YardTest {
    @Test
    void secondProcessSeesTheFirstOnesCommit() throws Exception {
        try (TestCluster cluster = TestCluster.start();
                Hawser planner = cluster.connect();
                Hawser auditor = cluster.connect()) {
            SharedCounter moves = planner.create("yard/A").counter("moves");
            planner.run(tx -> moves.add(tx, 1));

            SharedCounter audited = auditor.open("yard/A").counter("moves");
            long seen = auditor.transact(tx -> audited.get(tx));
            assertThat(seen).isEqualTo(1);
        }
    }
}
