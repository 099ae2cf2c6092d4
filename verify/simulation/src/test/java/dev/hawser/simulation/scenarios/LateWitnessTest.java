package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group starts from old volumes while the only server that knows better is off. The directory has lost nothing. */
class LateWitnessTest {
    private final Dice dice = new Dice(1);
    private SimulatedCluster cluster = start(3);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void theGroupStopsAtItsFirstContactWithThatServerAndDestroysNothing(int replicas) {
        cluster = start(replicas);
        List<SimulatedDisk> old = copyDisks();
        loseACommitTo(old);

        assertTheWitnessStopsTheFork();
    }

    /** Its logs have then synced more flushes than the witness remembers. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void itDoesSoThoughItHasOutgrownWhatWasLostAndRestarted(int replicas) {
        cluster = start(replicas);
        loseACommitTo(copyDisks());
        for (int i = 0; i < 10; i++) {
            put("early");
            passSeconds(3);
        }
        restartStores();

        assertTheWitnessStopsTheFork();
    }

    /** The directory has by then forgotten the witness's era. */
    @Test
    void itDoesSoAfterAThousandElections() {
        cluster = start(1);
        loseACommitTo(copyDisks());
        SimulatedServer store = cluster.server(1);
        for (int election = 0; election < 1_030; election++) {
            store.cutPower();
            store.start();
            assertThat(cluster.timeline().runUntil(store::isReady, Micros.ofSeconds(5)))
                    .isTrue();
        }

        assertTheWitnessStopsTheFork();
    }

    @Test
    void oneOldVolumeBesideAnEmptyDiskAndAnAbsenteeNeedsNoWitness() {
        cluster.server(3).cutPower();
        passSeconds(3);
        List<SimulatedDisk> old = copyDisks();
        put("lost");

        putBack(List.of(old.get(0), new SimulatedDisk(dice.fork()), old.get(2), old.get(3)));

        assertHasStopped();
    }

