package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedQueue;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id is minted, somebody resolves a younger one, and the share moves to a group that is added after that. */
class OldIdInANewGroupTest {
    private static final String SHARE = "share1";

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient minter = story.connect();
    private final SimulatedClient worker = story.connect();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoredIdCommitsOnce(boolean adopted) {
        TransactionId id = minter.hawser().newTransactionId();
        moveToANewGroup();

        assertThat(add(adopted ? worker : minter, id)).isInstanceOf(Outcome.Committed.class);

        assertThat(add(adopted ? minter : worker, id)).isNotInstanceOf(Outcome.Committed.class);
        assertThat(story.await(minter.hawser().resolveAsync(id))).isInstanceOf(Resolution.Committed.class);
        assertThat(count()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdThatWasResolvedAsUnwrittenStaysSo(boolean adopted) {
        TransactionId id = minter.hawser().newTransactionId();
        assertThat(story.await(worker.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);
        moveToANewGroup();

        assertThat(add(adopted ? worker : minter, id)).isNotInstanceOf(Outcome.Committed.class);

        assertThat(count()).isZero();
    }

    /** With an id of the worker's own making, or with one that it adopted before the group was there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallThatWaitsMeanwhileCommits(boolean adopted) {
        TransactionOptions patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofMinutes(5));
        SharedQueue<String> jobs = worker.share(SHARE).queue("jobs", String.class);
        var taking = worker.hawser()
                .transactAsync(adopted ? patient.withId(minter.hawser().newTransactionId()) : patient, jobs::take);
        moveToANewGroup();

        story.await(minter.hawser()
                .runAsync(tx -> minter.share(SHARE).queue("jobs", String.class).append(tx, "lift")));

        assertThat(story.await(taking)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void theMinterCannotUseAnIdThatWasAdoptedBeforeTheGroupWasThere() {
        TransactionId id = minter.hawser().newTransactionId();
        assertThat(add(worker, id)).isInstanceOf(Outcome.Committed.class);
        moveToANewGroup();

        assertThat(add(minter, id)).isNotInstanceOf(Outcome.Committed.class);

        assertThat(count()).isEqualTo(1);
    }

    /** A group with a hot key stamps its batches in the past, so the witness may not have reached the attempt's snapshot. */
    @Test
    void storedIdsCommitWhileTheWitnessLagsForAHotKey() {
        List<TransactionId> ids =
                Stream.generate(minter.hawser()::newTransactionId).limit(30).toList();
        moveToANewGroup();
        minter.close("share0");
        for (int i = 0; i < 4; i++) {
            keepRewriting(story.connect());
        }
        story.passMillis(1_000);

        assertThat(ids.stream().map(id -> add(minter, id)).toList()).allMatch(Outcome.Committed.class::isInstance);
    }

    private void keepRewriting(SimulatedClient client) {
        var crane = client.share("share0").map("cranes", Integer.class);
        client.when(
                client.hawser()
                        .runAsync(tx ->
                                crane.put(tx, "lifts", Objects.requireNonNullElse(crane.get(tx, "lifts"), 0) + 1)),
                (outcome, failure) -> keepRewriting(client));
    }

    private void moveToANewGroup() {
        story.passMillis(1_000);
        story.await(minter.hawser().resolveAsync(minter.hawser().newTransactionId()));
        story.await(minter.hawser().adminAsync("grow", Json.write(Order.forGroups(3))));
        story.passMillis(3_000);
        story.await(minter.hawser().adminAsync("move", Json.write(Order.forMove(SHARE, 3))));
        story.passMillis(2_000);
        assertThat(story.gateway().catalog().share(SHARE)).hasFieldOrPropertyWithValue("group", 3);
    }

    private Outcome<?> add(SimulatedClient client, TransactionId id) {
        return story.await(client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withId(id),
                        tx -> client.share(SHARE).counter("boxes").add(tx, 1)));
    }

    private long count() {
        story.passMillis(500);
        return minter.share(SHARE).counter("boxes").get(minter.hawser().snapshot());
    }
}
