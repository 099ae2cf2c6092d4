package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.HistoryQuery;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.ShareLocation;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.HistorySearch;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.RestoreStep;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In each state of the cluster, a process makes every kind of request about shares in group 1. Only those fail that the manual names. */
class RequestsInEveryStateTest {
    record Box(String number) {}

    enum State {
        HEALTHY("", ""),
        DIRECTORY_DOWN("create delete list", ALL_BUT_STATUS),
        OTHER_GROUP_DOWN("resolve-unused", ""),
        SHARES_MOVING("delete", ""),
        MOVED_WITHOUT_THE_DIRECTORY("create delete list", ALL_BUT_STATUS),
        FULL("commit commit-unopened create", "grow merge"),
        BEYOND_QUOTAS("commit commit-unopened create lease", ""),
        READ_ONLY("commit commit-unopened create delete delete-entry lease seal", "grow");

        private final String failing;
        private final String failingCommands;

        State(String failing, String failingCommands) {
            this.failing = failing;
            this.failingCommands = failingCommands;
        }
    }

    private static final List<String> SHARES = List.of("yard/open", "yard/unopened", "old", "done");

    private static final String ALL_BUT_STATUS =
            "shares indexes revocations colocations quotas create-index drop-index colocate drop-colocation set-quota drop-quota revoke move drain undrain reopen keepers grow merge call-off-merge"
                    + " start-read-only stop-read-only remove";

    private final Scenario story = new Scenario(3, 4, 2);
    private final SimulatedClient client = story.connect("yard/open");
    private final Operator operator = new Operator(story, client);

    @BeforeEach
    void makeSharesAndAnIndex() {
        story.await(story.connect().open(SHARES));
        moveAllTo(1);
        operator.awaitStatus(status -> status.movingShares().isEmpty());
        story.await(client.hawser().adminAsync("create-index", Json.write(index("numbers"))));
    }

    private static IndexDefinition index(String name) {
        return new IndexDefinition(name, "yard/*", "slots", "number", false);
    }

    @ParameterizedTest
    @EnumSource
    void andSoItIsWithAnOperatorsCommands(State state) {
        enter(state);
        story.passMillis(3_000);
        assertThatNoStepOfARestoreIsTaken(state);
        Map<String, Object> commands = new LinkedHashMap<>();
        List.of("status", "top", "shares", "indexes", "revocations", "colocations", "quotas")
                .forEach(name -> commands.put(name, Map.of()));
        commands.put("create-index", index("more"));
        commands.put("drop-index", index("numbers"));
        commands.put("colocate", new Colocation("gates", List.of("gate/*"), 0));
        commands.put("drop-colocation", Map.of("name", "gates"));
        commands.put("set-quota", Quota.ofShares("gate/*", 1 << 20, 5));
        commands.put("drop-quota", Map.of("pattern", "gate/*"));
        commands.put("revoke", new Revocation(Revocation.Kind.SUBJECT, "clerk", 1, Integer.MAX_VALUE));
        commands.put("move", Order.forMove("old", 2));
        commands.put("drain", Order.forServer(4));
        commands.put("undrain", Order.forServer(4));
        commands.put("reopen", Map.of());
        commands.put("keepers", new Order.KeeperCount(7));
        commands.put("grow", Order.forGroups(3));
        List.of("merge", "call-off-merge", "start-read-only", "stop-read-only")
                .forEach(name -> commands.put(name, Map.of()));
        commands.put("remove", Order.forServer(4));

        Map<String, Throwable> refusals = new LinkedHashMap<>();
        commands.forEach((name, arguments) -> story.cluster.await(
                client.hawser().adminAsync(name, Json.write(arguments)).exceptionally(refusal -> {
                    refusals.put(name, refusal);
                    return "";
                }),
                Micros.ofSeconds(11),
                name + " is answered by its deadline"));

        assertThat(String.join(" ", refusals.keySet())).as("%s", refusals).isEqualTo(state.failingCommands);
    }

