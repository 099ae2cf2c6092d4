package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An attempt that one group has denied may still wait in another when its rerun's request for a turn gets there. If the old
 * attempt took that ticket with it, the whole queue would stand until the gateway repeated the request, 300 ms later.
 */
class TurnsAcrossGroupsTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final Writers crowd = new Writers(story, 4);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aDeniedAttemptLeavesTheTicketOfItsRerunAlone(int readers) {
        for (int round = 0; round < 40; round++) {
            crowd.repeat("swap", (writer, tx) -> {
                int number = crowd.all.indexOf(writer);
                long sum = story.shares.stream()
                        .mapToLong(share -> writer.share(share).counter("hot").get(tx))
                        .sum();
                if (number >= readers) {
                    writer.share(story.shares.get(number % 2)).counter("hot").set(tx, sum % 1_000 + 1);
                }
            });
            story.passMillis(round % 8 * 5L);
            crowd.finish();
            story.passMillis(100 + round);
        }

        assertThat(crowd.longestWaitMillis()).isLessThan(150);
    }

    @Test
    void aTurnThatWaitsLongInOneGroupLetsGoOfItsKeysInTheOther() {
        Writers queue = new Writers(story, 40).repeat("hot", (writer, tx) -> {
            writer.rewrite(tx, "share0", "hot");
            writer.thinkMillis(50);
        });
        Writers movers = new Writers(story, 1).repeat("both", (writer, tx) -> {
            writer.rewrite(tx, "share0", "hot");
            writer.rewrite(tx, "share1", "quiet");
            writer.thinkMillis(50);
        });
        Writers bystanders =
                new Writers(story, 1).repeat("quiet", (writer, tx) -> writer.rewrite(tx, "share1", "quiet"));

        story.passMillis(8_000);
        List.of(bystanders, movers, queue).forEach(Writers::finish);

        assertThat(movers.longestWaitMillis()).isBetween(1_500L, 3_000L);
        assertThat(bystanders.longestWaitMillis()).isLessThan(600);
    }
}
