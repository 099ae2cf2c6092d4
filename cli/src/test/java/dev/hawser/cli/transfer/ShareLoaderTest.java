package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Hawser;
import dev.hawser.Lease;
import dev.hawser.Outcome;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.cli.backup.Copies;
import dev.hawser.cli.backup.ScratchFile;
import dev.hawser.cli.transfer.ShareLoader.OnConflict;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.TypedJson;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Stops a load at each of its transactions, or writes just before each, and checks every collection. */
class ShareLoaderTest {
    /** So many items take three transactions. */
    private static final int MANY = 30;

    private static final String PADDING = "x".repeat(20_000);
    private static final TestCluster CLUSTER = TestCluster.start(1);
    private static final AtomicInteger SHARES = new AtomicInteger();

    record Item(int n, String padding) {}

    private final Hawser loading = CLUSTER.connect();
    private final Hawser hawser = CLUSTER.connect();
    private final Path folder;

    /** How many transactions the last load has begun. */
    private int transactions;

    private List<String> told = List.of();

    ShareLoaderTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @AfterEach
    void disconnect() {
        loading.close();
        hawser.close();
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void aLoadThatLosesAnyTransactionLeavesASoundListThatASecondFinishes() throws IOException {
        loseEachTransaction(
                share -> assertThat(listed(share)).isEqualTo(upTo(listed(share).size())));
    }

    @Test
    void aLoadThatLosesAnyTransactionLeavesTheBeginningOfAQueue() throws IOException {
        loseEachTransaction(
                share -> assertThat(queued(share)).isEqualTo(upTo(queued(share).size())));
    }

    @Test
    void aSecondLoadFinishesAQueueBeforeWhatWasAppendedMeanwhile() {
        for (OnConflict onConflict : List.of(OnConflict.REFUSE, OnConflict.KEEP, OnConflict.OVERWRITE)) {
            Share share = newShare();
            assertThatThrownBy(() -> load(
                            share, MANY, onConflict, number -> queued(share).isEmpty()))
                    .hasMessageContaining("killed");
            assertThat(queued(share)).hasSizeBetween(1, MANY - 1);
            commit(tx -> jobs(share).append(tx, new Item(MANY, "")));

            assertThatCode(() -> load(share, MANY, onConflict, number -> true)).doesNotThrowAnyException();

            assertThat(queued(share)).isEqualTo(upTo(MANY + 1));
        }
    }

    @ParameterizedTest
    @CsvSource({"REFUSE", "KEEP", "OVERWRITE"})
    void twoQueuesThatBeginAlikeAreNotMerged(OnConflict onConflict) throws IOException {
        Share share = newShare();
        load(share, 1, onConflict, number -> true);
        commit(tx -> jobs(share).append(tx, new Item(-1, "")));

        Throwable refusal = catchThrowable(() -> load(share, 3, onConflict, number -> true));

        assertThat(queued(share)).isEqualTo(onConflict == OnConflict.OVERWRITE ? upTo(3) : List.of(0, -1));
        assertThat(refusal instanceof ShareLoader.ConflictException).isEqualTo(onConflict == OnConflict.REFUSE);
    }

    @ParameterizedTest
    @CsvSource({"REFUSE,5", "KEEP,5", "OVERWRITE,4"})
    void aFileThatHasTheAppendedJobsDoublesNone(OnConflict onConflict, int left) throws IOException {
        Share share = newShare();
        load(share, 2, onConflict, number -> true);
        commit(tx -> IntStream.range(2, 5).forEach(n -> jobs(share).append(tx, new Item(n, PADDING))));

        Throwable refusal = catchThrowable(() -> load(share, 4, onConflict, number -> true));

        assertThat(queued(share)).isEqualTo(upTo(left));
        assertThat(refusal instanceof ShareLoader.ConflictException).isEqualTo(onConflict == OnConflict.REFUSE);
    }

    private void loseEachTransaction(Consumer<Share> check) throws IOException {
        load(newShare(), MANY, OnConflict.REFUSE, number -> true);
        for (int lost : upTo(transactions)) {
            Share share = newShare();

            assertThatThrownBy(() -> load(share, MANY, OnConflict.REFUSE, number -> number != lost))
                    .hasMessageContaining("killed");
            check.accept(share);

            load(share, MANY, OnConflict.REFUSE_OTHER_KEYS, number -> true);
            assertWhole(share, MANY);
        }
    }

    @ParameterizedTest
    @CsvSource({"3,REFUSE", "3,KEEP", "3,OVERWRITE", "30,REFUSE", "30,KEEP", "30,OVERWRITE"})
    void anAppendBeforeAnyTransactionGivesOneValueOrBothInOrder(int items, OnConflict onConflict) throws IOException {
        load(newShare(), items, onConflict, number -> true);
        for (int before : upTo(transactions)) {
            Share share = newShare();

            Throwable refusal = catchThrowable(() -> load(share, items, onConflict, writingBefore(before, tx -> {
                plan(share).append(tx, "mine", new Item(-1, ""));
                jobs(share).append(tx, new Item(-1, ""));
            })));

            if (refusal != null) {
                assertThat(refusal).hasMessageContaining("already has something else");
                assertThat(onConflict).isEqualTo(OnConflict.REFUSE);
            }
            for (List<Integer> all : List.of(listed(share), queued(share))) {
                List<Integer> loaded = all.stream().filter(n -> n >= 0).toList();
                boolean isLeftOut = refusal != null || (onConflict == OnConflict.KEEP && loaded.isEmpty());
                assertThat(loaded).isEqualTo(upTo(isLeftOut ? loaded.size() : items));
                assertThat(all.contains(-1) || onConflict == OnConflict.OVERWRITE)
                        .isTrue();
            }
        }
    }

    @Test
    void gapsAreFilledInOrderThoughAnApplicationInsertsIntoThem() throws IOException {
        Share share = newShare();
        load(share, MANY, OnConflict.REFUSE, number -> true);
        commit(tx -> IntStream.range(1, MANY - 2).forEach(n -> plan(share).remove(tx, "step " + n)));

        load(share, MANY, OnConflict.REFUSE, writingBefore(1, tx -> {
            plan(share).insertBefore(tx, "step " + (MANY - 2), "mine", new Item(-1, ""));
        }));

        assertThat(listed(share)).contains(-1).filteredOn(n -> n >= 0).isEqualTo(upTo(MANY));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, MANY})
    void anOverwriteThatLosesAnyTransactionLeavesASoundList(int items) throws IOException {
        load(shareWithAnotherList(), items, OnConflict.OVERWRITE, number -> true);
        for (int lost : upTo(transactions)) {
            Share share = shareWithAnotherList();

            assertThatThrownBy(() -> load(share, items, OnConflict.OVERWRITE, number -> number != lost))
                    .hasMessageContaining("killed");
            assertThat(listed(share).stream().map(n -> n < 0).distinct()).hasSizeLessThan(2);

            load(share, items, OnConflict.OVERWRITE, number -> true);
            assertWhole(share, items);
        }
    }

