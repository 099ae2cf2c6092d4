package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One round of the queue for an object takes several deadlines, so most calls run out of time. Their processes try again. */
class SlowHandoffsTest {
    private static final int CROWD = 30;
    private static final int ROUNDS = 4;
    private static final TransactionOptions HASTY = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(700));

    private final Scenario story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
    private final Writers crowd = new Writers(story, CROWD);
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

    @Test
    @ExpectedToFail(value = "journal/bugs/new-connection-starves.md", withExceptions = AssertionError.class)
    void aScriptThatConnectsAnewForEachTryIsServedToo() {
        startTrying(0);

        int served = 0;
        while (crowd.commits() < ROUNDS * CROWD) {
            var script = new Writer(story, story.shares);
            story.cluster.links().lengthen(script.client.name(), Micros.ofMillis(40));
            story.passMillis(1_000);
            var call = script.client.hawser().runAsync(HASTY, tx -> script.rewrite(tx, "share0", "hot"));
            served += story.await(call) instanceof Outcome.Committed ? 1 : 0;
            script.client.hawser().close();
        }

        assertThat(served).as("its commits in %d rounds", ROUNDS).isPositive();
    }

    private void startTrying(int pauseMillis) {
        crowd.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(40)));
        story.passMillis(1_000);
        crowd.all.forEach(writer -> keepTrying(writer, Micros.ofMillis(pauseMillis)));
        // At first all run out of time at one moment, and the few who have been served have the queue to themselves.
        awaitRounds(1);
        crowd.resetScore();
    }

    private void keepTrying(Writer writer, long pauseMicros) {
        var call = writer.client.hawser().runAsync(HASTY, tx -> writer.rewrite(tx, "share0", "hot"));
        writer.client.when(call, (outcome, failure) -> {
            if (outcome instanceof Outcome.Committed) {
                writer.commits++;
            } else {
                failures++;
            }
            writer.client.loop().schedule(pauseMicros, () -> keepTrying(writer, pauseMicros));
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
