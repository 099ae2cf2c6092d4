package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.server.recovery.Losses;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.simulation.acts.Disaster;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.SimulatedProcess;
import dev.hawser.simulation.world.Timeline;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code hawser recover} makes of the folders that it is given. */
class RecoverTest {
    @Test
    void randomFoldersAfterRandomFaultsLoseOnlyWhatIsNamed() {
        List<Losses> reports = IntStream.rangeClosed(1, 80)
                .parallel()
                .mapToObj(RecoverTest::playDisaster)
                .flatMap(Optional::stream)
                .toList();

        assertThat(reports).filteredOn(Losses::isEmpty).hasSizeGreaterThan(20);
        // About one story in thirty tears a commit, and any change deals new stories. So more are played until one has.
        Stream<Losses> later = IntStream.rangeClosed(81, 400)
                .mapToObj(RecoverTest::playDisaster)
                .flatMap(Optional::stream);
        assertThat(Stream.concat(reports.stream(), later)
                        .anyMatch(losses -> !losses.torn().isEmpty()))
                .as("some story tears a commit")
                .isTrue();
    }

    private static Optional<Losses> playDisaster(int seed) {
        try {
            return Optional.ofNullable(new Disaster(new Dice(seed), new Timeline(null)).play());
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed " + seed, failure);
        }
    }

