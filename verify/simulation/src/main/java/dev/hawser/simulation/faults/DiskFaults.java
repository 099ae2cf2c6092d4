package dev.hawser.simulation.faults;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Disks that fail, and disks that lie about the past. A disk that has lost confirmed data counts as damaged until its
 * server has caught up, and at most a minority is damaged at once: more than that, no system could survive.
 *
 * <p>A group stays stopped if it needs the vote of such a disk. So that the run goes on with the same cluster, the loss is hidden once the
 * status says so, which a minority may get away with. The server's earlier disk and its present one take turns, without their notes of a
 * loss: the first may lack groups that were added since, and damage on the second may be found again.
 */
final class DiskFaults {
    private static final long WATCH_MICROS = Micros.ofSeconds(2);
    private static final long MENDING_MICROS = Micros.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final Ambush ambush;
    private final Dice dice;
    private final BooleanSupplier replicasMayMove;
    private final Set<SimulatedServer> damaged = new LinkedHashSet<>();
    private final List<SimulatedServer> awaitingRestart = new ArrayList<>();
    private final Map<Integer, SimulatedDisk> oldDisks = new HashMap<>();
    private final Map<Integer, SimulatedDisk> lostDisks = new HashMap<>();
    private boolean triesLostDisks;
    private boolean stopped;

    DiskFaults(SimulatedCluster cluster, Ambush ambush, Dice dice, BooleanSupplier replicasMayMove) {
        this.cluster = cluster;
        this.ambush = ambush;
        this.dice = dice;
        this.replicasMayMove = replicasMayMove;
        cluster.stores().forEach(this::keepCopy);
        watchStatus();
    }

    List<Fault> all() {
        return List.of(() -> damage(this::wipe), () -> damage(this::rollBack), () -> damage(this::corrupt), this::ail);
    }

    private Runnable damage(Consumer<SimulatedServer> harm) {
        SimulatedServer server = ambush.victim(cluster.stores());
        // A server counts as ready without the groups that are on the move.
        damaged.removeIf(
                mended -> mended.isReady() && !awaitingRestart.contains(mended) && !replicasMayMove.getAsBoolean());
        if (!damaged.contains(server) && damaged.size() >= cluster.shape().minority()) {
            keepCopy(server);
            return Fault.NOTHING;
        }
        if (damaged.add(server)) {
            lostDisks.put(server.id(), server.disk().copy());
        }
        awaitingRestart.add(server);
        harm.accept(server);
        return () -> {
            awaitingRestart.remove(server);
            server.kill();
            server.start();
        };
    }

    /** Waits, once all faults are undone, until the damaged servers have caught up. */
    void awaitMending() {
        cluster.timeline().runUntil(() -> damaged.stream().allMatch(SimulatedServer::isReady), MENDING_MICROS);
    }

    void stop() {
        stopped = true;
    }

    private void watchStatus() {
        cluster.timeline().after(WATCH_MICROS, () -> {
            if (stopped) {
                return;
            }
            if (!damaged.stream().allMatch(SimulatedServer::isReady)) {
                cluster.askStatus(dice.pick(cluster.gateways()), this::returnDisksIfNeeded);
            }
            watchStatus();
        });
    }

    private void returnDisksIfNeeded(ClusterStatus status) {
        if (stopped || status.problems().stream().noneMatch(problem -> problem.contains("stays stopped"))) {
            return;
        }
        triesLostDisks = !triesLostDisks;
        for (SimulatedServer server : damaged) {
            if (server.isUp() && !server.isReady()) {
                note(server + "'s " + (triesLostDisks ? "lost" : "present") + " disk passes for whole, as "
                        + status.problems());
                SimulatedDisk found =
                        (triesLostDisks ? Objects.requireNonNull(lostDisks.get(server.id())) : server.disk()).copy();
                status.groups().forEach(group -> found.remove("group-" + group.group() + ".incomplete"));
                found.remove("witness");
                server.swapDisk(found);
                server.start();
            }
        }
    }

    private void wipe(SimulatedServer server) {
        note(server + " gets an empty disk");
        server.swapDisk(new SimulatedDisk(dice.fork()));
    }

    private void rollBack(SimulatedServer server) {
        note(server + " gets an old disk");
        SimulatedDisk kept = oldDisks.getOrDefault(server.id(), server.disk());
        SimulatedDisk old = dice.chance(0.7) ? kept.copy() : kept.copyOfFiles();
        keepCopy(server);
        server.swapDisk(old);
    }

    /** If the server runs on, it may find out when a peer asks for the file. */
    private void corrupt(SimulatedServer server) {
        if (dice.chance(0.5)) {
            server.cutPower();
            if (dice.chance(0.3)) {
                note(server + "'s disk has lost the end of " + server.disk().cutShort());
                return;
            }
        }
        note(server + "'s disk is corrupt in " + server.disk().corrupt());
    }

    /** The disk fails until an operator mends it, and reboots the host or only restarts the server. */
    private Runnable ail() {
        SimulatedServer server = ambush.victim(cluster.stores());
        SimulatedDisk disk = server.disk();
        SimulatedDisk.Ailment ailment =
                dice.chance(0.5) ? SimulatedDisk.Ailment.FULL : SimulatedDisk.Ailment.FAILING_SYNC;
        note(server + "'s disk is " + ailment);
        disk.setAilment(ailment);
        return () -> {
            disk.setAilment(SimulatedDisk.Ailment.NONE);
            if (dice.chance(0.5)) {
                server.cutPower();
            } else {
                server.kill();
            }
            server.start();
        };
    }

    private void keepCopy(SimulatedServer server) {
        oldDisks.put(server.id(), server.disk().copy());
    }

    private void note(String fault) {
        cluster.timeline().note(() -> "fault: " + fault);
    }
}