    @ParameterizedTest
    @EnumSource
    void onlyWhatTheManualNamesFails(State state) {
        var hawser = client.hawser();
        var open = client.share("yard/open").map("slots", Box.class);
        var unopened = story.await(client.findRemote("yard/unopened")).map("slots", Box.class);
        story.await(client.open(List.of("done")));
        TransactionId used = hawser.newTransactionId();
        story.await(hawser.runAsync(TransactionOptions.DEFAULT.withId(used), tx -> open.put(tx, "a", new Box("X"))));
        story.await(hawser.runAsync(tx -> open.put(tx, "spare", new Box("S"))));
        enter(state);
        story.passMillis(3_000);

        Map<String, CompletableFuture<?>> requests = new TreeMap<>();
        requests.put("open", story.cluster.newClient(0).open("yard/open", List.of()));
        requests.put("create-existing", story.cluster.newClient(0).open(List.of("yard/open")));
        requests.put("commit", hawser.runAsync(tx -> open.put(tx, "b", new Box("Y"))));
        requests.put("commit-unopened", hawser.runAsync(tx -> unopened.put(tx, "c", new Box("Z"))));
        requests.put("commit-of-reads", hawser.transactAsync(tx -> open.get(tx, "never")));
        requests.put("delete-entry", hawser.runAsync(tx -> open.delete(tx, "spare")));
        var lease = hawser.lease(open, "leased", Duration.ofSeconds(5));
        requests.put("lease", hawser.runAsync(tx -> lease.acquire(tx, new Box("L"))));
        requests.put("locate", hawser.locateAsync("yard/open"));
        requests.put("remote", story.cluster.connect(List.of()).findRemote("yard/unopened"));
        requests.put("fetch", hawser.fetchAsync(unopened::size));
        requests.put("find", hawser.findAsync("numbers", "X"));
        requests.put("resolve", hawser.resolveAsync(used));
        requests.put("resolve-unused", hawser.resolveAsync(hawser.newTransactionId()));
        requests.put("create", story.cluster.newClient(0).open(List.of("new")));
        requests.put("delete", hawser.deleteAsync("old", story.idOf("old")));
        requests.put(
                "seal", hawser.runAsync(tx -> Raw.writer(tx, "done").write(new Change.Put(SealNote.KEY, Fields.NONE))));
        requests.put("list", hawser.listAsync(""));
        if (state != State.FULL) {
            // The tiny heaps of that state give one session no room for it beside all the others.
            requests.put("status", hawser.adminAsync("status", "{}"));
        }
        requests.put(
                "status-of-a-newcomer",
                story.cluster.connect(List.of()).hawser().adminAsync("status", "{}"));
        story.passMillis(2_000);

        requests.values().removeIf(RequestsInEveryStateTest::hasWorked);
        assertThat(String.join(" ", requests.keySet())).as("%s", requests).isEqualTo(state.failing);
    }

    @Test
    void locateFollowsAMoveThatEndsWhileTheDirectoryIsDown() {
        Runnable mend = beginStalledMoves();
        story.cluster.silenceGroup(Directory.GROUP);
        ShareLocation before = story.await(client.hawser().locateAsync("yard/open"));

        mend.run();
        story.passMillis(3_000);

        ShareLocation after = story.await(client.hawser().locateAsync("yard/open"));
        assertThat(List.of(before.group(), after.group())).containsExactly(1, 2);
        assertThat(after.id()).isEqualTo(before.id());
    }

    @Test
    void theHistoryIsReadWhileTheDirectoryIsDown() {
        story.await(client.hawser()
                .runAsync(tx -> client.share("yard/open").counter("lifts").add(tx, 1)));
        enter(State.DIRECTORY_DOWN);
        story.passMillis(3_000);
        Feeds own = client.hawser().feeds();
        var feeds = new Feeds(
                own.loop(),
                own.asker(),
                own.fetcher(),
                own.speaks(),
                new Feeds.Waiter() {
                    @Override
                    public <T> T await(Supplier<CompletableFuture<T>> question) {
                        return story.await(question.get());
                    }
                },
                own.origin());

        assertThat(HistorySearch.run(feeds, HistoryQuery.of("yard/open"))).hasSize(1);
    }

    /** A cluster that has had shares refuses them all, and says why if it has its directory. */
    private void assertThatNoStepOfARestoreIsTaken(State state) {
        Order restore = Order.forBackup(5, Micros.ofSeconds(1_000_000));
        var billing = new ConsumerEntry("billing", 9, "yard/*", 7, "ann", HistoryPosition.START);
        String dropIndex = Json.write(new RestoreStep(5, 0, "drop-index", Json.write(index("numbers"))));
        for (Supplier<CompletableFuture<?>> step : List.<Supplier<CompletableFuture<?>>>of(
                () -> operator.send("begin-restore", restore),
                () -> client.hawser().adminAsync("restore-step", dropIndex),
                () -> client.hawser().feeds().restore(5, billing),
                () -> operator.send("confirm-restore", restore),
                () -> operator.send("finish-restore", restore))) {
            assertThat(story.cluster.<String>await(
                            step.get().handle((reply, refusal) -> String.valueOf(refusal)),
                            Micros.ofSeconds(11),
                            "the step is answered by its deadline"))
                    .contains(state.failingCommands.equals(ALL_BUT_STATUS) ? "UnavailableException" : "restored");
        }
        assertThat(client.hawser().snapshot().time()).isLessThan(Micros.ofSeconds(1_000_000));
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
            case HEALTHY -> {}
            case FULL -> fill();
            case BEYOND_QUOTAS ->
                story.await(client.hawser().adminAsync("set-quota", Json.write(Quota.ofShares("*", 1, 1))));
            case READ_ONLY -> story.await(client.hawser().adminAsync("start-read-only", "{}"));
        }
    }

    private void fill() {
        for (SimulatedServer store : story.cluster.stores()) {
            store.setHeapBytes(8 << 20);
            store.kill();
            store.start();
            story.passMillis(3_000);
        }
        var ballast = client.share("yard/open").queue("ballast", String.class);
        Outcome<?> outcome;
        do {
            outcome = story.await(client.hawser().runAsync(tx -> ballast.append(tx, "x".repeat(20_000))));
            story.passMillis(50);
        } while (outcome instanceof Outcome.Committed);
        assertThat(outcome).asString().contains("FULL");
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