    private Share shareWithAnotherList() {
        Share share = newShare();
        commit(tx -> upTo(MANY).forEach(n -> plan(share).append(tx, "step " + (MANY + 5 - n), new Item(-1, PADDING))));
        return share;
    }

    @ParameterizedTest
    @CsvSource({"REFUSE", "KEEP", "OVERWRITE"})
    void anEqualValueThatIsLeasedMeanwhileCountsAsAnother(OnConflict onConflict) {
        Share share = newShare();
        Lease<Integer> lease = hawser.lease(share.map("slots", Integer.class), "a", Duration.ofDays(1));
        IntPredicate racing =
                writingBefore(0, tx -> assertThat(lease.tryAcquire(tx, 1)).isTrue());

        Throwable refusal = catchThrowable(() -> load(share, 3, onConflict, racing));

        assertThat(String.valueOf(refusal).contains("something else at slots/a"))
                .isEqualTo(onConflict == OnConflict.REFUSE);
        assertThat(told.toString().contains("slots/a")).isEqualTo(onConflict == OnConflict.KEEP);
        assertThat(lease.isHeld(latest(share))).isEqualTo(onConflict != OnConflict.OVERWRITE);
    }

    /** Once a list or a queue has been begun, applications add to it and take from it, before any transaction and between the runs. */
    @Test
    void loadsThatAreStoppedBesideApplicationsEndWithTheFileAndAllThatWasAdded() throws IOException {
        for (int seed = 0; seed < 6; seed++) {
            var random = new Random(seed * 7_919L);
            OnConflict onConflict = List.of(OnConflict.REFUSE, OnConflict.KEEP, OnConflict.OVERWRITE)
                    .get(seed % 3);
            boolean isList = seed % 4 != 0;
            Share share = newShare();
            Supplier<List<Integer>> all = () -> isList ? listed(share) : queued(share);
            var added = new AtomicInteger();
            int pieces = 1 + random.nextInt(2);
            assertThatThrownBy(() -> load(share, MANY, onConflict, number -> {
                        if (!all.get().isEmpty()) {
                            var item = new Item(MANY + added.getAndIncrement(), "");
                            commit(
                                    isList
                                            ? tx -> plan(share).append(tx, "step " + item.n, item)
                                            : tx -> jobs(share).append(tx, item));
                        }
                        return added.get() < pieces;
                    }))
                    .hasMessageContaining("killed");
            boolean takesAll = random.nextInt(3) == 0;
            for (int n : all.get()) {
                if (n < MANY && (takesAll || random.nextInt(4) == 0)) {
                    commit(isList ? tx -> plan(share).remove(tx, "step " + n) : jobs(share)::discard);
                }
            }

            load(share, MANY, onConflict, number -> true);

            assertThat(all.get())
                    .as("seed %d", seed)
                    .containsExactlyInAnyOrderElementsOf(upTo(MANY + pieces))
                    .filteredOn(n -> n < MANY)
                    .isEqualTo(upTo(MANY));
            assertThatThrownBy(() -> load(share, MANY, OnConflict.REFUSE, number -> true), "it counts as finished")
                    .isInstanceOf(ShareLoader.ConflictException.class);
        }
    }

