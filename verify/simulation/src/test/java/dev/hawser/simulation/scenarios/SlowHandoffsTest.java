package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One round of the queue for an object takes several deadlines, so most calls run out of time. Their processes try again. */
class SlowHandoffsTest {
    private static final int CROWD = 30;
    private static final int ROUNDS = 4;
    private static final int SCRIPTS = 15;
    private static final TransactionOptions HASTY = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(700));

    private final Scenario story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
    private final Writers crowd = new Writers(story, CROWD);
    private final Set<@Nullable Object> reasons = new HashSet<>();
    private List<String> shares = List.of("share0");
    private TransactionOptions options = HASTY;
    private int failures;

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void whoeverKeepsTryingIsServedOnceInEachRound(int pauseMillis) {
        startTrying(pauseMillis);

        awaitRounds(ROUNDS);

        assertEvenlyServed();
    }

    @Test
    void placesOutliveTheGatewayAndTheLeader() {
        startTrying(0);
        story.passMillis(1_000);

        story.leaderOf("share0").kill();
        awaitRounds(ROUNDS);

        assertEvenlyServed();
    }

    /** A writer's first request goes by its main session, and its next by a shortcut, which must not take it for a newcomer. */
    @Test
    void writersWhoHaveBeenServedDoNotPassThoseWhoStillWait() {
        options = HASTY.withDeadline(Duration.ofMillis(1_200));
        startTryingAtOnce(0);

        awaitRounds(1);

        // The first one or two commit without having queued, so their next calls are as old as anybody's.
        assertThat(crowd.all.stream().filter(writer -> writer.commits == 0).count())
                .as("writers without a commit after one round")
                .isLessThanOrEqualTo(2);
    }

    /** Each waits for its processor, now long and now hardly at all. So some ask for short leases, and are no quicker than the rest. */
    @ParameterizedTest
    @ValueSource(ints = {60, 150})
    void writersThatAreAllShortOfProcessorTimeAreServedAlike(int lagMillis) {
        options = HASTY.withDeadline(Duration.ofSeconds(3));
        int[] commits = new int[CROWD];
        for (int i = 0; i < CROWD; i++) {
            SimulatedClient client = story.cluster.connect(story.cluster.newClient(lagMillis * 1_000), shares);
            int index = i;
            keepTrying(client, 0, () -> commits[index]++);
        }
        story.passMillis(3_000);
        Arrays.fill(commits, 0);

        story.cluster.await(
                () -> IntStream.of(commits).sum() >= 6 * CROWD, Micros.ofSeconds(40), () -> "the object changes hands");

        IntSummaryStatistics served = IntStream.of(commits).summaryStatistics();
        assertThat(served.getMax() - served.getMin()).isLessThanOrEqualTo(2);
    }

    /** A script is served by lot, so it is judged over enough tries to leave nothing to chance. */
    @ParameterizedTest
    @CsvSource({"700, false", "700, true", "1200, false", "1200, true"})
    void scriptsThatConnectAnewForEachTryAreServedAboutAsOftenAsTheOthers(int deadlineMillis, boolean inTwoGroups) {
        shares = inTwoGroups ? story.shares : shares;
        options = HASTY.withDeadline(Duration.ofMillis(deadlineMillis));
        startTrying(0);
        failures = 0;
        List<Script> scripts = Stream.generate(Script::new).limit(SCRIPTS).toList();
        scripts.forEach(Script::run);

        awaitRounds(ROUNDS);
        assertThat(scripts.stream().mapToInt(script -> script.commits).sum())
                .as("their commits in %d rounds", ROUNDS)
                .isGreaterThanOrEqualTo(SCRIPTS);
        story.cluster.await(
                () -> scripts.stream().allMatch(script -> script.commits > 0 && script.tries >= 20),
                Micros.ofSeconds(150),
                () -> "every script is served");

        double ofScripts =
                scripts.stream().mapToDouble(script -> script.commits).sum()
                        / scripts.stream().mapToInt(script -> script.tries).sum();
        double ofCrowd = (double) crowd.commits() / (crowd.commits() + failures);
        assertThat(ofScripts / ofCrowd).as("how often a try is served").isBetween(0.8, 2.0);
        assertThat(crowd.mostCommits() - crowd.fewestCommits()).isLessThanOrEqualTo(2);
        // With a deadline of under ten round trips, a commit at the last moment may end as unknown.
        reasons.removeIf(reason -> deadlineMillis < 800 && reason instanceof Outcome.Unknown);
        assertThat(reasons).containsOnly(AbortReason.CONFLICT);
    }

    /** A command that is run again and again, each time as a new process. */
    private final class Script {
        int tries;
        int commits;

        void run() {
            SimulatedClient client = story.cluster.newClient(20);
            story.cluster.links().lengthen(client.name(), Micros.ofMillis(40));
            var call = client.open(shares).thenCompose(opened -> client.hawser().runAsync(options, rewriting(client)));
            client.when(call, (outcome, failure) -> {
                tries++;
                commits += isServed(outcome) ? 1 : 0;
                client.loop().execute(() -> {
                    client.hawser().close();
                    run();
                });
            });
        }
    }

    private Consumer<Transaction> rewriting(SimulatedClient client) {
        return tx -> shares.forEach(share -> {
            SharedCounter hot = client.share(share).counter("hot");
            hot.set(tx, hot.get(tx) + 1);
        });
    }

    private boolean isServed(@Nullable Outcome<?> outcome) {
        if (outcome instanceof Outcome.Committed) {
            return true;
        }
        reasons.add(outcome instanceof Outcome.Aborted<?> aborted ? aborted.reason() : outcome);
        return false;
    }

    private void startTryingAtOnce(int pauseMillis) {
        crowd.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(40)));
        story.passMillis(1_000);
        crowd.all.forEach(writer -> keepTrying(writer.client, Micros.ofMillis(pauseMillis), () -> writer.commits++));
    }

    private void startTrying(int pauseMillis) {
        startTryingAtOnce(pauseMillis);
        // At first all run out of time at one moment, and the few who have been served have the queue to themselves.
        awaitRounds(1);
        crowd.resetScore();
    }

    private void keepTrying(SimulatedClient client, long pauseMicros, Runnable onCommit) {
        var call = client.hawser().runAsync(options, rewriting(client));
        client.when(call, (outcome, failure) -> {
            if (isServed(outcome)) {
                onCommit.run();
            } else {
                failures++;
            }
            client.loop().schedule(pauseMicros, () -> keepTrying(client, pauseMicros, onCommit));
        });
    }

    private void awaitRounds(int rounds) {
        story.cluster.await(
                () -> crowd.commits() >= rounds * CROWD,
                Micros.ofSeconds(10L * rounds),
                () -> "the object changes hands");
    }

    private void assertEvenlyServed() {

        assertThat(failures).isGreaterThan(crowd.commits());
        assertThat(crowd.fewestCommits()).isGreaterThanOrEqualTo(ROUNDS - 1);
        assertThat(crowd.mostCommits()).isLessThanOrEqualTo(ROUNDS + 1);
    }
}
