package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Changes;
import dev.hawser.InDoubtException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Outcome;
import dev.hawser.Ref;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareLocation;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ServerReport;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planner has a yard and a ship's call open, in two groups, and an operator deletes the call. */
class DeletedShareTest {
    private static final String YARD = "share0";
    private static final String CALL = "share1";

    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient planner = story.connect(YARD, CALL);
    private final SimulatedClient operator = story.connect("share2");
    private final SharedMap<String, String> yard = boxesIn(planner.share(YARD));
    private final SharedMap<String, String> call = boxesIn(planner.share(CALL));

    @Test
    void aWatcherGetsTheLastCommitAndThenTheNewsAndTheRestOfTheViewMovesOn() {
        SharedMap<String, String> operators = boxesIn(create(operator));
        List<String> heard = new ArrayList<>();
        List<Runnable> calls = new ArrayList<>();
        planner.hawser().watch(calls::add, (snapshot, changes) -> {
            changes.commits().forEach(commit -> heard.addAll(call.changedKeys(commit)));
            changes.deletedShares().forEach(name -> heard.add(name + " is deleted"));
        });
        story.passMillis(10);
        calls.remove(0).run();

        story.await(operator.hawser().runAsync(tx -> operators.put(tx, "last", "loaded")));
        assertThat(delete()).isTrue();
        awaitNews();
        while (!calls.isEmpty()) {
            calls.remove(0).run();
        }

        assertThat(heard).containsExactly("last", CALL + " is deleted");
        story.await(planner.hawser().runAsync(tx -> yard.put(tx, "next", "stacked")));
        assertThat(snapshot().shares()).containsExactly(YARD);
        assertThat(snapshot().unavailableShares()).isEmpty();
    }

    @Test
    void theProcessThatDeletesGetsTheLastCommitTooAndCanUseTheNameAtOnce() {
        SharedMap<String, String> operators = boxesIn(create(operator));
        List<String> heard = new ArrayList<>();
        planner.hawser().watch(Runnable::run, (snapshot, changes) -> heard.addAll(call.changedKeys(changes)));
        story.await(operator.hawser().runAsync(tx -> operators.put(tx, "last", "loaded")));

        story.await(planner.hawser().deleteAsync(CALL, story.idOf(CALL)));

        assertThat(planner.share(CALL).isDeleted()).isTrue();
        assertThat(heard).containsExactly("last");
        assertThat(boxesIn(create(planner)).keys(snapshot())).isEmpty();
    }

