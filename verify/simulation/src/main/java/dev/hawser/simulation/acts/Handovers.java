package dev.hawser.simulation.acts;

import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.model.MapSubject;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.model.Subject;
import dev.hawser.simulation.workload.IndexAudit;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A cluster with drawn sizes hands its leads on, while commits across its groups keep some objects busy, and many fetches and lookups
 * wait. Each answer must be of one moment, and no commit may stay undecided.
 */
public final class Handovers {
    private final Dice dice;
    private final SimulatedCluster cluster;
    private final Stage stage;
    private final List<MapSubject> maps;
    private final Map<Integer, Integer> leaders = new TreeMap<>();
    private boolean stopped;

    public Handovers(Dice dice, Timeline timeline) {
        this.dice = dice;
        timeline.note(() -> "act: handovers");
        cluster = new SimulatedCluster(Shape.plain(3, 3, dice.oneOf(1, 1, 2, 3)), dice.fork(), timeline);
        cluster.restartWithSmallSizes();
        stage = Stage.set(cluster, 3, dice.fork());
        maps = stage.shares().stream().map(MapSubject::new).toList();
    }

    public void play() {
        cluster.meshes().tap(this::noteLeaders);
        var indexes = new IndexAudit(cluster, stage.shares(), dice.fork());
        SimulatedClient writer = cluster.connect(stage.shares());
        SimulatedClient reader = cluster.newClient(0);
        stage.shares()
                .forEach(share -> cluster.await(reader.findRemote(share), Stage.RECOVERY_MICROS, "a share is found"));
        // The answers about one map are then larger than the others, and may queue while those do not.
        stage.audit()
                .commit(writer, Plan.of(List.<Operation<?>>copyOf(maps.get(0).incrementAll())), Stage.RECOVERY_MICROS);
        int pauseMicros = dice.oneOf(10_000, 30_000, 60_000);
        for (int key = dice.oneOf(1, 1, 2, MapSubject.KEYS) - 1; key >= 0; key--) {
            keepWriting(writer, key, pauseMicros);
        }
        for (int server = 1; server <= 3; server++) {
            keepReceiptsLate(server, dice.oneOf(1, 10_000, 50_000));
        }
        for (int left = dice.oneOf(4, 15, 40); left > 0; left--) {
            keepFetching(reader);
        }
        indexes.start();
        for (int left = 3; left > 0; left--) {
            handOver(writer, dice.between(1, cluster.shape().groups()));
        }
        stopped = true;
        indexes.judge();
        cluster.await(() -> stage.audit().inFlight().isEmpty(), Micros.ofSeconds(15), () -> "the commits end");
        new Recovery(stage).play(List.of(writer));
        stage.audit().judge();
    }

    /** The former leader lags only once it has been succeeded, since a batch that it left in flight would keep its pledges low. */
    private void handOver(SimulatedClient operator, int group) {
        cluster.await(() -> leaders.containsKey(group), Stage.RECOVERY_MICROS, () -> "a leader is heard");
        int former = leaders.getOrDefault(group, 0);
        String order = Json.write(Order.forServer(former));
        cluster.await(operator.hawser().adminAsync("drain", order), Stage.RECOVERY_MICROS, "a server is drained");
        cluster.await(() -> leaders.getOrDefault(group, 0) != former, Stage.RECOVERY_MICROS, () -> "the lead moves");
        Runnable catchUp = lagAsFollower(former);
        stage.timeline().runFor(dice.between(100_000, 300_000));
        catchUp.run();
        cluster.await(operator.hawser().adminAsync("undrain", order), Stage.RECOVERY_MICROS, "a drain is undone");
    }

    private boolean noteLeaders(int from, Mailbox to, byte[] parcel) {
        for (Message message : Wiretap.unpackForServer(to, parcel)) {
            if (message instanceof ToServer.Leading leading) {
                leaders.put(leading.group(), from);
            }
        }
        return true;
    }

    /** The server's large answers leave in spurts, as over a slow link, so that they queue. */
    private void keepReceiptsLate(int server, long micros) {
        Runnable release = cluster.meshes().holdReceipts(server);
        stage.timeline().after(dice.scaled(1, micros), () -> {
            release.run();
            if (!stopped) {
                stage.timeline().after(2_000, () -> keepReceiptsLate(server, micros));
            }
        });
    }

    /** A former leader that lags knows some of its successor's commits, and not the rest. Running the result ends that. */
    private Runnable lagAsFollower(int server) {
        long lateMicros = dice.scaled(5_000, 40_000);
        return cluster.meshes().tap((from, to, parcel) -> {
            boolean isLate = to.server() == server && to.kind() == Mailbox.Kind.RAFT;
            if (isLate) {
                stage.timeline().after(lateMicros, () -> cluster.meshes().deliverLate(from, to, parcel));
            }
            return !isLate;
        });
    }

    private void keepWriting(SimulatedClient writer, int key, int pauseMicros) {
        List<Operation<?>> writes = dice.some(2, maps).stream()
                .<Operation<?>>map(map -> map.increment(key))
                .toList();
        writer.when(
                stage.audit()
                        .start(writer, Plan.of(writes), TransactionOptions.DEFAULT)
                        .ended(),
                (job, failure) -> again(writer, pauseMicros, () -> keepWriting(writer, key, pauseMicros)));
    }

    private void keepFetching(SimulatedClient reader) {
        reader.when(
                stage.audit().fetch(reader, List.of(), List.<Subject<?>>copyOf(dice.some(dice.between(2, 3), maps))),
                (seen, failure) -> again(reader, 10_000, () -> keepFetching(reader)));
    }

    private void again(SimulatedClient client, int mostMicros, Runnable task) {
        client.loop().schedule(dice.between(1, mostMicros), () -> {
            if (!stopped) {
                task.run();
            }
        });
    }
}
