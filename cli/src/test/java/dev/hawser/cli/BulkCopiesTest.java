package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static dev.hawser.cli.Ran.restoreAndReopen;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Lease;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.view.CountedShare;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Lineage;
import dev.hawser.testkit.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What exports, imports and restores make of leases, references and the keys of queues. */
class BulkCopiesTest {
    record Slot(Ref<String> ship) {}

    record Fees(Map<Ref<String>, String> byShip) {}

    record Box(int number, String padding) {}

    private static final TestCluster CLUSTER = TestCluster.start(1);

    private final Hawser hawser = CLUSTER.connect();
    private final Path lines;
    private final Path backup;

    BulkCopiesTest(@TempDir Path folder) {
        lines = folder.resolve("port.jsonl");
        backup = folder.resolve("port.backup");
    }

    @AfterEach
    void disconnect() {
        hawser.close();
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void anImportPutsNoValueOfTheClusterUnderAnOldLease() throws Exception {
        SharedMap<String, String> cranes = hawser.create("kept").map("cranes", String.class);
        acquire(cranes, "Ann");
        Files.writeString(lines, run("export", "kept").succeeded());
        hawser.run(tx -> cranes.put(tx, "c1", "for good"));

        String told = run("import", lines, "--keep-existing").succeeded();

        assertThat(run("export", "kept").succeeded()).contains("for good").doesNotContain("$leases");
        assertThat(told).contains("1 leased");
    }

    @Test
    void anEqualValueUnderALeaseCountsAsAnother() throws Exception {
        acquire(hawser.create("equal").map("cranes", String.class), "Ann");
        Files.writeString(lines, """
                {"share":"equal","collection":"cranes","key":"c1","value":"Ann"}
                """);

        assertThat(run("import", lines).failed()).contains("--overwrite");
        run("import", lines, "--overwrite").succeeded();

        assertThat(run("export", "equal").succeeded()).contains("Ann").doesNotContain("$leases");
    }

    @Test
    void noImportOrRestoreGivesALeaseBack() throws Exception {
        SharedMap<String, String> cranes = hawser.create("fenced").map("cranes", String.class);
        Lease<String> former = acquire(cranes, "Ann");
        Files.writeString(lines, run("export", "fenced").succeeded());
        run("backup", backup).succeeded();
        hawser.run(tx -> cranes.delete(tx, "c1"));

        run("import", lines, "--add").succeeded();
        hawser.open("fenced");
        assertThat(former.isHeld(hawser.snapshot())).isFalse();
        assertThat(cranes.get(hawser.snapshot(), "c1")).isEqualTo("Ann");

        hawser.run(tx -> cranes.delete(tx, "c1"));
        Lease<String> present = acquire(cranes, "Bo");
        run("import", lines, "--overwrite", "--again").succeeded();
        assertThat(run("restore", backup, "--shares", "fenced").failed()).contains("is in use");
        hawser.open("fenced");
        assertThat(former.isHeld(hawser.snapshot())).isFalse();
        assertThat(present.isHeld(hawser.snapshot())).isTrue();
    }

    @Test
    void aRestoreWritesNoHalfOfALease() throws Exception {
        Share share = hawser.create("halves");
        // One map lies before the notes, and one after.
        for (String name : List.of("#first", "last")) {
            SharedMap<String, String> cranes = share.map(name, String.class);
            acquire(cranes, "dead holder");
            hawser.run(tx -> cranes.put(tx, "c2", "ordinary"));
        }
        acquire(hawser.create("halves/only").map("cranes", String.class), "dead holder");
        run("backup", backup).succeeded();

        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), backup).succeeded();

