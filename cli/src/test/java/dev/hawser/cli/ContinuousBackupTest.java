package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static dev.hawser.cli.Ran.restoreAndReopen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Feed;
import dev.hawser.FeedConsumer;
import dev.hawser.Hawser;
import dev.hawser.NotRetainedException;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.TransactionAbortedException;
import dev.hawser.cli.backup.BackupFile;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.client.HawserClient;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ContinuousBackupTest {
    record Slot(Ref<String> box, Set<Ref<String>> neighbours) {}

    private final Path folder;

    ContinuousBackupTest(@TempDir Path temporary) {
        folder = temporary.resolve("port");
    }

    @Test
    void anyMomentIsRestoredWholeAlsoFromWhileTheBackupWasAway() throws Exception {
        Set<Long> atFirst;
        Instant first;
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(3))) {
            Hawser hawser = cluster.connect();
            try (var tellers = new Tellers(hawser, 4)) {
                following(cluster, tellers::openBranch);
                tellers.openBranch();
                tellers.finishWithoutFailures();
                atFirst = tellers.confirmed();
            }
            // No list ever shows this share, so its generation can come only from the history.
            hawser.create("call");
            hawser.delete("call", hawser.locate("call").id());
            stow(hawser, "yard", "call");
            first = pause();
            hawser.delete("call", hawser.locate("call").id());
            hawser.delete("branch/0", hawser.locate("branch/0").id());
            Files.write(lastLog(), new byte[] {0, 0, 1, 0, 7}, StandardOpenOption.APPEND);
            following(cluster, () -> hawser.create("empty"));
        }

        assertThat(hawser("restore", "--check", folder).succeeded()).contains("is whole", "in 7 shares");
        assertThat(hawser("restore", "--at", "1h ago", folder).failed()).contains("begins at");
        assertThat(hawser("restore", "--at", "now", folder).failed()).contains("reaches only as far as");
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), "--at", first, folder).succeeded();
            Hawser hawser = restored.connect();
            assertThat(Tellers.audit(hawser)).isEqualTo(atFirst);
            assertThat(hawser.list("empty")).isEmpty();
            hawser.open("call");
            assertThat(slotIn(hawser, "yard").box().get(hawser.snapshot())).isEqualTo("loaded");
            assertThat(hawser("backup", "--follow", "-c", restored.addresses(), folder)
                            .failed())
                    .contains("another cluster");
        }
    }

    @Test
    void aMomentOfAnAbsenceHasJustItsIndexesAndEmptySharesAndEveryRestoreKeepsRevocationsAndConsumers()
            throws Exception {
        Path file = folder.resolveSibling("port.backup");
        var numbers = new IndexDefinition("numbers", "yard/*", "slots", "number", true);
        var seals = new IndexDefinition("seals", "yard/*", "slots", "seal", true);
        var thief = new Revocation(Revocation.Kind.SUBJECT, "thief", Revocation.FOREVER, Revocation.FOREVER);
        Instant moment;
        try (var cluster = TestCluster.start(1)) {
            Hawser hawser = cluster.connect();
            following(cluster, () -> hawser.create("yard/earlier"));
            hawser.delete("yard/earlier", hawser.locate("yard/earlier").id());
            hawser.admin("create-index", Json.write(numbers));
            hawser.create("yard/passing");
            moment = pause();
            hawser.delete("yard/passing", hawser.locate("yard/passing").id());
            hawser.admin("drop-index", Json.write(numbers));
            hawser.admin("create-index", Json.write(seals));
            hawser.create("yard/later");
            hawser.createFeed("billing", "yard/*");
            hawser.createFeed("backup/20270109", "*");
            // Earlier builds gave the folder's consumer this name.
            hawser.createFeed(
                    "backup/%08x".formatted(folder.toRealPath().toString().hashCode()), "*");
            following(cluster, () -> {
                awaitThePresent();
                hawser.admin("revoke", Json.write(thief));
                hawser.admin("set-quota", Json.write(Quota.ofShares("scratch/*", 0, 5)));
                hawser.admin("colocate", Json.write(new Colocation("port", List.of("yard/*"), 0)));
            });
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            assertThat(hawser("restore", "-c", restored.addresses(), "--at", moment, folder)
                            .succeeded())
                    .contains("revocations");

            Hawser hawser = restored.connect();
            assertThat(hawser.list("")).containsExactly("yard/passing");
            assertThat(hawser.admin("quotas", "{}")).contains("scratch/*");
            assertThat(hawser.admin("colocations", "{}")).contains("yard/*");
            assertThat(hawser.admin("indexes", "{}"))
                    .isEqualTo(Json.write(new IndexDefinition.Listing(List.of(numbers))));
            assertThat(Json.read(hawser.admin("revocations", "{}"), Revocations.class)
                            .all())
                    .containsExactly(thief);
            assertThat(hawser.consumers()).map(FeedConsumer::name).containsExactly("backup/20270109", "billing");
            Feed feed = hawser.feed("billing", "yard/*");
            assertThatThrownBy(feed::next).isInstanceOf(NotRetainedException.class);
        }
        assertThat(BackupFile.verify(file).consumers())
                .anyMatch(consumer -> consumer.name().equals("billing"));
        assertThat(BackupFile.verify(file).revocations().all()).containsExactly(thief);
    }

    @Test
    void noMomentHasAClosedShareBeforeItsFirstNote() throws Exception {
        Path empty = folder.resolveSibling("source.backup");
        List<Instant> early = new ArrayList<>();
        try (var cluster = TestCluster.start(1)) {
            cluster.connect().create("yard/empty");
            hawser("backup", "-c", cluster.addresses(), empty).succeeded();
            var filler = (HawserClient) cluster.connect();
            filler.fillAs(Filling.BY_A_RESTORE);
            filler.create("yard/beforeTheBase");
            following(cluster, () -> {
                early.add(Instant.now());
                filler.create("yard/followed");
                awaitThePresent();
                early.add(Instant.now());
            });
            early.add(pause());
            filler.create(List.of("yard/away", "yard/abandoned"));
            early.add(pause());
            for (String name : List.of("yard/beforeTheBase", "yard/followed", "yard/away")) {
                hawser("restore", "-c", cluster.addresses(), empty, "--shares", "yard/empty", "--as", name)
                        .succeeded();
                hawser("reopen", "-c", cluster.addresses(), name).succeeded();
            }
            following(cluster, () -> {});

            for (Instant moment : early) {
                assertThat(hawser("restore", "--check", "--at", moment, folder).succeeded())
                        .contains("in 1 shares");
            }
            assertThat(hawser(
                                    "restore",
                                    "-c",
                                    cluster.addresses(),
                                    "--at",
                                    early.get(3),
                                    "--shares",
                                    "yard/away",
                                    "--as",
                                    "copy",
                                    folder)
                            .failed())
                    .contains("has no share");
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), folder).succeeded();
            assertThat(restored.connect().list(""))
                    .containsExactly("yard/away", "yard/beforeTheBase", "yard/empty", "yard/followed");
            assertThat(((HawserClient) restored.connect()).closedShares()).isEmpty();
        }
    }

    @Test
    void eachFolderHasOneConsumerThoughAnotherHasItsPath() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            following(cluster, () -> {});
            Files.move(folder, folder.resolveSibling("another machine"));
            following(cluster, () -> {});
            following(cluster, () -> {});

            assertThat(cluster.connect().consumers()).hasSize(2);
        }
    }

    @Test
    void sharesAreRestoredBesideTheLiveOnesAndReferToEachOther() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            Hawser hawser = cluster.connect();
            stow(hawser, "port/yard", "port/call");
            following(cluster, () -> {});
            SharedMap<String, String> boxes = hawser.open("port/call").map("boxes", String.class);
            hawser.run(tx -> boxes.put(tx, "b1", "lost"));

            assertThat(hawser("restore", "-c", cluster.addresses(), folder, "--shares", "port/call")
                            .failed())
                    .contains("overwrites nothing");
            for (int run = 0; run < 2; run++) {
                assertThat(hawser("restore", "-c", cluster.addresses(), folder, "--shares", "port/*", "--as", "old/*")
                                .succeeded())
                        .contains("2 objects in 2 shares");
            }
            hawser("reopen", "-c", cluster.addresses(), "old/*").succeeded();

            SharedMap<String, String> restored = hawser.open("old/call").map("boxes", String.class);
            Slot slot = slotIn(hawser, "old/yard");
            assertThat(slot).isEqualTo(new Slot(restored.ref("b1"), Set.of(restored.ref("b2"))));
            assertThat(slot.box().get(hawser.snapshot())).isEqualTo("loaded");
            assertThat(boxes.get(hawser.snapshot(), "b1")).isEqualTo("lost");
        }
    }

    @Test
    void aReferenceOutOfTheRestoredSharesIsDeadJustIfItWasDead() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            Hawser hawser = cluster.connect();
            stow(hawser, "yard/1", "call/1");
            stow(hawser, "yard/2", "call/2");
            following(
                    cluster,
                    () -> hawser.delete("call/1", hawser.locate("call/1").id()));
        }
        try (var other = TestCluster.start(1)) {
            other.connect().create("call/1");
            for (String pattern : List.of("yard/*", "call/*")) {
                hawser("restore", "-c", other.addresses(), folder, "--shares", pattern, "--references", "by-name")
                        .succeeded();
            }
            hawser("reopen", "-c", other.addresses(), "*").succeeded();

            assertThat(hawser("export", "-c", other.addresses(), "yard/*")
                            .succeeded()
                            .lines())
                    .map(line -> line.contains("deleted"))
                    .containsExactly(true, false);
        }
    }

    @Test
    void indexesAreRestoredEvenOverDuplicatesThatAreOlder() throws Exception {
        record Box(String number) {}
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(1))) {
            Hawser hawser = cluster.connect();
            List<Share> yards = hawser.create(List.of("yard/1", "yard/2", "yard/3"));
            // These are more than a restore fills at once.
            hawser.create(IntStream.range(400, 1_000)
                    .mapToObj(number -> "yard/" + number)
                    .toList());
            hawser.run(tx -> yards.forEach(yard -> yard.map("slots", Box.class).put(tx, "a", new Box("MSKU1"))));
            following(
                    cluster,
                    () -> hawser(
                            "index",
                            "create",
                            "-c",
                            cluster.addresses(),
                            "--unique",
                            "numbers",
                            "yard/*",
                            "slots",
                            "number"));
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(3).forRestore())) {
            hawser("restore", "-c", restored.addresses(), folder).succeeded();

            Hawser hawser = restored.connect();
            SharedMap<String, Box> slots = hawser.open("yard/2").map("slots", Box.class);
            assertThatThrownBy(() -> hawser.run(tx -> slots.put(tx, "b", new Box("MSKU1"))))
                    .isInstanceOf(TransactionAbortedException.class);
            assertThat(hawser.find("numbers", "MSKU1")).hasSize(3);
        }
    }

    @Test
    void twoFormsOfOneNumberUnderAUniqueIndexAreBothRestored() throws Exception {
        record Whole(int kg) {}
        record Exact(BigDecimal kg) {}
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(1))) {
            Hawser hawser = cluster.connect();
            Share yard = hawser.create("yard");
            hawser.run(tx -> yard.map("slots", Whole.class).put(tx, "a", new Whole(5)));
            hawser.run(tx -> yard.map("slots", Exact.class).put(tx, "b", new Exact(new BigDecimal("5.00"))));
            following(
                    cluster,
                    () -> hawser(
                            "index", "create", "-c", cluster.addresses(), "--unique", "kg", "yard", "slots", "kg"));
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), folder).succeeded();

            Hawser hawser = restored.connect();
            SharedMap<String, Exact> slots = hawser.open("yard").map("slots", Exact.class);
            assertThat(hawser.find("kg", 5)).hasSize(2);
            assertThat(slots.get(hawser.snapshot(), "b")).isEqualTo(new Exact(new BigDecimal("5.00")));
            assertThatThrownBy(() -> hawser.run(tx -> slots.put(tx, "c", new Exact(new BigDecimal("5.0")))))
                    .isInstanceOf(TransactionAbortedException.class);
        }
    }

    @Test
    void laterBasesComeFromTheFolderAndLetOldFilesGo() throws Exception {
        Set<Long> confirmed;
        try (var cluster = TestCluster.start(1);
                var tellers = new Tellers(cluster.connect(), 3)) {
            following(
                    cluster,
                    () -> {
                        await(() -> !Files.exists(folder.resolve("00000001.backup")));
                        tellers.finishWithoutFailures();
                    },
                    "--keep",
                    "2s");
            confirmed = tellers.confirmed();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), folder).succeeded();
            assertThat(Tellers.audit(restored.connect())).isEqualTo(confirmed);
        }
    }

    @Test
    void aDamagedLogIsNeverTakenForTheEndAndTheNextRunMendsIt() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            following(cluster, () -> cluster.connect().create("yard"));
            Path damaged = lastLog();
            following(cluster, () -> cluster.connect().create("ship"));
            byte[] log = Files.readAllBytes(damaged);
            log[log.length - 1] ^= 1;
            Files.write(damaged, log);
            assertThat(hawser("restore", folder).failed()).contains("a checksum is wrong", "--at cluster:");

            following(cluster, () -> {});

            assertThat(hawser("restore", "--check", folder).succeeded()).contains("in 2 shares");
        }
    }

    @Test
    void aRollbackBetweenTheBaseAndItsFirstLogLeavesAGap() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            put(cluster, "early");
            cluster.stopServer(1);
            var volume = new VolumeSnapshot(cluster.folder().config(1).data());
            cluster.startServer(1);
            put(cluster, "lost");
            following(cluster, () -> {});
            Files.delete(lastLog());
            following(cluster, () -> {});
            assertThat(hawser("restore", "--check", folder).succeeded()).doesNotContain("gap");
            Files.delete(lastLog());

            cluster.stopServer(1);
            volume.rollBack();
            cluster.startServer(1);
            long baseTime = BackupFile.verify(folder.resolve("00000001.backup")).time();
            await(() -> put(cluster, "instead") > baseTime);
            following(cluster, () -> await(() -> Files.exists(folder.resolve("00000002.log"))));

            restoreAndReopen(cluster.addresses(), folder, "--shares", "yard", "--as", "copy");
            assertThat(hawser("export", "-c", cluster.addresses(), "copy").succeeded())
                    .contains("early", "instead")
                    .doesNotContain("lost");
            assertThat(hawser("restore", "--check", folder).succeeded()).contains("gap");
        }
    }

    @Test
    @Timeout(50)
    void aClusterWithoutHistoryIsRefusedButGetsAPlainBackupWithItsConsumers() throws IOException {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).setting("history.size", "0m"))) {
            assertThat(hawser("backup", "--follow", "-c", cluster.addresses(), folder)
                            .failed())
                    .contains("history.size");
            assertThat(folder).doesNotExist();

            Path file = folder.resolveSibling("port.backup");
            cluster.connect().createFeed("billing", "yard/*", Feed.Start.NOW);
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
            assertThat(BackupFile.verify(file).consumers()).hasSize(1);
        }
    }

    /** Returns a cluster time after the commit. No process stays that could bear witness to it. */
    private static long put(TestCluster cluster, String key) {
        try (Hawser hawser = cluster.connect()) {
            SharedMap<String, String> slots = hawser.create("yard").map("slots", String.class);
            hawser.runAsync(tx -> slots.put(tx, key, "box")).join();
            return hawser.snapshot().time();
        }
    }

    private static void stow(Hawser hawser, String yard, String call) throws OutcomeUnknownException {
        SharedMap<String, String> boxes = hawser.create(call).map("boxes", String.class);
        SharedMap<String, Slot> slots = hawser.create(yard).map("slots", Slot.class);
        hawser.run(tx -> {
            boxes.put(tx, "b1", "loaded");
            slots.put(tx, "s1", new Slot(boxes.ref("b1"), Set.of(boxes.ref("b2"))));
        });
    }

    private static Slot slotIn(Hawser hawser, String yard) {
        return hawser.open(yard).map("slots", Slot.class).require(hawser.snapshot(), "s1");
    }

    /** Returns a time of day that no commit is near. */
    static Instant pause() throws InterruptedException {
        Thread.sleep(50);
        Instant now = Instant.now();
        Thread.sleep(50);
        return now;
    }

    /** Runs the backup from before the work until it has all of that. */
    @Test
    void aBackupThatRunsWhileItsEmptyClusterIsRestoredIntoHasNoMomentOfThatRestore() throws Exception {
        Path file = folder.resolveSibling("port.backup");
        try (var source = TestCluster.start(1)) {
            Hawser hawser = source.connect();
            var boxes = hawser.create("yard").counter("boxes");
            hawser.run(tx -> boxes.add(tx, 1));
            hawser("backup", "-c", source.addresses(), file).succeeded();
        }
        try (var cluster = TestCluster.start(1)) {
            following(cluster, () -> {
                hawser("restore", "-c", cluster.addresses(), file).succeeded();
                await(() -> hawser("restore", "--check", folder).output().contains("1 objects"));
            });
        }

        assertThat(hawser("restore", "--check", folder).succeeded()).contains("It has a gap");
    }

    private void following(TestCluster cluster, Runnable work, String... options) throws InterruptedException {
        Object[] command = Stream.concat(
                        Stream.of("backup", "--follow", "-c", cluster.addresses(), folder.toString()),
                        Stream.of(options))
                .toArray();
        var backup = new Thread(() -> hawser(command));
        backup.start();
        try {
            await(() -> hawser("restore", "--check", folder).exitStatus() == 0);
            work.run();
            awaitThePresent();
        } finally {
            backup.interrupt();
            backup.join();
        }
    }

    private void awaitThePresent() {
        Instant now = Instant.now();
        await(() -> hawser("restore", "--check", "--at", now, folder).exitStatus() == 0);
    }

    private static void await(BooleanSupplier condition) {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("the backup gets on").isLessThan(1_200);
            LockSupport.parkNanos(50_000_000);
        }
    }

    private Path lastLog() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
    }
}
