package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.workload.Port;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;

/**
 * A few names are used for one share after another, while processes commit to those shares and random faults strike. Besides those,
 * processes sleep through deletions, and votes are lost so that deletions meet commits in doubt.
 */
public final class ShipCalls {
    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;

    public ShipCalls(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.dice = stage.dice();
    }

    public void play() {
        stage.timeline().note(() -> "act: ship calls");
        var port = new Port(cluster, dice.between(1, 3), dice.fork());
        List<SimulatedClient> planners = new ArrayList<>();
        for (int left = dice.between(2, 4); left > 0; left--) {
            planners.add(port.addPlanner());
        }
        var crowd = new Crowd(cluster, stage.audit(), Mix.draw(dice, stage.shares(), false), dice.fork());
        crowd.add();
        Nemesis nemesis = dice.chance(0.7) ? new Nemesis(cluster, crowd, dice.fork(), () -> false) : null;
        for (int left = dice.between(2, 4); left > 0; left--) {
            Runnable undo = strike(dice.pick(planners));
            stage.timeline().runFor(dice.scaled(Micros.ofMillis(200), Micros.ofSeconds(4)));
            undo.run();
        }
        if (nemesis != null) {
            nemesis.heal();
        }
        crowd.stop();
        port.stop();
        new Recovery(stage).play(crowd.clients());
        port.judge(Stage.RECOVERY_MICROS);
        crowd.clients().forEach(client -> client.hawser().close());
    }

    private Runnable strike(SimulatedClient planner) {
        int group = dice.between(1, cluster.shape().groups());
        switch (dice.between(0, 3)) {
            case 0 -> {
                stage.timeline().note(() -> "fault: " + planner + " is cut off");
                return cluster.network().partition(planner.name()::equals, SimulatedServer::isServer);
            }
            case 1 -> {
                stage.timeline().note(() -> "fault: group " + group + " gets no votes");
                return Wiretap.lose(
                        cluster,
                        (to, message) -> to.number() == group
                                && (message instanceof ToGroup.Ballot || message instanceof ToGroup.Detour));
            }
            case 2 -> {
                return cluster.silenceGroup(group);
            }
            default -> {
                cluster.links().reset(planner.name());
                return () -> {};
            }
        }
    }
}