    @Test
    void anotherFileDoesNotFinishAnInterruptedQueue() throws IOException {
        Share share = newShare();
        assertThatThrownBy(() -> load(
                        share, MANY, OnConflict.REFUSE, number -> queued(share).isEmpty()))
                .hasMessageContaining("killed");
        commit(tx -> jobs(share).append(tx, new Item(-1, "")));

        assertThatThrownBy(() -> load(share, MANY + 1, OnConflict.REFUSE, number -> true))
                .isInstanceOf(ShareLoader.ConflictException.class);

        load(share, 2, OnConflict.OVERWRITE, number -> true);
        commit(tx -> jobs(share).append(tx, new Item(-1, "")));
        assertThatThrownBy(() -> load(share, MANY, OnConflict.REFUSE, number -> true))
                .isInstanceOf(ShareLoader.ConflictException.class);
        assertThat(queued(share)).containsExactly(0, 1, -1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, MANY})
    void aLoadThatWasOvertakenAddsNothing(int itemsOfTheOther) {
        Share share = newShare();
        var isOvertaken = new AtomicBoolean();

        Throwable stop = catchThrowable(() -> load(share, MANY, OnConflict.REFUSE, number -> {
            if (!queued(share).isEmpty() && !isOvertaken.getAndSet(true)) {
                assertThatCode(() -> load(share, itemsOfTheOther, OnConflict.OVERWRITE, any -> true))
                        .doesNotThrowAnyException();
                loading.open(share.name()).close();
            }
            return true;
        }));

        assertWhole(share, itemsOfTheOther);
        assertThat(stop == null).isEqualTo(itemsOfTheOther == MANY);
    }

    @Test
    void anExportOfAnInterruptedLoadHasOnlyItsData() {
        Share share = newShare();
        assertThatThrownBy(() -> load(
                        share, MANY, OnConflict.REFUSE, number -> queued(share).isEmpty()))
                .hasMessageContaining("killed");
        var lines = new StringWriter();

        new CommandLine(new ExportCommand())
                .setOut(new PrintWriter(lines))
                .execute("-c", CLUSTER.addresses(), share.name());

        assertThat(lines.toString()).hasLineCount(queued(share).size());
    }

    @Test
    void aKeyOfAnotherTypeThatComesMeanwhileStopsTheLoad() {
        Share share = newShare();
        IntPredicate racing = writingBefore(
                0, tx -> share.map("slots", Integer.class, Integer.class).put(tx, 7, 7));

        assertThatThrownBy(() -> load(share, 3, OnConflict.OVERWRITE, racing)).hasMessageContaining("INTEGER keys");
    }

