package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.SharedCounter;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.simulation.cluster.Forgery;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of all the uses of one id, at most one commits, and whole. A client that breaks the rules harms nobody else. */
class ReusedIdTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient first = story.connect();
    private final SimulatedClient second = story.connect();
    private final TransactionId id = first.hawser().newTransactionId();
    private final TransactionOptions sameId = TransactionOptions.DEFAULT.withId(id);

    @Test
    void anIdCanBeHandedToAnotherProcessAndIsThenLostToItsMinter() {
        var adopted = (Outcome.Committed<?>) story.await(count(second, "share0", "share1"));

        assertRefused(count(first, "share2"));
        assertThat(story.await(first.hawser().resolveAsync(id))).isEqualTo(new Resolution.Committed(adopted.time()));
        assertThat(counts()).containsExactly(1L, 1L, 0L);
    }

    @Test
    void aCommitThatOnlyReadIsResolvedAsHavingWrittenNothing() {
        SharedCounter counter = first.share("share0").counter("read");

        assertThat(story.await(first.hawser().transactAsync(sameId, counter::get)))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(story.await(second.hawser().resolveAsync(id))).isEqualTo(new Resolution.NothingWritten());
    }

    @Test
    void aSecondUseIsRefusedEvenInOtherGroups() {
        assertThat(story.await(count(first, "share1"))).isInstanceOf(Outcome.Committed.class);

        assertRefused(count(second, "share0", "share2"));
        assertThat(counts()).containsExactly(0L, 1L, 0L);
    }

    @Test
    void aSecondUseDoesNotBorrowTheVotesOnAnUndecidedFirst() {
        Runnable mend = loseBallotsExceptFrom("share2");
        count(first, "share0", "share1");
        story.passMillis(50);
        var rival = count(second, "share1", "share2");
        story.passMillis(500);
        mend.run();

        assertRefused(rival);
        assertThat(counts()).containsExactly(1L, 1L, 0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 6, 8, 12, 20})
    void ofThreeUsesAtOnceExactlyOneCommits(int minterLateMillis) {
        SimulatedClient third = story.connect();
        List<CompletableFuture<?>> uses = new ArrayList<>();
        uses.add(count(second, "share0", "share1"));
        uses.add(count(third, "share1", "share2"));
        story.passMillis(minterLateMillis);
        uses.add(count(first, "share2", "share0"));
        story.passMillis(2_000);

        assertThat(uses.removeIf(use -> use.join() instanceof Outcome.Committed))
                .isTrue();
        assertThat(uses).hasSize(2).allSatisfy(this::assertRefused);
        assertThat(counts()).containsExactlyInAnyOrder(1L, 1L, 0L);
    }

    @Test
    void aResolvedIdCannotBeAdopted() {
        assertThat(story.await(first.hawser().resolveAsync(id))).isEqualTo(new Resolution.NothingWritten());

        assertRefused(count(second, "share0"));
    }

    @Test
    void resolvingStopsAnAdopterWhoseAttemptIsStillOnItsWay() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var adopter = count(second, "share1");
        story.passMillis(200);
        assertThat(story.await(first.hawser().resolveAsync(id))).isEqualTo(new Resolution.NothingWritten());
        mend.run();

        assertThat(story.await(adopter)).isInstanceOf(Outcome.Aborted.class);
    }

    @Test
    void anIdIsNotAdoptedWhileAGroupThatMayKnowOfItIsAway() {
        story.cluster.silenceGroup(story.stage.groupOf("share2"));

        var adopter = count(second, "share0");
        story.passMillis(11_000);

        assertThat(story.await(adopter))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE));
    }

    @Test
    void aGroupDoesNotTakeAnEarlierCommitOfTheIdForItsDecision() {
        assertThat(story.await(count(first, "share1"))).isInstanceOf(Outcome.Committed.class);
        story.passMillis(100);

        Forgery forgery = story.await(second.prepareForgery(List.of("share0", "share1")));
        story.await(forgery.submit(id, "count"));
        story.passMillis(1_000);

        assertThat(counts()).containsExactly(0L, 1L, 0L);
        story.append(first, story.newLists(story.shares));
    }

    @Test
    void twoTransactionsOfOneIdDoNotWaitForEachOtherForEver() {
        // Later, the open would wait for the first transaction to be decided.
        Forgery forgery = story.await(second.prepareForgery(story.shares));
        List<Vote> strayVotes = yesesOf("share2");
        Runnable mend = loseBallotsExceptFrom("share2");
        count(first, "share0", "share1");
        story.passMillis(50);
        forgery.submit(id, "count");
        story.passMillis(500);
        assertThat(strayVotes)
                .as("votes that the undecided first gets from outside its groups")
                .isNotEmpty();

        mend.run();
        story.passMillis(5_000);

        assertThat(counts()).startsWith(1L, 1L);
    }

    @Test
    void aForgedAttemptUnderAnIdDoesNotPassForTheCommitOfItsMinter() {
        Forgery forgery = story.await(second.prepareForgery(List.of("share1")));
        story.await(forgery.submit(id, "forged"));

        var outcome = story.await(count(first, "share0", "share1"));
        story.passMillis(1_000);

        long expected = outcome instanceof Outcome.Committed ? 1 : 0;
        assertThat(counts()).as("the counts after %s", outcome).containsExactly(expected, expected, 0L);
    }

    @Test
    void norDoesItsYesHelpTheMinterToCommitInSomeGroupsOnly() {
        Forgery forgery = story.await(second.prepareForgery(List.of("share1", "share2")));
        Runnable mend = loseBallotsExceptFrom("share1");
        forgery.submit(id, "forged");
        story.passMillis(50);

        var use = count(first, "share0", "share1");
        story.passMillis(200);
        mend.run();

        assertRefused(use);
        story.passMillis(3_000);
        assertThat(counts()).containsExactly(0L, 0L, 0L);
    }

    /** The gateway refuses the second copy, as its share is gone, and the client then asks what became of the first. */
    @Test
    void norDoesItPassForThatCommitWhenTheMinterHasToResolveIt() {
        Forgery forgery = story.await(second.prepareForgery(List.of("share1")));
        story.await(forgery.submit(id, "forged"));
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var use = count(first, "share0", "share1");
        story.passMillis(50);
        story.await(second.hawser().deleteAsync("share0", story.idOf("share0")));

        story.gateway().kill();
        story.gateway().start();

        assertThat(story.await(use)).isNotInstanceOf(Outcome.Committed.class);
        assertRefused(use);
    }

    @Test
    void aMinterThatHasToResolveItsAttemptFindsItsCommitBesideAForgedOneInAnotherGroup() {
        Forgery forgery = story.await(second.prepareForgery(List.of("share0")));
        var forged = (ToProcess.Committed) story.await(forgery.submit(id, "forged"));
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        var use = count(first, "share1", "share2");
        story.passMillis(50);
        story.await(second.hawser().deleteAsync("share2", story.idOf("share2")));
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToLane.Fenced fenced && fenced.time() > forged.time());

        story.gateway().kill();
        story.gateway().start();
        story.passMillis(4_000);
        mend.run();

        assertThat(story.await(use))
                .isInstanceOfSatisfying(
                        Outcome.Committed.class,
                        committed -> assertThat(committed.time()).isGreaterThan(forged.time()));
    }

    private void assertRefused(CompletableFuture<?> use) {
        assertThat(story.await(use))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.INVALID));
        story.passMillis(500);
    }

    /** Notes from now on the yeses that the share's group sends to others. */
    private List<Vote> yesesOf(String share) {
        List<Vote> yeses = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpack(to, parcel)) {
                if (message instanceof ToGroup.Ballot ballot
                        && ballot.group() == story.stage.groupOf(share)
                        && ballot.vote() instanceof Vote.Yes) {
                    yeses.add(ballot.vote());
                }
            }
            return true;
        });
        return yeses;
    }

    private Runnable loseBallotsExceptFrom(String share) {
        int group = story.stage.groupOf(share);
        return Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToGroup.Detour
                        || (message instanceof ToGroup.Ballot ballot && ballot.group() != group));
    }

    private CompletableFuture<?> count(SimulatedClient client, String... shares) {
        return client.hawser().runAsync(sameId, tx -> {
            for (String share : shares) {
                counter(client, share).add(tx, 1);
            }
        });
    }

    private List<Long> counts() {
        return story.shares.stream()
                .map(share -> counter(first, share).get(first.hawser().snapshot()))
                .toList();
    }

    private static SharedCounter counter(SimulatedClient client, String share) {
        return client.share(share).counter("count");
    }
}
