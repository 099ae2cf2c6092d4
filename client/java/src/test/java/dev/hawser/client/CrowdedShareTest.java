package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.wire.ToGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One process keeps far more calls in progress than a share has keys, and each run picks any two of them. */
class CrowdedShareTest extends ClientStory {
    private static final int KEYS = 100;
    private static final int ROUND_MILLIS = 10;

    private final Random random = new Random(1);
    private final List<Outcome<?>> failed = new ArrayList<>();
    private long time = 100;
    private int inProgress;
    private int runs;
    private int committed;

    @Test
    void moreCallsInProgressCostNeitherCommitsNorRunsNorTurns() {
        keepInProgress(KEYS / 2, 50);
        int committedByFew = committed;

        keepInProgress(10 * KEYS, 100);
        committed = 0;
        runs = 0;
        keepInProgress(10 * KEYS, 50);

        assertThat(committed).isGreaterThan(committedByFew * 9 / 10);
        assertThat(runs).isLessThan(5 * committed);
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();

        keepInProgress(0, 100);
        assertThat(inProgress).isZero();
        assertThat(failed).isEmpty();
    }

    @Test
    void aShareThatIsWantedTooOftenRefusesItsNewcomersInGoodTime() {
        assertRefusalsWithin(800);
    }

    @Test
    void andItDoesSoWithinFourSeconds() {
        assertRefusalsWithin(400);
    }

    private void assertRefusalsWithin(int rounds) {
        for (int round = 0; round < rounds; round++) {
            keepInProgress(inProgress + KEYS, 1);
        }

        assertThat(failed).isNotEmpty().allMatch(Outcome.Refused.class::isInstance);
    }

    private void keepInProgress(int calls, int rounds) {
        for (int round = 0; round < rounds; round++) {
            for (int missing = calls - inProgress; missing > 0; missing--) {
                start();
            }
            loop.passMillis(ROUND_MILLIS);
            gateway.takeAll(ToGateway.Submit.class).forEach(submit -> commit(submit.attempt(), ++time));
        }
    }

    private void start() {
        inProgress++;
        var unused = client.runAsync(tx -> {
                    runs++;
                    for (int i = 0; i < 2; i++) {
                        String key = "key" + random.nextInt(KEYS);
                        write(
                                tx,
                                "yard",
                                key,
                                String.valueOf(read(tx, "yard", key).length()));
                    }
                })
                .thenAccept(outcome -> {
                    inProgress--;
                    if (outcome instanceof Outcome.Committed) {
                        committed++;
                    } else {
                        failed.add(outcome);
                    }
                });
    }
}
