package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.InDoubtException;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.ShareNotOpenException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Lists;
import dev.hawser.simulation.workload.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group has no majority, and a process has one of its shares open beside a healthy one. */
class LostGroupTest {
    private static final String HEALTHY = "share0";
    private static final String LOST = "share1";
    private static final long USUAL_MICROS = Micros.ofMillis(50);

    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient client = story.connect(HEALTHY, LOST);
    private final List<ListId> lists = story.newLists(List.of(HEALTHY, LOST));

    @Test
    void afterThreeSecondsTheHealthyShareIsAsQuickAsEverAlsoWhileTheOtherReturns() {
        story.passMillis(1_000);
        Runnable bringBack = lose(LOST);
        for (int millis = 0; millis < 3_000; millis += 20) {
            startAppending(story.newLists(List.of(HEALTHY, LOST)));
            story.passMillis(20);
        }

        commitQuicklyFor(3_000);
        assertThat(snapshot().age()).isLessThan(Duration.ofMillis(600));
        story.cluster.await(client.open(List.of("share2")), 4 * USUAL_MICROS, "another healthy share opens");

        bringBack.run();
        commitQuicklyFor(3_000);
        assertThat(snapshot().unavailableShares()).isEmpty();
        story.recoverAndJudge(client);
    }

    @Test
    void newSharesGoToTheGroupsThatAreLeft() {
        Runnable bringBack = loseUntilOut();

        story.cluster.await(
                client.hawser().createAsync(List.of("new0", "new1", "new2")),
                Micros.ofSeconds(1),
                "three shares are created");

        bringBack.run();
    }

    @Test
    void soTheyDoAtAGatewayThatHasNeverHeardOfTheLostOne() {
        Runnable bringBack = loseUntilOut();
        story.cluster.gateways().forEach(gateway -> {
            gateway.cutPower();
            gateway.start();
        });
        story.passMillis(5_000);

        story.cluster.await(
                client.hawser().createAsync(List.of("new0", "new1", "new2")),
                Micros.ofSeconds(1),
                "three shares are created");

        bringBack.run();
    }

    @Test
    void theShareSaysByNameThatItIsOutAndOnlyTheLastWholeSnapshotHasIt() {
        story.append(client, lists);
        long lostAtMicros = client.loop().nowMicros();
        Runnable bringBack = loseUntilOut();
        story.append(client, lists.subList(0, 1));

        assertThat(snapshot().shares()).containsExactly(HEALTHY);
        assertThatThrownBy(() -> story.length(client, lists.get(1)))
                .isInstanceOf(ShareUnavailableException.class)
                .hasMessageContaining(LOST);
        Job refused = story.await(startAppending(lists).ended());
        assertThat(refused.outcome()).isInstanceOfSatisfying(Outcome.Refused.class, refusal -> {
            assertThat(refusal.reason()).isEqualTo(RefusalReason.UNAVAILABLE);
            assertThat(refusal.message()).contains(LOST);
        });
        Snapshot whole = client.hawser().lastWholeSnapshot();
        assertThat(lists)
                .allMatch(list ->
                        Lists.read(whole, client.share(list.share()), list).size() == 1);
        assertThat(whole.age()).isGreaterThan(onItsClockSince(lostAtMicros));
        var insideBody = client.hawser().runAsync(tx -> client.hawser().lastWholeSnapshot());
        story.passMillis(10);
        assertThatThrownBy(insideBody::join).hasCauseInstanceOf(IllegalStateException.class);

        bringBack.run();
        awaitWhole();
        assertThat(client.hawser().lastWholeSnapshot()).isSameAs(snapshot());
        story.append(client, lists);
        story.recoverAndJudge(client);
    }

