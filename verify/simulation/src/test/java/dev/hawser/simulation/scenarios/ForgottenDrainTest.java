package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The directory is forced to go on without versions that moved replicas. The disks of the groups that were moved are sound. */
class ForgottenDrainTest {
    private final Map<Integer, SimulatedDisk> copies = new TreeMap<>();
    private SimulatedCluster cluster = start(1, 4, 5);
    private List<String> shares = List.of();
    private List<Integer> copiedGroups = List.of();

    @Test
    void aDrainedGroupAndItsNewNeighbourKeepAllCommits() {
        fillAndCopy();
        drain(3);
        forceTheDirectory();

        followTheAdvice();

        assertNothingIsLost();
    }

    @Test
    void soTheyDoIfTheForcedDirectoryHasBegunToMoveTheGroupElsewhere() {
        fillAndCopy();
        drain(3);
        forceWhileTheOthersAreOff();
        admin("remove", Order.forServer(3));
        passSeconds(15);
        assertThat(status().groups().get(3).wanted()).containsExactly(1);
        List.of(2, 4).forEach(id -> cluster.server(id).start());
        passSeconds(10);

        followTheAdvice();

        assertNothingIsLost();
    }

    @Test
    void soDoesAGroupThatWentToAServerOfWhichTheDirectoryKnowsNothing() {
        cluster = start(1, 4, 4);
        fillAndCopy();
        SimulatedServer newcomer = cluster.addServer(true, false);
        newcomer.start();
        passSeconds(15);
        drain(3);
        assertThat(status().groups().get(3).wanted()).containsExactly(newcomer.id());
        forceTheDirectory();

        followTheAdvice();

        assertNothingIsLost();
    }

    @Test
    void soDoGroupsOfThreeReplicas() {
        cluster = start(3, 7, 2);
        fillAndCopy();
        drain(5);
        forceTheDirectory();

        followTheAdvice();

        assertNothingIsLost();
    }

    @Test
    void aGroupIsNotForcedPastAStoreThatHasStoppedWithIt() {
        fillAndCopy();
        drain(3);
        forceTheDirectory();

        assertThat(status().problems()).noneMatch(problem -> problem.contains("force-rejoin"));
        assertThatThrownBy(() -> admin("force-rejoin", Order.forGroup(3))).hasMessageContaining("would pass over");
    }

    @Test
    void nobodyIsToldToEmptyAStoreThatHasTheOnlyCopyOfAGroup() {
        loseAnAddedGroup();

        assertThat(status().problems())
                .anyMatch(problem -> problem.contains("Do not empty its data folder: groups [2]"))
                .noneMatch(problem -> problem.contains("an empty one"));
    }

    @Test
    void theOtherGroupsOfAStoreThatHasFoundedALostOneGoOn() {
        loseAnAddedGroup();

        followTheAdvice();

        assertThat(status().groups().get(2).leader()).isNotZero();
        assertNothingIsLost();
    }

    @Test
    void theNumberOfTheLostGroupCanBeUsedAgainAndItsFilesAreKept() throws IOException {
        loseAnAddedGroup();
        Map<String, Long> logs = logsOf(cluster.server(2), "");
        followTheAdvice();

        admin("grow", Order.forGroups(6));
        passSeconds(10);
        put("fresh", "anew");

        assertThat(Objects.requireNonNull(gateway().catalog().share("fresh")).group())
                .isEqualTo(6);
        assertThat(status().groups().get(6).objects()).isOne();
        assertThat(logsOf(cluster.server(2), "lost-1.")).isNotEmpty().isEqualTo(logs);
        assertNothingIsLost();
    }

    @Test
    void aStoreMayLosePowerAtAnyStepOfGivingUpAGroup() throws IOException {
        loseAnAddedGroup();
        SimulatedServer store = cluster.server(2);
        Map<String, Long> logs = logsOf(store, "");
        store.cutPower();
        SimulatedDisk stopped = store.disk().copy();
        // The others must not hear of later writes to a disk that goes back again.
        Runnable heal = cluster.network().partition(store.host()::equals, host -> true);
        for (int changes = 0; changes < 70; changes++) {
            store.swapDisk(stopped.copy());
            store.disk().setTrap(changes, store::cutPower);
            store.start();
            passSeconds(1);
            store.disk().setTrap(0, null);
            store.cutPower();
            store.start();
            passSeconds(3);

            assertThat(await(store.report()).replicas())
                    .extracting(ReplicaReport::group)
                    .containsExactly(2);
            assertThat(store.catalog().share("added")).isNull();
            assertThat(logsOf(store, "lost-1.")).isEqualTo(logs);
        }
        heal.run();
        passSeconds(10);

        assertNothingIsLost();
    }