    /** At each step, some groups have the attempt only in their logs' tails, or have prepared it, or have committed it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aCommitThatThePowerCutsShortIsWholeOrAbsentWithOneDiskLost(int step) {
        var story = new Scenario(3, 3, 2);
        SimulatedClient client = story.connect();
        var cut = story.atStep(
                step,
                sending -> story.cluster.timeline().after(0, () -> {
                    story.cluster.servers().forEach(SimulatedServer::cutPower);
                    client.process().kill();
                }));
        story.startAppending(client, story.newLists(story.shares));
        story.await(cut);
        story.passMillis(1);

        assertThat(recover(story, 1, 2).losses().isEmpty()).isTrue();
        story.recoverAndJudge();
    }

    @Test
    void aCommitThatOneGroupHasLostIsNamedAsTornAndNeitherPartIsServed() {
        var story = new Scenario(1, 2, 2);
        SimulatedClient client = story.connect();
        story.append(client, story.newLists(story.shares));
        story.passMillis(1_100);
        SimulatedServer rolledBack = story.leaderOf(story.shares.get(1));
        SimulatedDisk snapshot = rolledBack.disk().copy();
        List<ListId> lists = story.newLists(story.shares);
        Job move = story.append(client, lists);
        client.process().kill();
        story.passMillis(20);
        rolledBack.swapDisk(snapshot);

        Losses losses = recover(story, 1, 2).losses();

        assertThat(losses.torn()).singleElement().satisfies(torn -> {
            assertThat(torn.time()).isEqualTo(move.time());
            assertThat(torn.missingFrom()).containsExactly(2);
        });
        assertThat(losses.shares()).extracting(ShareEntry::name).containsExactly(story.shares.get(1));
        story.cluster.awaitReady();
        var opened = story.cluster.newClient(0).open(story.shares.subList(0, 1));
        story.passMillis(1_000);
        assertThat(opened).isNotCompleted();
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        assertThat(story.length(story.connect(story.shares.get(0)), lists.get(0)))
                .isOne();
    }

    /** The votes alone commit it, so the group that survives need not have logged the decision. */
    @Test
    void aConfirmedCommitThatIsDroppedClosesItsShareInTheSoundGroupToo() {
        var story = new Scenario(1, 2, 2);
        SimulatedClient client = story.connect();
        story.passMillis(1_100);
        Runnable heal = story.loseBallotsTo(story.shares.get(0));
        Job move = story.startAppending(client, story.newLists(story.shares));
        story.cluster.await(move.ended(), Micros.ofSeconds(20), "the call ends");
        assertThat(move.outcome()).isInstanceOf(Outcome.Committed.class);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        client.process().kill();
        heal.run();

        Losses losses = recover(story, 1).losses();

        assertThat(losses.dropped()).hasSize(1);
        assertThat(losses.shares()).extracting(ShareEntry::name).containsExactlyElementsOf(story.shares);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTornCommitThatItsPartnerHasForgottenIsNamedAndBothItsSharesAreClosed(boolean isRolledBack) {
        var story = new Scenario(1, 2, 2);
        SimulatedClient client = story.connect();
        story.passMillis(1_100);
        SimulatedServer second = story.leaderOf(story.shares.get(1));
        SimulatedDisk snapshot = second.disk().copy();
        for (List<String> shares : List.of(story.shares, story.shares.subList(0, 1))) {
            story.await(client.hawser()
                    .runAsync(tx -> shares.forEach(
                            share -> client.share(share).counter("n").add(tx, 1))));
        }
        story.passMillis(3_000);
        client.process().kill();
        if (isRolledBack) {
            second.swapDisk(snapshot);
        }

        Losses losses = recover(story, 1, 2).losses();

        assertThat(losses.torn()).hasSize(isRolledBack ? 1 : 0);
        assertThat(losses.groupNumbers()).isEqualTo(isRolledBack ? List.of(2) : List.of());
        assertThat(losses.groups()).noneMatch(group -> group.reasons().contains(Losses.UNNAMED_TEARS));
        assertThat(losses.closed())
                .extracting(ShareEntry::name)
                .containsExactlyInAnyOrderElementsOf(isRolledBack ? story.shares : List.of());
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-recovery-names-only-some-torn-commits.md",
            withExceptions = AssertionError.class)
    void aTornCommitThatWasForgottenBeforeACheckpointIsNamed() {
        var story = new Scenario(1, 2, 2);
        tearAForgottenCommit(story);

        assertThat(recover(story, 1, 2).losses().torn()).hasSize(1);
    }

    private static Outcome<?> tearAForgottenCommit(Scenario story) {
        SimulatedClient client = story.connect();
        story.passMillis(1_100);
        SimulatedServer second = story.leaderOf(story.shares.get(1));
        SimulatedDisk snapshot = second.disk().copy();
        Outcome<?> torn = story.await(client.hawser()
                .runAsync(tx -> story.shares.forEach(
                        share -> client.share(share).counter("n").add(tx, 1))));
        var filler = client.share(story.shares.get(0)).map("filler", String.class);
        for (int i = 0; i < 60; i++) {
            String value = i + "x".repeat(50_000);
            story.await(client.hawser().runAsync(tx -> filler.put(tx, "key", value)));
            story.passMillis(100);
        }
        client.process().kill();
        second.swapDisk(snapshot);
        return torn;
    }

    @Test
    void aTornCommitThatWasForgottenBeforeACheckpointIsAdmittedAndBothItsSharesAreClosed() {
        var story = new Scenario(1, 2, 2);
        Outcome<?> torn = tearAForgottenCommit(story);

        Rebuild rebuild = recover(story, 1, 2);
        Losses losses = rebuild.losses();
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        HistoryPage suspects = story.await(story.cluster
                .newOperatorsTool()
                .hawser()
                .feeds()
                .page("*", HistoryPosition.after(Losses.completeThrough(losses.groups()))));

        assertThat(HistoryRecord.readAll(suspects.records()))
                .anyMatch(record -> record.position().time() == ((Outcome.Committed<?>) torn).time());
        assertThat(losses.torn()).isEmpty();
        assertThat(losses.groups())
                .filteredOn(group -> group.reasons().contains(Losses.UNNAMED_TEARS))
                .extracting(Losses.Group::number)
                .containsExactly(2);
        assertThat(losses.closed()).extracting(ShareEntry::name).containsExactlyInAnyOrderElementsOf(story.shares);
    }

    @Test
    void aRolledBackVolumeThatAWitnessHasOutlivedMakesNoMajority() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient client = story.connect();
        story.passMillis(1_100);
        SimulatedDisk snapshot = story.cluster.server(2).disk().copy();
        story.append(client, story.newLists(story.shares));
        story.passMillis(1_500);
        client.process().kill();
        story.cluster.server(2).swapDisk(snapshot);

        assertThat(reasons(recover(story, 1, 2))).contains("Server 2: Its disk was rolled back");
    }