    /** This is the edge of the fault model: no byte anywhere shows that the commit was made. */
    @Test
    void aServerThatLosesPowerBeforeItHasSavedAnythingIsNoWitness() {
        passSeconds(2);
        List<SimulatedDisk> old = copyDisks();
        put("lost");
        witness().cutPower();
        putBackAndCommit(old);

        witness().start();
        passSeconds(5);

        assertThat(keys()).containsOnly("early", "forked");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/a-rollback-without-a-witness.md", withExceptions = AssertionError.class)
    void theGroupStopsThoughNoWitnessHasSavedTheLostCommit() {
        List<SimulatedDisk> old = copyDisks();
        put("lost");
        putBack(old);

        witness().swapDisk(old.get(old.size() - 1));
        witness().start();
        passSeconds(5);

        assertHasStopped();
    }

    @Test
    void aRollbackOfWhichNoWitnessHasSavedAnythingKeepsWhatTheVolumesHave() {
        put("kept");
        passSeconds(2);
        List<SimulatedDisk> old = copyDisks();
        put("lost");
        putBack(old);

        witness().swapDisk(old.get(old.size() - 1));
        witness().start();
        passSeconds(5);

        put("later");
        assertThat(keys()).contains("early", "kept", "later");
    }

    /** The delays lead through the period in which a witness saves, and that in which a leader announces. */
    @ParameterizedTest
    @CsvSource({"1, 0, false", "3, 230, false", "3, 460, true", "1, 690, true", "3, 920, true"})
    void aServerThatIsAskedToStopRightAfterTheCommitIsAWitness(int replicas, int delayMillis, boolean allStop) {
        cluster = start(replicas);
        cluster.timeline().runFor(Micros.ofMillis(delayMillis));
        List<SimulatedDisk> old = copyDisks();
        put("lost");
        (allStop ? cluster.servers() : List.of(witness())).forEach(SimulatedServer::stop);
        cluster.await(() -> !witness().isUp(), Micros.ofSeconds(20), () -> "the witness stops");
        putBackAndCommit(old);

        assertTheWitnessStopsTheFork();
    }

    @Test
    void butTheProcessThatMadeTheCommitIsOne() {
        passSeconds(2);
        List<SimulatedDisk> old = copyDisks();
        SimulatedClient planner = connect();
        await(planner.hawser().runAsync(tx -> slots(planner).put(tx, "lost", "box")));
        planner.process().pause(Micros.ofSeconds(600));
        witness().cutPower();
        putBackAndCommit(old);

        planner.process().resume();
        passSeconds(5);

        assertHasStopped();
    }

    @Test
    void soIsOneThatHasOnlyWrittenToAShareThatItHasNotOpened() {
        SimulatedClient crane = cluster.connect(cluster.newClient(0, List.of(gateway())), List.of());
        SharedCounter moves = await(crane.hawser().remoteAsync("yard")).counter("moves");
        passSeconds(2);
        List<SimulatedDisk> old = copyDisks();
        assertThat(await(crane.hawser().runAsync(tx -> moves.add(tx, 1)))).isInstanceOf(Outcome.Committed.class);
        passSeconds(1);
        crane.process().pause(Micros.ofSeconds(600));
        putBackAndCommit(old);

        crane.process().resume();
        passSeconds(5);

        assertHasStopped();
    }

    @Test
    void oneOldVolumeStopsNothingThoughItsWitnessesAreHeardOnlyAfterTheElection() {
        SimulatedDisk old = cluster.server(1).disk().copy();
        put("kept");
        passSeconds(2);
        cluster.servers().forEach(SimulatedServer::cutPower);
        cluster.server(1).swapDisk(old);
        cluster.stores().subList(1, 3).forEach(store -> store.disk().remove("witness"));
        cluster.stores().forEach(SimulatedServer::start);
        passSeconds(5);

        cluster.gateways().forEach(SimulatedServer::start);
        passSeconds(5);

        assertThat(keys()).containsOnly("early", "kept");
        assertThat(cluster.status().problems()).isEmpty();
    }

    @Test
    void aNewDiskThatRestartsWithinItsFirstTickIsNotCalledOld() {
        passSeconds(20);
        witness().cutPower();
        for (SimulatedServer store : cluster.stores().subList(0, 2)) {
            store.swapDisk(new SimulatedDisk(dice.fork()));
            store.start();
            passSeconds(3);
        }
        // It is as if their first tick had never come.
        cluster.stores().forEach(SimulatedServer::cutPower);
        cluster.stores().subList(0, 2).forEach(store -> store.disk().remove("witness"));

        cluster.servers().forEach(SimulatedServer::start);
        passSeconds(5);

        assertThat(cluster.status().problems()).isEmpty();
    }

    private void assertTheWitnessStopsTheFork() {
        witness().start();
        passSeconds(2);
        assertHasStopped();
        witness().cutPower();
        restartStores();
        assertHasStopped();

        witness().start();
        passSeconds(10);
        assertHasStopped();
    }

    private void assertHasStopped() {
        ClusterStatus status = cluster.status();
        assertThat(status.groups().get(1).leader()).isZero();
        assertThat(status.problems()).anyMatch(problem -> problem.startsWith("group 1 stays stopped"));
    }

    private void loseACommitTo(List<SimulatedDisk> old) {
        put("lost");
        passSeconds(2);
        putBackAndCommit(old);
    }

    /** Every server but the witness is put back, and the group then confirms another commit. */
    private void putBackAndCommit(List<SimulatedDisk> old) {
        putBack(old);
        put("forked");
    }

    private void putBack(List<SimulatedDisk> old) {
        cluster.servers().forEach(SimulatedServer::cutPower);
        for (int i = 0; i < cluster.servers().size() - 1; i++) {
            cluster.servers().get(i).swapDisk(old.get(i));
            cluster.servers().get(i).start();
        }
        passSeconds(5);
    }

    private void restartStores() {
        cluster.stores().forEach(SimulatedServer::cutPower);
        cluster.stores().forEach(SimulatedServer::start);
        passSeconds(5);
    }

    private SimulatedCluster start(int replicas) {
        cluster = new SimulatedCluster(Shape.plain(replicas, replicas, 1), dice.fork(), new Timeline(null));
        cluster.awaitReady();
        cluster.addServer(false, true).start();
        cluster.awaitReady();
        put("early");
        passSeconds(2);
        return cluster;
    }

    private SimulatedServer gateway() {
        return cluster.gateways().get(0);
    }

    private SimulatedServer witness() {
        return cluster.gateways().get(1);
    }

    private List<SimulatedDisk> copyDisks() {
        return cluster.servers().stream().map(server -> server.disk().copy()).toList();
    }

    private void put(String key) {
        SimulatedClient process = connect();
        assertThat(await(process.hawser().runAsync(tx -> slots(process).put(tx, key, "box"))))
                .isInstanceOf(Outcome.Committed.class);
        // It would be a witness too.
        process.process().kill();
    }

    private Set<String> keys() {
        SimulatedClient process = connect();
        return slots(process).entries(process.hawser().snapshot()).keySet();
    }

    private SimulatedClient connect() {
        return cluster.connect(cluster.newClient(0, List.of(gateway())), List.of("yard"));
    }

    private static SharedMap<String, String> slots(SimulatedClient process) {
        return process.share("yard").map("slots", String.class);
    }

    private void passSeconds(int seconds) {
        cluster.timeline().runFor(Micros.ofSeconds(seconds));
    }

    private <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Micros.ofSeconds(30), "the story goes on");
    }
}