    @Test
    void soDoThoseOfAStoreToWhichTheLostVersionsHadMovedTheDirectory() {
        fillAndCopy();
        drain(1);
        forceTheDirectory();

        followTheAdvice();

        assertNothingIsLost();
    }

    @Test
    void soDoThoseOfAStoreWhoseNewGroupHasBeenForcedElsewhere() {
        fillAndCopy();
        drain(3);
        forceWhileTheOthersAreOff();
        cluster.server(3).start();
        passSeconds(3);
        assertThat(status().problems())
                .filteredOn(problem -> problem.contains("force-rejoin --group 3"))
                .singleElement()
                .asString()
                .contains("start every store that has a sound disk first");
        admin("force-rejoin", Order.forGroup(3));
        passSeconds(10);
        List.of(2, 4).forEach(id -> cluster.server(id).start());
        passSeconds(10);

        followTheAdvice();

        shares = shares.stream().filter(share -> !share.equals("share3")).toList();
        assertNothingIsLost();
    }

    @Test
    void aStoreGoesOnThoughTheForcedDirectoryHasBegunToMoveItsOwnGroup() {
        fillAndCopy();
        shares.forEach(share -> put(share, "late"));
        // The stores must have a version that the force loses.
        admin("undrain", Order.forServer(2));
        passSeconds(1);
        forceWhileTheOthersAreOff();
        admin("remove", Order.forServer(2));
        passSeconds(15);
        assertThat(status().groups().get(2).moving()).isTrue();
        List.of(2, 3, 4).forEach(id -> cluster.server(id).start());
        passSeconds(30);

        assertNothingIsLost();
    }

    @Test
    void aStoreThatHearsOfTheForceFromItsOwnReplicaGivesUpALostGroupToo() {
        cluster = start(3, 3, 1);
        fillAndCopy();
        // Its replica of the directory falls behind, but its copy does not.
        Runnable mend = loseMessagesTo(new Mailbox(3, Mailbox.Kind.RAFT, Directory.GROUP));
        admin("grow", Order.forGroups(2));
        passSeconds(10);
        List.of("one", "two").forEach(key -> put("added", key));
        assertThat(Objects.requireNonNull(gateway().catalog().share("added")).group())
                .isEqualTo(2);
        copies.remove(3);
        forceWhileTheOthersAreOff();
        mend.run();

        mend = loseMessagesTo(Mailbox.ofServer(3));
        cluster.server(3).start();
        passSeconds(3);
        mend.run();
        passSeconds(10);
        assertThat(status().problems()).singleElement().asString().contains("old replicas of groups [0, 2]");

        followTheAdvice();
        admin("grow", Order.forGroups(2));
        passSeconds(15);
        put("fresh", "anew");

        assertThat(status().groups().get(2).objects()).isOne();
        // Group 1 has been put back with the directory, so this store rightly keeps its later commits.
        assertThat(status().problems()).singleElement().asString().contains("stopped its replicas of groups [1]");
    }

    @Test
    void aDeletionThatTheDirectoryHasLostIsFinished() {
        fillAndCopy();
        await(connect("share1").hawser().deleteAsync("share2"));
        forceTheDirectory();

        assertThat(shares)
                .filteredOn(share -> gateway().catalog().share(share) == null)
                .containsExactly("share2");
        put("share2", "anew");
    }

    private void loseAnAddedGroup() {
        fillAndCopy();
        admin("grow", Order.forGroups(6));
        passSeconds(5);
        shares.forEach(share -> put(share, "late"));
        List.of("one", "two").forEach(key -> put("added", key));
        forceTheDirectory();
    }

    private Runnable loseMessagesTo(Mailbox mailbox) {
        return cluster.meshes().tap((from, to, parcel) -> !to.equals(mailbox));
    }

