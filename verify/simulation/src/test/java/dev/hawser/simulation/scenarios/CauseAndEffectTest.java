package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedCounter;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One process commits a cause and tells another, which has no share in common with it, to commit the effect. */
class CauseAndEffectTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final SimulatedClient first = story.connect("share0", "share2");
    private final SimulatedClient second = story.connect("share1");
    private final SharedCounter causes = first.share("share0").counter("causes");
    private final SharedCounter effects = second.share("share1").counter("effects");

    @Test
    void withTheTokenNoViewHoldsTheEffectWithoutItsCause() {
        SimulatedClient onlooker = story.connect();
        List<Snapshot> seen = new ArrayList<>();
        onlooker.hawser().watch(Runnable::run, (snapshot, changes) -> seen.add(snapshot));
        // The effect's group has a queue for one object, and so stamps its batches in the past. The cause's groups are
        // busy with commits across groups, and so propose times that lie ahead.
        new Writers(story, 12).repeat("storm", (writer, tx) -> {
            writer.rewrite(tx, "share1", "hot");
            writer.share("share2").counter("other").add(tx, 1);
        });
        new Writers(story, 4).repeat("across", (writer, tx) -> {
            writer.share("share0").counter("busy").add(tx, 1);
            writer.share("share2").counter("busy").add(tx, 1);
        });
        story.passMillis(1_000);

        for (int round = 0; round < 50; round++) {
            long token = commit(
                    first,
                    TransactionOptions.DEFAULT.untilDurable(),
                    causes,
                    first.share("share2").counter("causes"));
            assertThat(commit(second, TransactionOptions.DEFAULT.after(token), effects))
                    .isGreaterThan(token);
        }

        assertThat(seen).anyMatch(snapshot -> effects.get(snapshot) > 0);
        assertThat(seen).allMatch(snapshot -> effects.get(snapshot) <= causes.get(snapshot));
    }

    @Test
    void theBodyRunsOnASnapshotThatHasReachedTheTokenThoughItsOwnGroupIsQuiet() {
        long token = commit(first, TransactionOptions.DEFAULT, causes);
        assertThat(second.hawser().snapshot().time()).isLessThan(token);

        var effect = second.hawser().transactAsync(TransactionOptions.DEFAULT.after(token), tx -> {
            effects.add(tx, 1);
            return tx.snapshotTime();
        });

        assertThat(((Outcome.Committed<Long>) story.await(effect)).value()).isGreaterThanOrEqualTo(token);
    }

    @Test
    void aForgedTokenMovesNoClock() {
        long forged = story.cluster.highestClockMicros() + Micros.ofSeconds(600);

        var outcome = story.await(second.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.after(forged).withDeadline(Duration.ofSeconds(3)),
                        tx -> effects.add(tx, 1)));

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.STALE_VIEW));
        assertThat(story.cluster.highestClockMicros()).isLessThan(forged - Micros.ofSeconds(500));
    }

    private long commit(SimulatedClient client, TransactionOptions options, SharedCounter... counters) {
        return ((Outcome.Committed<?>) story.await(client.hawser()
                        .runAsync(options, tx -> List.of(counters).forEach(counter -> counter.add(tx, 1)))))
                .time();
    }
}