            assertThatOnlyTheTokensDiffer(
                    hawser("export", "-c", restored.addresses(), "halves*").succeeded(),
                    run("export", "halves*").succeeded());
        }
    }

    @Test
    void aLoadedLeaseHasItsEntryAndNoHolderAndRunsOut() throws Exception {
        acquire(hawser.create("loaded").map("cranes", String.class), "Ann");
        String before = run("export", "loaded").succeeded();
        Files.writeString(lines, before);
        run("backup", backup).succeeded();

        hawser.delete("loaded", hawser.locate("loaded").id());
        restoreAndReopen(CLUSTER.addresses(), backup, "--shares", "loaded");
        assertThatOnlyTheTokensDiffer(run("export", "loaded").succeeded(), before);
        hawser.delete("loaded", hawser.locate("loaded").id());
        run("import", lines).succeeded();
        assertThatOnlyTheTokensDiffer(run("export", "loaded").succeeded(), before);
        assertThat(run("import", lines, "--again").succeeded()).doesNotContain("left out");

        hawser.delete("loaded", hawser.locate("loaded").id());
        Files.writeString(lines, before.replace("86400000", "2000"));
        run("import", lines).succeeded();
        Lease<String> next = hawser.lease(hawser.open("loaded").map("cranes", String.class), "c1", Duration.ofDays(1));
        for (int tries = 0; !hawser.<Boolean>transact(tx -> next.tryAcquire(tx, "Bo")); tries++) {
            assertThat(tries).as("the lease runs out").isLessThan(600);
            Thread.sleep(100);
        }
    }

    private static void assertThatOnlyTheTokensDiffer(String export, String original) {
        var token = Pattern.compile("\"token\":[^,]*");
        assertThat(token.matcher(export).replaceAll(""))
                .isEqualTo(token.matcher(original).replaceAll(""));
        assertThat(token.matcher(original).results().map(MatchResult::group))
                .isNotEmpty()
                .noneMatch(export::contains);
    }

    private Lease<String> acquire(SharedMap<String, String> cranes, String holder) throws Exception {
        Lease<String> lease = hawser.lease(cranes, "c1", Duration.ofDays(1));
        assertThat(hawser.<Boolean>transact(tx -> lease.tryAcquire(tx, holder))).isTrue();
        return lease;
    }

    @Test
    void aDeadReferenceStaysDeadInAnotherCluster() throws Exception {
        refer("dead/yard", "old", "dead/call");
        hawser.delete("dead/call", hawser.locate("dead/call").id());
        refer("dead/yard", "new", "dead/call");
        run("backup", backup).succeeded();
        String before = run("export", "dead/*").succeeded();

        restoreAndReopen(CLUSTER.addresses(), backup, "--shares", "dead/*", "--as", "undead/*");
        assertThat(run("export", "undead/*").succeeded()).containsOnlyOnce("deleted");
        try (var other = TestCluster.start(1)) {
            Hawser there = other.connect();
            // Its next shares then get the generation of the one that was deleted.
            while (generationOf(there.create("spare")) < generationOf(hawser.open("dead/yard"))) {
                there.delete("spare", there.locate("spare").id());
            }
            restoreAndReopen(other.addresses(), backup, "--shares", "dead/*");

            assertThat(hawser("export", "-c", other.addresses(), "dead/*").succeeded())
                    .isEqualTo(before)
                    .containsOnlyOnce("deleted");
        }
    }

    @Test
    void aReferenceOutOfTheRestoredSharesLeadsToNoObjectOfAnUnrelatedCluster() throws Exception {
        refer("live/yard", "ours", "live/call");
        run("backup", backup).succeeded();
        try (var other = TestCluster.start(1)) {
            Hawser there = other.connect();
            // Clusters that have deleted equally many shares give out the same generation.
            while (generationOf(there.create("live/call")) < generationOf(hawser.open("live/call"))) {
                there.delete("live/call", there.locate("live/call").id());
            }
            SharedMap<String, String> ships = there.open("live/call").map("ships", String.class);
            there.run(tx -> ships.put(tx, "ship", "unrelated"));
            assertThat(hawser("restore", "-c", other.addresses(), backup, "--shares", "live/yard")
                            .failed())
                    .contains("'live/call'", "--references");
            assertThat(there.list("live/yard")).isEmpty();
            restoreAndReopen(other.addresses(), backup, "--shares", "live/yard", "--references", "dead");

            SharedMap<String, Slot> slots = there.open("live/yard").map("slots", Slot.class);
            assertThat(there.fetchAsync(now -> String.valueOf(
                                    slots.require(now, "ours").ship().get(now)))
                            .exceptionally(Throwable::toString)
                            .join())
                    .isNotEqualTo("unrelated");
        }
    }

    @Test
    void aRestoreKeepsDeadReferencesApart() throws Exception {
        chargeTwoDeletedCalls("apart/restored");
        run("backup", backup).succeeded();
        try (var other = TestCluster.start(1)) {
            restoreAndReopen(other.addresses(), backup, "--shares", "apart/restored");

            assertThat(hawser("export", "-c", other.addresses(), "apart/restored")
                            .succeeded())
                    .contains("first fee", "second fee");
        }
    }

    @Test
    void anExportKeepsDeadReferencesApart() throws Exception {
        chargeTwoDeletedCalls("apart/exported");
        Files.writeString(lines, run("export", "apart/exported").succeeded());
        hawser.delete("apart/exported", hawser.locate("apart/exported").id());

        run("import", lines).succeeded();

        assertThat(run("export", "apart/exported").succeeded()).contains("first fee", "second fee");
        assertThat(hawser.list("apart/call")).isEmpty();
    }

    private void chargeTwoDeletedCalls(String ledger) throws Exception {
        Map<Ref<String>, String> byShip = new HashMap<>();
        for (String fee : List.of("first fee", "second fee")) {
            byShip.put(hawser.create("apart/call").map("ships", String.class).ref("ship"), fee);
            hawser.delete("apart/call", hawser.locate("apart/call").id());
        }
        SharedMap<String, Fees> fees = hawser.create(ledger).map("fees", Fees.class);
        hawser.run(tx -> fees.put(tx, "all", new Fees(byShip)));
    }

    @Test
    void aReferenceThatIsRestoredAfterItsTargetLeadsIntoNoLaterShare() throws Exception {
        hawser.create("steps/call");
        hawser.delete("steps/call", hawser.locate("steps/call").id());
        refer("steps/yard", "ours", "steps/call");
        run("backup", backup).succeeded();
        try (var other = TestCluster.start(1)) {
            for (String share : List.of("steps/call", "steps/yard")) {
                restoreAndReopen(other.addresses(), backup, "--shares", share, "--references", "inherited");
            }
            Hawser there = other.connect();
            do {
                there.delete("steps/call", there.locate("steps/call").id());
            } while (generationOf(there.create("steps/call")) < generationOf(hawser.open("steps/call")));

            assertThat(hawser("export", "-c", other.addresses(), "steps/*").succeeded())
                    .contains("deleted");
        }
    }

    @Test
    void sharesThatAreRestoredByNameFindEachOtherInAnyOrder() throws Exception {
        hawser.create("named/1/call");
        hawser.delete("named/1/call", hawser.locate("named/1/call").id());
        refer("named/1/yard", "ours", "named/1/call");
        refer("named/2/yard", "ours", "named/2/call");
        run("backup", backup).succeeded();
        try (var other = TestCluster.start(1)) {
            for (String share :
                    List.of("named/1/call", "named/1/yard", "named/2/yard", "named/2/yard", "named/2/call")) {
                hawser("restore", "-c", other.addresses(), backup, "--shares", share, "--references", "by-name")
                        .succeeded();
            }
            hawser("reopen", "-c", other.addresses(), "*").succeeded();

            assertThat(hawser("export", "-c", other.addresses(), "*").succeeded())
                    .isEqualTo(run("export", "named/*").succeeded());
        }
    }

    @Test
    void noRestoredReferenceLeadsToAShareThatMayLapseWithAnImport() throws Exception {
        refer("lapsing/yard", "ours", "lapsing/call");
        run("backup", backup).succeeded();
        try (var other = TestCluster.start(1)) {
            var importer = (HawserClient) other.connect();
            importer.fillAs(-1);
            importer.create("lapsing/call");

            assertThat(hawser(
                                    "restore",
                                    "-c",
                                    other.addresses(),
                                    backup,
                                    "--shares",
                                    "lapsing/yard",
                                    "--references",
                                    "by-name")
                            .failed())
                    .contains("lapsing/call", "closed by another import");
        }
    }

    @Test
    void aClusterWithoutHistoryKnowsItsOwnBackupAndItsSuccessorInheritsTheReferences() throws Exception {
        try (var first = TestCluster.start(ClusterPlan.servers(1).setting("history.size", "0m"));
                var successor = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            Files.writeString(lines, """
                    {"share":"yard","collection":"slots","key":"a","value":{"$ref":{"share":"stays","collection":"ships","key":"s"}}}
                    {"share":"yard","collection":"slots","key":"b","value":{"$ref":{"share":"goes","collection":"ships","key":"s"}}}
                    {"share":"yard","collection":"slots","key":"c","value":{"$ref":{"share":"gone","collection":"ships","key":"s"}}}
                    """);
            hawser("import", "-c", first.addresses(), lines).succeeded();
            hawser("backup", "-c", first.addresses(), backup).succeeded();
            restoreAndReopen(first.addresses(), backup, "--shares", "yard", "--as", "copy");
            hawser("restore", "-c", successor.addresses(), backup).succeeded();
            successor
                    .connect()
                    .delete("goes", successor.connect().locate("goes").id());
            successor.connect().create("goes");
            successor
                    .connect()
                    .delete("gone", successor.connect().locate("gone").id());

            restoreAndReopen(
                    successor.addresses(), backup, "--shares", "yard", "--as", "copy", "--references", "inherited");

            assertThat(hawser("export", "-c", successor.addresses(), "copy")
                            .succeeded()
                            .lines())
                    .map(line -> line.contains("deleted"))
                    .containsExactly(false, true, true);
            assertThat(successor.connect().list("gone")).isEmpty();
        }
    }

    @Test
    void aNullOfAnOlderExportIsImported() throws Exception {
        Files.writeString(lines, """
                {"share":"nulls","collection":"slots","key":"a","value":"MSKU1"}
                {"share":"nulls","collection":"slots","key":"b","value":null}
                """);

        run("import", lines).succeeded();

        assertThat(run("export", "nulls").succeeded())
                .hasLineCount(2)
                .contains("MSKU1", Base64.getEncoder().encodeToString(Fields.of("", Values.NULL)));
    }

    private static long generationOf(Share share) {
        return ((CountedShare) share).identity().generation();
    }

    @Test
    void anExportShowsAReferenceAsItWasAtItsMoment() throws Exception {
        SharedMap<String, String> filler = hawser.create("slow/a").map("filler", String.class);
        hawser.run(tx -> Stream.of("a", "b").forEach(key -> filler.put(tx, key, "x".repeat(600_000))));
        refer("slow/b", "early", "call/early");
        refer("slow/b", "late", "call/late");
        hawser.delete("call/early", hawser.locate("call/early").id());
        int late = hawser.locate("call/late").id();
        var pipe = new StringWriter() {
            @Override
            public void flush() {
                hawser.delete("call/late", late);
            }
        };

        int exitStatus = HawserCommand.commandLine()
                .setOut(new PrintWriter(pipe))
                .execute("export", "-c", CLUSTER.addresses(), "slow/*");

        assertThat(exitStatus).isZero();
        assertThat(hawser.list("call/late")).isEmpty();
        assertThat(pipe.toString().lines().filter(line -> line.contains("deleted")))
                .singleElement()
                .asString()
                .contains("call/early");
    }

    private void refer(String yard, String slot, String call) throws Exception {
        SharedMap<String, Slot> slots = hawser.create(yard).map("slots", Slot.class);
        SharedMap<String, String> ships = hawser.create(call).map("ships", String.class);
        hawser.run(tx -> {
            ships.put(tx, "ship", slot);
            slots.put(tx, slot, new Slot(ships.ref("ship")));
        });
    }

    @Test
    void aJobFromTheFutureOfARecoveredClusterIsNotOvertaken() throws Exception {
        SharedQueue<String> old = hawser.create("crane").queue("jobs", String.class);
        long nextYear = hawser.snapshot().time() + Lineage.LEAP_MICROS;
        var late = new Change.Put(
                Effects.appendsAfter(
                                CollectionKey.of("jobs", CollectionKind.QUEUE).prefix(), nextYear)
                        .from(),
                Fields.of("", Values.ofString("second")));
        hawser.run(tx -> old.append(tx, "first"));
        hawser.run(tx -> ((RawTransaction) tx).writer("crane").write(late));
        run("backup", backup).succeeded();
        hawser.delete("crane", hawser.locate("crane").id());

        restoreAndReopen(CLUSTER.addresses(), backup, "--shares", "crane");

        SharedQueue<String> jobs = hawser.open("crane").queue("jobs", String.class);
        hawser.run(tx -> jobs.append(tx, "third"));
        assertThat(jobs.values(hawser.snapshot())).containsExactly("first", "second", "third");
    }

    @Test
    void aRestoreIsRepeatedUnderAnyPatternAndDoublesNoJob() throws Exception {
        refer("again/a", "slot", "again/a");
        SharedQueue<String> first = hawser.create("again/b").queue("jobs", String.class);
        hawser.run(tx -> Stream.of("1", "2", "3").forEach(job -> first.append(tx, job)));
        run("backup", backup).succeeded();
        run("restore", backup, "--shares", "again/*", "--as", "copy/*").succeeded();
        assertThat(run("restore", backup, "--shares", "again/a", "--as", "copy/b")
                        .failed())
                .contains("another restore");

        restoreAndReopen(CLUSTER.addresses(), backup, "--shares", "again/b", "--as", "copy/b");

        assertThat(hawser.open("copy/b").queue("jobs", String.class).values(hawser.snapshot()))
                .containsExactly("1", "2", "3");
    }

    @Test
    void aShareIsRestoredWhileAnotherGroupIsDown() throws Exception {
        refer("lone", "slot", "lone");
        run("backup", backup).succeeded();
        try (var other = TestCluster.start(ClusterPlan.servers(3).replicas(1).groups(3))) {
            Hawser there = other.connect();
            ((HawserClient) there).fillAs(Filling.BY_A_RESTORE);
            there.create("lone");
            hawser("move", "-c", other.addresses(), "lone", 1).succeeded();
            var groups =
                    Json.read(there.admin("status", "{}"), ClusterStatus.class).groups();
            int needed = groups.get(1).wanted().get(0);
            other.crashServer(groups.stream()
                    .map(group -> group.wanted().get(0))
                    .filter(server ->
                            server != needed && !groups.get(0).wanted().contains(server))
                    .findAny()
                    .orElseThrow());
            Files.writeString(lines, """
                    {"share":"lone","collection":"more","key":1,"value":{"$ref":{"share":"lone","collection":"c","key":1}}}
                    """);

            restoreAndReopen(other.address(needed), backup, "--shares", "lone");
            hawser("import", "-c", other.address(needed), lines, "--add").succeeded();
        }
    }

    @Test
    void aRefusedCopyCreatesNoShare() throws Exception {
        refer("refused/b", "slot", "refused/a");
        Files.writeString(lines, run("export", "refused/b").succeeded());
        run("backup", backup).succeeded();
        refer("refused/b", "slot", "refused/b");
        hawser.delete("refused/a", hawser.locate("refused/a").id());

        assertThat(run("import", lines).failed()).contains("slots/slot");
        assertThat(run("restore", backup, "--shares", "refused/*").failed()).contains("overwrites nothing");

        assertThat(hawser.list("refused/")).containsExactly("refused/b");
    }

    @Test
    void anImportSwapsTheValuesOfAUniqueIndex() throws Exception {
        int count = 30;
        String padding = "x".repeat(90_000);
        SharedMap<Integer, Box> boxes = hawser.create("swap").map("boxes", Integer.class, Box.class);
        hawser.run(tx -> IntStream.range(0, count).forEach(n -> boxes.put(tx, n, new Box(n, ""))));
        run("index", "create", "--unique", "numbers", "swap", "boxes", "number").succeeded();
        Files.write(
                lines,
                IntStream.range(0, count)
                        .mapToObj(n -> boxLine(n, n % 3 == 0 ? (n + 3) % count : n, padding))
                        .toList());

        run("import", lines, "--overwrite").succeeded();

        hawser.open("swap");
        assertThat(boxes.values(hawser.snapshot()))
                .allMatch(box -> box.padding().equals(padding));
        assertThat(boxes.require(hawser.snapshot(), 0).number()).isEqualTo(3);
        Files.write(lines, List.of(boxLine(0, 1, "")));
        assertThat(run("import", lines, "--overwrite").failed()).contains("unique index");
        hawser.delete("swap", hawser.locate("swap").id());
    }

    private static String boxLine(int key, int number, String padding) {
        return "{'share':'swap','collection':'boxes','key':%d,'value':{'number':%d,'padding':'%s'}}"
                .formatted(key, number, padding)
                .replace('\'', '"');
    }

    private static Ran run(Object... arguments) {
        return hawser(Stream.concat(Stream.of(arguments), Stream.of("-c", CLUSTER.addresses()))
                .toArray());
    }
}