    /** The gateway that the planner comes back to learns of the deletion from the directory, and has none of the share's commits. */
    @ParameterizedTest
    @ValueSource(ints = {300, 3_000, 15_000})
    void aWatcherThatWasAwayGetsTheLastCommitOrACatchUp(int awayMillis) {
        SharedMap<String, String> operators = boxesIn(create(operator));
        List<Changes> told = watchFromNow();
        Runnable wake = story.cluster.network().partition(planner.name()::equals, SimulatedServer::isServer);
        story.await(operator.hawser().runAsync(tx -> operators.put(tx, "last", "loaded")));
        delete();
        story.passMillis(awayMillis);

        wake.run();
        awaitNews();
        story.passMillis(10);

        assertThat(told).flatExtracting(Changes::deletedShares).containsExactly(CALL);
        assertThat(told)
                .anyMatch(changes -> changes.commits().stream()
                                .anyMatch(commit -> commit.shares().contains(CALL))
                        || (changes.isCatchUp() && !changes.deletedShares().isEmpty()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWatcherThatKeepsUpGetsNoCatchUpAtADeletion(boolean isOwn) {
        List<Changes> told = watchFromNow();
        story.await(load("box"));

        story.await((isOwn ? planner : operator).hawser().deleteAsync(CALL, story.idOf(CALL)));
        awaitNews();
        story.passMillis(10);

        assertThat(told).flatExtracting(Changes::deletedShares).containsExactly(CALL);
        assertThat(told).noneMatch(Changes::isCatchUp);
    }

    private List<Changes> watchFromNow() {
        List<Changes> told = new ArrayList<>();
        planner.hawser().watch(Runnable::run, (snapshot, changes) -> told.add(changes));
        story.passMillis(10);
        told.clear();
        return told;
    }

    @Test
    void readsTransactionsAndOpensSaySoByNameAndAnEarlierSnapshotKeepsTheShare() {
        story.await(load("box"));
        Snapshot before = snapshot();
        var waiting =
                planner.hawser().runAsync(tx -> Objects.requireNonNullElseGet(call.get(tx, "never"), tx::awaitChange));

        delete();
        awaitNews();

        assertThatThrownBy(() -> call.get(snapshot(), "box"))
                .isInstanceOf(ShareDeletedException.class)
                .hasMessageContaining(CALL);
        assertThat(failureOf(load("late"))).isInstanceOf(ShareDeletedException.class);
        assertThat(failureOf(waiting)).isInstanceOf(ShareDeletedException.class);
        assertThat(failureOf(planner.hawser().openAsync(List.of(CALL)))).isInstanceOf(NoSuchShareException.class);
        assertThat(story.await(planner.hawser().listAsync(""))).doesNotContain(CALL);
        assertThat(call.get(before, "box")).isEqualTo("loaded");
        assertThat(delete()).isFalse();
    }

    @Test
    void aProcessThatSleptThroughADeletionAndACreationReachesTheNewShareOnlyByOpeningIt() {
        story.await(load("box"));
        Ref<String> oldBox = call.ref("box");
        Runnable wake = story.cluster.network().partition(planner.name()::equals, SimulatedServer::isServer);
        delete();
        SharedMap<String, String> next = boxesIn(create(operator));
        story.await(operator.hawser().runAsync(tx -> next.put(tx, "box", "another")));
        story.passMillis(15_000);

        wake.run();
        awaitNews();
        SharedMap<String, String> reopened = boxesIn(create(planner));

        assertThat(reopened.get(snapshot(), "box")).isEqualTo("another");
        assertThat(reopened.ref("box")).isNotEqualTo(oldBox);
        assertThatThrownBy(() -> oldBox.get(snapshot())).isInstanceOf(ShareDeletedException.class);
        assertThatThrownBy(() -> call.get(snapshot(), "box")).isInstanceOf(ShareDeletedException.class);
        assertThat(failureOf(load("late"))).isInstanceOf(ShareDeletedException.class);
        assertThat(reopened.keys(snapshot())).containsExactly("box");
    }

    @Test
    void aShareThatIsDeletedWhileItIsSetAsideIsNotMistakenForItsSuccessor() {
        story.await(load("box"));
        int group = story.stage.groupOf(CALL);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> isFromGroupToHub(message, group));
        story.cluster.await(
                () -> !snapshot().unavailableShares().isEmpty(), Micros.ofSeconds(5), () -> "it is set aside");
        delete();
        story.passMillis(500);
        mend.run();
        create(operator);

        awaitNews();
        assertThat(snapshot().shares()).containsExactly(YARD);
        assertThat(snapshot().unavailableShares()).isEmpty();
    }

    @Test
    void aCommitFromAProcessThatHasNotHeardIsDeniedInAllItsShares() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Feed);
        delete();
        assertThat(planner.share(CALL).isDeleted()).isFalse();

        assertThat(failureOf(load("late"))).isInstanceOf(ShareDeletedException.class);

        mend.run();
        story.passMillis(1_000);
        assertThat(yard.keys(snapshot())).isEmpty();
    }

