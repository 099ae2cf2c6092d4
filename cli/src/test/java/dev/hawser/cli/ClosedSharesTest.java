package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.Outcome;
import dev.hawser.Range;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.UnavailableException;
import dev.hawser.cli.common.Futures;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What applications and copies make of a share that an import has left half filled, or that a restore has brought back. */
class ClosedSharesTest {
    private static final int BOXES = 12;

    record Box(int number, String padding) {}

    record Slot(String box) {}

    private final TestCluster cluster = TestCluster.start(1);
    private final Hawser hawser = cluster.connect();
    private final Path lines;
    private final Path backup;

    ClosedSharesTest(@TempDir Path folder) {
        lines = folder.resolve("port.jsonl");
        backup = folder.resolve("port.backup");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private SharedMap<Integer, Box> importAPart() throws Exception {
        SharedMap<Integer, Box> used = prepareAnImportThatFails();
        assertThat(run("import", lines, "--in-steps").failed()).contains("unique index", "'yard/new', stay closed");
        assertThat(run("get", "--as-operator", "yard/new").succeeded()).contains("padding");
        return used;
    }

    /** The last box has the number of one that the share in use has, so a unique index stops the import. */
    private SharedMap<Integer, Box> prepareAnImportThatFails() throws Exception {
        SharedMap<Integer, Box> used = boxesIn(hawser.create("yard/used"));
        hawser.run(tx -> used.put(tx, 0, new Box(BOXES - 1, "")));
        run("index", "create", "--unique", "numbers", "yard/*", "boxes", "number")
                .succeeded();
        Files.write(
                lines,
                IntStream.range(0, BOXES)
                        .mapToObj(n ->
                                "{'share':'yard/new','collection':'boxes','key':%d,'value':{'number':%1$d,'padding':'%s'}}"
                                        .formatted(n, "x".repeat(100_000))
                                        .replace('\'', '"'))
                        .toList());
        return used;
    }

    @Test
    void noInterfaceShowsAHalfFilledShareUntilItsImportHasFinished() throws Exception {
        SharedMap<Integer, Box> used = importAPart();
        cluster.restartServer(1);
        cluster.awaitReady();
        Hawser hasty = cluster.builder().deadline(Duration.ofSeconds(3)).connect();
        CompletableFuture<HttpResponse<String>> overHttp = HttpClient.newHttpClient()
                .sendAsync(
                        HttpRequest.newBuilder(URI.create(
                                        "http://" + cluster.address(1) + "/v1/entries?share=yard/new&collection=boxes"))
                                .version(HttpClient.Version.HTTP_1_1)
                                .build(),
                        HttpResponse.BodyHandlers.ofString());

        assertThat(List.<ThrowingCallable>of(
                        () -> hasty.open("yard/new"),
                        () -> hasty.open("yard/new", Range.of("boxes")),
                        () -> hasty.create("yard/new"),
                        () -> hasty.remote("yard/new"),
                        () -> hasty.find("numbers", 0),
                        () -> hasty.history(HistoryQuery.of("yard/*")).toList()))
                .allSatisfy(call -> assertThatThrownBy(call).isInstanceOf(UnavailableException.class));
        assertThat(overHttp.get().statusCode()).isEqualTo(503);
        assertThat(overHttp.get().body()).contains("is closed");
        assertThat(run("status").output()).contains("keeps 1 shares closed, such as 'yard/new'");
        assertThat(run("reopen", "yard/*").failed()).contains("only partly filled");

        CompletableFuture<List<Share>> waiting = hawser.openAsync(List.of("yard/new"));
        hawser.run(tx -> used.delete(tx, 0));
        run("import", lines).succeeded();

        assertThat(boxesIn(waiting.get().get(0)).size(hawser.snapshot())).isEqualTo(BOXES);
        assertThat(hawser.find("numbers", 0)).hasSize(1);
        List<FeedCommit> commits =
                hawser.history(HistoryQuery.of("yard/new").collection("boxes")).toList();
        assertThat(commits).hasSizeGreaterThan(1);
        for (FeedCommit commit : commits) {
            Snapshot then = hawser.snapshotAt(commit.time(), "yard/*");
            assertThat(then.unavailableShares()).containsExactly("yard/new");
            assertThatThrownBy(() -> then.share("yard/new")).isInstanceOf(UnavailableException.class);
        }
        assertThat(run("get", "yard/new", "--at", "cluster:" + commits.get(0).time())
                        .failed())
                .contains("was closed");
        assertThat(hawser.snapshotAt(hawser.snapshot().time(), "yard/*").holds("yard/new"))
                .isTrue();
    }

    /** A recovery leaves it so if the share's group has lost the last note, and the directory has not lost the opening. */
    @Test
    void anOpenShareWhoseNoteStillNamesItsFillerIsInSnapshotsOfThePast() throws Exception {
        importAPart();
        var hasty =
                (HawserClient) cluster.builder().deadline(Duration.ofSeconds(3)).connect();
        long whileClosed = Futures.await(hasty.feeds().present("yard/*", 0)).latest();
        assertThatThrownBy(() -> hasty.snapshotAt(whileClosed, "yard/*")).isInstanceOf(UnavailableException.class);
        var operator = (HawserClient) cluster.connect();
        operator.reopen(operator.closedShares());
        hawser.open("yard/new");

        assertThat(hawser.snapshotAt(hawser.snapshot().time(), "yard/*").holds("yard/new"))
                .isTrue();
    }

    @Test
    void aConsumerGetsAFinishedImportAsOneCommit() throws Exception {
        SharedMap<Integer, Box> used = prepareAnImportThatFails();
        assertThat(run("import", lines).failed()).contains("unique index", "'yard/new', stay closed");
        hawser.run(tx -> used.delete(tx, 0));
        run("import", lines).succeeded();

        assertThat(hawser.history(HistoryQuery.of("yard/new").collection("boxes")))
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-consumer-gets-the-parts-of-an-import.md",
            withExceptions = AssertionError.class)
    void soItDoesIfAnEarlierRunHasHalfFilledTheShare() throws Exception {
        SharedMap<Integer, Box> used = importAPart();
        hawser.run(tx -> used.delete(tx, 0));
        run("import", lines).succeeded();

        assertThat(hawser.history(HistoryQuery.of("yard/new").collection("boxes")))
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-consumer-gets-the-parts-of-an-import.md",
            withExceptions = AssertionError.class)
    void aConsumerGetsAnImportThatNoCommitHoldsAsOne() throws Exception {
        Files.write(
                lines,
                IntStream.range(0, 1_025)
                        .mapToObj("{\"share\":\"yard/%d\",\"collection\":\"slots\",\"key\":1,\"value\":1}"::formatted)
                        .toList());
        run("import", lines).succeeded();

        assertThat(hawser.history(HistoryQuery.of("yard/*").collection("slots")).count())
                .isEqualTo(1);
    }

    @Test
    void noConsumerGetsTheCommitsOfADiscardedImport() throws Exception {
        SharedMap<Integer, Box> used = importAPart();
        hawser.run(tx -> used.delete(tx, 0));

        run("discard", "yard/*").succeeded();

        run("consumers", "--create", "billing", "yard/*").succeeded();
        assertThat(run("changes", "--consumer", "billing", "--until-now", "yard/*")
                        .succeeded())
                .hasLineCount(2)
                .doesNotContain("yard/new");
    }

    @Test
    void aValueThatOnlyAClosedShareHasIsNoDuplicateYet() throws Exception {
        SharedMap<Integer, Box> used = importAPart();
        Consumer<Transaction> arrival = tx -> used.put(tx, 1, new Box(0, ""));

        assertThat(hawser.runAsync(arrival).get())
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE));

