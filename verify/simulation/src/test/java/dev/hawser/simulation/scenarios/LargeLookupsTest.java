package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An index finds megabytes in three groups, and the gateway's heap leaves 10 MB for each kind of work. */
class LargeLookupsTest {
    record Box(String vessel, String papers) {}

    private final Scenario story = new Scenario(1, 1, 3);
    private final SimulatedClient client;

    LargeLookupsTest() {
        story.gateway().kill();
        story.gateway().setHeapBytes(96 << 20);
        story.gateway().start();
        client = story.connect();
        story.await(client.hawser()
                .adminAsync(
                        "create-index",
                        Json.write(new IndexDefinition("vessels", "share*", "slots", "vessel", false))));
    }

    @Test
    void theAnswersOfOneGroupDoNotPileUpWhileAnotherIsLate() {
        put("share0", 1);
        Runnable mend = loseQuestionsTo(2);
        var finds = Stream.generate(() -> client.hawser().findAsync("vessels", "Emma"))
                .limit(20)
                .toList();
        story.passMillis(1_000);

        // Only the lookups for which the gateway has kept an answer can end now.
        mend.run();
        mend = loseQuestionsTo(1);
        story.passMillis(1_000);
        assertThat(finds).filteredOn(CompletableFuture::isDone).hasSizeBetween(1, 15);

        mend.run();
        assertThat(finds.stream().map(story::await)).allMatch(matches -> matches.size() == 1);
    }

    @Test
    void theLargestAnswerOfOneGroupArrivesOverASlowLink() {
        put("share0", 16);
        story.cluster.links().lengthen(client.name(), 20_000);

        assertThat(story.await(client.hawser().findAsync("vessels", "Emma")).size())
                .isEqualTo(16);
    }

    @Test
    void anAnswerThatCannotFitIsRefusedAtOnce() {
        story.shares.forEach(share -> put(share, 12));

        Throwable failure =
                story.await(client.hawser().findAsync("vessels", "Emma").handle((found, why) -> why));

        assertThat(failure).hasMessageContaining("exceed a gateway's memory");
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-lookup-within-each-groups-limit-is-refused.md",
            withExceptions = AssertionError.class)
    void anAnswerWithinTheLimitOfEachGroupArrives() {
        story.shares.forEach(share -> put(share, 12));

        int count = story.await(
                client.hawser().findAsync("vessels", "Emma").handle((found, why) -> found == null ? 0 : found.size()));

        assertThat(count).isEqualTo(12 * story.shares.size());
    }

    private Runnable loseQuestionsTo(int group) {
        return Wiretap.lose(
                story.cluster,
                (to, message) -> to.number() == group
                        && (message instanceof ToGroup.Given given ? given.message() : message)
                                instanceof ToGroup.AskHolders);
    }

    private void put(String share, int boxes) {
        var slots = client.share(share).map("slots", Box.class);
        IntStream.range(0, boxes)
                .forEach(i -> assertThat(story.await(client.hawser()
                                .runAsync(tx -> slots.put(tx, "slot" + i, new Box("Emma", "p".repeat(500_000))))))
                        .isInstanceOf(Outcome.Committed.class));
    }
}
