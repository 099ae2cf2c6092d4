package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Conflict;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A register in one group always names the slot, in another, that holds a box. So no update of that slot can truly fail. */
class FinalNoTest {
    private static final String OFFICE = "share0";
    private static final String YARD = "share1";

    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient mover = story.connect();
    private final SimulatedClient weigher = story.connect();

    record Box(int weightKg) {}

    FinalNoTest() {
        moveBox("A-0", "A-1");
        story.passMillis(500);
    }

    @Test
    void aGuardThatFailsForAStaleReadRunsAgainIfThatReadsGroupVotesLast() {
        var weighing = startBeforeAMove(tx -> {
            weigh(tx);
            noteInOffice(tx);
        });

        assertThat(story.await(weighing)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aGuardThatFailsForAStaleReadRunsAgainIfThatReadsGroupIsSilent() {
        var weighing = startBeforeAMove(this::weigh);
        int office = story.stage.groupOf(OFFICE);
        Runnable mend = Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.Validate && to.number() == office);
        story.passMillis(1_000);
        mend.run();

        assertThat(story.await(weighing)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aGuardThatTrulyFailsAbortsAtTheFirstRunThoughTheGroupsOfItsReadsHaveGivenUp() {
        var outcome = story.await(weigher.hawser().runAsync(tx -> {
            register(weigher).put(tx, "box", register(weigher).require(tx, "box"));
            weigher.share("share2")
                    .map("seals", String.class)
                    .put(tx, "box", register(weigher).require(tx, "box"));
            yard(weigher).update(tx, "nowhere", Update.set("weightKg", 1));
            noteInOffice(tx);
        }));

        assertAbortedAtOnce(outcome, AbortReason.GUARD_FAILED);
    }

    @Test
    void aBoundIsStillABoundWhenItsNoIsRepeated() {
        Outcome.Aborted<?> aborted = abortWhileEachNoDiesWithItsLeader(this::exceedABound);

        assertThat(aborted.reason()).isEqualTo(AbortReason.OUT_OF_BOUNDS);
        assertThat(aborted.attempts()).as("it has asked twice for the key").isEqualTo(3);
    }

    @Test
    void anAbortNamesItsKeyThoughItsFirstNoIsLost() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        var calls = List.of(
                weigher.hawser()
                        .runAsync(tx -> weigher.share(YARD)
                                .counter("free")
                                .bounded(0, 5)
                                .add(tx, 6)),
                weigher.hawser()
                        .runAsync(tx ->
                                weigher.share(YARD).map("gone", Box.class).update(tx, "a", Update.set("weightKg", 1))));
        story.passMillis(100);
        story.leaderOf(YARD).kill();
        mend.run();

        assertThat(calls)
                .map(call -> ((Outcome.Aborted<?>) story.await(call)).conflict())
                .doesNotContainNull()
                .map(conflict -> conflict.share() + ":" + conflict.key())
                .containsExactly("share1:free", "share1:gone/a");
        var adding = (Outcome.Aborted<?>) story.await(calls.get(0));
        assertThat(adding.reason()).isEqualTo(AbortReason.OUT_OF_BOUNDS);
        assertThat(adding.attempts()).isEqualTo(2);
    }

    @Test
    void alsoIfTheFirstNoToEachAttemptIs() {
        Set<AttemptId> lost = new HashSet<>();
        Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToLane.Voted voted && lost.add(voted.attempt()));

        var aborted = (Outcome.Aborted<?>) story.await(exceedABound());

        assertThat(aborted.conflict()).isNotNull().extracting(Conflict::key).hasToString("free");
        assertAbortedAtOnce(aborted, AbortReason.OUT_OF_BOUNDS);
    }

    @Test
    void alsoIfEachNoDiesWithItsLeader() {
        assertThat(abortWhileEachNoDiesWithItsLeader(this::exceedABound).conflict())
                .isNotNull()
                .extracting(Conflict::key)
                .hasToString("free");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/a-repeated-no-names-no-key.md", withExceptions = AssertionError.class)
    void alsoIfItHasBoundsOnTwoKeys() {
        var aborted = abortWhileEachNoDiesWithItsLeader(() -> weigher.hawser().runAsync(tx -> {
            weigher.share(YARD).counter("free").bounded(0, 5).add(tx, 6);
            weigher.share(YARD).counter("taken").bounded(0, 5).add(tx, 1);
        }));

        assertThat(aborted.conflict()).isNotNull();
    }

    private Outcome.Aborted<?> abortWhileEachNoDiesWithItsLeader(
            Supplier<CompletableFuture<? extends Outcome<?>>> call) {
        Set<AttemptId> lost = new HashSet<>();
        Wiretap.lose(story.cluster, (to, message) -> {
            boolean isFirst = message instanceof ToLane.Voted voted && lost.add(voted.attempt());
            if (isFirst) {
                var leader = story.leaderOf(YARD);
                story.cluster.timeline().after(1, leader::kill);
                story.cluster.timeline().after(1_000, leader::start);
            }
            return isFirst;
        });
        return (Outcome.Aborted<?>) story.await(call.get());
    }

    private CompletableFuture<? extends Outcome<?>> exceedABound() {
        return weigher.hawser()
                .runAsync(
                        tx -> weigher.share(YARD).counter("free").bounded(0, 5).add(tx, 6));
    }

    @Test
    void aBodyThatAStaleReadHasLedToADeletedShareRunsAgain() {
        var noting = noteWhileTheShipIsDeleted(true);

        assertThat(noting).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
    }

    @Test
    void aBodyThatACurrentReadHasLedToADeletedShareThrows() {
        var noting = noteWhileTheShipIsDeleted(false);

        assertThat(noting).isDone();
        assertThatThrownBy(noting::join).hasCauseInstanceOf(ShareDeletedException.class);
    }

    private CompletableFuture<? extends Outcome<?>> noteWhileTheShipIsDeleted(boolean registerChanges) {
        story.await(mover.hawser().runAsync(tx -> register(mover).put(tx, "ship", "share2")));
        story.passMillis(500);
        Map<String, Share> handles = Map.of("share2", weigher.share("share2"), YARD, weigher.share(YARD));
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToGroup.Validate validate
                        && validate.attempt().parts().size() > 1);
        var noting = weigher.hawser().runAsync(tx -> {
            Objects.requireNonNull(handles.get(register(weigher).require(tx, "ship")))
                    .queue("notes", String.class)
                    .append(tx, "weighed");
        });
        story.passMillis(20);
        if (registerChanges) {
            story.await(mover.hawser().runAsync(tx -> register(mover).put(tx, "ship", YARD)));
        }
        story.await(mover.hawser().deleteAsync("share2", story.idOf("share2")));
        mend.run();
        story.passMillis(3_000);
        return noting;
    }

    private static void assertAbortedAtOnce(Outcome<?> outcome, AbortReason reason) {
        assertThat(outcome).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
            assertThat(aborted.reason()).isEqualTo(reason);
            assertThat(aborted.attempts()).isEqualTo(1);
        });
    }

    /** The attempt is lost on its way to the groups, and the box has moved by the time that it is repeated. */
    private CompletableFuture<? extends Outcome<?>> startBeforeAMove(Consumer<Transaction> body) {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var call = weigher.hawser().runAsync(body);
        story.passMillis(20);
        mend.run();
        moveBox("A-1", "A-2");
        return call;
    }

    private void moveBox(String from, String to) {
        var moved = story.await(mover.hawser().runAsync(tx -> {
            yard(mover).delete(tx, from);
            yard(mover).put(tx, to, new Box(0));
            register(mover).put(tx, "box", to);
        }));
        assertThat(moved).isInstanceOf(Outcome.Committed.class);
    }

    private void weigh(Transaction tx) {
        yard(weigher).update(tx, register(weigher).require(tx, "box"), Update.set("weightKg", 21_000));
    }

    private void noteInOffice(Transaction tx) {
        weigher.share(OFFICE).queue("log", String.class).append(tx, "weighed");
    }

    private static SharedMap<String, String> register(SimulatedClient client) {
        return client.share(OFFICE).map("where", String.class);
    }

    private static SharedMap<String, Box> yard(SimulatedClient client) {
        return client.share(YARD).map("slots", Box.class);
    }
}
