package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code hawser archive} rests on: once a sealed share has been read whole, it never changes. */
class SealedShareTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient client = story.connect();

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "a new leader", "a blackout", "a move", "a merge"})
    void aSealOutlasts(String event) {
        var lease =
                client.hawser().lease(client.share("share0").map("cranes", String.class), "QC1", Duration.ofSeconds(2));
        story.await(client.hawser().runAsync(tx -> lease.acquire(tx, "mine")));
        client.hawser().close();
        SimulatedClient writer = story.connect();
        assertThat(story.await(writer.hawser().runAsync(SealedShareTest::seal))).isInstanceOf(Outcome.Committed.class);
        var operator = new Operator(story);
        switch (event) {
            case "a new leader" -> story.leaderOf("share0").kill();
            case "a blackout" -> {
                story.cluster.servers().forEach(SimulatedServer::cutPower);
                story.cluster.servers().forEach(SimulatedServer::start);
            }
            case "a move" -> operator.order("move", Order.forMove("share0", story.stage.groupOf("share1")));
            case "a merge" -> operator.order("merge", Order.forServer(0));
            default -> {}
        }
        story.passMillis(8_000);

        for (Consumer<Transaction> write : List.<Consumer<Transaction>>of(
                tx -> writer.share("share0").map("slots", String.class).put(tx, "a", "box"),
                tx -> writer.share("share0").queue("jobs", String.class).append(tx, "lift"),
                tx -> Raw.writer(tx, "share0").write(new Change.Delete(SealNote.KEY)),
                tx -> addToBoth(writer, tx))) {
            assertThat(story.await(writer.hawser().runAsync(write)))
                    .isInstanceOfSatisfying(
                            Outcome.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.READ_ONLY));
        }
        assertThat(story.await(writer.hawser()
                        .runAsync(tx -> writer.share("share1")
                                .counter("copy")
                                .set(tx, writer.share("share0").counter("lifts").get(tx) + 1))))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(story.await(writer.hawser().deleteAsync("share0", story.idOf("share0"))))
                .isTrue();
    }

    @Test
    void aCommitThatWasPreparedBeforeTheSealIsInTheWholeReading() throws Exception {
        SimulatedClient crane = story.connect();
        Runnable mend = story.loseBallotsTo("share0");
        var lift = crane.hawser().runAsync(tx -> addToBoth(crane, tx));
        story.passMillis(200);
        var reading = client.hawser()
                .runAsync(TransactionOptions.DEFAULT.untilDurable(), SealedShareTest::seal)
                .thenCompose(done -> client.hawser().transactAsync(tx -> {
                    Raw.writer(tx, "share0").dependOn(KeyRange.ORDINARY);
                    return Raw.writer(tx, "share0").base().pages().size();
                }));
        story.passMillis(500);
        assertThat(reading).isNotDone();

        mend.run();
        assertThat(story.await(lift)).isInstanceOf(Outcome.Committed.class);
        assertThat(story.await(reading).orThrow())
                .isEqualTo(Raw.reader(crane.hawser().snapshot(), "share0")
                        .base()
                        .pages()
                        .size());
    }

    private static void addToBoth(SimulatedClient client, Transaction tx) {
        client.share("share0").counter("lifts").add(tx, 1);
        client.share("share1").counter("lifts").add(tx, 1);
    }

    private static void seal(Transaction tx) {
        Raw.writer(tx, "share0").write(new Change.Put(SealNote.KEY, Fields.NONE));
    }
}
