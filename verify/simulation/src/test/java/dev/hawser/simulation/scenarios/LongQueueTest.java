package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Distant processes want one object at a rate of their own, however slowly it changes hands. */
class LongQueueTest {
    private static final int CROWD = 40;

    private final Scenario story = new Scenario(3, 3, 1);
    private final Writers crowd = new Writers(story, CROWD);
    private final List<Outcome<?>> failed = new ArrayList<>();
    private int started;
    private int committed;
    private int handoffsPerSecond;

    @BeforeEach
    void findTheRateOfHandoffs() {
        crowd.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(10)));
        story.passMillis(1_000);
        crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(1_000);
        crowd.resetScore();
        story.passMillis(2_000);
        handoffsPerSecond = crowd.commits() / 2;
        crowd.finish();
    }

    @Test
    void aQueueAsLongAsTheDeadlineIsServedAtTheFullRate() {
        var hasty = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(800));
        offer(4 * handoffsPerSecond, 2, hasty);

        committed = 0;
        offer(4 * handoffsPerSecond, 4, hasty);

        assertThat(failed).hasSizeGreaterThan(committed);
        assertThat(committed / 4).isGreaterThan(handoffsPerSecond * 9 / 10);
    }

    @Test
    void aFewSecondsOfTooMuchAreWorkedOffAndFailNobody() {
        offer(2 * handoffsPerSecond, 3, TransactionOptions.DEFAULT, 2);
        offer(handoffsPerSecond / 4, 6, TransactionOptions.DEFAULT, 2);
        story.passMillis(1_000);

        assertThat(failed).isEmpty();
        assertThat(committed).isEqualTo(started);
    }

    private void offer(int perSecond, int seconds, TransactionOptions options) {
        offer(perSecond, seconds, options, CROWD);
    }

    private void offer(int perSecond, int seconds, TransactionOptions options, int processes) {
        for (int i = 0; i < perSecond * seconds; i++) {
            Writer writer = crowd.all.get(started++ % processes);
            var call = writer.client.hawser().runAsync(options, tx -> writer.rewrite(tx, "share0", "hot"));
            writer.client.when(call, (outcome, failure) -> {
                if (outcome instanceof Outcome.Committed) {
                    committed++;
                } else {
                    failed.add(outcome);
                }
            });
            story.cluster.timeline().runFor(Micros.ofSeconds(1) / perSecond);
        }
    }
}