        run("discard", "yard/*").succeeded();
        hawser.run(arrival);
    }

    @Test
    void noShareOpensIfAnotherOfItsImportHasBeenDiscarded() {
        var filler = (HawserClient) cluster.connect();
        filler.fillAs(-1);
        filler.create(List.of("yard/A", "yard/B"));
        List<ClosedShare> both = filler.closedShares();
        run("discard", "yard/A").succeeded();

        assertThatThrownBy(() -> filler.reopen(both)).hasMessageContaining("discarded");

        assertThat(closedIn(hawser)).containsExactly("yard/B");
    }

    @Test
    void aBackupOfAHalfFilledShareRestoresItClosed() throws Exception {
        importAPart();
        run("backup", backup).succeeded();
        assertThat(run("export", "--as-operator", "yard/*").failed()).contains("'yard/new' was closed");
        assertThat(run("restore", backup, "--shares", "yard/new", "--as", "copy")
                        .failed())
                .contains("only a part");
        assertThat(run("discard", "yard/*").succeeded()).isEqualToIgnoringNewLines("Deleted 'yard/new'.");
        assertThat(hawser.list("")).containsExactly("yard/used");

        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), backup).succeeded();

            Hawser there = restored.connect();
            assertThat(closedIn(there)).containsExactly("yard/new");
            SharedMap<Integer, Box> used = boxesIn(there.open("yard/used"));
            there.run(tx -> used.delete(tx, 0));
            hawser("import", "-c", restored.addresses(), lines).succeeded();
            assertThat(boxesIn(there.open("yard/new")).size(there.snapshot())).isEqualTo(BOXES);
        }
    }

    @Test
    void aRestoredShareWaitsUntilAnOperatorHasTakenOutWhatHasMovedOn() throws Exception {
        SharedMap<Integer, Box> first = boxesIn(hawser.create("yard/A"));
        SharedMap<Integer, Box> second = boxesIn(hawser.create("yard/B"));
        hawser.run(tx -> List.of(1, 2).forEach(n -> first.put(tx, n, new Box(n, ""))));
        run("backup", backup).succeeded();
        hawser.run(tx -> {
            first.delete(tx, 1);
            second.put(tx, 1, new Box(1, ""));
        });
        assertThat(run("restore", backup, "--shares", "yard/A").failed()).contains("is in use");
        hawser.delete("yard/A", hawser.locate("yard/A").id());

        assertThat(run("restore", backup, "--shares", "yard/A").succeeded()).contains("hawser reopen 'yard/A'");

        assertThat(closedIn(hawser)).containsExactly("yard/A");
        assertThat(run("export", "--as-operator", "yard/*").succeeded()).hasLineCount(3);
        Hawser operator = cluster.builder().asOperator().connect();
        SharedMap<Integer, Box> restored = boxesIn(operator.open("yard/A"));
        operator.run(tx -> restored.delete(tx, 1));
        run("restore", backup, "--shares", "yard/A").succeeded();
        assertThat(closedInARestoredCluster("held")).containsExactly("yard/A");

        run("reopen", "yard/*").succeeded();

        assertThat(boxesIn(hawser.open("yard/A")).values(hawser.snapshot())).containsExactly(new Box(2, ""));
        assertThat(closedInARestoredCluster("reopened")).isEmpty();
    }

    /** Without a history, the backup is a cut in memory. */
    @ParameterizedTest
    @ValueSource(strings = {"64m", "0m"})
    void aClosedShareThatHasNoNoteYetIsNotRestored(String historySize) {
        try (var source = TestCluster.start(ClusterPlan.servers(1).setting("history.size", historySize))) {
            var filler = (HawserClient) source.connect();
            filler.create("yard/empty");
            filler.fillAs(Filling.BY_A_RESTORE);
            filler.create("yard/new");

            hawser("backup", "-c", source.addresses(), backup).succeeded();
        }

        assertThat(run("restore", backup, "--shares", "yard/new").failed()).contains("has no share");
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), backup).succeeded();
            assertThat(restored.connect().list("")).containsExactly("yard/empty");
        }
    }

    private List<String> closedInARestoredCluster(String name) {
        run("backup", backup.resolveSibling(name)).succeeded();
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), backup.resolveSibling(name))
                    .succeeded();
            return closedIn(restored.connect());
        }
    }

    @Test
    void anImportIsNotRepeatedAfterItsShareHasBeenRestored() throws Exception {
        Files.writeString(lines, "{\"share\":\"yard\",\"collection\":\"c\",\"key\":1,\"value\":1}");
        run("import", lines).succeeded();
        run("backup", backup).succeeded();
        hawser.delete("yard", hawser.locate("yard").id());
        run("restore", backup, "--shares", "yard").succeeded();
        assertThat(run("import", lines).failed()).contains("closed by another");
        run("reopen", "yard").succeeded();

        assertThat(run("import", lines).failed()).contains("--again");
    }

    @Test
    void aFileWithOneChangedRowPutsNoMovedBoxBack() throws Exception {
        Path table = lines.resolveSibling("slots.csv");
        Files.writeString(table, "share,key,box\nyard,A1,MSKU1\nyard,A2,MSKU2\n");
        run("import", table).succeeded();
        Files.writeString(table, "share,key,box\nyard,A1,MSKU1\nyard,A2,MSKU3\n");
        run("import", table, "--overwrite").succeeded();
        SharedMap<String, Slot> slots = hawser.open("yard").map("slots", Slot.class);
        hawser.run(tx -> {
            slots.delete(tx, "A1");
            slots.put(tx, "B1", new Slot("MSKU1"));
        });

        Files.writeString(table, "share,key,box\nyard,A1,MSKU1\nyard,A2,MSKU4\n");
        assertThat(run("import", table, "--overwrite").failed()).contains("slots/A1", "--add");
        Files.writeString(table, "share,key,box\nyard,C1,MSKU5\n");
        run("import", table, "--add").succeeded();

        assertThat(hawser.<List<Slot>>transact(tx -> List.copyOf(slots.values(tx))))
                .map(Slot::box)
                .containsExactly("MSKU3", "MSKU1", "MSKU5");
        Files.writeString(table, "share,key,box\nyard,C1,MSKU5\nother,C2,MSKU6\n");
        assertThat(run("import", table).failed()).contains("the share 'other'");
        run("import", table, "--again").succeeded();
    }

    @Test
    void anOldExportPutsNoMovedBoxBack() throws Exception {
        SharedMap<String, Slot> slots = hawser.create("yard").map("slots", Slot.class);
        hawser.run(tx -> slots.put(tx, "A1", new Slot("MSKU1")));
        Files.writeString(lines, run("export", "yard").succeeded());
        hawser.run(tx -> {
            slots.delete(tx, "A1");
            slots.put(tx, "B1", new Slot("MSKU1"));
        });

        assertThat(run("import", lines).failed()).contains("slots/A1", "--add");

        assertThat(hawser.transact(slots::keys)).containsExactly("B1");
    }

    @Test
    void aGrownFileRevivesNoOrderThoughAllWereDone() throws Exception {
        Path table = Files.writeString(lines.resolveSibling("slots.csv"), "share,key,box\nyard,A1,MSKU1\n");
        run("import", table).succeeded();
        SharedMap<String, Slot> slots = hawser.open("yard").map("slots", Slot.class);
        hawser.run(tx -> slots.delete(tx, "A1"));

        assertThat(run("import", table, "--add").failed()).contains("imported before");
        Files.writeString(table, "share,key,box\nyard,A1,MSKU1\nyard,A2,MSKU2\n");
        assertThat(run("import", table).failed()).contains("slots/A1", "--add");

        assertThat(hawser.transact(slots::keys)).isEmpty();
    }

    @Test
    void changesToAShareInUseThatNoCommitHoldsAreRefusedUnlessStepsAreAllowed() throws Exception {
        int rows = 260_000;
        SharedMap<String, Integer> slots = hawser.create("yard").map("slots", Integer.class);
        Files.write(
                lines,
                IntStream.range(0, rows)
                        .mapToObj("{\"share\":\"yard\",\"collection\":\"slots\",\"key\":\"%d\",\"value\":1}"::formatted)
                        .toList());

        assertThat(run("import", lines, "--add").failed()).contains("--in-steps");
        assertThat(hawser.<Integer>transact(slots::size)).isZero();

        run("import", lines, "--add", "--in-steps").succeeded();
        assertThat(hawser.<Integer>transact(slots::size)).isEqualTo(rows);
    }

    private static List<String> closedIn(Hawser hawser) {
        return ((HawserClient) hawser)
                .closedShares().stream().map(closed -> closed.share().name()).toList();
    }

    private static SharedMap<Integer, Box> boxesIn(Share share) {
        return share.map("boxes", Integer.class, Box.class);
    }

    private Ran run(Object... arguments) {
        return hawser(Stream.concat(Stream.of(arguments), Stream.of("-c", cluster.addresses()))
                .toArray());
    }
}
