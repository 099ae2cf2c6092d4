package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ids are used and resolved for work on {@code share1}, in group 2, while another group is down. */
class IdsBesideALostGroupTest {
    private static final String HEALTHY = "share1";

    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient minter = story.connect(HEALTHY);
    private final SimulatedClient other = story.connect(HEALTHY);
    private TransactionId id = minter.hawser().newTransactionId();

    @ParameterizedTest
    @ValueSource(ints = {Directory.GROUP, 1, 3})
    void aCommitInAHealthyGroupResolves(int lostGroup) {
        assertThat(run(minter)).isInstanceOf(Outcome.Committed.class);
        lose(lostGroup);

        assertThat(resolve()).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void lookingForACommitWithoutTheDirectoryAndGroupOneDoesNotShutTheId() {
        lose(Directory.GROUP);
        lose(1);
        assertThat(resolve()).isInstanceOf(Resolution.Unknown.class);

        assertThat(run(minter)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void anUnusedIdResolvesWhileOnlyTheDirectoryIsDown() {
        lose(Directory.GROUP);

        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
        assertThat(run(minter)).isNotInstanceOf(Outcome.Committed.class);
    }

    @Test
    void andStaysShutInAGroupThatIsAddedLater() {
        Runnable mend = lose(Directory.GROUP);
        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
        // The gateway gives up on the directory's fence meanwhile.
        story.passMillis(10_000);
        mend.run();
        story.passMillis(3_000);
        awaitEnd(grow());
        story.passMillis(3_000);
        awaitEnd(other.hawser().adminAsync("move", Json.write(Order.forMove(HEALTHY, 4))));
        story.passMillis(2_000);
        assertThat(story.gateway().catalog().share(HEALTHY)).hasFieldOrPropertyWithValue("group", 4);

        assertThat(run(minter)).isNotInstanceOf(Outcome.Committed.class);
    }

    @Test
    void itAlsoResolvesIfGroupsHaveBeenAddedBefore() {
        awaitEnd(grow());
        story.passMillis(3_000);
        lose(Directory.GROUP);

        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
    }

    @Test
    void andIfAGrowthHasFailedBefore() {
        failToGrow();
        lose(Directory.GROUP);

        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
        awaitEnd(other.hawser().feeds().page("*", HistoryPosition.after(1)));
    }

    /** The directory had group 1's answer for this very growth, and must ask again. */
    @Test
    void andStaysShutIfThatGrowthIsRepeated() {
        failToGrow();
        id = minter.hawser().newTransactionId();

        andStaysShutInAGroupThatIsAddedLater();
    }

    @Test
    void aLateCountOfTheGroupsDoesNotHideOneThatWasAddedSince() {
        List<Runnable> counts = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.GroupsCounted);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.GroupsCounted);
        failToGrow();
        awaitEnd(grow());
        mend.run();
        assertThat(counts).isNotEmpty();
        List.copyOf(counts).forEach(Runnable::run);
        story.passMillis(3_000);
        List<Integer> named = new ArrayList<>();
        Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToLane.Fenced fenced
                        && fenced.group() == 1
                        && !named.add(fenced.mostGroups()));

        resolve();

        assertThat(named).containsOnly(4);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/resolve-needs-the-directory.md", withExceptions = AssertionError.class)
    void andIfTheDirectoryWasLostWhileItAddedOne() {
        assertThat(resolveAfterALossInAGrowth()).isInstanceOf(Resolution.NothingWritten.class);
    }

    /** For all that the gateway knows, the directory has added the group, and the id has committed there. */
    @Test
    void untilThatCanBeKnownTheAnswerIsUnknown() {
        assertThat(resolveAfterALossInAGrowth()).isInstanceOf(Resolution.Unknown.class);
    }

    @Test
    void noGroupIsAddedWhileGroupOneIsDown() {
        lose(1);

        assertThatThrownBy(() -> awaitEnd(grow())).hasStackTraceContaining("only while group 1 has a leader");
    }

    @Test
    void anotherProcessCommitsUnderTheIdWhileOnlyTheDirectoryIsDown() {
        lose(Directory.GROUP);

        assertThat(run(other)).isInstanceOf(Outcome.Committed.class);
        assertThat(run(minter)).isNotInstanceOf(Outcome.Committed.class);
    }

    @Test
    void butNotIfTheMinterHas() {
        lose(Directory.GROUP);
        assertThat(run(minter)).isInstanceOf(Outcome.Committed.class);

        assertThat(run(other)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/adoption-needs-every-group.md", withExceptions = AssertionError.class)
    void anotherProcessCommitsUnderTheIdWhileAnotherDataGroupIsDown() {
        lose(3);

        assertThat(run(other)).isInstanceOf(Outcome.Committed.class);
    }

    /** For all that the gateway knows, the group is only cut off, and the minter has committed there. */
    @Test
    void anotherProcessIsRefusedWhileADataGroupIsDownAndWritesNothing() {
        Runnable mend = lose(3);

        assertThat(run(other)).isInstanceOf(Outcome.Refused.class);

        mend.run();
        story.passMillis(3_000);
        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
        assertThat(other.share(HEALTHY).counter("n").get(other.hawser().snapshot()))
                .isZero();
    }

    @Test
    void withOneDataGroupIdsNeedNoOtherGroup() {
        awaitEnd(other.hawser().adminAsync("merge", "{}"));
        new Operator(story, other).awaitStatus(status -> status.groups().size() == 2 && status.settled());
        lose(Directory.GROUP);

        assertThat(run(other)).isInstanceOf(Outcome.Committed.class);
        assertThat(awaitEnd(other.hawser().resolveAsync(minter.hawser().newTransactionId())))
                .isInstanceOf(Resolution.NothingWritten.class);
    }

    @Test
    void resolvingACommitWhoseIdClaimsALaterBirthMovesNoClock() {
        var forged = new TransactionId(id.owner(), id.origin() + 1, id.birth() + Micros.ofSeconds(50));
        story.await(story.await(minter.prepareForgery(List.of(HEALTHY))).submit(forged, "n"));
        // A new lane must tell the commit's time before it answers, and that round is slow.
        story.gateway().kill();
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.TimeKept);
        story.gateway().start();
        CompletableFuture<Resolution> resolved = other.hawser().resolveAsync(forged);
        story.passMillis(3_000);
        mend.run();
        assertThat(awaitEnd(resolved)).isInstanceOf(Resolution.Committed.class);

        awaitEnd(grow());
        story.passMillis(3_000);

        assertThat(other.hawser().snapshot().time()).isLessThan(story.cluster.highestClockMicros());
    }

    private Runnable lose(int group) {
        Runnable mend = story.cluster.silenceGroup(group);
        story.passMillis(3_000);
        return mend;
    }

    private CompletableFuture<String> grow() {
        return other.hawser().adminAsync("grow", Json.write(Order.forGroups(4)));
    }

    private void failToGrow() {
        List<Object> asked = new ArrayList<>();
        Runnable unhook = Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.AskFenced && !asked.add(message));
        CompletableFuture<String> growth = grow();
        story.cluster.await(() -> !asked.isEmpty(), Micros.ofSeconds(1), () -> "group 1 is told of the growth");
        unhook.run();
        awaitEnd(minter.hawser().adminAsync("start-read-only", "{}"));
        assertThatThrownBy(() -> awaitEnd(growth)).hasStackTraceContaining("no group can be added");
        awaitEnd(minter.hawser().adminAsync("stop-read-only", "{}"));
        story.passMillis(15_000);
    }

    private Resolution resolveAfterALossInAGrowth() {
        List<Runnable> asked = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.AskFenced);
        var unused = grow();
        story.cluster.await(() -> !asked.isEmpty(), Micros.ofSeconds(1), () -> "group 1 is told of the growth");
        lose(Directory.GROUP);
        return resolve();
    }

    private Outcome<?> run(SimulatedClient client) {
        return awaitEnd(client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withId(id),
                        tx -> client.share(HEALTHY).counter("n").add(tx, 1)));
    }

    private Resolution resolve() {
        return awaitEnd(other.hawser().resolveAsync(id));
    }

    private <T> T awaitEnd(CompletableFuture<T> call) {
        return story.cluster.await(call, Micros.ofSeconds(11), "the call ends by its deadline");
    }
}
