package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Transaction;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Several processes work on one small share, and each run of a body picks any three of its keys, as a move picks any free slot. */
class RerunsWithOtherKeysTest {
    private static final int KEYS = 300;

    private final Scenario story = new Scenario(3, 3, 1);
    private final Random random = new Random(1);
    private final Writers movers = new Writers(story, 4);
    private long turnsAskedFor;

    @Test
    void moreCallsThanKeysFormNoConvoyOfTurns() {
        addCallsToEach(10);
        int byFew = commitsOnceSettled();

        addCallsToEach(90);

        assertThat(commitsOnceSettled()).isGreaterThan(byFew);
        assertThat(turnsAskedFor).isLessThan(movers.commits() / 4);
        movers.finish();
    }

    @Test
    void aWideCallThatPicksOtherKeysIsNotStarvedByNarrowOnes() {
        addCallsToEach(20);
        Writers wide = new Writers(story, 1).repeat("wide", (writer, tx) -> rewriteAny(KEYS / 10, writer, tx));

        story.passMillis(300);
        wide.finish();

        assertThat(wide.longestWaitMillis()).isLessThan(2_000);
    }

    private void addCallsToEach(int calls) {
        for (int i = 0; i < calls; i++) {
            movers.repeat("move", (writer, tx) -> rewriteAny(3, writer, tx));
        }
    }

    private void rewriteAny(int keys, Writer writer, Transaction tx) {
        random.ints(keys, 0, KEYS).forEach(key -> writer.rewrite(tx, "share0", "slot" + key));
    }

    private int commitsOnceSettled() {
        story.passMillis(200);
        movers.resetScore();
        turnsAskedFor = 0;
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            turnsAskedFor += Wiretap.unpack(fromProcess, bytes).stream()
                    .filter(ToGateway.AskTurn.class::isInstance)
                    .count();
        });
        story.passMillis(200);
        return movers.commits();
    }
}