    @Test
    void aProcessWhoseSharesAreAllOutOfReachKeepsThemUntilItOpensAHealthyOne() {
        client.close(HEALTHY);
        long lostAtMicros = client.loop().nowMicros();
        Runnable bringBack = lose(LOST);
        story.passMillis(5_000);
        assertThat(snapshot().shares()).containsExactly(LOST);
        assertThat(snapshot().age()).isGreaterThan(onItsClockSince(lostAtMicros));

        story.cluster.await(client.open(List.of(HEALTHY)), Micros.ofMillis(500), "the healthy share opens");

        assertThat(snapshot().unavailableShares()).containsExactly(LOST);
        bringBack.run();
        story.recoverAndJudge(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orUntilItUsesAHealthyOneThatIsNotOpen(boolean reads) {
        client.close(HEALTHY);
        var lifts = story.await(client.findRemote(HEALTHY)).counter("lifts");
        Runnable bringBack = lose(LOST);
        story.passMillis(12_000);
        SimulatedClient rival = story.connect(HEALTHY);
        story.await(rival.hawser()
                .runAsync(tx -> rival.share(HEALTHY).counter("lifts").add(tx, 1)));

        var outcome = client.hawser().runAsync(tx -> lifts.set(tx, reads ? lifts.get(tx) + 1 : 2));
        story.passMillis(1_000);

        assertThat(outcome)
                .isCompletedWithValueMatching(ended -> ended instanceof Outcome.Committed<?> commit && commit.inView());
        assertThat(client.hawser().lastWholeSnapshot().shares()).containsExactly(LOST);
        bringBack.run();
        awaitWhole();
        story.append(client, lists.subList(1, 2));
    }

    @Test
    void aShareThatReturnsWithACommitStaysOutWhileAnotherHasItInDoubtAndHoldsNobodyUp() {
        Runnable mendVotes = story.loseBallotsTo(HEALTHY);
        Job committed = startAppending(lists);
        story.passMillis(50);
        Runnable bringBack = loseUntilOut();
        assertThatThrownBy(() -> story.length(client, lists.get(0))).isInstanceOf(InDoubtException.class);

        bringBack.run();
        commitQuicklyFor(3_000);
        assertThat(snapshot().unavailableShares()).containsExactly(LOST);
        assertThat(committed.isInFlight()).as("it waits to see its commit").isTrue();

        mendVotes.run();
        awaitWhole();
        assertThat(lists).allMatch(list -> story.length(client, list) == 1);
        assertThat(story.await(committed.ended()).outcome())
                .isInstanceOfSatisfying(
                        Outcome.Committed.class,
                        commit -> assertThat(commit.inView()).isTrue());
        story.recoverAndJudge(client);
    }

    @Test
    void aShareThatReturnsWithADoubtStaysOutWhileAnotherShowsThatCommit() {
        Runnable mendVotes = story.loseBallotsTo(LOST);
        startAppending(lists);
        story.passMillis(50);
        Runnable bringBack = loseUntilOut();
        assertThat(story.length(client, lists.get(0))).isOne();

        bringBack.run();
        commitQuicklyFor(5_000);
        assertThat(snapshot().unavailableShares()).containsExactly(LOST);

        mendVotes.run();
        awaitWhole();
        assertThat(lists).allMatch(list -> story.length(client, list) == 1);
        story.recoverAndJudge(client);
    }

    @Test
    void aWatcherHearsOfTheLeavingAndThenOfAllThatChangedMeanwhile() {
        SharedMap<String, Integer> cranes = client.share(LOST).map("cranes", Integer.class);
        story.await(client.hawser().runAsync(tx -> List.of("kept", "removed").forEach(key -> cranes.put(tx, key, 1))));
        List<String> heard = new ArrayList<>();
        client.hawser()
                .watch(
                        client.loop(),
                        (snapshot, changes) ->
                                heard.add(snapshot.unavailableShares() + " " + cranes.changedKeys(changes)));
        Runnable bringBack = loseUntilOut();

        // It is paused while the share comes back, so that another process can change it unseen.
        client.process().pause(Micros.ofSeconds(10));
        bringBack.run();
        story.passMillis(2_000);
        story.await(story.connect(LOST).hawser().runAsync(tx -> cranes.delete(tx, "removed")));
        client.process().resume();
        awaitWhole();
        story.passMillis(10);

        assertThat(heard).containsExactly("[] [kept, removed]", "[share1] []", "[] [removed]");
    }

    @Test
    void aNewSessionMovesOnWithoutTheShareAndBringsItBack() {
        Runnable bringBack = loseUntilOut();

        story.gateway().kill();
        story.gateway().start();
        story.passMillis(2_000);
        commitQuicklyFor(3_000);
        assertThat(snapshot().unavailableShares()).containsExactly(LOST);

        bringBack.run();
        awaitWhole();
        story.recoverAndJudge(client);
    }

    @Test
    void aShareThatIsClosedWhileItIsOutStaysAwayAndAnOpenWaitsForIt() {
        Runnable bringBack = loseUntilOut();

        client.close(LOST);
        assertThat(snapshot().unavailableShares()).isEmpty();
        assertThatThrownBy(() -> story.length(client, lists.get(1))).isInstanceOf(ShareNotOpenException.class);
        var opening = client.open(List.of(LOST));
        commitQuicklyFor(3_000);
        assertThat(opening).isNotDone();

        bringBack.run();
        story.await(opening);
        story.append(client, lists);
        story.recoverAndJudge(client);
    }

    @Test
    void statusNamesAGatewayThatAloneCannotReachTheGroup() {
        Runnable mend = cutOff(story, story.gateway(), LOST);
        story.passMillis(3_000);

        assertThat(snapshot().unavailableShares()).containsExactly(LOST);
        assertThat(story.await(client.hawser().adminAsync("status", "{}")))
                .contains("gateway %d cannot reach groups [%d]"
                        .formatted(story.gateway().id(), story.stage.groupOf(LOST)));
        mend.run();
        story.recoverAndJudge(client);
    }

    @Test
    void aProcessGetsTheShareBackFromAGatewayThatCanReachIt() {
        var site = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
        SimulatedClient mover = site.connect(HEALTHY, LOST);
        String address = site.cluster.links().peerOf(mover.name()).orElseThrow();
        SimulatedServer gateway = site.cluster.servers().stream()
                .filter(server -> server.host().equals(address))
                .findFirst()
                .orElseThrow();
        Runnable mend = cutOff(site, gateway, LOST);

        site.cluster.await(() -> !mover.hawser().snapshot().holds(LOST), Micros.ofSeconds(3), () -> "the share leaves");
        site.cluster.await(() -> mover.hawser().snapshot().holds(LOST), Micros.ofSeconds(5), () -> "the share is back");

        site.append(mover, site.newLists(List.of(HEALTHY, LOST)));
        mend.run();
        site.recoverAndJudge(mover);
    }

    /** Loses all that the gateway asks of the share's group. */
    private static Runnable cutOff(Scenario site, SimulatedServer gateway, String share) {
        int group = site.stage.groupOf(share);
        return site.cluster
                .meshes()
                .tap((from, to, message) ->
                        from != gateway.id() || to.kind() != Mailbox.Kind.GROUP || to.number() != group);
    }

    /** An age is measured on the process's clock, which may run slow. */
    private Duration onItsClockSince(long micros) {
        return Duration.ofNanos(1_000 * (client.loop().nowMicros() - micros));
    }

    private Runnable lose(String share) {
        return story.cluster.silenceGroup(story.stage.groupOf(share));
    }

    private Runnable loseUntilOut() {
        Runnable bringBack = lose(LOST);
        story.passMillis(3_000);
        assertThat(snapshot().unavailableShares()).containsExactly(LOST);
        return bringBack;
    }

    private void awaitWhole() {
        story.cluster.await(
                () -> snapshot().unavailableShares().isEmpty(), Micros.ofSeconds(3), () -> "the share is back");
    }

    private void commitQuicklyFor(long millis) {
        long untilMicros = story.cluster.timeline().nowMicros() + Micros.ofMillis(millis);
        while (story.cluster.timeline().nowMicros() < untilMicros) {
            story.audit.commit(client, Plan.appending(story.newLists(List.of(HEALTHY))), USUAL_MICROS);
            story.passMillis(20);
        }
    }

    private Job startAppending(List<ListId> to) {
        return story.audit.start(client, Plan.appending(to), TransactionOptions.DEFAULT);
    }

    private Snapshot snapshot() {
        return client.hawser().snapshot();
    }
}
