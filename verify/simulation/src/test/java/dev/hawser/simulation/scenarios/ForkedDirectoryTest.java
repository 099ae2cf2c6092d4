package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ServerReport;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A directory that goes on without some of its versions has two histories. They must never mix. */
class ForkedDirectoryTest {
    private final Dice dice = new Dice(1);
    private SimulatedCluster cluster = start(Shape.plain(3, 3, 1));

    @Test
    void aGroupOnAnOldDiskDoesNotVouchForAShareWhoseDeletionItHadNoted() {
        cluster = start(Shape.plain(1, 2, 2));

        assertThat(keepsAShareThatIsThenDeleted(List.of(2), List.of())).isFalse();
    }

    @Test
    void norDoesOneWhoseLeaderHasRunOnWithoutTheNoteAndWithoutNewsOfTheDirectory() {
        cluster = start(Shape.plain(3, 6, 2));

        assertThat(keepsAShareThatIsThenDeleted(List.of(4, 5), List.of(6))).isFalse();
    }

    @Test
    void aNewerGatewayStopsStoresThatWerePutBackUntilItsFolderIsEmptied() {
        SimulatedServer gateway = cluster.gateways().get(0);
        SimulatedServer other = addServer(false);
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        put(gateway, "public", "notice").process().kill();
        cluster.servers().forEach(SimulatedServer::cutPower);
        putBack(List.of(1, 2, 3, other.id()), copies);
        put(other, "payroll", "salary");

        gateway.start();
        SimulatedClient reader = cluster.newClient(0, List.of(gateway));
        var opening = reader.open(List.of("public"));
        passSeconds(3);

        if (opening.isDone() && !opening.isCompletedExceptionally()) {
            assertThat(map(reader, "public").entries(reader.hawser().snapshot()))
                    .isEmpty();
        }
        cluster.stores().forEach(this::assertHasStopped);
        assertThat(status(other).problems()).anyMatch(problem -> problem.contains("Two histories"));

        cluster.servers().forEach(SimulatedServer::cutPower);
        gateway.swapDisk(new SimulatedDisk(dice.fork()));
        cluster.servers().forEach(SimulatedServer::start);
        cluster.awaitReady();
        assertThat(keys(gateway, "payroll")).containsOnlyKeys("salary");
    }

    @Test
    void aGatewayThatHasYetToHearOfTheForkIsGivenNoShareUnderItsOldId() {
        SimulatedServer gateway = cluster.gateways().get(0);
        SimulatedServer other = addServer(false);
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        put(other, "public", "notice").process().kill();
        // The gateway would stop the data group, and the story is about the directory.
        Wiretap.lose(cluster, (to, message) -> message instanceof ToGroup.AskKept);
        cluster.meshes()
                .tap((from, to, parcel) ->
                        to.kind() != Mailbox.Kind.SERVER || (from == gateway.id()) == (to.server() == gateway.id()));
        putBack(List.of(1, 2, 3, other.id()), copies);
        put(other, "payroll", "salary");
        passSeconds(10);
        assertThat(gateway.isReady()).isTrue();

        var opening = cluster.newClient(0, List.of(gateway)).open(List.of("public"));
        passSeconds(3);

        assertThat(opening.isDone() && !opening.isCompletedExceptionally()).isFalse();
    }

    @Test
    void aProcessDoesNotResumeAnotherShareUnderTheIdOfItsOwn() {
        cluster = start(Shape.plain(3, 3, 2));
        SimulatedServer gateway = cluster.gateways().get(0);
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        SimulatedClient old = put(gateway, "public", "notice");
        old.process().pause(Micros.ofSeconds(600));
        putBack(List.of(1, 2, 3, gateway.id()), copies);
        put(gateway, "payroll", "salary");
        admin(gateway, "move", Json.read("{\"share\": \"payroll\", \"group\": 2}", Order.class));
        passSeconds(3);
        cluster.silenceGroup(1);

        old.process().resume();
        passSeconds(5);

        assertThat(map(old, "public").entries(old.hawser().snapshot())).containsOnlyKeys("notice");
        assertThat(old.hawser().state()).isEqualTo(ConnectionState.DISCONNECTED);
        assertThat(status(gateway).problems()).anyMatch(problem -> problem.startsWith("group 0 stays stopped"));
    }

