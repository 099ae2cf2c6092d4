package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only store that survives has missed the move that brought a unique index's shares together, and the index too. */
class RecoveredIndexTest {
    record Box(String number) {}

    private final Scenario story = new Scenario(3, 3, 2);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void noDuplicateCommitsAndTheShareReturnsByItself(int home) {
        String stray = story.shares.stream()
                .filter(share -> story.stage.groupOf(share) != home)
                .findFirst()
                .orElseThrow();
        loseTheMoveOf(stray, home);
        Runnable letMove = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        story.cluster.awaitReady();
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("reopen", "{}"));
        SimulatedClient client = story.connect();

        assertThat(put(client, "share0", "x", "B")).isInstanceOf(Outcome.Refused.class);
        assertThat(put(client, "share1", "x", "A")).isInstanceOf(Outcome.Refused.class);
        assertThat(story.await(client.hawser()
                        .runAsync(tx -> client.share(stray).counter("moves").add(tx, 1))))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(story.cluster.status().problems())
                .anyMatch(problem -> problem.contains("'numbers'") && problem.contains(stray));

        letMove.run();
        story.passMillis(5_000);

        for (String share : story.shares) {
            for (String number : new String[] {"A", "B"}) {
                assertThat(((Outcome.Aborted<?>) put(client, share, "x", number)).reason())
                        .isEqualTo(AbortReason.DUPLICATE);
            }
        }
        assertThat(put(client, stray, "x", "C")).isInstanceOf(Outcome.Committed.class);
        assertThat(story.await(client.hawser().findAsync("numbers", "A"))).hasSize(1);
        assertThat(story.cluster.status().problems()).noneMatch(problem -> problem.contains("'numbers'"));
    }

    private void loseTheMoveOf(String share, int home) {
        SimulatedClient client = story.connect();
        put(client, "share0", "a", "A");
        put(client, "share1", "b", "B");
        story.passMillis(2_000);
        story.cluster.server(3).kill();
        story.passMillis(3_000);
        story.await(client.hawser().adminAsync("move", "{\"share\":\"%s\",\"group\":%d}".formatted(share, home)));
        story.passMillis(3_000);
        story.await(client.hawser()
                .adminAsync(
                        "create-index", Json.write(new IndexDefinition("numbers", "share*", "slots", "number", true))));
        assertThat(story.await(client.hawser().duplicatesAsync("numbers"))).isEmpty();
        story.passMillis(2_000);
        client.process().kill();

        var servers = story.cluster.servers();
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        for (SimulatedServer server : servers) {
            if (server.id() < 3) {
                server.swapDisk(new SimulatedDisk(new Dice(server.id())));
            } else {
                recovery.seal(server);
            }
        }
        recovery.install(Objects.requireNonNull(recovery.build()), servers);
    }

    private Outcome<?> put(SimulatedClient client, String share, String slot, String number) {
        return story.await(client.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2)),
                        tx -> client.share(share).map("slots", Box.class).put(tx, slot, new Box(number))));
    }
}
