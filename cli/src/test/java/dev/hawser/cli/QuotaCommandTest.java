package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class QuotaCommandTest {
    @Test
    void quotasAreSetAsTypedAndRestoredWithAShareThatIsBeyondItsOwn(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("port.backup");
        String listed;
        try (var cluster = TestCluster.start(ClusterPlan.servers(1))) {
            Hawser hawser = cluster.connect();
            SharedMap<String, String> plans = hawser.create("scratch/1").map("plans", String.class);
            hawser.run(tx -> plans.put(tx, "a", "x".repeat(5_000)));

            quota(cluster, "set scratch/* --each 1.5KB --shares 20").succeeded();
            quota(cluster, "set --subject optimiser --commits 500/s --bytes 5m/s")
                    .succeeded();
            quota(cluster, "set old/* --shares 1").succeeded();
            quota(cluster, "drop old/*").succeeded();
            assertThat(quota(cluster, "drop --subject scratch/*").failed()).contains("does not exist");
            assertThat(quota(cluster, "set scratch/* --commits 5").failed()).contains("either");
            assertThat(quota(cluster, "set scratch/*").failed()).contains("either");
            assertThat(quota(cluster, "set --each 5m").failed()).contains("pattern");
            assertThat(quota(cluster, "set scratch/* --each 0").failed()).contains("50m");

            listed = quota(cluster, "list").succeeded();
            assertThat(listed)
                    .hasLineCount(3)
                    .containsPattern("shares +scratch/\\* +1.5 KB +20 +- +-")
                    .containsPattern("subject +optimiser +- +- +500/s +5.0 MB/s");
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertThat(quota(restored, "list").succeeded()).isEqualTo(listed);
            Hawser hawser = restored.connect();
            SharedMap<String, String> plans = hawser.open("scratch/1").map("plans", String.class);
            assertThat(plans.get(hawser.snapshot(), "a")).hasSize(5_000);
            assertThatThrownBy(() -> hawser.run(tx -> plans.put(tx, "b", "y"))).hasMessageContaining("'scratch/*'");
        }
    }

    @Test
    void overHttpTheRefusalIsAnOutcome() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1))) {
            Hawser hawser = cluster.connect();
            hawser.create("scratch/1");
            quota(cluster, "set scratch/* --each 1k").succeeded();
            String body = """
                    {"id": "%s", "writes": [{"share": "scratch/1", "collection": "plans", "key": "a", "value": "%s"}]}
                    """.formatted(hawser.newTransactionId(), "x".repeat(5_000));
            var request = HttpRequest.newBuilder(URI.create("http://" + cluster.addresses() + "/v1/commit"))
                    .version(HttpClient.Version.HTTP_1_1)
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();

            var answer = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(answer.statusCode()).isEqualTo(507);
            assertThat(answer.body()).contains("\"reason\":\"QUOTA\"", "\"outcome\":\"refused\"");
        }
    }

    private static Ran quota(TestCluster cluster, String arguments) {
        return hawser(Stream.of(("quota " + arguments + " -c " + cluster.addresses()).split(" ", -1))
                .toArray());
    }
}
