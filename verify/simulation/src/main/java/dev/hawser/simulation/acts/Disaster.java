package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.recovery.LeftHistory;
import dev.hawser.server.recovery.Losses;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.faults.Mover;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.faults.Operator;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.FeedAudit;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of its own runs through random faults, and an operator recovers it from some of its folders. The other servers run on, with
 * a whole network. If the recovery claims to have lost nothing, its processes must move over, and the oracles judge both clusters as one. Otherwise all that is missing must
 * be what it named.
 */
public final class Disaster {
    private final Dice dice;
    private final Timeline timeline;
    private final SimulatedCluster cluster;
    private final Stage stage;
    private final SimulatedRecovery recovery;
    private final Crowd crowd;
    private final List<SimulatedServer> firstGateways;
    private final List<SimulatedServer> sealed = new ArrayList<>();

    public Disaster(Dice dice, Timeline timeline) {
        this.dice = dice;
        this.timeline = timeline;
        Shape shape = Shape.draw(dice.fork());
        timeline.note(() -> "act: a disaster, in " + shape);
        cluster = new SimulatedCluster(shape, dice.fork(), timeline);
        stage = Stage.set(cluster, shape.groups() + dice.between(0, 2), dice.fork());
        recovery = new SimulatedRecovery(cluster, dice.fork());
        stage.planShares(dice.between(0, 2));
        crowd = new Crowd(cluster, stage.audit(), Mix.draw(dice, stage.shares(), false), dice.fork());
        firstGateways = cluster.gateways();
    }

    /** Returns what the recovery said may be lost, or null if the folders had no directory and it refused. */
    public @Nullable Losses play() {
        boolean isMinorityLost = dice.chance(0.25);
        var churn = new ShareChurn(cluster, dice.fork());
        var feed = new FeedAudit(cluster, new Dice(timeline.nowMicros()));
        feed.follow();
        boolean sharesMove = runUntilSealed(isMinorityLost);
        churn.stop();
        feed.stop();
        Rebuild rebuild = recovery.build();
        if (rebuild == null) {
            Violation.require(!isMinorityLost, () -> "a majority of the folders is refused");
            return null;
        }
        Losses losses = rebuild.losses();
        timeline.note(losses::toString);
        Violation.require(
                losses.isEmpty() || !isMinorityLost, () -> "with a minority of the disks lost, it reports " + losses);
        List<SimulatedServer> servers = chooseServers();
        // Processes find the new cluster only at an address that they know.
        boolean movesOver = losses.isEmpty() && !Collections.disjoint(servers, firstGateways);
        if (!movesOver) {
            crowd.stop();
            crowd.clients().forEach(client -> client.process().kill());
        }
        LeftHistory left = rebuild.historyLeftBy(
                servers.stream().map(SimulatedServer::member).toList());
        recovery.install(rebuild, servers);
        if (losses.isEmpty()) {
            timeline.runFor(dice.scaled(Micros.ofMillis(500), Micros.ofSeconds(4)));
            crowd.stop();
            new Recovery(stage).play(crowd.clients());
            churn.check();
            if (!left.isEmpty() && !isMinorityLost) {
                feed.allowGapThrough(left.wholeAfter());
            }
            feed.judge(stage.audit());
            stage.audit().judge();
        } else {
            new LossCheck(stage, losses, sharesMove).play();
            feed.requireNewsOfALoss();
        }
        return losses;
    }

    /** Tells whether shares may have moved. */
    private boolean runUntilSealed(boolean isMinorityLost) {

        for (int left = dice.between(2, 4); left > 0; left--) {
            crowd.add();
        }
        boolean merges = dice.chance(0.2);
        Operator operator = merges
                ? Operator.merging(cluster, dice.fork(), stage.firstShares())
                : dice.chance(0.35) ? new Operator(cluster, dice.fork(), false, stage::planShares) : null;
        var nemesis = new Nemesis(cluster, crowd, dice.fork(), () -> operator != null && !operator.isDone());
        Mover mover = cluster.shape().groups() > 1 && dice.chance(0.5)
                ? new Mover(cluster, stage.firstShares(), dice.fork())
                : null;
        // A replica moves only to a server that has been up for five seconds.
        timeline.runFor(dice.scaled(Micros.ofMillis(500), Micros.ofSeconds(4))
                + (operator == null ? 0 : Micros.ofSeconds(merges ? 1 : 5)));
        if (operator != null) {
            operator.giveUp();
        }
        List<SimulatedServer> chosen = new ArrayList<>(cluster.stores());
        if (isMinorityLost) {
            nemesis.heal();
            // The operator may have asked a server to stop, which usually takes a few seconds, and 18 at most.
            timeline.runFor(Micros.ofSeconds(operator == null ? 0 : 5));
            cluster.await(
                    () -> cluster.servers().stream().noneMatch(SimulatedServer::isStopping),
                    Micros.ofSeconds(13),
                    () -> "a server that was asked to stop ends");
            cluster.servers().forEach(SimulatedServer::start);
            cluster.await(this::areMembersReady, Micros.ofSeconds(20), () -> "the members get ready");
            timeline.runFor(dice.between(0, 300_000));
            chosen.removeAll(dice.some(cluster.shape().minority(), chosen));
        } else {
            chosen = dice.some(dice.between(1, cluster.servers().size()), cluster.servers());
        }
        boolean isAtOnce = dice.chance(0.6);
        for (SimulatedServer server : chosen) {
            if (recovery.seal(server)) {
                sealed.add(server);
            }
            if (!isAtOnce) {
                nemesis.healAllButDisks();
                timeline.runFor(dice.between(0, 400_000));
            }
        }
        nemesis.healAllButDisks();
        timeline.runFor(dice.scaled(Micros.ofMillis(100), Micros.ofSeconds(2)));
        if (mover != null) {
            mover.stop();
        }

        return mover != null || merges;
    }

    /** A server that has been removed never is. */
    private boolean areMembersReady() {
        return cluster.servers().stream()
                .filter(SimulatedServer::isReady)
                .findAny()
                .filter(ready -> cluster.servers().stream()
                        .allMatch(server ->
                                server.isReady() || !ready.catalog().servers().contains(server.id())))
                .isPresent();
    }

    /** Each server that was not sealed is replaced under its id, or runs on beside the new cluster and keeps greeting it. */
    private List<SimulatedServer> chooseServers() {
        List<SimulatedServer> servers = new ArrayList<>(sealed);
        for (SimulatedServer server : cluster.servers()) {
            if (dice.chance(0.5)) {
                server.swapDisk(new SimulatedDisk(dice.fork()));
                servers.add(server);
            }
        }
        while (servers.stream().filter(server -> server.member().store()).count()
                        < cluster.shape().replicas()
                || servers.stream().noneMatch(server -> server.member().gateway())) {
            servers.add(cluster.addServer(true, true));
        }
        return servers;
    }
}
