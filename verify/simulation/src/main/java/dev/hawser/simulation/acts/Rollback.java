package dev.hawser.simulation.acts;

import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.directory.Layout;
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
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The power fails, and any number of volumes are rolled back, or one is even empty. Witnesses and processes come into reach at different times. Once all are,
 * a group that has lost what one of them knows must have stopped, and no process may have built on a commit that was lost. The oracles
 * allow no loss at all, so this has a cluster of its own.
 */
public final class Rollback {
    /** A server has saved what it heard so long ago. */
    private static final long SAVED_MICROS = Micros.ofMillis(1_300);

    private static final long PATIENCE_MICROS = Micros.ofSeconds(10);

    private final Dice dice;
    private final Timeline timeline;
    private final SimulatedCluster cluster;
    private final List<Writer> writers = new ArrayList<>();

    /** Counts in a counter of its own, so each of its commits rests on the one before. */
    private final class Writer {
        final SimulatedClient client;
        final String share;
        final int group;
        long confirmed;
        long knownToServers;
        boolean survives = true;
        boolean stopped;

        Writer(String share, int group) {
            this.client = cluster.connect(List.of(share));
            this.share = share;
            this.group = group;
        }

        SharedCounter counterIn(SimulatedClient process) {
            return process.share(share).counter(client.name());
        }

        void write() {
            SharedCounter counter = counterIn(client);
            var call = client.hawser().runAsync(tx -> counter.add(tx, 1));
            client.when(call, (outcome, failure) -> {
                if (outcome instanceof Outcome.Committed<?> committed && committed.inView()) {
                    long count = counter.get(client.hawser().snapshot());
                    Violation.require(count > confirmed, () -> client + " has counted to " + count + " twice");
                    confirmed = count;
                }
                if (!stopped) {
                    client.loop().schedule(dice.scaled(10_000, 300_000), this::write);
                }
            });
        }
    }

    public Rollback(Dice dice, Timeline timeline, boolean tracesMessages) {
        this.dice = dice;
        this.timeline = timeline;
        int replicas = dice.oneOf(1, 3, 3);
        Shape shape = Shape.plain(replicas, replicas + dice.oneOf(0, 0, 1, 2, 4), dice.between(1, 2));
        timeline.note(() -> "act: a rollback, in a new cluster of " + shape);
        cluster = new SimulatedCluster(dice.chance(0.5) ? shape : shape.withGatewaysOnStores(), dice.fork(), timeline);
        if (tracesMessages) {
            Wiretap.traceMessages(cluster);
        }
    }

    public void play() {
        Stage stage = Stage.set(cluster, cluster.shape().groups(), dice.fork());
        for (int left = dice.between(1, 3); left > 0; left--) {
            String share = dice.pick(stage.shares());
            writers.add(new Writer(share, stage.groupOf(share)));
        }
        writers.forEach(Writer::write);
        timeline.runFor(dice.scaled(Micros.ofMillis(200), Micros.ofSeconds(2)));

        double share = dice.oneOf(0, 5, 8, 10) / 10.0;
        List<SimulatedServer> victims =
                cluster.servers().stream().filter(server -> dice.chance(share)).toList();
        List<SimulatedDisk> copies =
                victims.stream().map(server -> server.disk().copy()).toList();
        timeline.runFor(dice.scaled(100, Micros.ofSeconds(1)));
        if (dice.chance(0.5)) {
            if (victims.size() < cluster.servers().size()) {
                writers.forEach(writer -> writer.knownToServers = writer.confirmed);
            }
            timeline.runFor(SAVED_MICROS);
        }

        timeline.note(() -> "fault: the power fails, and " + victims + " are rolled back");
        cluster.servers().forEach(SimulatedServer::cutPower);
        for (int i = 0; i < victims.size(); i++) {
            boolean isEmpty = i == 1 && dice.chance(0.2);
            victims.get(i).swapDisk(isEmpty ? new SimulatedDisk(dice.fork()) : copies.get(i));
        }
        bringBackOneByOne(victims);
        writers.forEach(writer -> writer.stopped = true);
        timeline.runFor(PATIENCE_MICROS);
        judge(victims.isEmpty());
    }

    private void bringBackOneByOne(List<SimulatedServer> victims) {
        long lastMicros = Micros.ofSeconds(8);
        for (SimulatedServer server : cluster.servers()) {
            boolean isLate = !victims.contains(server) && dice.chance(0.6);
            timeline.after(dice.scaled(1_000, isLate ? lastMicros : 300_000), server::start);
        }
        for (Writer writer : writers) {
            if (dice.chance(0.3)) {
                writer.survives = false;
                writer.client.process().kill();
            } else if (dice.chance(0.6)) {
                writer.client.process().pause(dice.scaled(Micros.ofSeconds(1), lastMicros));
            }
        }
        timeline.runFor(lastMicros);
    }

    private void judge(boolean allAreSound) {
        ClusterStatus status = cluster.status();
        Violation.require(
                !allAreSound || status.problems().isEmpty(), () -> "nothing was rolled back, but " + status.problems());
        boolean hasDirectory = status.groups().get(0).leader() != 0;
        for (Writer writer : writers) {
            if (status.groups().get(writer.group).leader() == 0) {
                Violation.require(
                        status.problems().stream()
                                .anyMatch(problem -> problem.contains("has stopped and keeps its files")
                                        || problem.startsWith(
                                                "group " + (hasDirectory ? writer.group : 0) + " stays stopped")),
                        () -> "group " + writer.group + " is down, and the status says only " + status.problems());
            } else if (cluster.gateways().stream()
                            .allMatch(gateway -> gateway.catalog().fork() != null)
                    && hasDirectory) {
                judgeClosedGateways(writer, status);
            } else if (hasDirectory) {
                SimulatedClient reader = cluster.connect(List.of(writer.share));
                long kept = writer.counterIn(reader).get(reader.hawser().snapshot());
                long witnessed = writer.survives ? writer.confirmed : writer.knownToServers;
                Violation.require(
                        kept >= witnessed,
                        () -> "group %d serves %s's count %d, though %d is witnessed"
                                .formatted(writer.group, writer.client, kept, witnessed));
            }
        }
    }

    /** There are two groups at most, so the one that has stopped must share a volume with the writer's. */
    private void judgeClosedGateways(Writer writer, ClusterStatus status) {
        Layout layout =
                Objects.requireNonNull(cluster.gateways().get(0).catalog().layout());
        List<Integer> volumes = layout.group(writer.group).holders();
        boolean hasReason = layout.dataGroups().stream()
                .filter(group -> !Collections.disjoint(layout.group(group).holders(), volumes))
                .anyMatch(group -> status.problems().stream()
                        .anyMatch(problem -> problem.startsWith("group " + group + " ")
                                && problem.contains("most of its volumes were rolled back")));
        Violation.require(hasReason, () -> "the gateways are closed, and the status says only " + status.problems());
        var opened = cluster.newClient(0).open(List.of(writer.share));
        timeline.runFor(Micros.ofSeconds(2));
        Violation.require(
                !opened.isDone() || opened.isCompletedExceptionally(), () -> "a closed gateway serves " + writer.share);
    }
}
