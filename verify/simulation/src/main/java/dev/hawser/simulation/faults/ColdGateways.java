package dev.hawser.simulation.faults;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Direction;
import java.util.ArrayList;
import java.util.List;

/** Again and again drives processes to a gateway that has just started, and whose copies are late, while the others write on. */
final class ColdGateways {
    private final SimulatedCluster cluster;
    private final Crowd crowd;
    private final Dice dice;
    private final List<Runnable> undoings = new ArrayList<>();
    private boolean stopped;

    ColdGateways(SimulatedCluster cluster, Crowd crowd, Dice dice) {
        this.cluster = cluster;
        this.crowd = crowd;
        this.dice = dice;
        strikeLater();
    }

    void stop() {
        stopped = true;
        undo();
    }

    private void strikeLater() {
        undo();
        after(dice.between(200, 1_500), this::strike);
    }

    private void strike() {
        SimulatedServer cold = dice.pick(cluster.gateways());
        cluster.timeline().note(() -> "fault: " + cold.host() + " starts again, and its copies are late");
        if (cold.isUp()) {
            cold.kill();
            cold.start();
        }
        undoings.add(
                Wiretap.lose(cluster, (to, message) -> to.server() == cold.id() && message instanceof ToHub.CopyChunk));
        after(dice.between(0, 600), () -> {
            for (SimulatedClient client : dice.some((crowd.clients().size() + 1) / 2, crowd.clients())) {
                cluster.links().reset(client.name());
                undoings.add(cluster.network()
                        .sever(
                                client.name()::equals,
                                host -> SimulatedServer.isServer(host) && !host.equals(cold.host()),
                                Direction.BOTH_WAYS));
            }
            after(dice.between(1_000, 4_000), this::strikeLater);
        });
    }

    private void undo() {
        undoings.forEach(Runnable::run);
        undoings.clear();
    }

    private void after(int millis, Runnable step) {
        cluster.timeline().after(Micros.ofMillis(millis), () -> {
            if (!stopped) {
                step.run();
            }
        });
    }
}
