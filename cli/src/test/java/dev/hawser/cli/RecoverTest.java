package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Ref;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's recoveries of real servers, by the commands in the guide. */
@Timeout(300)
class RecoverTest {
    record Slot(Ref<String> ship) {}

    private static final int MOVES = 20;

    private final Path folder;
    private final LocalCluster cluster;
    private long lostTime;

    RecoverTest(@TempDir Path folder) {
        this.folder = folder;
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                ClusterPlan.servers(3).groups(1).jvmOptions("-Xmx512m", "-XX:TieredStopAtLevel=1"));
    }

    @Test
    void oneLostDiskLosesNothingAndTwoCloseTheSharesUntilTheyAreChecked() throws Exception {
        try (cluster) {
            // Group 1 then logs a version of the set of stores that the recovered cluster does not have.
            hawser("grow", "-c", cluster.addresses(), "--groups", 2).succeeded();
            hawser("status", "-c", cluster.addresses(), "--wait", 60).succeeded();
            Thread follower = follow("running");
            try (Hawser running = Hawser.connect(cluster.addresses())) {
                running.create(List.of("yard", "berth"));
                copyFolder("running", "absent");
                recoverWithoutLoss();
                while (running.state() != ConnectionState.CONNECTED) {
                    assertThat(running.state()).isNotEqualTo(ConnectionState.CLOSED);
                    Thread.sleep(100);
                }
                long boxes = running.transact(running.open("berth").counter("boxes")::get);
                assertThat(boxes).isEqualTo(MOVES);
                recoverFromOneOldFolder(follower);
                while (running.state() != ConnectionState.CLOSED) {
                    Thread.sleep(100);
                }
                assertThatBackupsGoOn();
            } finally {
                stop(follower);
            }
        }
    }

    /** One of them has had the lost commits, and the other must not take what has survived for the whole history. */
    private void assertThatBackupsGoOn() throws InterruptedException {
        stop(follow("absent"));
        assertThat(folder.resolve("absent/00000002.backup"))
                .as("a base comes before any new log")
                .exists();
        assertThat(hawser("restore", "--check", folder.resolve("running")).succeeded())
                .contains("It has a gap");
        assertThat(hawser("restore", "--check", folder.resolve("absent"), "--at", "cluster:" + lostTime)
                        .failed())
                .contains("begins again at");
    }

    private void copyFolder(String from, String to) throws IOException {
        Path copy = Files.createDirectory(folder.resolve(to));
        try (Stream<Path> files = Files.list(folder.resolve(from))) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
    }

    /** Starts a continuous backup, and waits until it has caught up. */
    private Thread follow(String name) throws InterruptedException {
        var follower = new Thread(() -> hawser("backup", "--follow", "-c", cluster.addresses(), folder.resolve(name)));
        follower.start();
        awaitPresent(follower, name);
        return follower;
    }

    private void awaitPresent(Thread follower, String name) throws InterruptedException {
        Instant moment;
        do {
            assertThat(follower.isAlive()).as("the backup goes on").isTrue();
            moment = Instant.now();
            Thread.sleep(1_000);
        } while (hawser("restore", "--check", folder.resolve(name), "--at", moment)
                        .exitStatus()
                != 0);
    }

    private static void stop(Thread follower) throws InterruptedException {
        follower.interrupt();
        follower.join();
    }

    private void recoverWithoutLoss() throws IOException {
        TransactionId committed = move();
        TransactionId unused;
        try (Hawser hawser = Hawser.connect(cluster.addresses())) {
            unused = hawser.newTransactionId();
            referToDeletedShare(hawser);
        }
        Path backup = folder.resolve("before.backup");
        hawser("backup", "-c", cluster.addresses(), backup).succeeded();
        assertThat(step("seal", 1, "1.sealed").failed()).contains("in use");
        cluster.servers().forEach(ServerProcess::kill);
        cluster.server(3).wipe();
        Map<String, Integer> before = filesIn(cluster.server(1).dataFolder());

        step("seal", 1, "1.sealed").succeeded();
        step("seal", 2, "2.sealed").succeeded();
        step("seal", 2, "2.again").succeeded();
        assertThat(step("seal", 2, "2.sealed").failed()).contains("never overwrites");
        assertThat(step("seal", 3, "3.sealed").failed()).contains("no data folder");
        cluster.server(1).start();
        assertThatThrownBy(cluster.server(1)::awaitReady).hasMessageContaining("was sealed for a recovery");
        byte[] whole = Files.readAllBytes(folder.resolve("2.sealed"));
        Files.write(folder.resolve("2.short"), Arrays.copyOf(whole, whole.length - 100));
        assertThat(build("first", "1.sealed", "2.short").failed()).contains("2.short is damaged or was cut short");
        assertThat(build("first", "2.sealed", "2.again").failed()).contains("Only 1 of its 3 voters");
        assertThat(build("first", "1.sealed", "2.sealed").succeeded()).contains("Nothing is lost.");
        assertThat(step("install", 1, "1.sealed").failed()).contains("not a recovered cluster");
        for (String file : List.of("1.sealed", "first")) {
            assertThat(Files.readString(folder.resolve(file), StandardCharsets.ISO_8859_1))
                    .as("an earlier release must refuse it")
                    .contains("of Hawser, format " + Versions.CLUSTER.newest());
        }
        installAndStart("first");

        try (Stream<Path> inData = Files.list(cluster.server(1).dataFolder())) {
            assertThat(filesIn(inData.filter(Files::isDirectory).findAny().orElseThrow()))
                    .isEqualTo(before);
        }
        hawser("status", "-c", cluster.addresses(), "--wait", 60).succeeded();
        try (Hawser hawser = Hawser.connect(cluster.addresses())) {
            assertThat(counts(hawser)).containsExactly((long) -MOVES, (long) MOVES);
            assertThat(hawser.resolve(committed)).isInstanceOf(Resolution.Committed.class);
            assertThat(hawser.resolve(unused)).isInstanceOf(Resolution.NothingWritten.class);
        }
        // Every entry of the share must stay as it is, the dead reference too.
        Ran.restoreAndReopen(cluster.addresses(), backup, "--shares", "yard", "--as", "copy");
        try (Hawser hawser = Hawser.connect(cluster.addresses())) {
            hawser.open(List.of("yard", "copy"));
            var now = (RawSnapshot) hawser.snapshot();
            InOrder.scan(
                    now.reader("yard").base().pages(),
                    KeyRange.ORDINARY,
                    (key, object) -> assertThat(now.reader("copy").get(key)).isEqualTo(object));
        }
    }

    private static void referToDeletedShare(Hawser hawser) {
        Ref<String> ship = hawser.create("call").map("ships", String.class).ref("ship");
        SharedMap<String, Slot> slots = hawser.open("yard").map("slots", Slot.class);
        hawser.runAsync(tx -> slots.put(tx, "A1", new Slot(ship))).join();
        hawser.delete("call", hawser.locate("call").id());
    }

    private void recoverFromOneOldFolder(Thread follower) throws InterruptedException {
        cluster.server(3).kill();
        TransactionId lost = move();
        lostTime = lost.birth();
        cluster.server(1).wipe();
        cluster.server(2).kill();
        assertThat(step("install", 3, "first").succeeded()).contains("nothing was changed");
        step("seal", 3, "3.sealed").succeeded();

        Ran refused = build("second", "3.sealed");
        assertThat(refused.exitStatus()).isEqualTo(3);
        assertThat(refused.output())
                .contains(
                        "MAY BE LOST",
                        "Server 1: It is not among",
                        "yard (group",
                        "newest consumers",
                        "--accept-data-loss 0,1,2");
        assertThat(build("second", "3.sealed", "--accept-data-loss=1").exitStatus())
                .isEqualTo(3);
        assertThat(build("second", "1.sealed", "3.sealed").failed()).contains("files of one cluster");
        assertThat(folder.resolve("second")).doesNotExist();
        build("second", "3.sealed", "--accept-data-loss=0,1,2").succeeded();
        assertThat(step("install", 2, "second").failed()).contains("may hold commits that the recovery has lost");
        step("seal", 2, "2.late").succeeded();
        assertThat(step("install", 2, "second").failed()).contains("built without it");
        build("stale", "1.sealed", "2.sealed").succeeded();
        assertThat(step("install", 3, "stale").failed()).contains("lacks what the folder has");
        cluster.server(2).wipe();
        installAndStart("second");

        assertThat(hawser("status", "-c", cluster.addresses()).failed()).contains("'yard'", "hawser recover reopen");
        try (Hawser planner = Hawser.builder(cluster.addresses())
                        .deadline(Duration.ofSeconds(2))
                        .connect();
                Hawser operator =
                        Hawser.builder(cluster.addresses()).asOperator().connect()) {
            assertThatThrownBy(() -> planner.open("yard"))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("closed until");
            assertThat(counts(operator)).containsExactly((long) -MOVES, (long) MOVES);
            assertThat(planner.resolve(lost)).isInstanceOf(Resolution.Expired.class);
        }
        String listing =
                refused.output().replaceAll("(?s).*hawser (history [^']+)'.*", "$1* -c " + cluster.addresses());
        hawser((Object[]) listing.split(" ", -1)).succeeded();
        hawser("get", "-c", cluster.addresses(), "--as-operator", "yard").succeeded();
        hawser("backup", "-c", cluster.addresses(), folder.resolve("closed.backup"))
                .succeeded();
        awaitPresent(follower, "running");
        assertThat(closedOnceRestored("closed.backup")).contains("yard", "berth");
        assertThat(closedOnceRestored("running")).contains("yard", "berth");
        hawser("recover", "reopen", "-c", cluster.addresses()).succeeded();
        awaitPresent(follower, "running");
        assertThat(closedOnceRestored("running")).isEmpty();
        // The cluster rightly warns until the backup has acknowledged a position after the gap.
        while (hawser("status", "-c", cluster.addresses()).output().contains("consumer 'backup/")) {
            Thread.sleep(100);
        }
        hawser("status", "-c", cluster.addresses(), "--wait", 60).succeeded();
        move();
    }

    private List<String> closedOnceRestored(String backup) {
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), folder.resolve(backup))
                    .succeeded();
            var client = (HawserClient) restored.connect();
            List<String> closed = client.closedShares().stream()
                    .map(each -> each.share().name())
                    .toList();
            if (!closed.isEmpty()) {
                hawser("reopen", "-c", restored.addresses(), "*").succeeded();
            }
            assertThat(counts(client)).containsExactly((long) -MOVES, (long) MOVES);
            return closed;
        }
    }

    /** Commits across both groups, and returns the last id. */
    private TransactionId move() {
        try (Hawser hawser = Hawser.connect(cluster.addresses())) {
            var shares = hawser.create(List.of("yard", "berth"));
            TransactionId id = hawser.newTransactionId();
            for (int i = 0; i < MOVES; i++) {
                id = hawser.newTransactionId();
                hawser.runAsync(TransactionOptions.DEFAULT.withId(id), tx -> {
                            shares.get(0).counter("boxes").add(tx, -1);
                            shares.get(1).counter("boxes").add(tx, 1);
                        })
                        .join();
            }
            return id;
        }
    }

    private static List<Long> counts(Hawser hawser) {
        return hawser.open(List.of("yard", "berth")).stream()
                .map(share -> share.counter("boxes").get(hawser.snapshot()))
                .toList();
    }

    private void installAndStart(String file) {
        cluster.servers().forEach(server -> step("install", server.id(), file).succeeded());
        cluster.startAll();
    }

    private Ran step(String step, int server, String file) {
        return hawser("recover", step, "--config", cluster.folder().configFile(server), folder.resolve(file));
    }

    private Ran build(String output, String... filesAndOptions) {
        return hawser(Stream.concat(
                        Stream.of("recover", "build", "--out", folder.resolve(output)),
                        Stream.of(filesAndOptions).map(word -> word.startsWith("--") ? word : folder.resolve(word)))
                .toArray());
    }

    /** Returns a hash of each file, by its name before any seal. */
    private static Map<String, Integer> filesIn(Path data) throws IOException {
        Map<String, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.list(data)) {
            for (Path file : files.filter(each -> !each.endsWith("lock")).toList()) {
                hashes.put(
                        file.getFileName().toString().replace("sealed-", ""),
                        Files.readString(file, StandardCharsets.ISO_8859_1).hashCode());
            }
        }
        return hashes;
    }
}
