package dev.hawser.torture;

import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.torture.faults.Nemesis;
import dev.hawser.torture.faults.Network;
import dev.hawser.torture.faults.Network.Node;
import dev.hawser.torture.referee.Clients;
import dev.hawser.torture.referee.Diary;
import dev.hawser.torture.referee.Load;
import dev.hawser.torture.referee.Referee;
import dev.hawser.torture.referee.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;

/**
 * A run against a cluster of its own: rounds of faults under load, each followed by a demand for recovery.
 *
 * @param folder where the servers keep their disks and logs
 */
record LocalRun(Path folder, int servers, int replicas, Duration duration, Load load, Diary diary) {
    void perform() throws IOException {
        try (var network = new Network();
                var cluster = LocalCluster.start(folder, plan(network));
                var referee = new Referee(cluster.addresses(), load, diary)) {
            Clients clients = referee.clients();
            clients.start(seat -> addressesFor(seat, cluster, network));
            var nemesis = new Nemesis(cluster, replicas, network, clients, load.seed(), diary);
            referee.demandRecovery();
            clients.demandCommits();
            long startNanos = System.nanoTime();
            // After a violation, more faults would only bury its traces.
            for (int round = 1; Waits.since(startNanos).compareTo(duration) < 0 && !diary.hasViolation(); round++) {
                diary.note("round %d: so far %s".formatted(round, clients.progress()));
                nemesis.round();
                referee.demandRecovery();
                clients.demandCommits();
            }
            nemesis.reportDeaths();
            referee.finish();
            nemesis.reportDeaths();
        }
    }

    private ClusterPlan plan(Network network) {
        return ClusterPlan.servers(servers)
                .replicas(replicas)
                .setting("threads.store", "2")
                .setting("threads.gateway", "2")
                // Servers live for seconds here, and would spend most of them in the optimising compiler.
                .jvmOptions("-Xmx1g", "-XX:TieredStopAtLevel=1")
                .router((from, to, address) -> network.route(Node.server(from), Node.server(to), address));
    }

    private static String addressesFor(int seat, LocalCluster cluster, Network network) {
        return cluster.servers().stream()
                .map(server -> network.route(Node.client(seat), Node.server(server.id()), server.address()))
                .collect(Collectors.joining(","));
    }
}