    @Test
    void aDeletionWaitsForACommitInDoubtWhichIsThenWholeAndResolves() {
        Runnable mendVotes = story.loseBallotsTo(CALL);
        TransactionId id = planner.hawser().newTransactionId();
        var loading = load("box", TransactionOptions.DEFAULT.withId(id));
        story.passMillis(50);
        var deleting = operator.hawser().deleteAsync(CALL, story.idOf(CALL));
        story.passMillis(4_000);
        assertThat(deleting).isNotDone();
        assertThat(story.await(planner.hawser().listAsync(""))).contains(YARD).doesNotContain(CALL);
        List<String> loaded = new ArrayList<>();
        planner.hawser().watch(Runnable::run, (snapshot, changes) -> {
            changes.commits().forEach(commit -> loaded.addAll(call.changedKeys(commit)));
        });

        mendVotes.run();

        assertThat(story.await(deleting)).isTrue();
        assertThat(story.await(loading)).isInstanceOf(Outcome.Committed.class);
        awaitNews();
        assertThat(loaded).containsExactly("box");
        assertThat(yard.get(snapshot(), "box")).isEqualTo("gone");
        assertThat(story.await(operator.hawser().resolveAsync(id))).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void aNewShareDoesNotHoldTheViewBackForACommitThatItsNamesakeHad() {
        story.loseBallotsTo(YARD);
        load("box");
        story.passMillis(3_000);
        delete();
        awaitNews();

        Share successor = create(planner);

        assertThat(boxesIn(successor).size(snapshot())).isZero();
        assertThatThrownBy(() -> yard.get(snapshot(), "box")).isInstanceOf(InDoubtException.class);
    }

    @Test
    void aCommitWhoseVerdictWasLostBeforeTheDeletionIsReportedAsCommitted() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        var loading = load("box");
        story.passMillis(50);
        Runnable wake = story.cluster.network().partition(planner.name()::equals, SimulatedServer::isServer);
        story.cluster.links().reset(planner.name());
        mend.run();
        delete();
        story.passMillis(500);

        wake.run();

        Outcome<?> outcome = story.await(loading);
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        assertThat(story.await(planner.hawser().resolveAsync(outcome.id()))).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void aCallThatNeverArrivedDoesNotTakeTheCommitOfItsIdsAdopterForItsOwn() {
        var options = TransactionOptions.DEFAULT.withId(planner.hawser().newTransactionId());
        SharedMap<String, String> rivals = boxesIn(create(operator));
        Runnable wake = story.cluster.network().partition(planner.name()::equals, SimulatedServer::isServer);
        var loading = load("box", options);
        story.passMillis(50);
        story.cluster.links().reset(planner.name());
        assertThat(story.await(operator.hawser().runAsync(options, tx -> rivals.put(tx, "box", "loaded"))))
                .isInstanceOf(Outcome.Committed.class);
        delete();
        story.passMillis(500);

        wake.run();

        assertThat(story.await(loading))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.INVALID));
        assertThat(yard.get(snapshot(), "box")).isNull();
    }

    /** The first step is the directory's decision. Each later one is half a millisecond further, until the deletion is over. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void theClusterFinishesADeletionAfterItsCallerAndEveryServerHaveDied(int step) {
        story.await(load("box"));
        List<Runnable> asked = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Delete);
        operator.hawser().deleteAsync(CALL, story.idOf(CALL));
        story.cluster.await(() -> !asked.isEmpty(), Micros.ofSeconds(1), () -> "the directory decides");
        story.cluster.timeline().runFor(500L * step);

        operator.process().vanish();
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();

        awaitNews();
        assertThat(boxesIn(create(planner)).keys(snapshot())).isEmpty();
        assertThat(yard.keys(snapshot())).containsExactly("box");
    }

    @Test
    void aShareIsDeletedOnlyOnceItsMoveHasEndedAndThenInItsNewGroup() {
        story.await(load("box"));
        story.passMillis(15_000);
        Runnable letMove = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Piece);
        story.await(operator.hawser().adminAsync("move", "{\"share\":\"" + CALL + "\",\"group\":3}"));
        var deleting = operator.hawser().deleteAsync(CALL, story.idOf(CALL));
        story.passMillis(1_000);
        assertThat(deleting).isNotDone();
        story.await(load("another"));

        letMove.run();

        assertThat(story.await(deleting)).isTrue();
        awaitNews();
        assertThat(failureOf(load("late"))).isInstanceOf(ShareDeletedException.class);
        assertThat(boxesIn(create(planner)).keys(snapshot())).isEmpty();
    }

    @Test
    void aLateCopyOfTheCommandThatCreatedAShareDoesNotBringItBack() {
        List<Runnable> copies = new ArrayList<>();
        Runnable stopCopying = story.cluster.meshes().tap((from, to, parcel) -> {
            if (to.kind() == Mailbox.Kind.GROUP && to.number() == 0) {
                copies.add(() -> story.cluster.meshes().deliverLate(from, to, parcel));
            }
            return true;
        });
        story.await(operator.open(List.of("brief")));
        stopCopying.run();
        story.await(operator.hawser().deleteAsync("brief", story.idOf("brief")));

        copies.forEach(Runnable::run);
        story.passMillis(500);

        assertThat(copies).isNotEmpty();
        assertThat(story.await(operator.hawser().listAsync("brief"))).isEmpty();
    }

    @Test
    void sharesThatComeAndGoLeaveNothingInStoresOrGateways() {
        story.passMillis(500);
        List<Long> before = holdings();

        for (int round = 0; round < 20; round++) {
            List<String> names = IntStream.range(20 * round, 20 * round + 20)
                    .mapToObj(number -> "call/" + number)
                    .toList();
            List<Share> shares = story.await(planner.hawser().createAsync(names));
            story.await(planner.hawser()
                    .runAsync(tx -> shares.forEach(share -> boxesIn(share).put(tx, "box", "x".repeat(500)))));
            names.stream()
                    .map(name -> operator.hawser().deleteAsync(name, story.idOf(name)))
                    .toList()
                    .forEach(story::await);
        }
        story.passMillis(2_000);

        assertThat(holdings()).isEqualTo(before);
        assertThat(snapshot().shares()).containsExactly(YARD, CALL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCheckpointsLetGoOfALargeShareThoughLittleIsWrittenAfterwards(boolean keyByKey) {
        int shareBytes = 1 << 20;
        for (int box = 0; box < 16; box++) {
            String key = "box" + box;
            story.await(planner.hawser().runAsync(tx -> call.put(tx, key, "x".repeat(shareBytes / 16))));
        }
        story.passMillis(3_000);
        assertThat(story.cluster.stores()).allMatch(store -> store.disk().bytesIn(".checkpoint") > shareBytes / 2);

        if (keyByKey) {
            story.await(planner.hawser().runAsync(tx -> call.keys(tx).forEach(key -> call.delete(tx, key))));
        } else {
            delete();
        }
        story.passMillis(1_000);

        assertThat(story.cluster.stores()).allMatch(store -> store.disk().bytesIn(".checkpoint") < shareBytes / 100);
    }

    @Test
    void aShareIsLocatedAtItsGroupAndLeader() {
        story.await(load("box"));

        assertThat(story.await(operator.hawser().locateAsync(CALL)))
                .isEqualTo(new ShareLocation(
                        Objects.requireNonNull(story.cluster.server(1).catalog().share(CALL))
                                .id(),
                        story.stage.groupOf(CALL),
                        story.leaderOf(CALL).id()));
        assertThat(failureOf(operator.hawser().locateAsync("none"))).isInstanceOf(NoSuchShareException.class);
    }

    /** Returns, for each server, the bytes of its data without the outcomes that it must remember, and how many shares its replicas and its hub hold. */
    private List<Long> holdings() {
        List<Long> holdings = new ArrayList<>();
        for (SimulatedServer server : story.cluster.servers()) {
            ServerReport report = story.await(server.report());
            holdings.add(report.heap().dataBytes() - report.heap().historyBytes());
            holdings.add(report.gateway() == null ? 0L : report.gateway().sharesHeld());
            holdings.add(report.replicas().stream()
                    .mapToLong(replica ->
                            replica.store() == null ? 0 : replica.store().shares())
                    .sum());
        }
        return holdings;
    }

    private static boolean isFromGroupToHub(Message message, int group) {
        return (message instanceof ToHub.Feed feed && feed.group() == group)
                || (message instanceof ToHub.Latest latest && latest.group() == group);
    }

    private CompletableFuture<Outcome<String>> load(String box) {
        return load(box, TransactionOptions.DEFAULT);
    }

    private CompletableFuture<Outcome<String>> load(String box, TransactionOptions options) {
        return planner.hawser().transactAsync(options, tx -> {
            yard.put(tx, box, "gone");
            call.put(tx, box, "loaded");
            return box;
        });
    }

    private Share create(SimulatedClient client) {
        return story.await(client.hawser().createAsync(List.of(CALL))).get(0);
    }

    private boolean delete() {
        return story.await(operator.hawser().deleteAsync(CALL, story.idOf(CALL)));
    }

    private void awaitNews() {
        story.cluster.await(planner.share(CALL)::isDeleted, Micros.ofSeconds(5), () -> "the planner is told");
    }

    private Throwable failureOf(CompletableFuture<?> future) {
        story.cluster.await(future::isDone, Micros.ofSeconds(5), () -> "the call ends");
        assertThat(future).isCompletedExceptionally();
        return Objects.requireNonNull(catchThrowable(future::join).getCause());
    }

    private Snapshot snapshot() {
        return planner.hawser().snapshot();
    }

    private static SharedMap<String, String> boxesIn(Share share) {
        return share.map("boxes", String.class);
    }
}
