package dev.hawser.torture;

import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Network;
import dev.hawser.rig.Network.Node;
import dev.hawser.rig.Waits;
import dev.hawser.rig.Zones;
import dev.hawser.torture.changes.Changes;
import dev.hawser.torture.changes.ShareMoves;
import dev.hawser.torture.faults.Nemesis;
import dev.hawser.torture.referee.Clients;
import dev.hawser.torture.referee.Load;
import dev.hawser.torture.referee.Referee;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;

/**
 * A run against a cluster of its own: rounds of faults under load, each followed by a demand for recovery.
 *
 * @param folder where the servers keep their disks and logs
 */
record LocalRun(Path folder, Shape shape, Duration duration, Load load, Diary diary) {
    /** Enough for four passes through the changes. */
    private static final int SPARES = 8;

    private static final int ROUNDS_PER_ZONE_OUTAGE = 4;

    /**
     * The cluster of a run.
     *
     * @param zones how many zones the servers are dealt out to, or 0
     * @param changes whether an operator changes its machines
     */
    record Shape(int servers, int replicas, int groups, int zones, boolean changes) {}

    void perform() throws IOException {
        try (var network = new Network();
                var cluster = LocalCluster.create(folder, plan(network))) {
            var fleet = new Fleet(cluster, shape.servers);
            try (var referee = new Referee(fleet::addresses, load, diary)) {
                referee.clients().start(seat -> addressesFor(seat, cluster, network));
                // Servers that were given no zone are all in one.
                var zones = new Zones(cluster, Math.min(Math.max(1, shape.zones), shape.replicas));
                playRounds(fleet, zones, network, referee);
            }
        }
    }

    private void playRounds(Fleet fleet, Zones zones, Network network, Referee referee) {
        Clients clients = referee.clients();
        var nemesis = new Nemesis(fleet, shape.replicas, network, clients, load, diary);
        var changes = new Changes(fleet, zones, nemesis, referee.hawser(), load, diary);
        var moves = new ShareMoves(referee.hawser(), referee.shares(), load, diary);
        referee.demandRecovery();
        clients.demandCommits();
        referee.noteWhetherTheLoadIsTooMuch();
        long startNanos = System.nanoTime();
        // After a violation, more faults would only bury its traces.
        for (int round = 1; Waits.since(startNanos).compareTo(duration) < 0 && !diary.hasViolation(); round++) {
            diary.note("round %d: so far %s".formatted(round, clients.progress()));
            referee.noteWhetherOverloaded();
            if (shape.zones > 0 && round % ROUNDS_PER_ZONE_OUTAGE == 1) {
                referee.demandSettled();
                nemesis.withoutAZone(referee::demandService);
            } else if (shape.changes) {
                changes.next();
            } else if (round % 2 == 0 && shape.groups > 1) {
                moves.during(nemesis::round);
            } else {
                nemesis.round();
            }
            referee.demandRecovery();
            moves.demandEnd();
            clients.demandCommits();
        }
        nemesis.reportDeaths();
        referee.finish();
        nemesis.reportDeaths();
    }

    private ClusterPlan plan(Network network) {
        return ClusterPlan.servers(shape.servers)
                .replicas(shape.replicas)
                .groups(shape.groups)
                .zones(shape.zones)
                .spares(shape.changes ? SPARES : 0)
                .setting("threads.store", "2")
                .setting("threads.gateway", "2")
                // Servers live for seconds here, and would spend most of them in the optimising compiler.
                .jvmOptions("-Xmx1g", "-XX:TieredStopAtLevel=1")
                .router(network.router());
    }

    private static String addressesFor(int seat, LocalCluster cluster, Network network) {
        return cluster.servers().stream()
                .map(server -> network.route(Node.client(seat), Node.server(server.id()), server.address()))
                .collect(Collectors.joining(","));
    }
}
