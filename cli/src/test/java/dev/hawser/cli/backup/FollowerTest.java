package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.FeedConsumer;
import dev.hawser.Hawser;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Increment;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class FollowerTest {
    private final BackupFolder folder;

    FollowerTest(@TempDir Path path) {
        folder = new BackupFolder(path);
    }

    @Test
    void theFormerConsumerStaysUntilTheFolderHasWhatItHeldBack() throws Throwable {
        try (var cluster = TestCluster.start(1)) {
            Hawser hawser = cluster.connect();
            String former = "backup/%08x"
                    .formatted(folder.path().toRealPath().toString().hashCode());
            hawser.createFeed(former, "*");

            followUntil("Following the cluster", cluster);
            assertThat(hawser.consumers()).map(FeedConsumer::name).hasSize(2).contains(former);

            following(cluster, () -> await(() -> hawser.consumers().size() == 1));
            assertThat(hawser.consumers().get(0).name()).matches(BackupConsumer.NAMES);
        }
    }

    @Test
    void theConsumerHoldsTheHistoryWhileTheFirstBaseIsCopied() throws IOException {
        try (var cluster = TestCluster.start(1)) {
            Hawser hawser = cluster.connect();

            followUntil("Wrote a base", cluster);

            assertThat(hawser.consumers()).hasSize(1);
        }
    }

    /** The earlier run may have been killed between a write and its sync, and a power cut would then take that tail. */
    @Test
    void theLogOfAnEarlierRunIsMadeDurableBeforeAnythingIsBuiltOnIt(@TempDir Path scratch) throws Throwable {
        try (var cluster = TestCluster.start(1);
                var syncs = new Recording()) {
            following(cluster, () -> await(() -> !folder.logs().isEmpty()));
            String last = folder.log(folder.logs().last()).toString();
            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();

            followUntil("Following the cluster", cluster);

            syncs.dump(scratch.resolve("syncs.jfr"));
            assertThat(RecordingFile.readAllEvents(scratch.resolve("syncs.jfr")))
                    .filteredOn(event -> event.hasField("path"))
                    .map(event -> event.getString("path"))
                    .contains(last);
        }
    }

    @Test
    void aNewLogListsTheIndexesWithoutAskingTheDirectory() throws IOException {
        try (var cluster = TestCluster.start(1)) {
            var hawser = (HawserClient) cluster.connect();
            var numbers = new IndexDefinition("numbers", "yard/*", "slots", "number", true);
            hawser.admin("create-index", Json.write(numbers));
            var wayToDirectory = (HawserClient) cluster.connect();
            var watch = new DirectoryWatch(wayToDirectory, new BackupConsumer(hawser.feeds(), folder));
            var increment =
                    new Increment(HistoryPosition.after(1), 1, List.of(), false, List.of(), Slice.of(new byte[0]));
            watch.complete(increment, 7);
            wayToDirectory.close();

            watch.beginLog();
            LoggedIncrement first = watch.complete(increment, 7);

            assertThat(first.listsIndexes()).isTrue();
            assertThat(first.indexes()).containsExactly(numbers);
            assertThat(first.revocations()).isNotNull();
            assertThat(watch.complete(increment, 7).listsIndexes()).isFalse();
        }
    }

    @Test
    void aBackupThatIsCatchingUpLogsNothingThatItHasNotRead() throws IOException {
        try (var cluster = TestCluster.start(1)) {
            var hawser = (HawserClient) cluster.connect();
            var watch = new DirectoryWatch(hawser, new BackupConsumer(hawser.feeds(), folder));
            watch.beginLog();

            LoggedIncrement first = watch.complete(MadeUpFolder.commit(1, 1).increment(), 0);

            assertThat(first.colocations()).isNull();
            assertThat(first.quotas()).isNull();
            assertThat(first.revocations()).isNull();
        }
    }

    @Test
    void butItReadsTheRevocationsMeanwhile() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            var hawser = (HawserClient) cluster.connect();
            var watch = new DirectoryWatch(hawser, new BackupConsumer(hawser.feeds(), folder));
            var thief = new Revocation(Revocation.Kind.SUBJECT, "thief", Revocation.FOREVER, Revocation.FOREVER);
            hawser.admin("revoke", Json.write(thief));

            await(() -> new Revocations(List.of(thief))
                    .equals(watch.complete(MadeUpFolder.commit(1, 1).increment(), 0)
                            .revocations()));
        }
    }

    @Test
    void aConsumerThatIsMadeWhileItRunsIsLogged() throws Exception {
        try (var cluster = TestCluster.start(1)) {
            var hawser = (HawserClient) cluster.connect();
            var watch = new DirectoryWatch(hawser, new BackupConsumer(hawser.feeds(), folder));
            Increment increment = MadeUpFolder.commit(1, 1).increment();
            await(() -> watch.complete(increment, 0).consumers() != null);

            hawser.createFeed("billing", "yard/*");

            await(() -> {
                var logged = watch.complete(increment, 0).consumers();
                return logged != null
                        && logged.stream().anyMatch(each -> each.name().equals("billing"));
            });
        }
    }

    @Test
    void theEmptyListsThatTheLastReleaseLoggedWhileCatchingUpEraseNothing() throws IOException {
        var colocations = new Colocations(List.of(new Colocation("port", List.of("yard/*"), 0)));
        var quotas = new Quotas(List.of(new Quota("yard/*", false, 1 << 20, 0, 0, 0)));
        var files = new MadeUpFolder(folder);
        files.addBase(1, 10, 10);
        Increment caughtUp = MadeUpFolder.caughtUp(11).increment();
        files.addLog(
                1,
                10,
                new LoggedIncrement(caughtUp, true, List.of(), null, Chronicle.NONE, colocations, quotas, null, null));
        Increment behind = MadeUpFolder.commit(12, 12).increment();
        files.addLog(
                2,
                11,
                new LoggedIncrement(
                        behind, false, List.of(), null, Chronicle.NONE, Colocations.NONE, Quotas.NONE, null, null));

        assertThat(folder.latest().colocations()).isEqualTo(colocations);
        assertThat(folder.latest().quotas()).isEqualTo(quotas);
    }

    private void followUntil(String report, TestCluster cluster) {
        assertThatThrownBy(() -> follow(cluster, line -> {
                    if (line.startsWith(report)) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }

    private void following(TestCluster cluster, Executable work) throws Throwable {
        var backup = new Thread(new FutureTask<>(() -> {
            follow(cluster, line -> {});
            return true;
        }));
        backup.start();
        try {
            work.execute();
        } finally {
            backup.interrupt();
            backup.join();
        }
    }

    private void follow(TestCluster cluster, Consumer<String> report) throws IOException {
        try (var follower = new Follower(
                () -> cluster.builder().asOperator().connect(),
                folder.path(),
                Duration.ofSeconds(1),
                Duration.ofMinutes(1),
                report)) {
            follower.run();
        }
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        for (int tries = 0; !condition.call(); tries++) {
            assertThat(tries).as("the backup gets on").isLessThan(600);
            Thread.sleep(50);
        }
    }
}