    private void fillAndCopy() {
        admin("stop-balancing", Order.forGroup(null));
        shares = IntStream.rangeClosed(1, cluster.shape().groups())
                .mapToObj(n -> "share" + n)
                .toList();
        shares.forEach(share -> put(share, "early"));
        passSeconds(3);
        status().groups()
                .get(0)
                .wanted()
                .forEach(id -> copies.put(id, cluster.server(id).disk().copyOfFiles()));
        copiedGroups = status().groups().stream()
                .filter(group -> copies.keySet().containsAll(group.wanted()))
                .map(ClusterStatus.GroupStatus::group)
                .toList();
    }

    private void drain(int server) {
        admin("drain", Order.forServer(server));
        passSeconds(30);
        assertThat(status().groups())
                .noneMatch(group -> group.moving() || group.wanted().contains(server));
        shares.forEach(share -> put(share, "late"));
    }

    /** The directory's servers go on from their copies. */
    private void forceWhileTheOthersAreOff() {
        cluster.servers().forEach(SimulatedServer::cutPower);
        copies.forEach((id, copy) -> cluster.server(id).swapDisk(copy));
        copies.keySet().forEach(id -> cluster.server(id).start());
        gateway().swapDisk(new SimulatedDisk(new Dice(2)));
        gateway().start();
        passSeconds(3);
        for (int group : copiedGroups) {
            admin("force-rejoin", Order.forGroup(group));
            passSeconds(7);
        }
    }

    private void forceTheDirectory() {
        forceWhileTheOthersAreOff();
        cluster.stores().stream()
                .filter(store -> !copies.containsKey(store.id()))
                .forEach(SimulatedServer::start);
        passSeconds(10);
    }

    private void followTheAdvice() {
        for (String problem : status().problems()) {
            if (problem.contains("has stopped and keeps its files")) {
                SimulatedServer server = cluster.server(Integer.parseInt(problem.split(" ", -1)[1]));
                server.cutPower();
                if (problem.contains("with an empty one")) {
                    server.swapDisk(new SimulatedDisk(new Dice(3)));
                }
                server.start();
            }
        }
        passSeconds(15);
    }

    /** The groups that share their servers with the directory have been put back too. */
    private void assertNothingIsLost() {
        for (String share : shares) {
            SimulatedClient reader = connect(share);
            boolean isPutBack = copiedGroups.contains(
                    Objects.requireNonNull(gateway().catalog().share(share)).group());
            assertThat(map(reader, share).entries(reader.hawser().snapshot()))
                    .containsOnlyKeys(isPutBack ? List.of("early") : List.of("early", "late"));
        }
        passSeconds(30);
        assertThat(status().problems()).isEmpty();
        assertThat(status().settled()).isTrue();
    }

    /** Returns the sizes of the segments and checkpoints whose names have the prefix, by their names without it. */
    private static Map<String, Long> logsOf(SimulatedServer server, String prefix) throws IOException {
        Map<String, Long> sizes = new TreeMap<>();
        Disk disk = server.disk().mount(server.process());
        for (String name : disk.list()) {
            if (name.startsWith(prefix + "wal-") || name.startsWith(prefix + "group-")) {
                sizes.put(name.substring(prefix.length()), disk.open(name).size());
            }
        }
        return sizes;
    }

    private static SimulatedCluster start(int replicas, int stores, int groups) {
        var started = new SimulatedCluster(Shape.plain(replicas, stores, groups), new Dice(1), new Timeline(null));
        started.awaitReady();
        started.timeline().runFor(Micros.ofSeconds(2));
        return started;
    }

    private SimulatedServer gateway() {
        return cluster.gateways().get(0);
    }

    private ClusterStatus status() {
        return Json.read(admin("status", Order.forGroup(null)), ClusterStatus.class);
    }

    private String admin(String command, Order order) {
        var result = new CompletableFuture<String>();
        gateway()
                .catalog()
                .admin(
                        command,
                        Json.write(order),
                        gateway().process().newLoop("operator", 10),
                        Answer.of(
                                result::complete,
                                problem -> result.completeExceptionally(new AssertionError(problem))));
        return await(result);
    }

    private void put(String share, String key) {
        SimulatedClient writer = connect(share);
        assertThat(await(writer.hawser().runAsync(tx -> map(writer, share).put(tx, key, "value"))))
                .isInstanceOf(Outcome.Committed.class);
        writer.hawser().close();
    }

    private SimulatedClient connect(String share) {
        return cluster.connect(cluster.newClient(0, List.of(gateway())), List.of(share));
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
