package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import dev.hawser.NotRetainedException;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastTest {
    record Place(String row, int tier) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void thePastTellsWhoChangedAKeyAndWhatTheSharesHeld(int groups) throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(groups))) {
            Hawser planner = cluster.connect();
            SharedMap<Place, String> yard = planner.create("port/yard").map("slots", Place.class, String.class);
            SharedMap<String, String> ship = planner.create("port/ship").map("slots", String.class);
            var place = new Place("A", 2);
            planner.run(TransactionOptions.labelled("arrive"), tx -> yard.put(tx, place, "MSKU1"));
            Instant noon = ContinuousBackupTest.pause();
            planner.run(TransactionOptions.labelled("load"), tx -> {
                yard.delete(tx, place);
                ship.put(tx, "bay\n1", "MSKU1");
            });
            planner.run(tx -> yard.put(tx, new Place("B", 1), "TGHU2"));

            Hawser auditor = cluster.connect();
            Snapshot then = auditor.snapshotAt(noon, "port/*");
            assertThat(yard.entries(then)).isEqualTo(Map.of(place, "MSKU1"));
            assertThat(ship.entries(then)).isEmpty();
            assertThat(auditor.snapshot().shares()).isEmpty();
            assertThat(yard.values(auditor.snapshotAt(Instant.now(), "port/yard")))
                    .containsExactly("TGHU2");
            List<FeedCommit> commits = auditor.history("port/*", "slots", place).toList();
            assertThat(commits).map(FeedCommit::label).containsExactly("arrive", "load");
            assertThat(commits.get(1).changes())
                    .map(change -> change.before(String.class))
                    .containsExactly("MSKU1");

            String gateway = "--connect=" + cluster.addresses();
            assertThat(hawser("get", gateway, "--at", noon, "port/yard").succeeded())
                    .isEqualTo("slots\t[A, 2]\t\"MSKU1\"\n");
            assertThat(hawser("get", gateway, "--at", commits.get(1).position(), "port/yard")
                            .succeeded())
                    .isEmpty();
            planner.delete("port/ship", planner.locate("port/ship").id());
            planner.create("port/ship");
            assertThat(hawser("history", gateway, "--since", noon, "port/ship")
                            .succeeded()
                            .lines())
                    .map(line -> line.substring(line.indexOf('\t') + 1))
                    .containsExactly(
                            "anonymous\tload\tport/ship\tslots\t\"bay\\u000a1\"\tabsent\t\"MSKU1\"",
                            "\t\tport/ship\t\t\t\tdeleted");
            assertThat(hawser("get", gateway, "--at", noon, "port/ship").failed())
                    .contains("deleted since");
        }
    }

    @Test
    void aMomentBeforeTheHistoryIsRefused() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).setting("history.size", "1m"))) {
            Hawser hawser = cluster.connect();
            SharedMap<String, String> plans = hawser.create("yard").map("plans", String.class);
            Instant start = ContinuousBackupTest.pause();

            assertThatThrownBy(() -> {
                        for (int plan = 0; plan < 1_000; plan++) {
                            String text = plan + "x".repeat(200_000);
                            hawser.run(tx -> plans.put(tx, "all", text));
                            assertThat(plans.entries(hawser.snapshotAt(start, "yard")))
                                    .isEmpty();
                        }
                    })
                    .isInstanceOf(NotRetainedException.class);
        }
    }
}