    /** The directory remembers 1,024 eras, so it can no longer tell that the gateway and its process are of a history that it has lost. */
    @Test
    void aCopyThatIsOlderThanAllErasIsReplacedWholeAndNeverBuiltUpon() {
        cluster = start(Shape.plain(1, 1, 1));
        SimulatedServer store = cluster.server(1);
        SimulatedServer gateway = cluster.gateways().get(0);
        SimulatedServer other = addServer(false);
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        SimulatedClient old = put(gateway, "public", "notice");
        old.process().pause(Micros.ofSeconds(3_600));
        cluster.servers().forEach(SimulatedServer::cutPower);
        putBack(List.of(store.id(), other.id()), copies);
        put(other, "payroll", "salary").hawser().close();
        other.cutPower();
        for (int election = 0; election < 1_030; election++) {
            store.cutPower();
            store.start();
            assertThat(cluster.timeline().runUntil(store::isReady, Micros.ofSeconds(5)))
                    .isTrue();
        }

        gateway.start();
        old.process().resume();
        passSeconds(5);
        // The data group remembers more eras.
        assertThat(status(gateway).problems()).anyMatch(problem -> problem.startsWith("group 1 stays stopped"));

        assertThat(gateway.catalog().share("public")).isNull();
        assertThat(gateway.catalog().share("payroll")).isNotNull();
        assertThat(map(old, "public").entries(old.hawser().snapshot())).containsOnlyKeys("notice");
        assertThat(old.hawser().state()).isEqualTo(ConnectionState.DISCONNECTED);
        assertThat(await(old.hawser().runAsync(tx -> map(old, "public").put(tx, "late", "value"))))
                .isInstanceOf(Outcome.Refused.class);
    }

    /** The former voters cannot tell their start from one after a power cut. Only server 1 then meets the others. */
    @Test
    void aRevivedClusterStopsAtItsFirstContactWithANewerServerAndDestroysNothing() {
        SimulatedServer gateway = cluster.gateways().get(0);
        List<SimulatedServer> former = cluster.stores();
        put(gateway, "yard", "early");
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        List<SimulatedServer> present = List.of(addServer(true), addServer(true), addServer(true));
        former.forEach(server -> admin(gateway, "drain", Order.forServer(server.id())));
        for (int i = 0; i < 60 && !status(gateway).settled(); i++) {
            passSeconds(1);
        }
        put(gateway, "yard", "late");
        List<String> old = former.stream().map(SimulatedServer::host).toList();
        cluster.network().partition(host -> old.indexOf(host) > 0, host -> !old.contains(host));
        Runnable meet = cluster.network().partition(old.get(0)::equals, host -> !old.contains(host));
        putBack(List.of(1, 2, 3), copies);
        assertThat(former).allMatch(SimulatedServer::isReady);

        meet.run();
        passSeconds(3);

        former.forEach(this::assertHasStopped);
        assertThat(status(gateway).problems()).anyMatch(problem -> problem.startsWith("server 1 has stopped"));
        assertThat(present).allMatch(SimulatedServer::isReady);
        assertThat(keys(gateway, "yard")).containsOnlyKeys("early", "late");
    }

    /** The cluster was copied while it was off, so neither side went further in the last era that they have in common. */
    @Test
    void formerVotersThatWereRemovedCannotStopTheCluster() {
        SimulatedServer gateway = cluster.gateways().get(0);
        List<SimulatedServer> former = cluster.stores();
        put(gateway, "yard", "early");
        cluster.servers().forEach(SimulatedServer::cutPower);
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        cluster.servers().forEach(SimulatedServer::start);
        cluster.awaitReady();
        List<SimulatedServer> present = List.of(addServer(true), addServer(true), addServer(true));
        former.forEach(server -> admin(gateway, "drain", Order.forServer(server.id())));
        for (int i = 0; i < 60 && !status(gateway).settled(); i++) {
            passSeconds(1);
        }
        former.forEach(SimulatedServer::cutPower);
        passSeconds(3);
        former.forEach(server -> admin(gateway, "remove", Order.forServer(server.id())));
        put(gateway, "yard", "late");
        List<String> old = former.stream().map(SimulatedServer::host).toList();
        Runnable meet = cluster.network().partition(old::contains, host -> !old.contains(host));
        putBack(List.of(1, 2, 3), copies);
        assertThat(former).allMatch(SimulatedServer::isReady);

        meet.run();
        passSeconds(5);

        former.forEach(this::assertHasStopped);
        assertThat(present).allMatch(SimulatedServer::isReady);
        assertThat(keys(gateway, "yard")).containsOnlyKeys("early", "late");
    }

