package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.faults.Operator;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.workload.Port;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * An operator merges the groups, and may grow and merge again, while applications run and shares come and go. Servers fail at the steps of
 * the merge, stay away for all of it, or keep an old directory. No act may follow, as the shares do not go back to their groups.
 */
public final class Merging {
    private static final long LONGEST_TROUBLE_MICROS = Micros.ofSeconds(10);

    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;

    public Merging(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.dice = stage.dice();
    }

    public void play() {
        if (dice.chance(0.25)) {
            playWithoutFaults();
        } else {
            playWithFaults();
        }
        resolveAgain();
        awaitDiscards();
    }

    private void playWithoutFaults() {
        stage.timeline().note(() -> "act: a merge in which no call may fail");
        new Maintenance(stage).playWith(() -> Operator.merging(cluster, dice.fork(), stage.firstShares()));
    }

    private void playWithFaults() {
        Mix mix = Mix.draw(dice, stage.shares(), cluster.shape().gatewaysApart() == 0 && dice.chance(0.3));
        stage.timeline().note(() -> "act: a merge, with " + mix);
        var port = new Port(cluster, 1, dice.fork());
        port.addPlanner();
        var crowd = new Crowd(cluster, stage.audit(), mix, dice.fork());
        for (int left = dice.between(2, 4); left > 0; left--) {
            crowd.add();
        }
        stage.timeline().runFor(dice.between(0, 1_000_000));
        Operator operator = Operator.merging(cluster, dice.fork(), stage.firstShares());
        Nemesis nemesis = dice.chance(0.6) ? new Nemesis(cluster, crowd, dice.fork(), () -> !operator.isDone()) : null;
        List<Runnable> echoes =
                Wiretap.keep(cluster, (to, message) -> isStepOfAMerge(message) || Wiretap.isStepOfACommit(message));
        List<Runnable> undos = new ArrayList<>();
        long endMicros = stage.timeline().nowMicros() + LONGEST_TROUBLE_MICROS;
        while (!operator.isDone() && stage.timeline().nowMicros() < endMicros) {
            stage.timeline().runFor(dice.between(300_000, 1_500_000));
            dice.some(20, echoes).forEach(Runnable::run);
            if (!undos.isEmpty() && dice.chance(0.4)) {
                undos.remove(0).run();
            }
            if (undos.size() < 2) {
                undos.add(strike());
            }
        }
        undos.forEach(Runnable::run);
        if (nemesis != null) {
            nemesis.heal();
        }
        crowd.stop();
        port.stop();
        operator.finish();
        new Recovery(stage).play(crowd.clients());
        port.judge(Stage.RECOVERY_MICROS);
    }

    private Runnable strike() {
        SimulatedServer server = dice.pick(cluster.servers());
        switch (dice.between(0, 4)) {
            case 0 -> {
                stage.timeline().note(() -> "fault: " + server + " keeps its old directory");
                return Wiretap.starveOfDirectory(cluster, server.id());
            }
            case 1 -> {
                server.cutPower();
                return server::start;
            }
            case 2 -> {
                stage.timeline().note(() -> "fault: " + server + " gets no votes");
                return Wiretap.lose(
                        cluster,
                        (to, message) -> to.server() == server.id()
                                && (message instanceof ToLane.Voted
                                        || message instanceof ToGroup.Ballot
                                        || message instanceof ToGroup.Detour));
            }
            case 3 -> {
                stage.timeline().note(() -> "fault: " + server + " gets no feeds");
                return Wiretap.lose(
                        cluster, (to, message) -> to.server() == server.id() && message instanceof ToHub.Feed);
            }
            default -> {
                return cluster.meshes().tap((from, to, parcel) -> {
                    if (Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.FinalState.class::isInstance)
                            && dice.chance(0.3)) {
                        SimulatedServer victim = cluster.server(dice.chance(0.5) ? from : to.server());
                        stage.timeline()
                                .after(dice.between(0, 4 * cluster.shape().latencyMicros()), () -> {
                                    victim.cutPower();
                                    victim.start();
                                });
                    }
                    return true;
                });
            }
        }
    }

    private static boolean isStepOfAMerge(Message message) {
        return message instanceof ToGroup.AskFinalState
                || message instanceof ToGroup.FinalState
                || message instanceof ToGroup.ForRetired;
    }

    /** The oracles hold each answer against what was said before the merge. */
    private void resolveAgain() {
        SimulatedClient auditor = cluster.newClient(0);
        for (Job job :
                dice.some(20, stage.audit().jobs().stream().filter(Job::appends).toList())) {
            cluster.await(job.resolveFrom(auditor), Stage.RECOVERY_MICROS, job + " resolves again");
        }
    }

    private void awaitDiscards() {
        for (SimulatedServer store : cluster.stores()) {
            long endMicros = stage.timeline().nowMicros() + Stage.RECOVERY_MICROS;
            while (!cluster.await(store.report(), Stage.RECOVERY_MICROS, store + " reports").replicas().stream()
                    .allMatch(replica ->
                            replica.group() == 0 || store.catalog().dataGroups().contains(replica.group()))) {
                Violation.require(
                        stage.timeline().nowMicros() < endMicros, () -> store + " keeps a replica of a retired group");
                stage.timeline().runFor(Micros.ofMillis(100));
            }
        }
    }
}
