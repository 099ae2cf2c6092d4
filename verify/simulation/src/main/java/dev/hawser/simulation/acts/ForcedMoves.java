package dev.hawser.simulation.acts;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A share keeps moving between two groups, and one of them loses the end of its log and is forced. Whatever is begun after that loss and
 * confirmed must stay. Or the directory loses its last versions, which alone may cost no commit at all. The oracles allow no loss at all, so this has a cluster of its own, in which the two groups have their own servers.
 */
public final class ForcedMoves {
    private static final String SHARE = "share1";
    private static final long PATIENCE_MICROS = Micros.ofSeconds(20);

    private final Dice dice;
    private final Timeline timeline;
    private final SimulatedCluster cluster;
    private final List<SimulatedClient> writers = new ArrayList<>();
    private final List<String> confirmed = new ArrayList<>();
    private final boolean forcesDirectory;
    private boolean hasLost;
    private int keys;

    public ForcedMoves(Dice dice, Timeline timeline, boolean tracesMessages) {
        this.dice = dice;
        this.timeline = timeline;
        int replicas = dice.oneOf(1, 3);
        timeline.note(() -> "act: a force amid moves, in a new cluster with " + replicas + " replicas");
        forcesDirectory = dice.chance(0.3);
        int groups = forcesDirectory ? 4 : 3;
        cluster = new SimulatedCluster(Shape.plain(replicas, groups * replicas, groups), dice.fork(), timeline);
        if (tracesMessages) {
            Wiretap.traceMessages(cluster);
        }
    }

    public void play() {
        int groups = cluster.shape().groups();
        Stage.set(cluster, groups, dice.fork());
        SimulatedClient console = cluster.newOperatorsTool();
        Timer moving = console.loop().every(dice.scaled(100_000, 1_500_000), () -> {
            var unused = console.hawser().adminAsync("move", Json.write(Order.forMove(SHARE, dice.between(2, groups))));
        });
        Timer joining = console.loop().every(Micros.ofSeconds(2), this::addWriter);
        addWriter();
        pass(1_000, 3_000);

        boolean wasForced = forcesDirectory ? forceTheDirectory() : forceAGroup();
        pass(3_000, 6_000);
        moving.cancel();
        joining.cancel();
        writers.forEach(writer -> writer.process().kill());
        // Replicas that elect a leader on old disks by themselves know of no loss, and promise nothing.
        if (wasForced) {
            judge();
        }
    }

    private boolean forceAGroup() {
        int forced = dice.between(2, 3);
        List<SimulatedServer> victims = dice.some(cluster.shape().replicas(), holdersOf(forced));
        List<SimulatedServer> others = holdersOf(5 - forced);
        lose(victims, others);
        pass(3_000, 4_000);
        boolean wasForced = force(forced, victims);
        pass(1_000, 5_000);
        others.forEach(SimulatedServer::start);
        return wasForced;
    }

    /** Its servers, which also have group 1, lose their disks. It goes on from old copies on the gateways, while the other groups are off. One of those may have to be forced too. */
    private boolean forceTheDirectory() {
        int alsoForced = dice.chance(0.5) ? dice.between(2, 4) : 0;
        hasLost = alsoForced == 0;
        List<SimulatedServer> victims = holdersOf(0);
        List<List<SimulatedServer>> others = List.of(holdersOf(2), holdersOf(3), holdersOf(4));
        List<SimulatedDisk> copies = cluster.gateways().stream()
                .map(gateway -> gateway.disk().copy())
                .toList();
        List<SimulatedServer> damaged = alsoForced == 0 ? List.of() : others.get(alsoForced - 2);
        SimulatedDisk oldDisk = damaged.size() > 1 ? damaged.get(0).disk().copy() : new SimulatedDisk(dice.fork());
        pass(1, 4_000);
        if (dice.chance(0.5)) {
            // The groups finish their moves alone, and keep their sealed copies.
            victims.forEach(SimulatedServer::cutPower);
            pass(1, 2_000);
        }
        cluster.servers().forEach(SimulatedServer::cutPower);
        hasLost = true;
        for (SimulatedServer server : damaged) {
            server.swapDisk(server.equals(damaged.get(0)) ? oldDisk : new SimulatedDisk(dice.fork()));
        }
        for (int i = 0; i < copies.size(); i++) {
            cluster.gateways().get(i).swapDisk(copies.get(i));
            cluster.gateways().get(i).start();
        }
        for (SimulatedServer victim : victims) {
            victim.swapDisk(new SimulatedDisk(dice.fork()));
            victim.start();
        }
        pass(3_000, 4_000);
        Violation.require(orderForce(0) && orderForce(1), () -> "the force is refused");
        pass(7_000, 12_000);
        boolean wasForced = true;
        for (List<SimulatedServer> holders : dice.some(others.size(), others)) {
            holders.forEach(SimulatedServer::start);
            if (holders.equals(damaged)) {
                pass(3_000, 4_000);
                wasForced = force(alsoForced, damaged);
            }
            pass(0, 5_000);
        }
        return wasForced;
    }

