package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedCounter;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangingMachinesTest {
    private final ClusterPlan plan = ClusterPlan.servers(3).groups(3);

    @Test
    void aRollingRestartFailsNoTransaction() {
        try (var cluster = TestCluster.start(plan);
                var tellers = new Tellers(cluster.connect(), 6)) {
            for (int server = 1; server <= 3; server++) {
                cluster.stopServer(server);
                tellers.awaitProgress();
                cluster.startServer(server);
                cluster.awaitReady();
            }

            tellers.finishWithoutFailures();
        }
    }

    @Test
    void groupsAreMergedAndAddedAgainUnderLoad() {
        try (var cluster = TestCluster.start(plan);
                var tellers = new Tellers(cluster.connect(), 6)) {
            assertThat(hawser("merge", "-c", cluster.addresses()).succeeded())
                    .contains("the merge has yet to", "are retired");
            assertThat(hawser("merge", "-c", cluster.addresses()).succeeded()).contains("has one data group");
            tellers.awaitProgress();

            hawser("grow", "-c", cluster.addresses(), "--groups", 2).succeeded();
            tellers.openBranch();
            tellers.finishWithoutFailures();

            ClusterStatus status = Json.read(
                    hawser("status", "-c", cluster.addresses(), "--json").succeeded(), ClusterStatus.class);
            assertThat(status.groups()).extracting(GroupStatus::group).containsExactly(0, 1, 4);
            assertThat(status.groups().get(2).commits()).isPositive();
        }
    }

    @Test
    void serversAreReplacedAndGroupsAddedUnderLoad() {
        try (var cluster = TestCluster.start(plan);
                var tellers = new Tellers(cluster.connect(), 6)) {
            assertThat(hawser("remove", "-c", cluster.addresses(), 2).failed()).contains("start another server first");
            cluster.crashServer(3);
            cluster.startServer(cluster.folder().addServer(plan));
            cluster.startServer(cluster.folder().addServer(plan));
            cluster.awaitReady();

            assertThat(hawser("remove", "-c", cluster.addresses(), 3).succeeded())
                    .contains("has been removed");
            assertThat(hawser("drain", "-c", cluster.addresses(), 1).succeeded())
                    .contains("holds nothing");
            hawser("remove", "-c", cluster.addresses(), 1).succeeded();
            cluster.stopServer(1);
            hawser("grow", "-c", cluster.addresses(), "--groups", 4).succeeded();
            tellers.openBranch();

            tellers.finishWithoutFailures();
            ClusterStatus status = Json.read(
                    hawser("status", "-c", cluster.addresses(), "--json").succeeded(), ClusterStatus.class);
            assertThat(status.groups()).extracting(GroupStatus::wanted).containsOnly(List.of(2, 4, 5));
            assertThat(status.groups().get(4).commits()).isPositive();
        }
    }

    @Test
    void aShareIsMovedToAnotherGroup() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(2))) {
            Hawser client = cluster.connect();
            SharedCounter moves = client.create("yard").counter("moves");
            client.run(tx -> moves.add(tx, 1));

            assertThat(hawser("move", "-c", cluster.addresses(), "yard", 3).failed())
                    .contains("groups [1, 2]");
            assertThat(hawser("move", "-c", cluster.addresses(), "berth", 2).failed())
                    .contains("no share 'berth'");
            assertThat(hawser("move", "-c", cluster.addresses(), "yard", 2).succeeded())
                    .contains("from group 1 to group 2", "has ended");
            client.run(tx -> moves.add(tx, 1));

            assertThat(moves.get(client.snapshot())).isEqualTo(2);
            ClusterStatus status = Json.read(
                    hawser("status", "-c", cluster.addresses(), "--json").succeeded(), ClusterStatus.class);
            assertThat(status.groups()).extracting(GroupStatus::objects).containsExactly(0L, 0L, 1L);
        }
    }

    @Test
    void aClientOutlivesEveryServerThatItWasToldOfAtTheStart() {
        ClusterPlan single = ClusterPlan.servers(1).groups(2);
        try (var cluster = TestCluster.start(single);
                var tellers = new Tellers(cluster.connect(), 2)) {
            cluster.startServer(cluster.folder().addServer(single));
            cluster.awaitReady();

            hawser("remove", "-c", cluster.address(2), 1).succeeded();
            cluster.stopServer(1);

            tellers.finishWithoutFailures();
        }
    }

    @Test
    void statusNamesWhatIsMissingAndSaysToRecover() {
        try (var cluster = TestCluster.start(plan)) {
            try (var tellers = new Tellers(cluster.connect(), 3)) {
                tellers.finishWithoutFailures();
            }
            assertThat(hawser("status", "-c", cluster.addresses(), "--wait", 60).succeeded())
                    .contains("All is well");
            List.of(1, 2, 3).forEach(cluster::crashServer);
            Folders.delete(cluster.folder().config(3).data());
            cluster.startServer(3);
            assertThat(hawser("status", "-c", cluster.address(3), "--timeout", 3)
                            .failed())
                    .contains("Cannot connect", "not found its cluster");
            cluster.crashServer(3);
            List.of(1, 2).forEach(cluster::startServer);

            Ran status = hawser("status", "-c", cluster.addresses());
            assertThat(status.exitStatus()).isEqualTo(3);
            assertThat(status.output())
                    .contains(
                            "group 1 has no majority", "start servers [3]", "unavailable: branch/0", "hawser recover");
            assertThat(hawser("force-rejoin", "-c", cluster.addresses(), "--accept-data-loss")
                            .failed())
                    .contains("has been removed", "hawser recover");
        }
    }
}
