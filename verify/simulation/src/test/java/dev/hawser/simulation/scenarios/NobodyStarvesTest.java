package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In each story a crowd fights over hot objects, and somebody who is at a disadvantage joins in. */
class NobodyStarvesTest {
    private static final int CROWD = 12;

    private final Scenario story = new Scenario(3, 3, 3);
    private final Writers crowd = new Writers(story, CROWD);
    private final Writers outsider = new Writers(story, 1);

    @Test
    void equalWritersTakeStrictTurnsAtNearlyTheRateOfOneAlone() {
        outsider.repeat("alone", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        playMillis(2_000, outsider);
        startStorm();

        playMillis(2_000, crowd);

        assertThat(crowd.commits()).isGreaterThan(outsider.commits() * 8 / 10);
        assertThat(crowd.mostCommits() - crowd.fewestCommits()).isLessThanOrEqualTo(2);
        assertThat(crowd.attemptsPerCommit()).isLessThan(2.1);
    }

    @Test
    void aWriterOnASlowLinkCommitsAtItsSecondAttempt() {
        story.cluster.links().lengthen(outsider.all.get(0).client.name(), Micros.ofMillis(100));
        story.passMillis(1_000);
        startStorm();
        outsider.repeat("far", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));

        playMillis(4_000, outsider, crowd);

        assertThat(outsider.mostAttempts()).isEqualTo(2);
        assertThat(outsider.longestWaitMillis())
                .as("three round trips and a queue")
                .isLessThan(800);
        assertThat(crowd.longestWaitMillis())
                .as("one of its round trips and a queue")
                .isLessThan(350);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 900})
    void aSlowBodyCommitsAtItsSecondAttempt(int bodyMillis) {
        startStorm();
        outsider.repeat("slow", (writer, tx) -> {
            writer.rewrite(tx, "share0", "hot");
            writer.thinkMillis(bodyMillis);
        });

        story.cluster.await(() -> outsider.commits() == 1, Micros.ofSeconds(10), () -> "the slow body commits");
        playMillis(0, outsider, crowd);

        assertThat(outsider.mostAttempts()).isEqualTo(2);
        assertThat(crowd.longestWaitMillis()).isLessThan(bodyMillis + 150);
    }

    @Test
    void aBodyOfSeveralSecondsIsRefusedWithTheCureAndCommitsOnceItSaysThatItIsLong() {
        startStorm();
        Writer planner = outsider.all.get(0);
        TransactionOptions patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(30));
        Consumer<Transaction> outline = tx -> planner.rewrite(tx, "share0", "hot");
        Consumer<Transaction> body = outline.andThen(tx -> planner.thinkMillis(3_000));

        Outcome<?> unannounced = story.cluster.await(
                planner.client.hawser().runAsync(patient, body), Micros.ofSeconds(7), "it ends after its second run");
        Outcome<?> announced = story.cluster.await(
                planner.client.hawser().runAsync(patient.longRunning(Duration.ofSeconds(3), outline), body),
                Micros.ofSeconds(7),
                "it ends after a rest and one run");
        playMillis(100, crowd);
        story.passMillis(100);

        assertThat(unannounced).isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(RefusalReason.TOO_SLOW);
            assertThat(refused.message()).contains("TransactionOptions.longRunning");
        });
        assertThat(announced).isInstanceOf(Outcome.Committed.class);
        assertThat(planner.share("share0")
                        .counter("hot")
                        .get(planner.client.hawser().snapshot()))
                .isEqualTo(crowd.commits() + 1);
    }

    @Test
    void aWriterThatNeedsHotObjectsInThreeGroupsGetsThemAllAtOnce() {
        crowd.repeat("narrow", (writer, tx) -> {
            writer.rewrite(tx, story.shares.get(crowd.all.indexOf(writer) % 3), "hot");
        });
        outsider.repeat("across", (writer, tx) -> story.shares.forEach(share -> writer.rewrite(tx, share, "hot")));

        playMillis(2_000, outsider, crowd);

        assertThat(outsider.mostAttempts()).isLessThanOrEqualTo(3);
        assertThat(outsider.commits()).isGreaterThan(crowd.mostCommits() / 3);
        assertThat(crowd.fewestCommits()).isGreaterThanOrEqualTo(outsider.commits() - 1);
    }

    @Test
    void aLongWideTransactionGetsThroughAStreamOfShortOnes() {
        crowd.repeat("short", (writer, tx) -> {
            int number = crowd.all.indexOf(writer);
            writer.share(story.shares.get(number % 3))
                    .map("slots", String.class)
                    .put(tx, "slot" + number + "/" + writer.commits % 50, "taken");
        });
        story.passMillis(500);
        outsider.repeat("stocktaking", (writer, tx) -> {
            for (String share : story.shares) {
                int taken = writer.share(share).map("slots", String.class).size(tx);
                writer.share(share).counter("taken").set(tx, taken);
            }
            writer.thinkMillis(200);
        });

        playMillis(1_500, outsider, crowd);

        assertThat(outsider.mostAttempts()).isEqualTo(2);
        assertThat(crowd.longestWaitMillis()).isLessThan(300);
    }

    @Test
    void aProcessWithManyTransactionsInFlightGetsOneShare() {
        startStorm();
        for (int i = 0; i < 50; i++) {
            outsider.repeat("greedy", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        }

        story.passMillis(3_000);

        assertThat(outsider.commits()).isBetween(crowd.fewestCommits() - 3, crowd.mostCommits() + 3);
        playMillis(0, outsider, crowd);
    }

    @Test
    void bystandersInTheSameShareNeitherLoseNorQueue() {
        outsider.repeat("bystander", (writer, tx) -> writer.rewrite(tx, "share0", "cold"));
        story.passMillis(2_000);
        int undisturbed = outsider.commits();
        outsider.resetScore();
        startStorm();

        playMillis(2_000, outsider, crowd);

        assertThat(outsider.mostAttempts()).isEqualTo(1);
        assertThat(outsider.commits()).as("it may find a batch in flight").isGreaterThan(undisturbed * 2 / 3);
    }

    private void startStorm() {
        crowd.repeat("storm", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
    }

    private void playMillis(long millis, Writers... players) {
        story.passMillis(millis);
        List.of(players).forEach(Writers::finish);
    }
}
