package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Conflict;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Indexes that the servers keep. Seeds have them too, with races and faults. */
class IndexTest {
    record Box(String number) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient client = story.connect();

    @Test
    void aUniqueIndexNamesTheHolderLetsContainersChangePlacesAndOutlastsAPowerCut() {
        story.await(create("yard/*", true));
        story.await(client.open(List.of("yard/1", "yard/2")));
        assertThat(story.await(client.hawser().duplicatesAsync("numbers"))).isEmpty();
        commit(tx -> {
            slots("yard/1").put(tx, "a", new Box("X"));
            slots("yard/2").put(tx, "b", new Box("Y"));
        });
        commit(tx -> {
            slots("yard/1").put(tx, "a", new Box("Y"));
            slots("yard/2").put(tx, "b", new Box("X"));
        });

        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(8_000);

        assertThat(holderAgainst(tx -> slots("yard/1").put(tx, "c", new Box("X"))))
                .isEqualTo(new Conflict("yard/2", "slots/b", ""));
        assertThat(holderAgainst(tx ->
                        List.of("d", "e").forEach(key -> slots("yard/1").put(tx, key, new Box("Z")))))
                .isNotNull();
        assertThat(find("X")).containsExactly("yard/2:slots/b");
    }

    @Test
    void ofManyWritersOfOneNumberInOneBatchOnlyOneCommits() {
        story.await(create("share0", true));
        story.await(client.hawser().duplicatesAsync("numbers"));

        var outcomes = IntStream.range(0, 20)
                .mapToObj(slot -> client.hawser().runAsync(tx -> slots("share0").put(tx, "s" + slot, new Box("X"))))
                .toList();

        assertThat(outcomes.stream().map(story::await).filter(Outcome.Committed.class::isInstance))
                .hasSize(1);
        assertThat(find("X")).hasSize(1);
    }

    @Test
    void oldDuplicatesAreReportedAndADroppedIndexRefusesNothing() {
        commit(tx -> IntStream.range(0, 5_000)
                .forEach(slot -> slots("share0").put(tx, "s" + slot, new Box("N" + slot % 4_999))));
        story.await(create("share0", true));

        assertThat(story.await(client.hawser().duplicatesAsync("numbers")))
                .extracting(match -> match.key())
                .containsExactly("s0", "s4999");
        commit(tx -> slots("share0").overwrite(tx, "s0", new Box("N0")));
        commit(tx -> slots("share0").delete(tx, "s0"));
        assertThat(story.await(client.hawser().duplicatesAsync("numbers"))).isEmpty();

        story.await(client.hawser().adminAsync("drop-index", "{\"name\":\"numbers\"}"));
        story.passMillis(1_000);
        commit(tx -> slots("share0").put(tx, "s0", new Box("N0")));
        assertThat(failureOf(client.hawser().findAsync("numbers", "N0"))).hasMessageContaining("there is no index");
    }

    @Test
    void theSharesOfAUniqueIndexStayInOneGroup() {
        assertThat(failureOf(create("share*", true))).hasMessageContaining("in one group");

        String inSecond = story.stage.groupOf("share0") == 2 ? "share0" : "share1";
        story.await(create(inSecond + "*", true));
        story.await(client.open(List.of(inSecond + "a", inSecond + "b")));

        assertThat(Stream.of("a", "b")
                        .map(end -> story.await(client.hawser().locateAsync(inSecond + end))
                                .group()))
                .containsOnly(2);
        assertThat(failureOf(client.hawser().adminAsync("move", "{\"share\":\"%s\",\"group\":1}".formatted(inSecond))))
                .hasMessageContaining("unique index");
        assertThat(failureOf(client.hawser().adminAsync("merge", "{}"))).hasMessageContaining("unique index");
    }

    @Test
    void uniqueIndexesThatMayCoverOneShareAreNotGivenDifferentGroups() {
        story.await(client.hawser()
                .adminAsync(
                        "create-index",
                        Json.write(new IndexDefinition("seals", "share1/north/*", "slots", "seal", true))));

        assertThat(failureOf(create("share1*", true))).hasMessageContaining("'seals'");

        story.await(client.open(List.of("share1/north/1")));
    }

    @Test
    void theNumbersOfADeletedShareAreFree() {
        story.await(create("yard/*", true));
        story.await(client.open(List.of("yard/1", "yard/2")));
        commit(tx -> slots("yard/1").put(tx, "a", new Box("X")));
        assertThat(find("X")).containsExactly("yard/1:slots/a");

        story.await(client.hawser().deleteAsync("yard/1", story.idOf("yard/1")));
        commit(tx -> slots("yard/2").put(tx, "long".repeat(20), new Box("X")));

        assertThat(find("X")).containsExactly("yard/2:slots/" + "long".repeat(20));
    }

    private CompletableFuture<String> create(String pattern, boolean unique) {
        return client.hawser()
                .adminAsync(
                        "create-index", Json.write(new IndexDefinition("numbers", pattern, "slots", "number", unique)));
    }

    private SharedMap<String, Box> slots(String share) {
        return client.share(share).map("slots", Box.class);
    }

    private List<String> find(String number) {
        return story.await(client.hawser().findAsync("numbers", number)).stream()
                .map(Object::toString)
                .toList();
    }

    private Throwable failureOf(CompletableFuture<?> call) {
        return story.await(call.handle((result, failure) -> failure));
    }

    private void commit(Consumer<Transaction> body) {
        assertThat(story.await(client.hawser().runAsync(body))).isInstanceOf(Outcome.Committed.class);
    }

    private @Nullable Conflict holderAgainst(Consumer<Transaction> body) {
        var aborted = (Outcome.Aborted<?>) story.await(client.hawser().runAsync(body));
        assertThat(aborted.reason()).isEqualTo(AbortReason.DUPLICATE);
        return aborted.conflict();
    }
}