    @Test
    void aLaterShareOfTheNameIsNotFilled() throws IOException {
        String name = newShare().name();
        var generations = new Generations(loading, List.of(name));
        hawser.delete(name, hawser.locate(name).id());
        hawser.create(name);
        try (var scratch = new ScratchFile(folder)) {
            Spool spool = scratch.newSpool();
            var unused = spool.addCopy(new ListedShare(0, name, 0));
            var loader = new ShareLoader(loading, "import", spool, OnConflict.REFUSE);

            assertThatThrownBy(() -> loader.load(generations, null)).isInstanceOf(ShareDeletedException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anExportHasNoDeadReferenceToAShareThatGoesJustAfterItsMoment(boolean isWritten) throws IOException {
        record Slot(Ref<String> ship) {}
        Share yard = newShare();
        Share call = newShare();
        SharedMap<String, Slot> slots = yard.map("slots", Slot.class);
        SharedMap<String, String> ships = call.map("ships", String.class);
        commit(tx -> slots.put(tx, "a", new Slot(ships.ref("ship"))));
        if (isWritten) {
            commit(tx -> ships.put(tx, "ship", "Ada"));
        }
        var reference =
                new Reference(call.name(), new Generations(loading, List.of(call.name())).of(call.name()), Key.EMPTY);
        Duration patience = Duration.ofMinutes(1);
        try (var scratch = new ScratchFile(folder)) {
            Spool spool = scratch.newSpool();
            RollingCopy copy = Copies.fill(spool, loading, yard.name(), patience);
            commit(tx -> slots.delete(tx, "a"));
            hawser.delete(call.name(), hawser.locate(call.name()).id());

            ReferencedShares referenced = ReferencedShares.settle(loading, spool, yard.name(), copy, patience);

            boolean hasSlot = spool.objectsOf(spool.shares().get(0)).hasNext();
            assertThat(hasSlot).isEqualTo(isWritten);
            assertThat(referenced.toShow(reference) == TypedJson.CURRENT_GENERATION)
                    .isEqualTo(hasSlot);
        }
    }

    private Share newShare() {
        return hawser.create("load/" + SHARES.incrementAndGet());
    }

    private IntPredicate writingBefore(int transaction, Consumer<Transaction> body) {
        return number -> {
            if (number == transaction) {
                commit(body);
            }
            return true;
        };
    }

    private void commit(Consumer<Transaction> body) {
        assertThat(hawser.tryTransact(TransactionOptions.labelled("application"), tx -> {
                    body.accept(tx);
                    return true;
                }))
                .isInstanceOf(Outcome.Committed.class);
    }

    /** Loads every kind of collection. The predicate is asked before each transaction whether that arrives. */
    private void load(Share share, int items, OnConflict onConflict, IntPredicate arrives) throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                "'collection':'holds','kind':'set','key':'a'",
                "'collection':'moves','kind':'counter','value':17",
                "'collection':'slots','key':'a','value':1"));
        for (int n : upTo(items)) {
            String value = "'value':{'n':%d,'padding':'%s'}".formatted(n, PADDING);
            lines.add("'collection':'jobs','kind':'queue'," + value);
            lines.add("'collection':'plan','kind':'list','key':'step %d',%s".formatted(n, value));
        }
        lines.replaceAll(
                line -> "{'share':'%s',%s}".formatted(share.name(), line).replace('\'', '"'));
        var file = new TextFile(Files.write(folder.resolve("lines"), lines), "lines", null);
        List<CompletableFuture<?>> sent = new ArrayList<>();
        transactions = 0;
        InvocationHandler lossy = (proxy, method, arguments) -> {
            try {
                if (!method.getName().equals("transactAsync")) {
                    return method.invoke(loading, arguments);
                } else if (!arrives.test(transactions++)) {
                    return CompletableFuture.failedFuture(new IllegalStateException("killed"));
                }
                sent.add((CompletableFuture<?>) method.invoke(loading, arguments));
                return sent.get(sent.size() - 1);
            } catch (InvocationTargetException failed) {
                throw failed.getTargetException();
            }
        };
        var client =
                (Hawser) Proxy.newProxyInstance(Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, lossy);
        try (var scratch = new ScratchFile(folder)) {
            Spool spool = scratch.newSpool();
            new Staging(file, new JsonLines(file), spool).run();
            told = new ShareLoader(client, "import", spool, onConflict)
                    .load(new Generations(client, List.of(share.name())), null)
                    .sentences();
        } finally {
            sent.forEach(outcome -> outcome.handle((done, failure) -> true).join());
        }
    }

    private void assertWhole(Share share, int items) {
        assertThat(listed(share)).isEqualTo(upTo(items));
        assertThat(queued(share)).isEqualTo(upTo(items));
        Snapshot now = latest(share);
        assertThat(share.set("holds", String.class).contains(now, "a")).isTrue();
        assertThat(share.counter("moves").get(now)).isEqualTo(17);
        assertThat(share.map("slots", Integer.class).values(now)).containsExactly(1);
    }

    /** Returns the numbers in the list, whose order must name just the elements that it has. */
    private List<Integer> listed(Share share) {
        Snapshot now = latest(share);
        assertThat(IntStream.rangeClosed(-1, 2 * MANY)
                        .mapToObj(n -> n < 0 ? "mine" : "step " + n)
                        .filter(id -> plan(share).get(now, id) != null))
                .containsExactlyInAnyOrderElementsOf(plan(share).ids(now));
        return plan(share).values(now).stream().map(Item::n).toList();
    }

    private List<Integer> queued(Share share) {
        return jobs(share).values(latest(share)).stream().map(Item::n).toList();
    }

    private Snapshot latest(Share share) {
        hawser.open(share.name()).close();
        return hawser.snapshot();
    }

    private static SharedList<Item> plan(Share share) {
        return share.list("plan", Item.class);
    }

    private static SharedQueue<Item> jobs(Share share) {
        return share.queue("jobs", Item.class);
    }

    private static List<Integer> upTo(int end) {
        return IntStream.range(0, end).boxed().toList();
    }
}
