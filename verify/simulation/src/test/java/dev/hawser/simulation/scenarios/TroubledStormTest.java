package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Conflict;
import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crowd fights over one object while something goes wrong, or while somebody asks what is going on. */
class TroubledStormTest {
    private static final int CROWD = 24;

    private final Scenario story = new Scenario(3, 3, 2);
    private final Writers crowd = new Writers(story, CROWD);
    private final Writer outsider = new Writer(story, story.shares);
    private long roundMillis;

    @BeforeEach
    void startStorm() {
        crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(1_000);
        roundMillis = crowd.longestWaitMillis();
        crowd.resetScore();
    }

    @Test
    void aHolderThatDiesCostsTheOthersOneLease() {
        strikeDuringItsTurn(SimulatedProcess::vanish);

        assertThat(crowd.longestWaitMillis()).isLessThan(roundMillis + 100);
    }

    @Test
    void aHolderThatStallsCostsTheOthersOneLeaseAndCommitsWhenItWakes() {
        var outcome = strikeDuringItsTurn(process -> process.pause(Micros.ofMillis(700)));

        assertThat(crowd.longestWaitMillis()).isLessThan(roundMillis + 100);
        assertThat(story.await(outcome)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void processesThatDieInTheQueueDoNotEachCostALease() {
        var doomed = new Writers(story, 60).repeat("doomed", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(500);

        doomed.all.forEach(writer -> writer.client.process().vanish());
        story.passMillis(3_000);
        crowd.finish();

        assertThat(crowd.longestWaitMillis())
                .as("until their silence is noticed")
                .isLessThan(2_000);
    }

    @Test
    void theQueueOutlivesItsLeader() {
        story.leaderOf("share0").cutPower();
        story.passMillis(2_000);
        crowd.finish();

        assertThat(crowd.attemptsPerCommit()).isLessThan(2.1);
        assertThat(crowd.mostAttempts()).isLessThanOrEqualTo(3);
        assertThat(crowd.mostCommits() - crowd.fewestCommits()).isLessThanOrEqualTo(2);
        assertThat(crowd.longestWaitMillis()).as("an election and a round").isLessThan(1_000 + roundMillis);
    }

    @Test
    void aTransactionThatRunsOutOfTimeIsToldOnWhatItLost() {
        var hasty = TransactionOptions.labelled("hasty").withDeadline(Duration.ofMillis(30));

        // A newcomer may draw a place at the front, and then does not run out of time.
        Outcome<?> outcome = Stream.generate(() -> new Writer(story, story.shares))
                .limit(5)
                .map(newcomer -> story.await(
                        newcomer.client.hawser().runAsync(hasty, tx -> newcomer.rewrite(tx, "share0", "hot"))))
                .filter(ending -> !(ending instanceof Outcome.Committed))
                .findFirst()
                .orElseThrow();

        assertThat(outcome).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
            Conflict conflict = aborted.conflict();
            assertThat(conflict).extracting(Conflict::share, Conflict::label).containsExactly("share0", "hasty");
            assertThat(conflict).extracting(Conflict::key).asString().contains("hot");
        });
    }

    @Test
    void theStatusListsTheHottestObjectFirst() {
        new Writers(story, 2).repeat("squabble", (writer, tx) -> {
            writer.rewrite(tx, "share1", writer.commits < 10 ? "warm" : writer.client.name());
        });
        story.passMillis(500);

        String json = story.await(outsider.client.hawser().adminAsync("status", "{}"));

        var hottest = Json.read(json, ClusterStatus.class).hottest();
        assertThat(hottest).extracting(ClusterStatus.HotObject::share).containsExactly("share0", "share1");
        assertThat(hottest).extracting(ClusterStatus.HotObject::label).containsExactly("reschedule", "squabble");
        assertThat(CollectionKey.describe(hottest.get(0).key())).contains("hot");
    }

    @Test
    void theStatusBlamesTheObjectThatIsReadAndNotThoseThatHaveOneWriter() {
        new Writers(story, 4).repeat("copy", (writer, tx) -> {
            long seen = writer.share("share0").counter("hot").get(tx);
            writer.share("share0").counter("copy of " + writer.client.name()).set(tx, seen);
        });
        story.passMillis(500);

        assertThat(story.cluster.status().hottest())
                .singleElement()
                .satisfies(hottest ->
                        assertThat(CollectionKey.describe(hottest.key())).contains("hot"));
    }

    /** A transaction's second run is the one under its turn. */
    private CompletableFuture<? extends Outcome<?>> strikeDuringItsTurn(Consumer<SimulatedProcess> blow) {
        var struck = new CompletableFuture<Boolean>();
        var outcome = outsider.client.hawser().runAsync(TransactionOptions.DEFAULT, tx -> {
            outsider.rewrite(tx, "share0", "hot");
            if (tx.attempt() == 2 && struck.complete(true)) {
                blow.accept(outsider.client.process());
            }
        });
        story.await(struck);
        story.passMillis(1_500);
        crowd.finish();
        return outcome;
    }
}
