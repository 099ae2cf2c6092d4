package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.HistoryQuery;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.HistorySearch;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In each state of the cluster, a process makes every kind of request about shares in group 1. Only those fail that the manual names. */
class RequestsInEveryStateTest {
    record Box(String number) {}

    enum State {
        DIRECTORY_DOWN("create delete list"),
        OTHER_GROUP_DOWN("resolve-unused"),
        SHARES_MOVING("delete"),
        MOVED_WITHOUT_THE_DIRECTORY("create delete list"),
        READ_ONLY("commit commit-unopened create delete");

        private final String failing;

        State(String failing) {
            this.failing = failing;
        }
    }

    private static final List<String> SHARES = List.of("yard/open", "yard/unopened", "old");

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient client = story.connect("yard/open");
    private final Operator operator = new Operator(story, client);

    @ParameterizedTest
    @EnumSource
    void onlyWhatTheManualNamesFails(State state) {
        var hawser = client.hawser();
        story.await(story.connect().open(SHARES));
        moveAllTo(1);
        operator.awaitStatus(status -> status.movingShares().isEmpty());
        story.await(hawser.adminAsync(
                "create-index", Json.write(new IndexDefinition("numbers", "yard/*", "slots", "number", false))));
        var open = client.share("yard/open").map("slots", Box.class);
        var unopened = story.await(client.findRemote("yard/unopened")).map("slots", Box.class);
        TransactionId used = hawser.newTransactionId();
        story.await(hawser.runAsync(TransactionOptions.DEFAULT.withId(used), tx -> open.put(tx, "a", new Box("X"))));
        enter(state);
        story.passMillis(3_000);

        Map<String, CompletableFuture<?>> requests = new TreeMap<>();
        requests.put("open", story.cluster.newClient(0).open("yard/open", List.of()));
        requests.put("create-existing", story.cluster.newClient(0).open(List.of("yard/open")));
        requests.put("commit", hawser.runAsync(tx -> open.put(tx, "b", new Box("Y"))));
        requests.put("commit-unopened", hawser.runAsync(tx -> unopened.put(tx, "c", new Box("Z"))));
        requests.put("fetch", hawser.fetchAsync(unopened::size));
        requests.put("find", hawser.findAsync("numbers", "X"));
        requests.put("resolve", hawser.resolveAsync(used));
        requests.put("resolve-unused", hawser.resolveAsync(hawser.newTransactionId()));
        requests.put("create", story.cluster.newClient(0).open(List.of("new")));
        requests.put("delete", hawser.deleteAsync("old"));
        requests.put("list", hawser.adminAsync("shares", "{}"));
        requests.put("status", hawser.adminAsync("status", "{}"));
        story.passMillis(2_000);

        requests.values().removeIf(RequestsInEveryStateTest::hasWorked);
        assertThat(String.join(" ", requests.keySet())).isEqualTo(state.failing);
    }

    @Test
    void theHistoryIsReadWhileTheDirectoryIsDown() {
        story.await(client.hawser()
                .runAsync(tx -> client.share("yard/open").counter("lifts").add(tx, 1)));
        enter(State.DIRECTORY_DOWN);
        story.passMillis(3_000);
        Feeds own = client.hawser().feeds();
        var feeds = new Feeds(own.loop(), own.asker(), own.fetcher(), new Feeds.Waiter() {
            @Override
            public <T> T await(Supplier<CompletableFuture<T>> question) {
                return story.await(question.get());
            }
        });

        assertThat(HistorySearch.run(feeds, HistoryQuery.of("yard/open"))).hasSize(1);
    }

    private void enter(State state) {
        switch (state) {
            case DIRECTORY_DOWN -> story.cluster.silenceGroup(Directory.GROUP);
            case OTHER_GROUP_DOWN -> story.cluster.silenceGroup(2);
            case SHARES_MOVING -> beginStalledMoves();
            case MOVED_WITHOUT_THE_DIRECTORY -> {
                Runnable mend = beginStalledMoves();
                story.cluster.silenceGroup(Directory.GROUP);
                mend.run();
            }
            case READ_ONLY -> story.await(client.hawser().adminAsync("start-read-only", "{}"));
        }
    }

    private Runnable beginStalledMoves() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        moveAllTo(2);
        story.passMillis(500);
        return mend;
    }

    private void moveAllTo(int group) {
        SHARES.forEach(share -> operator.order("move", Order.forMove(share, group)));
    }

    private static boolean hasWorked(CompletableFuture<?> request) {
        if (!request.isDone() || request.isCompletedExceptionally()) {
            return false;
        }
        Object result = request.join();
        return result instanceof Outcome<?>
                ? result instanceof Outcome.Committed<?>
                : !(result instanceof Resolution.Unknown);
    }
}
