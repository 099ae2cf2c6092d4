package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.kernel.values.Values;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ArchiveTest {
    private static final String CALL = "call/10 42";

    record Box(String number, double weight) {}

    private final Path folder;

    ArchiveTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void everyCommitThatIsConfirmedMeanwhileIsInTheFile() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(2))) {
            Hawser hawser = cluster.connect();
            List<Share> shares = hawser.create(List.of(CALL, "yard"));
            assertThat(hawser.locate(CALL).group())
                    .isNotEqualTo(hawser.locate("yard").group());
            Share call = shares.get(0);
            SharedCounter loaded = call.counter("loaded");
            SharedCounter left = shares.get(1).counter("left");
            hawser.run(tx -> {
                call.map("boxes", Box.class).put(tx, "a", new Box("MSKU1", Double.NaN));
                call.queue("jobs", String.class).append(tx, "lift");
                call.list("plan", String.class).append(tx, "first", "discharge");
                call.set("holds", String.class).add(tx, "MSKU1");
            });
            List<CompletableFuture<Integer>> cranes = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> loadUntilRefused(hawser, loaded, left), task -> new Thread(task).start()))
                    .limit(8)
                    .toList();
            while (loaded.get(hawser.snapshot()) == 0) {
                Thread.sleep(1);
            }

            assertThat(archive(cluster).succeeded()).contains("Archived");
            long confirmed = cranes.stream().mapToLong(CompletableFuture::join).sum();
            assertThat(hawser.list("")).containsExactly("yard");
            assertThat(archive(cluster).succeeded()).contains("is gone", "call%2F10+42.");

            hawser("import", "-c", cluster.addresses(), onlyFile()).succeeded();
            Hawser later = cluster.connect();
            Share back = later.open(CALL);
            later.run(tx -> back.counter("loaded").add(tx, 1));
            assertThat(confirmed).isPositive().isEqualTo(hawser.<Long>transact(left::get));
            assertThat(back.counter("loaded").get(later.snapshot())).isEqualTo(confirmed + 1);
        }
    }

    private static int loadUntilRefused(Hawser hawser, SharedCounter loaded, SharedCounter left) {
        for (int confirmed = 0; ; confirmed++) {
            try {
                hawser.run(tx -> {
                    loaded.add(tx, 1);
                    left.add(tx, 1);
                });
            } catch (HawserException refused) {
                return confirmed;
            } catch (OutcomeUnknownException unknown) {
                throw new IllegalStateException(unknown);
            }
        }
    }

    @Test
    void aRunThatDiedAfterSealingIsFinishedAndNoCopyOfTheShareIsSealed(@TempDir Path backups) throws Exception {
        Path backup = backups.resolve("port.backup");
        try (var cluster = TestCluster.start(ClusterPlan.servers(1))) {
            Hawser hawser = cluster.connect();
            SharedCounter loaded = hawser.create(CALL).counter("loaded");
            hawser.run(tx -> loaded.add(tx, 7));
            int id = hawser.locate(CALL).id();
            assertThat(hawser("archive", "-c", cluster.addresses(), CALL, "--to", folder.resolve("absent"))
                            .failed())
                    .contains("no folder");
            hawser.run(tx -> loaded.add(tx, 1));
            seal(hawser);
            assertThatThrownBy(() -> hawser.run(tx -> loaded.add(tx, 1))).hasMessageContaining("archiv");
            hawser("backup", "-c", cluster.addresses(), backup).succeeded();

            assertThat(archive(cluster, "--id", id + 1).failed()).contains("has the id " + id + ", and was left alone");
            archive(cluster, "--id", id).succeeded();
            assertThat(onlyFile()).content().hasLineCount(1).contains("\"value\":8");

            Ran.restoreAndReopen(cluster.addresses(), backup, "--shares", CALL);
            assertThat(archive(cluster, "--id", id).succeeded()).contains("is gone", "was left alone");
            assertThat(archive(cluster, "--id", id + 9).failed()).contains("None of the archives");
            assertWritable(cluster.connect());
        }
        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            hawser("restore", "-c", restored.addresses(), backup).succeeded();
            assertWritable(restored.connect());
        }
    }

    record Load(List<Ref<Box>> boxes) {}

    /** The object is just within the limit, and the marks that stand for its references' generations would take it beyond. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLargestObjectsAreArchivedAndComeBack(boolean areReferencesDead) throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1))) {
            Hawser hawser = cluster.connect();
            SharedMap<String, Box> boxes = hawser.create("yard/A").map("boxes", Box.class);
            SharedMap<String, Load> loads = hawser.create(CALL).map("loads", Load.class);
            var load = new Load(IntStream.range(0, 35_000)
                    .mapToObj(n -> boxes.ref("MSKU%07d".formatted(n)))
                    .toList());
            Key named = CollectionKey.of("named", CollectionKind.STRING_MAP).keyOf("a");
            hawser.run(tx -> {
                loads.put(tx, "inbound", load);
                Raw.writer(tx, CALL).write(new Change.Put(named, Fields.of("n".repeat(60_000), Values.ofLong(1))));
            });
            if (areReferencesDead) {
                hawser.delete("yard/A", hawser.locate("yard/A").id());
            }

            archive(cluster).succeeded();
            hawser("import", "-c", cluster.addresses(), onlyFile()).succeeded();

            Hawser later = cluster.connect();
            assertThat(later.open(CALL)
                            .map("loads", Load.class)
                            .require(later.snapshot(), "inbound")
                            .boxes())
                    .isEqualTo(load.boxes());
            assertThat(onlyFile())
                    .hasContent(
                            hawser("export", "-c", cluster.addresses(), CALL).succeeded());
        }
    }

    @Test
    void aShareWhoseExportCannotBeImportedIsNotSealed() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1))) {
            Hawser hawser = cluster.connect();
            hawser.create(CALL);
            // No client writes this generation, which an import takes for that of whichever share has the name.
            var reference = new Reference("a*", Long.MAX_VALUE, Key.EMPTY);
            hawser.run(tx ->
                    Raw.writer(tx, CALL).write(new Change.Put(Key.of("raw"), Fields.of("", reference.encode()))));

            assertThat(archive(cluster).failed()).contains("holds a '*'");

            assertWritable(hawser);
        }
    }

    @Test
    void sealingTakesTheAdminRightOnTheShare() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).secured())) {
            TrialSecurity security = cluster.folder().security().orElseThrow();
            cluster.connect().create(CALL);
            try (Hawser clerk = cluster.builder()
                    .token(() -> security.token("clerk", Duration.ofHours(1), "write:call/*"))
                    .connect()) {
                clerk.open(CALL);
                assertThatThrownBy(() -> seal(clerk)).hasMessageContaining("admin right");
                assertWritable(clerk);
            }
            Path token = Files.writeString(
                    Files.createDirectory(folder.resolve("tokens")).resolve("agent"),
                    security.token("agent", Duration.ofHours(1), "admin:call/*"));
            archive(cluster, "--trust", security.authority(), "--token-file", token)
                    .succeeded();
        }
    }

    private static void seal(Hawser hawser) throws OutcomeUnknownException {
        hawser.run(tx -> Raw.writer(tx, CALL).write(new Change.Put(SealNote.KEY, Fields.NONE)));
    }

    private static void assertWritable(Hawser hawser) throws OutcomeUnknownException {
        SharedCounter other = hawser.open(CALL).counter("other");
        hawser.run(tx -> other.add(tx, 1));
        assertThat(other.get(hawser.snapshot())).isEqualTo(1);
    }

    private Ran archive(TestCluster cluster, Object... more) {
        return hawser(
                Stream.concat(Stream.of("archive", "-c", cluster.addresses(), CALL, "--to", folder), Stream.of(more))
                        .toArray());
    }

    private Path onlyFile() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            List<Path> all = files.toList();
            assertThat(all).hasSize(1);
            return all.get(0);
        }
    }
}