    @Test
    void aRollbackThatOneGroupHasNoticedClosesTheOthersOnItsVolumes() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient witness = story.connect(story.shares.get(0));
        SimulatedClient other = story.connect(story.shares.get(1));
        story.passMillis(1_100);
        Runnable rollBack = snapshotAll(story);
        story.append(witness, story.newLists(story.shares.subList(0, 1)));
        story.append(other, story.newLists(story.shares.subList(1, 2)));
        other.process().kill();
        witness.process().pause(Micros.ofSeconds(15));
        rollBack.run();
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(25_000);

        var opened = story.cluster.newClient(0).open(story.shares.subList(1, 2));
        story.passMillis(5_000);

        assertThat(opened).isNotCompleted();
        assertThat(story.cluster.status().problems()).anyMatch(problem -> problem.contains("rolled back"));
    }

    /** The only witness has seen one group, and comes when both have logged later times than those that they lack. */
    @Test
    void groupsThatHaveGoneOnFromOldVolumesAreAllNamedWithNoTimeThatHidesTheLoss() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient witness = story.connect(story.shares.get(0));
        SimulatedClient other = story.connect(story.shares.get(1));
        story.passMillis(1_100);
        Runnable rollBack = snapshotAll(story);
        Job lost = story.append(witness, story.newLists(story.shares.subList(0, 1)));
        story.append(other, story.newLists(story.shares.subList(1, 2)));
        other.process().kill();
        witness.process().pause(Micros.ofSeconds(15));
        rollBack.run();
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(25_000);
        witness.process().kill();

        Losses losses = recover(story, 1, 2, 3).losses();

        assertThat(losses.shares()).extracting(ShareEntry::name).containsExactlyElementsOf(story.shares);
        assertThat(losses.groups()).allMatch(group -> group.completeThrough() < lost.time());
    }

    @Test
    void soIsAShareThatHasMovedToASoundGroupSince() {
        var story = new Scenario(1, 2, 2);
        String share = story.shares.get(0);
        SimulatedClient witness = story.connect(share);
        story.passMillis(1_100);
        Runnable rollBack = snapshotAll(story);
        story.append(witness, story.newLists(List.of(share)));
        witness.process().pause(Micros.ofSeconds(20));
        rollBack.run();
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.await(story.cluster
                .newOperatorsTool()
                .hawser()
                .adminAsync("move", "{\"share\": \"%s\", \"group\": 2}".formatted(share)));
        story.passMillis(30_000);
        witness.process().kill();

        Losses losses = recover(story, 1, 2).losses();

        assertThat(losses.groupNumbers()).doesNotContain(2);
        assertThat(losses.shares())
                .singleElement()
                .returns(share, ShareEntry::name)
                .returns(2, ShareEntry::group);
    }

    @Test
    void aCopiedFolderMakesNoMajorityThoughItsLogIsUsed() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient client = story.connect();
        story.cluster.server(1).cutPower();
        List<ListId> lists = story.newLists(story.shares);
        story.append(client, lists);
        client.process().kill();
        story.cluster.server(2).swapDisk(story.cluster.server(2).disk().copyOfFiles());

        assertThat(reasons(recover(story, 1, 2))).contains("Server 2: The data folder is a copy");
        story.cluster.awaitReady();
        assertThat(story.length(story.cluster.connect(story.cluster.newOperatorsTool(), story.shares), lists.get(0)))
                .isOne();
    }

    @Test
    void sharesThatTheDirectoryHasLostAreKeptUnderNewNamesAndLostGroupsAreNamed() throws IOException {
        var story = new Scenario(1, 2, 2);
        SimulatedServer survivor = story.leaderOf(story.shares.get(1));
        SimulatedDisk early = survivor.disk().copy();
        SimulatedClient client = story.connect();
        story.await(client.hawser().adminAsync("grow", "{\"groups\":3}"));
        List<String> later = List.of("x", "y", "z");
        later.forEach(name -> story.cluster.connect(client, List.of(name)));
        for (int group = 1; group <= 3; group++) {
            story.await(client.hawser().adminAsync("move", Json.write(Order.forMove(later.get(group - 1), group))));
        }
        story.passMillis(2_000);
        List<ListId> lists = story.newLists(later);
        story.append(client, lists);
        client.process().kill();
        story.passMillis(100);
        survivor.cutPower();
        var process = new SimulatedProcess(story.cluster.timeline(), new Dice(1), "fault", 1);
        Directory old = Objects.requireNonNull(new DirectoryFile(early.mount(process)).load());
        new DirectoryFile(survivor.disk().mount(process)).save(old);

        Losses losses = recover(story, survivor.id()).losses();

        assertThat(losses.groupNumbers()).containsExactly(0, 1, 3);
        assertThat(losses.torn())
                .singleElement()
                .satisfies(torn -> assertThat(torn.missingFrom()).containsExactly(1, 3));
        story.cluster.awaitReady();
        List<String> names = losses.nameless().stream().map(ShareEntry::name).toList();
        SimulatedClient operator = story.cluster.connect(story.cluster.newOperatorsTool(), names);
        assertThat(names)
                .filteredOn(name ->
                        story.length(operator, new ListId(name, lists.get(1).key())) == 1)
                .hasSize(1);
    }

    @Test
    void formerVotersMakeNoMajority() {
        var story = new Scenario(3, 3, 1);
        story.passMillis(1_100);
        SimulatedDisk formerVoter = story.cluster.server(1).disk().copy();
        story.cluster.addServer(true, false).start();
        story.cluster.awaitReady();
        SimulatedClient operator = story.cluster.newOperatorsTool();
        story.await(operator.hawser().adminAsync("remove", "{\"server\":1}"));
        story.cluster.await(
                () -> !story.gateway().catalog().servers().contains(1), Micros.ofSeconds(30), () -> "server 1 leaves");
        story.cluster.server(1).swapDisk(formerVoter);

        assertThat(reasons(recover(story, 1, 2))).contains("Only 1 of its 3 voters", "Server 5: It is not among");
    }

    @Test
    void aClusterSucceedsAllBeforeItUntilOneRecoveryLosesSomething() {
        var story = new Scenario(3, 3, 1);
        long first = story.gateway().catalog().cluster();
        recover(story, 1, 2);
        story.cluster.awaitReady();
        recover(story, 2, 3);
        story.recoverAndJudge();

        Provenance third = recover(story, 1).directory().provenance();
        story.cluster.awaitReady();
        Provenance fourth = recover(story, 1, 2, 3).directory().provenance();

        assertThat(third.predecessors()).containsExactly(first + 1, first);
        assertThat(third.outcomesFrom()).isZero();
        assertThat(fourth.predecessors()).isEmpty();
        assertThat(fourth.outcomesFrom()).isEqualTo(fourth.startTime());
    }

    @Test
    void aProcessMovesOverOnlyIfNothingIsLost() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient client = story.connect();
        List<ListId> lists = story.newLists(story.shares);
        story.append(client, lists);

        recover(story, 1, 2);
        story.cluster.awaitReady();
        story.passMillis(2_000);
        story.append(client, lists);
        assertThat(story.length(client, lists.get(0))).isEqualTo(2);

        recover(story, 1);
        story.cluster.await(
                () -> client.hawser().state() == ConnectionState.CLOSED, Micros.ofSeconds(20), () -> "it is refused");
    }

    @Test
    void anOldGatewayAtItsOnlyGivenAddressDoesNotCloseAProcessThatHasMovedOver() {
        var story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
        SimulatedClient client =
                story.cluster.connect(story.cluster.newClient(0, List.of(story.cluster.server(3))), story.shares);
        List<SimulatedServer> servers =
                List.of(story.cluster.server(1), story.cluster.server(2), story.cluster.addServer(true, true));
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        servers.subList(0, 2).forEach(recovery::seal);
        recovery.install(Objects.requireNonNull(recovery.build()), servers);
        story.passMillis(10_000);
        story.append(client, story.newLists(story.shares));

        servers.forEach(SimulatedServer::kill);
        story.passMillis(3_000);
        servers.forEach(SimulatedServer::start);
        story.passMillis(10_000);

        story.append(client, story.newLists(story.shares));
    }

    @ParameterizedTest
    @CsvSource({"drain, 0", "drain, 30", "remove, 0"})
    void aServerThatWasBeingDrainedOrRemovedIsDrainedAfterARecovery(String command, int seconds) {
        var story = new Scenario(3, 4, 3);
        story.passMillis(6_000);
        new Operator(story).order(command, Order.forServer(4));
        story.passMillis(1_000L * seconds);

        assertThat(recover(story, 1, 2, 3, 4).losses().isEmpty()).isTrue();
        story.passMillis(40_000);

        Layout layout = Objects.requireNonNull(story.gateway().catalog().layout());
        assertThat(Objects.requireNonNull(layout.server(4)).standing()).isEqualTo(Standing.DRAINING);
        assertThat(layout.replicasOn(4)).isZero();
        assertThat(layout.storeSet().members()).containsExactly(1, 2, 3);
    }

    @Test
    void anEmptyServerThatWasStartedBeforeARecoveryJoinsTheNewClusterAsANewcomer() {
        var story = new Scenario(3, 4, 1);
        SimulatedClient client = story.connect();
        List<ListId> lists = story.newLists(story.shares);
        story.append(client, lists);
        SimulatedServer emptied = story.cluster.server(4);
        List<SimulatedServer> others = story.cluster.servers().stream()
                .filter(server -> !server.equals(emptied))
                .toList();
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        others.forEach(recovery::seal);
        emptied.swapDisk(new SimulatedDisk(new Dice(1)));
        emptied.start();

        recovery.install(Objects.requireNonNull(recovery.build()), others);
        story.passMillis(60_000);

        assertThat(story.gateway().catalog().servers()).contains(4);
        story.append(client, lists);
        assertThat(story.length(client, lists.get(0))).isEqualTo(2);
    }

    @Test
    void aProcessThatHasMovedOverNeverGoesBack() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient client = story.connect();
        List<ListId> lists = story.newLists(story.shares);
        story.append(client, lists);
        story.passMillis(1_100);
        Runnable rollBack = snapshotAll(story);
        long oldId = story.gateway().catalog().cluster();
        recover(story, 1, 2);
        story.cluster.awaitReady();
        story.passMillis(2_000);
        story.append(client, lists);

        rollBack.run();
        story.cluster.goOnAs(oldId, story.cluster.servers(), 0);

        story.cluster.await(
                () -> client.hawser().state() == ConnectionState.CLOSED, Micros.ofSeconds(20), () -> "it is refused");
        assertThat(story.length(client, lists.get(0))).isEqualTo(2);
    }

    @Test
    void storesThatWereNotGivenTheNewClusterStartNoEmptyGroup() {
        var story = new Scenario(3, 3, 1);
        recover(story, 1, 2, 3);
        for (SimulatedServer store : story.cluster.stores()) {
            store.swapDisk(new SimulatedDisk(new Dice(store.id())));
            store.start();
        }
        story.passMillis(10_000);

        assertThat(story.cluster.stores()).allMatch(store -> store.catalog().cluster() != 0 && !store.isReady());
    }

    /** Running the result stops all servers, and puts their disks back to now. */
    private static Runnable snapshotAll(Scenario story) {
        List<SimulatedDisk> snapshots = story.cluster.servers().stream()
                .map(server -> server.disk().copy())
                .toList();
        return () -> story.cluster.servers().forEach(server -> server.swapDisk(snapshots.get(server.id() - 1)));
    }

    /** Seals these servers' folders, gives all others empty disks, and starts the new cluster. */
    private static Rebuild recover(Scenario story, int... sealed) {
        List<SimulatedServer> servers = story.cluster.servers();
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        for (SimulatedServer server : servers) {
            if (IntStream.of(sealed).anyMatch(id -> id == server.id())) {
                recovery.seal(server);
            } else {
                server.swapDisk(new SimulatedDisk(new Dice(server.id())));
            }
        }
        Rebuild rebuild = Objects.requireNonNull(recovery.build());
        recovery.install(rebuild, servers);
        return rebuild;
    }

    private static String reasons(Rebuild rebuild) {
        return rebuild.losses().groups().stream()
                .map(Losses.Group::reasons)
                .toList()
                .toString();
    }
}