    /** Of three replicas, one is gone for good. The others have old disks, or one has been cut off and the other has an empty disk. */
    private void lose(List<SimulatedServer> victims, List<SimulatedServer> others) {
        List<SimulatedDisk> copies =
                victims.stream().map(victim -> victim.disk().copy()).toList();
        boolean lags = victims.size() > 1 && dice.chance(0.5);
        Runnable reconnect = lags
                ? cluster.network()
                        .partition(
                                victims.get(0).host()::equals,
                                host -> !host.equals(victims.get(0).host()))
                : () -> {};
        pass(1, lags ? 4_000 : 1_500);
        var sealed = Wiretap.keep(
                cluster,
                (to, message) ->
                        message instanceof ToGroup.Piece piece && piece.piece().sealed());
        timeline.runUntil(() -> !sealed.isEmpty(), Micros.ofSeconds(3));
        timeline.runFor(dice.scaled(100, 200_000));
        if (dice.chance(0.7)) {
            others.forEach(SimulatedServer::kill);
        }
        if (victims.size() > 1) {
            victims.get(2).cutPower();
            victims.get(1).swapDisk(lags ? new SimulatedDisk(dice.fork()) : copies.get(1));
            victims.get(1).start();
        }
        if (!lags) {
            victims.get(0).swapDisk(copies.get(0));
            victims.get(0).start();
        }
        reconnect.run();
        hasLost = true;
    }

    /** The replicas may not reach the directory at first, and may restart before they do. The operator then repeats the order. */
    private boolean force(int group, List<SimulatedServer> victims) {
        List<Integer> ids = victims.stream().map(SimulatedServer::id).toList();
        Runnable mend = dice.chance(0.5)
                ? cluster.meshes()
                        .tap((from, to, parcel) ->
                                !ids.contains(from) || to.kind() != Mailbox.Kind.GROUP || to.number() != 0)
                : () -> {};
        boolean wasForced = orderForce(group);
        pass(100, 7_000);
        for (SimulatedServer victim : victims) {
            if (victim.isUp() && dice.chance(0.4)) {
                victim.kill();
                victim.start();
            }
        }
        mend.run();
        pass(2_000, 3_000);
        for (int tries = 0; tries < 3 && orderForce(group); tries++) {
            pass(6_000, 7_000);
        }
        return wasForced;
    }

    private boolean orderForce(int group) {
        SimulatedClient operator = cluster.newOperatorsTool();
        CompletableFuture<String> order =
                operator.hawser().adminAsync("force-rejoin", Json.write(Order.forGroup(group)));
        cluster.await(order::isDone, PATIENCE_MICROS, () -> "the force is answered");
        operator.process().kill();
        timeline.note(() -> "operator: the force is " + (order.isCompletedExceptionally() ? "refused" : "taken"));
        return !order.isCompletedExceptionally();
    }

    private void judge() {
        SimulatedClient reader = cluster.newClient(0);
        long endMicros = timeline.nowMicros() + PATIENCE_MICROS;
        do {
            Violation.require(
                    timeline.nowMicros() < endMicros,
                    () -> "the move does not end: "
                            + cluster.gateways().get(0).catalog().share(SHARE)
                            + status(reader).problems());
            pass(1_000, 1_000);
        } while (!status(reader).movingShares().isEmpty());
        pass(1_000, 1_000);
        if (status(reader).problems().stream().anyMatch(problem -> problem.contains("no whole copy"))) {
            Violation.require(confirmed.isEmpty(), () -> "the share is called lost, but had confirmed " + confirmed);
            return;
        }
        cluster.connect(reader, List.of(SHARE));
        var boxes = reader.share(SHARE).map("boxes", String.class);
        var outcome = cluster.await(
                reader.hawser().runAsync(tx -> boxes.put(tx, "last", "")), PATIENCE_MICROS, "the share takes a commit");
        Violation.require(outcome instanceof Outcome.Committed, () -> "the last commit is " + outcome);
        var snapshot = reader.hawser().snapshot();
        List<String> missing = confirmed.stream()
                .filter(key -> !boxes.containsKey(snapshot, key))
                .toList();
        Violation.require(
                missing.isEmpty(), () -> "these were confirmed after the loss, and have vanished: " + missing);
    }

    /** Those that have seen the lost history are closed, so new ones keep coming. */
    private void addWriter() {
        if (writers.size() >= 3) {
            writers.remove(0).process().kill();
        }
        SimulatedClient writer = cluster.newClient(0);
        writers.add(writer);
        writer.when(writer.open(List.of(SHARE)), (opened, failure) -> {
            if (failure == null) {
                write(writer);
            }
        });
    }

    private void write(SimulatedClient writer) {
        if (writer.hawser().state() == ConnectionState.CLOSED) {
            return;
        }
        String key = "box" + ++keys;
        boolean mustStay = hasLost;
        var boxes = writer.share(SHARE).map("boxes", String.class);
        writer.when(writer.hawser().runAsync(tx -> boxes.put(tx, key, "")), (outcome, failure) -> {
            timeline.note(() -> writer + " puts " + key + ": " + (outcome != null ? outcome : failure));
            if (mustStay && outcome instanceof Outcome.Committed) {
                confirmed.add(key);
            }
            writer.loop().schedule(dice.scaled(10_000, 500_000), () -> write(writer));
        });
    }

    private List<SimulatedServer> holdersOf(int group) {
        return cluster.stores().stream()
                .filter(store -> cluster.await(store.report(), PATIENCE_MICROS, "a server reports").replicas().stream()
                        .anyMatch(replica -> replica.group() == group))
                .toList();
    }

    private ClusterStatus status(SimulatedClient via) {
        return Json.read(
                cluster.await(via.hawser().adminAsync("status", "{}"), PATIENCE_MICROS, "the status comes"),
                ClusterStatus.class);
    }

    private void pass(int leastMillis, int mostMillis) {
        timeline.runFor(Micros.ofMillis(dice.between(leastMillis, mostMillis)));
    }
}
