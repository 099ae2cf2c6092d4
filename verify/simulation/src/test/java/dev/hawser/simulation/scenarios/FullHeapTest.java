package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One writer stores ever more, and one server has a heap of a megabyte. */
class FullHeapTest {
    private static final String PAPERS = "x".repeat(20_000);

    private final Scenario story = new Scenario(3, 3, 1);
    private final String share = story.shares.get(0);
    private final SimulatedClient writer = story.connect();
    private final SharedMap<Integer, String> files = writer.share(share).map("files", Integer.class, String.class);
    private int stored;

    @Test
    void aFollowerThatFillsUpWarnsAndThenStopsGrowthUntilDataIsDeleted() {
        SimulatedServer follower = story.cluster.stores().stream()
                .filter(server -> server.id() != story.leaderOf(share).id())
                .findFirst()
                .orElseThrow();
        shrinkHeapOf(follower);

        storeUntilWarned();
        assertThat(problems())
                .singleElement()
                .asString()
                .contains("heap of server " + follower.id(), "will be refused");

        assertRefusedAsFull(storeUntilRefused());
        assertThat(stored).isBetween(18, 20);
        assertThat(problems()).singleElement().asString().contains("are refused");
        assertThat(run(tx -> files.get(tx, 0))).isInstanceOf(Outcome.Committed.class);
        assertThat(run(tx -> files.put(tx, 0, "y".repeat(PAPERS.length())))).isInstanceOf(Outcome.Committed.class);

        for (int file = 0; file < 10; file++) {
            int removed = file;
            assertThat(run(tx -> files.delete(tx, removed))).isInstanceOf(Outcome.Committed.class);
        }
        story.passMillis(2_000);
        assertThat(problems()).isEmpty();
        assertThat(storeOneMore()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void theReplicasAgreeOnWhatWasRefusedWhenTheyApplyTheirLogsAgainWithRoomToSpare() {
        shrinkHeapOf(story.leaderOf(share));
        assertRefusedAsFull(storeUntilRefused());

        for (SimulatedServer server : story.cluster.servers()) {
            server.setHeapBytes(1 << 30);
            server.kill();
            server.start();
        }
        story.recoverAndJudge(writer);

        SimulatedClient reader = story.connect();
        assertThat(reader.share(share)
                        .map("files", Integer.class, String.class)
                        .size(reader.hawser().snapshot()))
                .isEqualTo(stored);
        assertThat(storeOneMore()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aGatewayThatFillsUpWithCopiesStopsGrowthToo() {
        shrinkHeapOf(story.gateway());

        assertRefusedAsFull(storeUntilRefused());
    }

    private void shrinkHeapOf(SimulatedServer server) {
        server.setHeapBytes(1 << 20);
        server.kill();
        server.start();
        story.cluster.awaitReady();
        story.passMillis(8_000);
    }

    private void storeUntilWarned() {
        while (problems().isEmpty() && stored < 100) {
            assertThat(storeOneMore()).isInstanceOf(Outcome.Committed.class);
        }
    }

    private Outcome<?> storeUntilRefused() {
        Outcome<?> outcome = storeOneMore();
        while (outcome instanceof Outcome.Committed && stored < 100) {
            outcome = storeOneMore();
        }
        return outcome;
    }

    private Outcome<?> storeOneMore() {
        Outcome<?> outcome = run(tx -> files.put(tx, stored, PAPERS));
        stored += outcome instanceof Outcome.Committed ? 1 : 0;
        story.passMillis(500);
        return outcome;
    }

    private Outcome<?> run(Consumer<Transaction> body) {
        return story.await(writer.hawser().runAsync(TransactionOptions.DEFAULT, body));
    }

    private List<String> problems() {
        return Json.read(story.await(writer.hawser().adminAsync("status", "{}")), ClusterStatus.class)
                .problems();
    }

    private static void assertRefusedAsFull(Outcome<?> outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.CLUSTER_FULL))
                .asString()
                .contains("memory is full");
    }
}
