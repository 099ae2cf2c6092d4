package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Disks and processors take next to no time here, so all of the wait is the protocol's. */
class RestartOfAllStoresTest {
    @ParameterizedTest
    @CsvSource({
        "1, 3000",
        "1, 7100",
        "1, 8300",
        "1, 12500",
        "1, 14300",
        "1, 17700",
        "1, 40000",
        "3, 3000",
        "3, 7700",
        "3, 20000"
    })
    void aCallCommitsSoonAfterTheStoresHaveStarted(int groups, int outageMillis) {
        var story = new Scenario(Shape.plain(3, 3, groups), outageMillis);
        var writer = new Writer(story, story.shares);
        var commits = new AtomicInteger();
        Runnable call = () -> writer.client.when(
                writer.client.hawser().runAsync(TransactionOptions.DEFAULT, tx -> writer.rewrite(tx, "share0", "key")),
                (outcome, failure) -> commits.addAndGet(outcome instanceof Outcome.Committed<?> ? 1 : 0));
        story.passMillis(3_000);
        story.cluster.stores().forEach(SimulatedServer::kill);
        for (int millis = 0; millis < outageMillis; millis += 100) {
            call.run();
            story.passMillis(100);
        }

        story.cluster.stores().forEach(SimulatedServer::start);
        int millis = 0;
        for (; commits.get() == 0 && millis < 10_000; millis += 20) {
            call.run();
            story.passMillis(20);
        }

        assertThat(millis).isLessThan(1_000);
    }
}