    /**
     * Group 2 loses the note of a ticket, whose order is still on its way, and no witness is heard. A gateway with an old copy of the
     * directory is then asked to keep the share.
     *
     * @param lagging the replicas that miss the note and all news of the directory
     */
    private boolean keepsAShareThatIsThenDeleted(List<Integer> rolledBack, List<Integer> lagging) {
        SimulatedServer gateway = cluster.gateways().get(0);
        SimulatedServer other = addServer(false);
        put(gateway, "first", "takes group 1");
        put(gateway, "yard", "box");
        SimulatedClient deleter = cluster.connect(cluster.newClient(0, List.of(other)), List.of());
        List<SimulatedDisk> copies = copyDisks(cluster.servers());
        passSeconds(2);
        Wiretap.lose(cluster, (to, message) -> message instanceof ToGroup.AskKept);
        cluster.meshes().tap((from, to, parcel) -> {
            boolean isKeptOld = to.server() == gateway.id() || lagging.contains(to.server());
            return messagesForServer(to, parcel).stream()
                    .noneMatch(message -> message instanceof ToServer.Remembered
                            || (isKeptOld
                                    && (message instanceof ToServer.DirectoryUpdate
                                            || message instanceof ToServer.Decided)));
        });
        List<Runnable> held = new ArrayList<>();
        var noted = new CompletableFuture<Void>();
        Runnable stopHolding = cluster.meshes().tap((from, to, parcel) -> {
            if (messagesForServer(to, parcel).stream().anyMatch(ToServer.Agreed.class::isInstance)) {
                noted.complete(null);
            }
            if (noted.isDone() && from == other.id() && to.kind() == Mailbox.Kind.GROUP && to.number() == 0) {
                held.add(() -> cluster.meshes().deliverLate(from, to, parcel));
                return false;
            }
            return to.kind() != Mailbox.Kind.RAFT || !lagging.contains(to.server());
        });
        var unused = deleter.hawser()
                .deleteAsync(
                        "yard",
                        Objects.requireNonNull(
                                        cluster.gateways().get(0).catalog().share("yard"))
                                .id());
        cluster.timeline().runFor(Micros.ofMillis(100));
        deleter.hawser().close();
        other.cutPower();
        stopHolding.run();
        putBack(rolledBack, copies);

        CompletableFuture<Boolean> keeping = askToKeep(gateway, "yard");
        passSeconds(1);
        held.forEach(Runnable::run);
        passSeconds(1);
        ShareEntry yard = cluster.server(1).catalog().share("yard");
        if (yard != null && !yard.deleting()) {
            throw new IllegalStateException("The order has not struck the share.");
        }
        return await(keeping);
    }

    private static List<ToServer> messagesForServer(Mailbox to, byte[] parcel) {
        List<ToServer> messages = new ArrayList<>();
        if (to.kind() == Mailbox.Kind.SERVER) {
            var in = new ByteReader(parcel);
            // The sender's time, which in a parcel that was passed on follows its id.
            if (in.readLong() < 0) {
                in.skip(Long.BYTES);
            }
            while (in.hasMore()) {
                messages.add(ToServer.read(in));
            }
        }
        return messages;
    }

    private CompletableFuture<Boolean> askToKeep(SimulatedServer gateway, String share) {
        var keeping = new CompletableFuture<Boolean>();
        gateway.catalog()
                .keep(
                        List.of(share),
                        gateway.process().newLoop("creator", 10),
                        Answer.of(keeping::complete, problem -> keeping.complete(false)));
        return keeping;
    }

    private void assertHasStopped(SimulatedServer server) {
        ServerReport report = await(server.report());
        assertThat(report.ready()).isFalse();
        assertThat(report.replicas())
                .hasSize(cluster.shape().groups() + 1)
                .allMatch(replica -> replica.status().role() == ReplicaStatus.Role.STOPPED);
    }

    private SimulatedCluster start(Shape shape) {
        var started = new SimulatedCluster(shape, dice.fork(), new Timeline(null));
        started.awaitReady();
        started.timeline().runFor(Micros.ofSeconds(2));
        return started;
    }

    private SimulatedServer addServer(boolean store) {
        SimulatedServer server = cluster.addServer(store, !store);
        server.start();
        cluster.awaitReady();
        passSeconds(1);
        return server;
    }

    private static List<SimulatedDisk> copyDisks(List<SimulatedServer> servers) {
        return servers.stream().map(server -> server.disk().copy()).toList();
    }

    private void putBack(List<Integer> ids, List<SimulatedDisk> copies) {
        ids.forEach(id -> cluster.server(id).swapDisk(copies.get(id - 1)));
        ids.forEach(id -> cluster.server(id).start());
        passSeconds(3);
    }

    private ClusterStatus status(SimulatedServer via) {
        return Json.read(admin(via, "status", Order.forServer(0)), ClusterStatus.class);
    }

    private String admin(SimulatedServer via, String command, Order order) {
        var result = new CompletableFuture<String>();
        via.catalog()
                .admin(
                        command,
                        Json.write(order),
                        via.process().newLoop("operator", 10),
                        Answer.of(
                                result::complete,
                                problem -> result.completeExceptionally(new AssertionError(problem))));
        return await(result);
    }

    private SimulatedClient put(SimulatedServer via, String share, String key) {
        SimulatedClient process = cluster.connect(cluster.newClient(0, List.of(via)), List.of(share));
        assertThat(await(process.hawser().runAsync(tx -> map(process, share).put(tx, key, "value"))))
                .isInstanceOf(Outcome.Committed.class);
        passSeconds(1);
        return process;
    }

    private Map<String, String> keys(SimulatedServer via, String share) {
        SimulatedClient process = cluster.connect(cluster.newClient(0, List.of(via)), List.of(share));
        return map(process, share).entries(process.hawser().snapshot());
    }

    private static SharedMap<String, String> map(SimulatedClient process, String share) {
        return process.share(share).map("things", String.class);
    }

    private void passSeconds(int seconds) {
        cluster.timeline().runFor(Micros.ofSeconds(seconds));
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Micros.ofSeconds(30), "the story goes on");
    }
}
