package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Ref;
import dev.hawser.RefusalReason;
import dev.hawser.RefusedException;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.cli.admin.IndexCommand;
import dev.hawser.cli.backup.Cut;
import dev.hawser.cli.backup.Manifest;
import dev.hawser.cli.backup.Restorer;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.launch.LocalCluster;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ShareListing;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final ClusterPlan SMALL = ClusterPlan.servers(1).groups(2);

    private static final String BACKUP_OF_0_2_0 =
            "SFdCSwAAAAEAAAAeXKRr8zsqHAe9Wy6B9de4AeD6mqeuNAIEY2FsbAR5YXJkAgAAABWRMr0TAAEIYm94ZXMBYjEJAAcFbG9hZGVk"
                    + "AAAAIMbz/04BAQhzbG90cwFzMRQDYm94Dw8EY2FsbAhib3hlcwFiMQ==";

    record Slot(Ref<String> box) {}

    private final Path file;

    BackupTest(@TempDir Path folder) {
        file = folder.resolve("port.backup");
    }

    @Test
    void aBackupUnderLoadIsOneCutWithEveryEarlierCommit() {
        Set<Long> confirmedBefore;
        try (var cluster = TestCluster.start(3);
                var tellers = new Tellers(cluster.connect(), 6)) {
            confirmedBefore = tellers.confirmed();
            var backup = CompletableFuture.supplyAsync(
                    () -> hawser("backup", "-c", cluster.addresses(), file), task -> new Thread(task).start());
            for (int opened = 0; opened < 20 && !backup.isDone(); opened++) {
                tellers.openBranch();
            }
            backup.join().succeeded();
            tellers.finishWithoutFailures();
        }

        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            Hawser early = restored.builder().deadline(Duration.ofSeconds(1)).connect();
            assertThatThrownBy(() -> early.create("branch/0")).hasMessageContaining("hawser restore");
            early.close();

            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertThat(Tellers.audit(restored.connect())).containsAll(confirmedBefore);
            assertThat(hawser("restore", "-c", restored.addresses(), file).failed())
                    .contains("already has shares");
        }
    }

    @Test
    void aLastBackupUnderLoadHasEveryCommitAndCanBeUndone() {
        Set<Long> confirmed;
        try (var cluster = TestCluster.start(3);
                var tellers = new Tellers(cluster.connect(), 3)) {
            hawser("backup", "--last", "-c", cluster.addresses(), file).succeeded();

            assertThat(hawser("status", "-c", cluster.addresses()).failed()).contains("the cluster is read-only");
            assertThatThrownBy(tellers::openBranch).hasMessageContaining("read-only");
            confirmed = tellers.finishWithRefusals(RefusalReason.READ_ONLY);

            hawser("read-only", "off", "-c", cluster.addresses()).succeeded();
            try (var later = new Tellers(cluster.connect(), 4)) {
                assertThat(later.confirmed()).isNotEmpty();
            }
        }

        try (var restored = TestCluster.start(SMALL)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertThat(Tellers.audit(restored.connect())).isEqualTo(confirmed);
        }
    }

    @Test
    void aShareCreatedBehindTheBackupsBackIsInTheCut() throws IOException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            SharedCounter old = application.create("old").counter("boxes");
            Hawser overtaken = spying(cluster.connect(), call -> {
                if (call.equals("open") && application.list("new").isEmpty()) {
                    SharedCounter created = application.create("new").counter("boxes");
                    application
                            .transactAsync(tx -> {
                                old.add(tx, -1);
                                created.add(tx, 1);
                                return true;
                            })
                            .join();
                }
            });

            Manifest manifest = Cut.take(overtaken, Duration.ofSeconds(60)).writeTo(file);

            assertThat(manifest.shares()).containsExactly("new", "old");
            assertThat(manifest.objects()).isEqualTo(2);
        }
    }

    @Test
    void whatIsMovedOutOfAShareThatIsThenDeletedIsInTheCut() throws IOException, OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            SharedCounter aboard = application.create("call").counter("boxes");
            SharedCounter ashore = application.create("yard").counter("boxes");
            application.run(tx -> aboard.add(tx, 1));
            var snapshotTaken = new AtomicBoolean();
            Hawser backup = cluster.connect();
            Hawser overtaken = spying(backup, call -> {
                if (call.equals("snapshot") && backup.snapshot().holds("call")) {
                    snapshotTaken.set(true);
                } else if (snapshotTaken.get() && !application.list("call").isEmpty()) {
                    application
                            .runAsync(tx -> {
                                aboard.add(tx, -1);
                                ashore.add(tx, 1);
                            })
                            .join();
                    application.delete("call", application.locate("call").id());
                }
            });

            Manifest manifest = Cut.take(overtaken, Duration.ofSeconds(60)).writeTo(file);

            // The snapshot is from before the move, so the box is still aboard.
            assertThat(manifest.shares()).containsExactlyInAnyOrder("call", "yard");
            assertThat(manifest.objects()).isEqualTo(1);
        }
    }

    @Test
    void aCutLacksAnIndexOnlyIfItHasWhatPrecededItsDropping() throws IOException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            SharedCounter boxes = application.create("yard").counter("boxes");
            String index = Json.write(new IndexDefinition("numbers", "yard", "slots", "number", true));
            application.admin("create-index", index);
            var snapshotTaken = new AtomicBoolean();
            var isDropped = new AtomicBoolean();
            Hawser backup = cluster.connect();
            Hawser overtaken = spying(backup, call -> {
                if (call.equals("snapshot") && backup.snapshot().holds("yard")) {
                    snapshotTaken.set(true);
                } else if (snapshotTaken.get() && !isDropped.getAndSet(true)) {
                    application.runAsync(tx -> boxes.add(tx, 1)).join();
                    application.admin("drop-index", index);
                }
            });

            Manifest manifest = Cut.take(overtaken, Duration.ofSeconds(60)).writeTo(file);

            assertThat(manifest.indexes()).hasSize(manifest.objects() == 0 ? 1 : 0);
        }
    }

    @Test
    void whatIsMovedOutOfAShareBeforeItsGroupHearsOfItsDeletionIsInTheCut()
            throws IOException, OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            SharedCounter aboard = application.create("call").counter("boxes");
            SharedCounter ashore = application.create("yard").counter("boxes");
            application.run(tx -> aboard.add(tx, 1));
            Hawser backup = cluster.connect();
            var listings = new AtomicInteger();
            // For twenty listings the directory has marked the share, and its group still takes commits.
            InvocationHandler slowDeletion = (proxy, method, arguments) -> {
                boolean isListing = method.getName().equals("admin") && arguments[0].equals("shares");
                if (isListing && listings.incrementAndGet() <= 20) {
                    var call = new ShareListing.Item("call", 0, 1, 1, true);
                    var yard = new ShareListing.Item("yard", 0, 1, 1, false);
                    return Json.write(new ShareListing(1, List.of(call, yard)));
                }
                if (isListing && listings.get() == 21) {
                    application.run(tx -> {
                        aboard.add(tx, -1);
                        ashore.add(tx, 1);
                    });
                    application.delete("call", application.locate("call").id());
                }
                return method.invoke(backup, arguments);
            };
            var overtaken = (Hawser)
                    Proxy.newProxyInstance(Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, slowDeletion);

            Manifest manifest = Cut.take(overtaken, Duration.ofSeconds(60)).writeTo(file);

            assertThat(manifest.shares()).containsExactly("yard");
            assertThat(manifest.objects()).isEqualTo(1);
        }
    }

    @Test
    void referencesReachTheSameSharesAfterARestoreAndNoLaterOnes() throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            SharedMap<String, Slot> slots = hawser.create("yard").map("slots", Slot.class);
            for (String slot : List.of("first", "second", "departed")) {
                String name = slot.equals("departed") ? "other" : "call";
                SharedMap<String, String> boxes = hawser.create(name).map("boxes", String.class);
                hawser.run(tx -> {
                    boxes.put(tx, "box", slot);
                    slots.put(tx, slot, new Slot(boxes.ref("box")));
                });
                if (!slot.equals("second")) {
                    hawser.delete(name, hawser.locate(name).id());
                }
            }
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }

        try (var restored = TestCluster.start(SMALL)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            SharedMap<String, Slot> slots =
                    hawser.create(List.of("yard", "call", "other")).get(0).map("slots", Slot.class);
            Snapshot now = hawser.snapshot();

            assertThat(slots.require(now, "second").box().get(now)).isEqualTo("second");
            for (String stale : List.of("first", "departed")) {
                assertThatThrownBy(() -> slots.require(now, stale).box().get(now))
                        .isInstanceOf(ShareDeletedException.class);
            }
        }
    }

    @Test
    void aShareWithTheLongestNameIsRestored() throws OutcomeUnknownException {
        String name = "x".repeat(200);
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            hawser.create(name);
            hawser.delete(name, hawser.locate(name).id());
            SharedCounter visits = hawser.create(name).counter("visits");
            hawser.run(tx -> visits.add(tx, 7));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }

        try (var restored = TestCluster.start(SMALL)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            assertThat(hawser.open(name).counter("visits").get(hawser.snapshot()))
                    .isEqualTo(7);
        }
    }

    @Test
    void aBackupMadeByTheLastReleaseRestoresWithItsReferences() throws IOException {
        Files.write(file, Base64.getDecoder().decode(BACKUP_OF_0_2_0));

        try (var restored = TestCluster.start(SMALL)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            List<Share> shares = hawser.open(List.of("yard", "call"));
            Ref<String> box = shares.get(0)
                    .map("slots", Slot.class)
                    .require(hawser.snapshot(), "s1")
                    .box();

            assertThat(box.get(hawser.snapshot())).isEqualTo("loaded");
            assertThat(box).isEqualTo(shares.get(1).map("boxes", String.class).ref("b1"));
        }
    }

    @Test
    void queuesKeepTheirOrderAndOldIdsAreNeverCalledAborted() throws OutcomeUnknownException {
        TransactionId committed;
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            // An empty restore makes this cluster seem much older than the new one will be.
            hawser.admin("begin-restore", Json.write(Order.forBackup(1, Micros.of(Duration.ofDays(900)))));
            hawser.admin("finish-restore", Json.write(Order.forBackup(1, 0)));
            SharedQueue<String> log =
                    hawser.create(List.of("office", "empty")).get(0).queue("log", String.class);
            hawser.run(tx -> log.append(tx, "first"));
            committed = hawser.newTransactionId();
            hawser.run(TransactionOptions.DEFAULT.withId(committed), tx -> log.append(tx, "second"));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }

        try (var restored = TestCluster.start(SMALL)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            SharedQueue<String> log = hawser.open("office").queue("log", String.class);
            hawser.run(tx -> log.append(tx, "third"));

            assertThat(hawser.list("")).containsExactly("empty", "office");
            List<String> taken = hawser.transact(tx -> List.of(log.take(tx), log.take(tx), log.take(tx)));
            assertThat(taken).containsExactly("first", "second", "third");
            assertThat(hawser.resolve(committed)).isInstanceOf(Resolution.Expired.class);
            assertThat(hawser.resolve(hawser.newTransactionId())).isInstanceOf(Resolution.NothingWritten.class);
        }
    }

    @Test
    void aClientOfTheOldClusterIsToldAndNeverGoesBackwards() throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser old = cluster.connect();
            SharedCounter visits = old.create("office").counter("visits");
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
            old.run(tx -> visits.add(tx, 1));
            var closed = new CompletableFuture<ConnectionState>();
            old.watchState(Runnable::run, state -> {
                if (state == ConnectionState.CLOSED) {
                    closed.complete(state);
                }
            });

            cluster.crashServer(1);
            Folders.delete(cluster.folder().config(1).data());
            hawser("init", "--config", cluster.folder().configFile(1), "--replicas", 1, "--for-restore")
                    .succeeded();
            cluster.startServer(1);
            hawser("restore", "-c", cluster.addresses(), file).succeeded();

            assertThat(closed).succeedsWithin(Duration.ofSeconds(60));
            assertThat(visits.get(old.snapshot())).isEqualTo(1);
            assertThatThrownBy(() -> old.run(tx -> visits.add(tx, 1))).isInstanceOf(RefusedException.class);
        }
    }

    @Test
    void moreSharesThanASessionMayOpenAreBackedUp() throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            for (String wing : List.of("east/", "west/")) {
                Hawser hawser = cluster.connect();
                List<Share> shares = hawser.create(IntStream.range(0, 2_100)
                        .mapToObj(number -> wing + number)
                        .toList());
                hawser.run(tx -> shares.forEach(share -> share.counter("visits").add(tx, 7)));
            }

            assertThat(hawser("backup", "-c", cluster.addresses(), file).succeeded())
                    .contains("4,200 objects in 4,200 shares");
        }
        try (var restored = TestCluster.start(SMALL)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            assertThat(hawser.open("west/999").counter("visits").get(hawser.snapshot()))
                    .isEqualTo(7);
        }
    }

    @Test
    void aDamagedBackupIsRefusedBeforeAnythingIsRestored() throws IOException, OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            List<Share> shares = hawser.create(List.of("a", "b"));
            hawser.run(tx -> shares.forEach(share -> share.counter("visits").add(tx, 1)));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
            assertThat(hawser("backup", "-c", cluster.addresses(), file).failed())
                    .contains("never overwrites");
        }
        assertThat(hawser("restore", "--check", file).succeeded()).contains("is whole");
        byte[] whole = Files.readAllBytes(file);

        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 0x10;
            for (byte[] damaged :
                    List.of(changed, Arrays.copyOf(whole, at), Arrays.copyOf(whole, whole.length + 1 + at))) {
                Files.write(file, damaged);
                assertThatThrownBy(() -> Restorer.restore(file, () -> {
                            throw new AssertionError("it connected");
                        }))
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void anInterruptedRestoreServesNothingAndCanBeRunAgain() {
        Set<Long> confirmed;
        try (var cluster = TestCluster.start(SMALL);
                var tellers = new Tellers(cluster.connect(), 6)) {
            tellers.finishWithoutFailures();
            confirmed = tellers.confirmed();
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(SMALL);
                Hawser early =
                        restored.builder().deadline(Duration.ofSeconds(1)).connect()) {
            var blocks = new AtomicLong();
            Hawser dying = spying(restored.connect(), call -> {
                if (call.equals("transactAsync") && blocks.incrementAndGet() == 4) {
                    throw new IllegalStateException("killed");
                }
            });
            assertThatThrownBy(() -> Restorer.restore(file, () -> dying)).hasMessage("killed");
            assertThatThrownBy(() -> early.open("branch/0")).hasMessageContaining("hawser restore");
            restored.restartServer(1);

            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertThat(Tellers.audit(restored.connect())).isEqualTo(confirmed);
        }
    }

    @Test
    void aRestoreHoldsOnlyAPartOfTheDataAtATime() throws IOException, OutcomeUnknownException {
        String megabyte = "x".repeat(1_000_000);
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            for (Share share : hawser.create(List.of("a", "b", "c", "d"))) {
                SharedMap<Integer, String> boxes = share.map("boxes", Integer.class, String.class);
                hawser.run(tx -> IntStream.range(0, 3).forEach(box -> boxes.put(tx, box, megabyte)));
            }
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(SMALL)) {
            Hawser client = restored.connect();
            var mostOpen = new AtomicLong();

            Restorer.restore(
                    file,
                    () -> spying(
                            client,
                            // Some calls come from inside a body, where no snapshot may be taken.
                            call -> mostOpen.accumulateAndGet(
                                    CompletableFuture.supplyAsync(client::snapshot)
                                            .join()
                                            .shares()
                                            .size(),
                                    Math::max)));

            assertThat(mostOpen).hasValueBetween(1, 2);
            Hawser hawser = restored.connect();
            int count = hawser.transact(hawser.open("d").map("boxes", Integer.class, String.class)::size);
            assertThat(count).isEqualTo(3);
        }
    }

    @Test
    void aRestoreSlowsDownForServersWithLittleMemory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path kept)
            throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            SharedMap<Integer, String> boxes = hawser.create("yard").map("boxes", Integer.class, String.class);
            for (int filled = 0; filled < 200_000; filled += 5_000) {
                int first = filled;
                hawser.run(
                        tx -> IntStream.range(first, first + 5_000).forEach(box -> boxes.overwrite(tx, box, "MSKU1")));
            }
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        ClusterPlan plan = ClusterPlan.servers(1).groups(2).forRestore().jvmOptions("-Xmx256m");
        try (var restored = LocalCluster.start(kept, plan)) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            Duration patience = Duration.ofMinutes(1);
            try (Hawser hawser = Hawser.builder(restored.addresses())
                    .connectTimeout(patience)
                    .deadline(patience)
                    .connect()) {
                int count = hawser.transact(hawser.open("yard").map("boxes", Integer.class, String.class)::size);
                assertThat(count).isEqualTo(200_000);
            }
        }
    }

    @Test
    void aRestoreSpreadsTheLargeSharesOverTheGroups() throws OutcomeUnknownException {
        List<String> yards = IntStream.range(0, 8).mapToObj(i -> "yard/" + i).toList();
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            for (Share yard : hawser.create(yards)) {
                hawser.run(tx -> yard.map("plans", byte[].class).put(tx, "all", new byte[50_000]));
            }
            hawser.create(IntStream.range(0, 300).mapToObj(i -> "call/" + i).toList());
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(4).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            Hawser hawser = restored.connect();
            assertThat(yards)
                    .map(yard -> hawser.locate(yard).group())
                    .containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3, 4, 4);
        }
    }

    @Test
    void aRestorePlacesTheLargestSharesByTheBytesOfEachServerEvenIfItIsInterrupted() throws OutcomeUnknownException {
        Map<String, Integer> megabytes = Map.of("yard", 2, "berth/1", 1, "berth/2", 1);
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            for (String name : megabytes.keySet()) {
                SharedMap<Integer, byte[]> plans = hawser.create(name).map("plans", Integer.class, byte[].class);
                hawser.run(tx -> IntStream.range(0, 11 * megabytes.get(name))
                        .forEach(plan -> plans.put(tx, plan, new byte[100_000])));
            }
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored =
                TestCluster.start(ClusterPlan.servers(2).replicas(1).groups(4).forRestore())) {
            Hawser client = restored.connect();
            InvocationHandler killedAfterAMove = (proxy, method, arguments) -> {
                Object result = method.invoke(client, arguments);
                if (method.getName().equals("admin")
                        && Arrays.toString(arguments).contains("\"move\"")) {
                    throw new IllegalStateException("killed");
                }
                return result;
            };
            var dying = (Hawser) Proxy.newProxyInstance(
                    Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, killedAfterAMove);
            Throwable ending = catchThrowable(() -> Restorer.restore(file, () -> dying));
            assertThat(ending).hasMessage("killed");

            hawser("restore", "-c", restored.addresses(), file).succeeded();

            Hawser hawser = restored.connect();
            ClusterStatus status = Json.read(hawser.admin("status", "{}"), ClusterStatus.class);
            Map<List<Integer>, Integer> plansOfServer = new HashMap<>();
            for (String name : megabytes.keySet()) {
                int plans = hawser.transact(hawser.open(name).map("plans", Integer.class, byte[].class)::size);
                plansOfServer.merge(
                        status.groups().get(hawser.locate(name).group()).wanted(), plans, Integer::sum);
            }
            assertThat(plansOfServer.values()).containsExactly(22, 22);
        }
    }

    @Test
    void aRestoreThatDoesNotFitSaysWhatToDoAndCanBeRunAgain() throws IOException, OutcomeUnknownException {
        Files.write(file, Base64.getDecoder().decode(BACKUP_OF_0_2_0));
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            Hawser client = restored.connect();
            InvocationHandler noRoom =
                    (proxy, method, arguments) -> method.getName().equals("transactAsync")
                            ? CompletableFuture.completedFuture(new Outcome.Refused<>(
                                    client.newTransactionId(), RefusalReason.CLUSTER_FULL, "No room."))
                            : method.invoke(client, arguments);
            var full = (Hawser)
                    Proxy.newProxyInstance(Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, noRoom);

            assertThatThrownBy(() -> Restorer.restore(file, () -> full))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContainingAll("does not fit (CLUSTER_FULL)", "Raise their 'memory'", "more stores");

            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            Map<String, String> boxes = hawser.transact(hawser.open("call").map("boxes", String.class)::entries);
            assertThat(boxes).containsExactly(Map.entry("b1", "loaded"));
        }
    }

    @Test
    void aRestoreThatWasPausedWritesNothingOnceAnotherHasOpenedTheCluster() throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            SharedMap<String, String> yard = hawser.create("yard").map("slots", String.class);
            hawser.run(tx -> yard.put(tx, "A-12", "MSKU1"));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            Hawser client = restored.connect();
            Hawser application = restored.connect();
            Hawser paused = spying(client, call -> {
                if (call.equals("transactAsync")) {
                    hawser("restore", "-c", restored.addresses(), file).succeeded();
                    SharedMap<String, String> yard = application.open("yard").map("slots", String.class);
                    assertThat(application
                                    .runAsync(tx -> yard.delete(tx, "A-12"))
                                    .join())
                            .isInstanceOf(Outcome.Committed.class);
                }
            });

            Throwable ending = catchThrowable(() -> Restorer.restore(file, () -> paused));

            Map<String, String> slots =
                    application.transact(application.open("yard").map("slots", String.class)::entries);
            assertThat(slots).isEmpty();
            assertThat(ending).isInstanceOf(IllegalStateException.class).hasStackTraceContaining("has been restored");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStalledRestoreNeverLeavesAnOpenClusterWithoutItsIndex(boolean wakesBeforeTheOpening)
            throws OutcomeUnknownException {
        record Box(String number) {}
        var index = new IndexDefinition("numbers", "yard", "slots", "number", !wakesBeforeTheOpening);
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            SharedMap<String, Box> yard = hawser.create("yard").map("slots", Box.class);
            hawser.run(tx -> List.of("A", "B").forEach(slot -> yard.put(tx, slot, new Box("MSKU1"))));
            hawser.admin("create-index", Json.write(index));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            Hawser client = restored.connect();
            var hasStalled = new AtomicBoolean();
            InvocationHandler stalling = (proxy, method, arguments) -> {
                if (index.unique() && method.getName().equals("transactAsync")) {
                    IndexCommand.awaitBuild(client, index.name(), waiting -> {});
                }
                if (Arrays.toString(arguments).contains(wakesBeforeTheOpening ? "finish-restore" : "drop-index")) {
                    hasStalled.set(true);
                    if (wakesBeforeTheOpening) {
                        client.admin("drop-index", Json.write(index));
                    } else {
                        hawser("restore", "-c", restored.addresses(), file).succeeded();
                    }
                }
                return method.invoke(client, arguments);
            };
            var stalled = (Hawser)
                    Proxy.newProxyInstance(Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, stalling);

            assertThatThrownBy(() -> Restorer.restore(file, () -> stalled)).hasStackTraceContaining("another run");
            if (wakesBeforeTheOpening) {
                hawser("restore", "-c", restored.addresses(), file).succeeded();
            }

            assertThat(hasStalled).isTrue();
            assertThat(restored.connect().admin("indexes", "{}")).contains("numbers");
        }
    }

    @Test
    void aRestoreSpreadsUniqueIndexesOverTheGroupsAndKeepsOverlappingOnesTogether() throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(1))) {
            Hawser hawser = cluster.connect();
            for (String port : List.of("north", "south")) {
                for (Share share : hawser.create(List.of(port + "/berth", port + "/gate", port + "/yard"))) {
                    hawser.run(tx -> share.map("plans", byte[].class).put(tx, "plan", new byte[500_000]));
                }
                hawser.admin(
                        "create-index",
                        Json.write(new IndexDefinition(port + "-seals", port + "/y*", "slots", "seal", true)));
                hawser.admin(
                        "create-index", Json.write(new IndexDefinition(port, port + "/*", "slots", "number", true)));
            }
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored =
                TestCluster.start(ClusterPlan.servers(2).replicas(1).groups(2).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            Hawser hawser = restored.connect();
            assertThat(hawser.locate("north/yard").group())
                    .isEqualTo(hawser.locate("north/gate").group())
                    .isNotEqualTo(hawser.locate("south/yard").group());
        }
    }

    /** Dealt out in their order, the two large ports would share a group, whose servers may have no room for both. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreSpreadsColocationsByTheirSizes(boolean hasUniqueIndex) throws OutcomeUnknownException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            for (String port : List.of("north", "creek", "south", "cove")) {
                hawser("colocate", "set", "-c", cluster.addresses(), port, port + "/*")
                        .succeeded();
                if (hasUniqueIndex) {
                    var index = new IndexDefinition(port, port + "/yard*", "slots", "box", true);
                    hawser.admin("create-index", Json.write(index));
                }
                byte[] plan = new byte[port.endsWith("th") ? 500_000 : 10];
                for (Share share : hawser.create(List.of(port + "/berth", port + "/yard1", port + "/yard2"))) {
                    hawser.run(tx -> share.map("plans", byte[].class).put(tx, "plan", plan));
                }
            }
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored =
                TestCluster.start(ClusterPlan.servers(2).replicas(1).groups(2).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            var ports = Json.read(restored.connect().admin("colocations", "{}"), Colocations.Listing.class)
                    .colocations();
            assertThat(ports).hasSize(4).allMatch(port -> port.shares() == 3 && port.elsewhere() == 0);
            assertThat(ports)
                    .filteredOn(port -> port.name().endsWith("th"))
                    .map(Colocations.Item::group)
                    .containsExactlyInAnyOrder(1, 2);
        }
    }

    @Test
    void aUniqueIndexWithoutSharesIsRestoredBesideOneThatOverlapsItInAColocation() {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            hawser("colocate", "set", "-c", cluster.addresses(), "north", "north/*")
                    .succeeded();
            hawser("colocate", "set", "-c", cluster.addresses(), "south", "south/*")
                    .succeeded();
            hawser.admin(
                    "create-index", Json.write(new IndexDefinition("cold", "south/yard/cold*", "plugs", "box", true)));
            hawser.admin(
                    "create-index", Json.write(new IndexDefinition("yards", "south/yard/*", "slots", "box", true)));
            hawser.create(List.of("north/berth", "south/berth", "south/yard/1"));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertThat(Json.read(restored.connect().admin("colocations", "{}"), Colocations.Listing.class)
                            .colocations())
                    .hasSize(2)
                    .allMatch(port -> port.shares() > 0 && port.elsewhere() == 0);
        }
    }

    @Test
    void aRestoreKeepsEachPortInAGroupOfItsOwn() throws OutcomeUnknownException {
        List<String> areas = List.of("/berth", "/gate", "/yard");
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(3))) {
            Hawser hawser = cluster.connect();
            for (String port : List.of("north", "south")) {
                for (Share share :
                        hawser.create(areas.stream().map(area -> port + area).toList())) {
                    hawser.run(tx -> share.map("plans", byte[].class).put(tx, "plan", new byte[500_000]));
                }
                assertThat(hawser("colocate", "set", "-c", cluster.addresses(), port, port + "/*", "--group", 3)
                                .succeeded())
                        .contains("belong in group 3", "are together");
            }
            hawser("colocate", "set", "-c", cluster.addresses(), "gone", "gone/*")
                    .succeeded();
            hawser("colocate", "drop", "-c", cluster.addresses(), "gone").succeeded();
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored =
                TestCluster.start(ClusterPlan.servers(2).replicas(1).groups(2).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertThat(hawser("colocate", "list", "-c", restored.addresses())
                            .succeeded()
                            .lines()
                            .skip(1))
                    .map(line -> line.replaceAll(" +", " "))
                    .containsExactly("north 1 3 0 north/*", "south 2 3 0 south/*");
        }
    }

    @Test
    void aClusterThatAwaitsItsRestoreResolvesNothingAndAfterItKnowsThatLaterIdsAreNotItsOwn()
            throws OutcomeUnknownException {
        TransactionId inTheBackup;
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser hawser = cluster.connect();
            SharedCounter visits = hawser.create("office").counter("visits");
            inTheBackup = hawser.newTransactionId();
            hawser.run(TransactionOptions.DEFAULT.withId(inTheBackup), tx -> visits.add(tx, 1));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        var halfADayLater = new TransactionId(
                inTheBackup.owner(), inTheBackup.origin(), inTheBackup.birth() + Micros.of(Duration.ofHours(12)));
        var asYoungAsTheNewCluster = new TransactionId(inTheBackup.owner(), inTheBackup.origin(), 1);

        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            Hawser early = restored.builder().deadline(Duration.ofSeconds(2)).connect();
            Resolution beforeTheRestore = early.resolve(asYoungAsTheNewCluster);
            hawser("restore", "-c", restored.addresses(), file).succeeded();

            assertAll(
                    () -> assertThat(beforeTheRestore).isInstanceOf(Resolution.Unknown.class),
                    () -> assertThat(restored.connect().resolve(halfADayLater)).isInstanceOf(Resolution.Expired.class));
        }
    }

    @Test
    void afterGoingBackToAnOlderBackupTheIdsOfTheReplacedClusterHaveExpired() throws IOException {
        Files.write(file, Base64.getDecoder().decode(BACKUP_OF_0_2_0));

        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser hawser = restored.connect();
            TransactionId own = hawser.newTransactionId();
            // A cluster that is one more restore away from that backup has a time that is so far ahead.
            var replaced =
                    new TransactionId(own.owner(), own.origin() + 1, own.birth() + Micros.of(Duration.ofDays(30)));

            assertThat(hawser.resolve(replaced)).isInstanceOf(Resolution.Expired.class);
            assertThat(hawser.resolve(own)).isInstanceOf(Resolution.NothingWritten.class);
        }
    }

    @Test
    void aClusterThatHasSaidThatAnIdWroteNothingTakesNoBackup() throws IOException {
        Files.write(file, Base64.getDecoder().decode(BACKUP_OF_0_2_0));

        try (var ordinary = TestCluster.start(SMALL)) {
            Hawser early = ordinary.connect();
            TransactionId own = early.newTransactionId();
            var ofTheOldCluster = new TransactionId(own.owner(), own.origin() + 1, 1);
            assertThat(early.resolve(ofTheOldCluster)).isInstanceOf(Resolution.NothingWritten.class);

            assertThat(hawser("restore", "-c", ordinary.addresses(), file).failed())
                    .contains("--for-restore");
        }
    }

    @Test
    void aBackupIsTakenWhileAProgramDeletesAShareWheneverItLists() throws IOException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            Iterator<Share> calls = application
                    .create(IntStream.range(0, 400).mapToObj(i -> "call/" + i).toList())
                    .iterator();
            Hawser overtaken = spying(cluster.connect(), call -> {
                if (call.equals("admin")) {
                    String doomed = calls.next().name();
                    application.delete(doomed, application.locate(doomed).id());
                }
            });

            Manifest manifest = Cut.take(overtaken, Duration.ofSeconds(20)).writeTo(file);

            assertThat(manifest.shares()).contains("call/399").doesNotContain("call/0");
        }
    }

    @Test
    void aBackupIsTakenWhileAShareComesAndGoesBetweenAnyTwoLists() {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            application.create("yard");
            Deque<CompletableFuture<Void>> calls = new ArrayDeque<>(List.of(CompletableFuture.completedFuture(null)));
            // The program runs beside the backup, which waits for it for as long as it gets on.
            Hawser overtaken = spying(cluster.connect(), method -> {
                if (method.equals("admin")) {
                    if (calls.getLast().isDone()) {
                        calls.getLast().join();
                        calls.add(CompletableFuture.runAsync(() -> {
                            application.create("call");
                            application.delete(
                                    "call", application.locate("call").id());
                        }));
                    }
                    calls.getLast()
                            .copy()
                            .completeOnTimeout(null, 400, TimeUnit.MILLISECONDS)
                            .join();
                }
            });

            assertThatCode(() -> Cut.take(overtaken, Duration.ofSeconds(30))).doesNotThrowAnyException();
            assertThatCode(calls.getLast()::join)
                    .as("the program is only delayed")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void boxesThatHopThroughShortLivedSharesAreEachRestoredOnce() throws IOException {
        try (var cluster = TestCluster.start(SMALL)) {
            Hawser application = cluster.connect();
            var stopping = new AtomicBoolean();
            List<CompletableFuture<Void>> hoppers = Stream.of("a", "b", "c")
                    .map(box -> hop(application, box, stopping))
                    .toList();
            try {
                Cut.take(cluster.connect(), Duration.ofSeconds(60)).writeTo(file);
            } finally {
                stopping.set(true);
            }
            hoppers.forEach(CompletableFuture::join);
        }

        try (var restored = TestCluster.start(ClusterPlan.servers(1).groups(2).forRestore())) {
            hawser("restore", "-c", restored.addresses(), file).succeeded();
            Hawser reader = restored.connect();

            assertThat(reader.open(reader.list("")))
                    .filteredOn(share -> share.counter("boxes").get(reader.snapshot()) != 0)
                    .extracting(share -> share.name().substring(0, 1))
                    .containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    /** Keeps moving a box into a new share, and deleting the one that it has left. */
    private static CompletableFuture<Void> hop(Hawser application, String box, AtomicBoolean stopping) {
        SharedCounter first = application.create(box + 0).counter("boxes");
        application.runAsync(tx -> first.add(tx, 1)).join();
        Runnable hopping = () -> {
            SharedCounter here = first;
            for (int i = 1; !stopping.get(); i++) {
                SharedCounter from = here;
                SharedCounter to = application.create(box + i).counter("boxes");
                Outcome<?> outcome = application
                        .runAsync(tx -> {
                            from.add(tx, -1);
                            to.add(tx, 1);
                        })
                        .join();
                assertThat(outcome).isInstanceOf(Outcome.Committed.class);
                application.delete(
                        box + (i - 1), application.locate(box + (i - 1)).id());
                here = to;
            }
        };
        return CompletableFuture.runAsync(hopping, task -> new Thread(task).start());
    }

    @Test
    void theLongestListOfSharesComesInPages() {
        try (var cluster = TestCluster.start(SMALL);
                Hawser operator = cluster.builder()
                        .asOperator()
                        .deadline(Duration.ofSeconds(60))
                        .connect()) {
            // Quotation marks take twice their room in JSON.
            for (int from = 0; from < 100_000; from += 4_000) {
                operator.create(IntStream.range(from, from + 4_000)
                                .mapToObj(i -> i + "\"".repeat(195))
                                .toList())
                        .forEach(Share::close);
            }

            ShareListing listing = ShareListing.fetch("", arguments -> operator.admin("shares", arguments));

            assertThat(listing.shares().stream().distinct().count()).isEqualTo(100_000);
        }
    }

    /** Returns a client that names each of its methods to the listener before it runs it. */
    @Test
    void aRestoredLeaseRunsOutOnlyOnceTheClusterIsOpenSoThatConsumersLearnOfItsEnd() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            Hawser hawser = cluster.connect();
            var lease = hawser.lease(hawser.create("quay").map("cranes", String.class), "QC1", Duration.ofSeconds(2));
            hawser.run(tx -> lease.acquire(tx, "console-7"));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            Hawser client = restored.connect();
            Restorer.restore(file, () -> (Hawser) Proxy.newProxyInstance(
                    Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, (proxy, method, arguments) -> {
                        if (Arrays.toString(arguments).contains("finish-restore")) {
                            // This stands for a large backup, and outlasts the lease and its grace.
                            Thread.sleep(14_000);
                        }
                        return method.invoke(client, arguments);
                    }));

            Hawser hawser = restored.connect();
            var cranes = hawser.open("quay").map("cranes", String.class);
            while (hawser.<Integer>transact(cranes::size) > 0) {
                Thread.sleep(100);
            }
            assertThat(hawser("history", "-c", restored.addresses(), "quay").succeeded())
                    .contains("lease ended", "QC1");
        }
    }

    private static Hawser spying(Hawser client, Consumer<String> beforeCall) {
        return (Hawser) Proxy.newProxyInstance(
                Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, (proxy, method, arguments) -> {
                    beforeCall.accept(method.getName());
                    return method.invoke(client, arguments);
                });
    }
}
