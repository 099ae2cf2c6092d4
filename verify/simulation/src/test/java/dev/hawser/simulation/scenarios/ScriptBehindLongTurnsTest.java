package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedCounter;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four planners keep an object busy with long bodies. A script connects anew for each try, and always begins two seconds into one of
 * their turns, as one on a timer may. So no turn ends in the last quarter of its wait.
 */
class ScriptBehindLongTurnsTest {
    private static final int BODY_MILLIS = 8_000;
    private static final int TRIES = 12;

    private final Scenario story = new Scenario(3, 3, 1);
    private final Writers planners = new Writers(story, 4);
    private boolean isScriptLong;
    private boolean isScriptDue;
    private int tries;
    private int served;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsServedAndSoAreThey(boolean isLong) {
        isScriptLong = isLong;
        planners.all.forEach(this::keepPlanning);
        story.passMillis(40_000);
        planners.resetScore();

        isScriptDue = true;
        story.cluster.await(() -> tries == TRIES, Micros.ofSeconds(30L * TRIES), () -> "the script's tries end");

        assertThat(served).isGreaterThanOrEqualTo(TRIES / 4);
        assertThat(planners.fewestCommits()).isPositive();
    }

    private void keepPlanning(Writer planner) {
        var call = runLong(planner.client, () -> {
            if (isScriptDue) {
                isScriptDue = false;
                planner.client.loop().schedule(Micros.ofSeconds(2), this::runScript);
            }
        });
        planner.client.when(call, (outcome, failure) -> {
            planner.commits += outcome instanceof Outcome.Committed ? 1 : 0;
            keepPlanning(planner);
        });
    }

    private void runScript() {
        SimulatedClient client = story.cluster.newClient(20);
        var call = client.open(story.shares)
                .thenCompose(opened -> isScriptLong
                        ? runLong(client, () -> {})
                        : client.hawser().runAsync(rewriting(client)));
        client.when(call, (outcome, failure) -> {
            tries++;
            served += outcome instanceof Outcome.Committed ? 1 : 0;
            isScriptDue = true;
            client.loop().execute(client.hawser()::close);
        });
    }

    private CompletableFuture<Outcome<Void>> runLong(SimulatedClient client, Runnable onTurn) {
        var options = TransactionOptions.DEFAULT.longRunning(Duration.ofMillis(BODY_MILLIS), rewriting(client));
        return client.hawser().runAsync(options, tx -> {
            onTurn.run();
            rewriting(client).accept(tx);
            planners.all.get(0).thinkMillis(BODY_MILLIS);
        });
    }

    private static Consumer<Transaction> rewriting(SimulatedClient client) {
        return tx -> {
            SharedCounter hot = client.share("share0").counter("hot");
            hot.set(tx, hot.get(tx) + 1);
        };
    }
}
