package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.simulation.cluster.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A crowd rewrites one object, and so do some writers that are slow or far away. */
@SuppressWarnings("NullAway.Init") // Each story begins with a cast of its own.
class SlowHolderTest {
    private static final TransactionOptions REPLAN =
            TransactionOptions.labelled("replan").withDeadline(Duration.ofSeconds(30));

    private final List<@Nullable Outcome<?>> failures = new ArrayList<>();
    private Scenario story;
    private Writers crowd;
    private Writers slow;
    private Writer planner;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBodyThatOverrunsItsTurnCostsTheOthersASecondAndIsToldOfTheOption(boolean inTwoGroups) {
        begin(12, 1);

        Outcome<?> outcome = story.cluster.await(
                start(REPLAN, tx -> {
                    rewrite(planner, tx, inTwoGroups);
                    planner.thinkMillis(2_000L * tx.attempt());
                }),
                Micros.ofSeconds(7),
                "it fails after its second run");
        crowd.finish();

        assertThat(crowd.longestWaitMillis()).isLessThan(1_100);
        assertTooSlow(outcome, "TransactionOptions.longRunning");
    }

    @Test
    void aSlowBodyCommitsAtItsSecondAttemptWhereTheOperatorAllowsItsTurn() {
        begin(GatewaySettings.DEFAULT.withTurns(Micros.ofSeconds(10), Micros.ofSeconds(10)), 12, 1);
        slow.repeat("slow", (writer, tx) -> {
            writer.rewrite(tx, "share0", "hot");
            writer.thinkMillis(3_000);
        });

        story.cluster.await(() -> slow.commits() == 1, Micros.ofSeconds(10), () -> "the slow body commits");
        slow.finish();
        crowd.finish();

        assertThat(slow.mostAttempts()).isEqualTo(2);
        assertThat(crowd.longestWaitMillis()).isLessThan(3_150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBodyThatSaysItIsLongRunsOnceAndCommits(boolean inTwoGroups) {
        begin(12, 1);
        List<Integer> runs = new ArrayList<>();

        planner.repeat(REPLAN.longRunning(Duration.ofSeconds(3), tx -> rewrite(planner, tx, inTwoGroups)), tx -> {
            runs.add(tx.attempt());
            rewrite(planner, tx, inTwoGroups);
            planner.thinkMillis(3_000);
        });
        slow.finish();
        crowd.finish();

        assertThat(runs).containsExactly(1);
        assertThat(slow.longestWaitMillis()).isLessThan(3_150);
        assertThat(crowd.longestWaitMillis()).isLessThan(3_150);
        assertThat(counter("hot")).as("the outline writes nothing").isEqualTo(crowd.commits() + 1);
    }

    @Test
    void anOlderAttemptThatMissedItsOwnTurnDoesNotSpoilALongOne() {
        begin(0, 3);
        Writer late = slow.all.get(1);
        Writer winner = slow.all.get(2);
        List<Integer> runs = new ArrayList<>();
        Runnable replan = () ->
                planner.repeat(REPLAN.longRunning(Duration.ofSeconds(1), tx -> rewrite(planner, tx, false)), tx -> {
                    runs.add(tx.attempt());
                    rewrite(planner, tx, false);
                    planner.thinkMillis(1_000);
                });

        late.repeat("late", tx -> {
            rewrite(late, tx, false);
            if (tx.attempt() == 1) {
                winner.client.loop().execute(() -> winner.repeat("first", own -> rewrite(winner, own, false)));
                late.thinkMillis(50);
            } else if (tx.attempt() == 2) {
                story.cluster.links().lengthen(late.client.name(), Micros.ofMillis(300));
                planner.client.loop().execute(replan);
            }
        });
        slow.finish();

        assertThat(runs).containsExactly(1);
        assertThat(counter("hot")).isEqualTo(3);
    }

    @Test
    void aBodyThatIsLongerThanTheOperatorAllowsIsRefusedWithoutRunning() {
        begin(12, 1);

        Outcome<?> outcome =
                story.await(start(REPLAN.longRunning(Duration.ofSeconds(11), tx -> rewrite(planner, tx, false)), tx -> {
                    throw new AssertionError("the body has run");
                }));

        assertTooSlow(outcome, "gateway.long-turn-millis");
    }

    @Test
    void aBodyLearnsThatItHasLostAndWhatItLeftHalfDoneIsDropped() {
        begin(12, 1);
        List<Integer> stepsByRun = new ArrayList<>();

        Outcome<?> outcome = story.await(start(REPLAN, tx -> {
            planner.rewrite(tx, "share0", "hot");
            int steps = 0;
            for (; steps < 20 && !tx.hasLost(); steps++) {
                planner.thinkMillis(25);
            }
            stepsByRun.add(steps);
            planner.share("share0").counter("steps").add(tx, steps);
        }));

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        assertThat(stepsByRun.get(0)).isLessThanOrEqualTo(2);
        assertThat(counter("steps")).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"10, false", "50, false", "150, false", "50, true"})
    void besideAFewDistantWritersTheOthersKeepHalfTheirRate(int oneWayMillis, boolean inTwoGroups) {
        begin(47, 3);
        int calm = crowdCommitsIn(1);
        slow.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(oneWayMillis)));
        story.passMillis(1_000);
        slow.repeat("far", (writer, tx) -> rewrite(writer, tx, inTwoGroups));

        int perSecond = crowdCommitsIn(5) / 5;
        slow.finish();

        assertThat(perSecond).isGreaterThan(calm / 2);
        assertThat(slow.fewestCommits()).isGreaterThanOrEqualTo(2);
        assertThat(slow.longestWaitMillis())
                .as("a turn and a rest for each of them")
                .isLessThan(3 * 6 * oneWayMillis + 400);
    }

    /** A round of the 24 takes 15 s, so their calls run out of time, and only the places that they keep get them all through. */
    @Test
    void among400WritersEveryDistantOneThatKeepsTryingCommits() {
        begin(376, 24);
        story.passMillis(2_000);
        int calm = crowdCommitsIn(2) / 2;
        slow.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(100)));
        story.passMillis(1_000);
        slow.all.forEach(this::keepTrying);

        int perSecond = crowdCommitsIn(20) / 20;

        assertThat(perSecond).isGreaterThan(calm / 2);
        assertThat(slow.fewestCommits()).isPositive();
    }

    /** No order could serve these within the deadline, as a round of them takes over 20 s. */
    @Test
    void distantWritersThatRunOutOfTimeDoSoEvenlyAndAreToldThatOthersWereAhead() {
        begin(4, 12);
        crowd.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(3)));
        slow.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(300)));
        story.passMillis(3_000);
        slow.all.forEach(this::keepTrying);

        story.cluster.await(() -> slow.commits() == 3 * 12, Micros.ofSeconds(120), () -> "three rounds pass");

        assertThat(slow.fewestCommits()).isGreaterThanOrEqualTo(2);
        assertThat(slow.mostCommits()).isLessThanOrEqualTo(4);
        assertThat(failures)
                .hasSizeGreaterThan(slow.commits())
                .allMatch(outcome ->
                        outcome instanceof Outcome.Aborted<?> aborted && aborted.reason() == AbortReason.CONFLICT);
    }

    /** Their turns together take 7 s. It is the rests between those that take them past their deadline. */
    @Test
    @ExpectedToFail(value = "journal/bugs/a-long-round-outlasts-the-deadline.md", withExceptions = AssertionError.class)
    void noDistantWriterRunsOutOfTimeWhileNearOnesPassAgainAndAgain() {
        begin(4, 12);
        crowd.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(3)));
        slow.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(300)));
        story.passMillis(3_000);

        slow.all.forEach(this::keepTrying);
        story.passMillis(11_000);

        assertThat(failures).isEmpty();
    }

    @Test
    void besideAWriterOfLongTransactionsTheOthersKeepHalfTheirRate() {
        begin(16, 1);
        int calm = crowdCommitsIn(1);
        crowd.resetScore();
        long startMicros = story.cluster.timeline().nowMicros();
        planner.repeat(REPLAN.longRunning(Duration.ofMillis(400), tx -> rewrite(planner, tx, false)), tx -> {
            rewrite(planner, tx, false);
            planner.thinkMillis(400);
        });

        story.cluster.await(() -> slow.commits() == 6, Micros.ofSeconds(7), () -> "the long transactions commit");

        double seconds = (story.cluster.timeline().nowMicros() - startMicros) / 1e6;
        assertThat(crowd.commits() / seconds).isGreaterThan(calm / 2.0);
    }

    /** A lease of a few round trips is slow beside the crowd's. On a busy machine, any writer's lease is now and then that long. */
    @Test
    void aWriterThatIsALittleSlowDoesNotWaitOutTheRestsOfVerySlowOnes() {
        begin(12, 4);
        var distant = new Writers(story, 1);
        story.cluster.links().lengthen(distant.all.get(0).client.name(), Micros.ofMillis(20));
        story.passMillis(1_000);
        slow.all.forEach(this::repeatLongTransactions);
        distant.repeat("distant", (writer, tx) -> rewrite(writer, tx, false));

        story.passMillis(25_000);
        distant.finish();

        assertThat(distant.longestWaitMillis()).as("one long turn, and its own").isLessThan(1_500);
        assertThat(slow.fewestCommits()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowCallThatWaitsOutARestDoesNotHoldUpTheQuickCallsOfItsProcess(boolean saysThatItIsLong) {
        begin(12, 3);
        slow.all.subList(1, 3).forEach(this::repeatLongTransactions);
        story.passMillis(1_300);
        var slowCall = start(saysThatItIsLong ? longBy(planner) : REPLAN, tx -> {
            rewrite(planner, tx, false);
            planner.thinkMillis(400);
        });
        story.passMillis(600);

        // A thread's own later write of the entry must wait, unless the slow call has said that it is long.
        var quickCall = CompletableFuture.supplyAsync(
                        () -> start(TransactionOptions.DEFAULT, tx -> rewrite(planner, tx, false)),
                        saysThatItIsLong ? Runnable::run : task -> new Thread(task).start())
                .join();
        story.cluster.await(quickCall, Micros.ofMillis(500), "the quick call commits");

        assertThat(slowCall).isNotDone();
    }

    @Test
    void theStatusNamesASlowHolderWhileItLasts() {
        begin(12, 1);
        var during = new CompletableFuture<String>();

        story.await(start(REPLAN.longRunning(Duration.ofSeconds(2), tx -> rewrite(planner, tx, false)), tx -> {
            rewrite(planner, tx, false);
            planner.client
                    .loop()
                    .schedule(Micros.ofSeconds(1), () -> askForStatus().thenAccept(during::complete));
            planner.thinkMillis(2_000);
        }));
        // It is named until the rest after its turn is over.
        story.passMillis(4_100);

        ClusterStatus status = Json.read(story.await(during), ClusterStatus.class);
        assertThat(status.slowHolders())
                .extracting(ClusterStatus.SlowHolder::label)
                .containsExactly("replan");
        assertThat(status.problems()).singleElement().asString().contains("slow holder", "'replan'", "'share0'");
        ClusterStatus later = Json.read(story.await(askForStatus()), ClusterStatus.class);
        assertThat(later.slowHolders()).isEmpty();
        assertThat(later.problems()).isEmpty();
    }

    private void begin(int quickWriters, int slowWriters) {
        begin(GatewaySettings.DEFAULT, quickWriters, slowWriters);
    }

    private void begin(GatewaySettings settings, int quickWriters, int slowWriters) {
        story = new Scenario(Shape.plain(3, 3, 3).with(settings));
        crowd = new Writers(story, quickWriters);
        slow = new Writers(story, slowWriters);
        planner = slow.all.get(0);
        crowd.repeat("storm", (writer, tx) -> rewrite(writer, tx, false));
        story.passMillis(500);
    }

    private static void rewrite(Writer writer, Transaction tx, boolean inTwoGroups) {
        writer.rewrite(tx, "share0", "hot");
        if (inTwoGroups) {
            writer.rewrite(tx, "share1", writer.client.name());
        }
    }

    private CompletableFuture<? extends Outcome<?>> start(TransactionOptions options, Consumer<Transaction> body) {
        return planner.client.hawser().runAsync(options, body);
    }

    private static TransactionOptions longBy(Writer writer) {
        return REPLAN.longRunning(Duration.ofSeconds(1), tx -> rewrite(writer, tx, false));
    }

    private void repeatLongTransactions(Writer writer) {
        writer.repeat(longBy(writer), tx -> {
            rewrite(writer, tx, false);
            writer.thinkMillis(1_000);
        });
    }

    private void keepTrying(Writer writer) {
        writer.client.when(writer.client.hawser().runAsync(tx -> rewrite(writer, tx, false)), (outcome, failure) -> {
            if (outcome instanceof Outcome.Committed) {
                writer.commits++;
            } else {
                failures.add(outcome);
            }
            keepTrying(writer);
        });
    }

    private CompletableFuture<String> askForStatus() {
        return crowd.all.get(0).client.hawser().adminAsync("status", "{}");
    }

    private long counter(String name) {
        story.passMillis(100);
        return planner.share("share0").counter(name).get(planner.client.hawser().snapshot());
    }

    private int crowdCommitsIn(int seconds) {
        crowd.resetScore();
        story.passMillis(1_000L * seconds);
        return crowd.commits();
    }

    private static void assertTooSlow(Outcome<?> outcome, String cure) {
        assertThat(outcome).isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(RefusalReason.TOO_SLOW);
            assertThat(refused.message()).contains(cure);
        });
    }
}
