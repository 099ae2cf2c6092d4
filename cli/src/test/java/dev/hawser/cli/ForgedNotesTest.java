package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.Notes;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.kernel.values.Values;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any writer of a share can put anything into its maps of notes. That decides nothing about other shares, nor whether its own is closed. */
@Timeout(300)
class ForgedNotesTest {
    private static final int FORGERS = 24;
    private static final CollectionKey IMPORTS = CollectionKey.of(Notes.OF_IMPORTS, CollectionKind.STRING_MAP);
    private static final CollectionKey KEYS = CollectionKey.of(Notes.OF_KEYS, CollectionKind.STRING_MAP);
    private static final CollectionKey SLOTS = CollectionKey.of("slots", CollectionKind.STRING_MAP);

    private final Path folder;

    ForgedNotesTest(@TempDir Path folder) {
        this.folder = folder;
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 2));
    }

    /** An odd seed has no history, so its backup is a cut in memory. */
    @ParameterizedTest
    @MethodSource("seeds")
    void allSharesAreBackedUpRestoredAndExportedOpen(int seed) throws Exception {
        var random = new Random(seed);
        boolean hasHistory = seed % 2 == 0;
        Path file = folder.resolve("port.backup");
        Path continuous = folder.resolve("port");
        try (var cluster =
                TestCluster.start(ClusterPlan.servers(1).setting("history.size", hasHistory ? "64m" : "0m"))) {
            String address = cluster.addresses();
            Hawser hawser = cluster.connect();
            var yard = hawser.create("yard").map("slots", String.class);
            hawser.run(tx -> yard.put(tx, "A1", "MSKU1"));
            forge(0, cluster, random);
            if (hasHistory) {
                try (var backup = new RunningBackup(address, continuous)) {
                    forge(FORGERS / 3, cluster, random);
                    backup.awaitThePresent();
                }
                forge(2 * FORGERS / 3, cluster, random);
                try (var backup = new RunningBackup(address, continuous)) {
                    backup.awaitThePresent();
                }
                assertThat(hawser("export", "-c", address, "*").succeeded()).contains("MSKU1");
                assertThat(hawser.history(HistoryQuery.of("*")).toList()).isNotEmpty();
            }
            hawser("backup", "-c", address, file).succeeded();

            Ran.restoreAndReopen(address, file, "--shares", "forger/*", "--as", "copy/*");
            assertThat(((HawserClient) hawser).closedShares()).isEmpty();
        }

        for (Path backup : hasHistory ? List.of(file, continuous) : List.of(file)) {
            hawser("restore", "--check", backup).succeeded();
            try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
                hawser("restore", "-c", restored.addresses(), backup).succeeded();

                Hawser hawser = restored.connect();
                assertThat(((HawserClient) hawser).closedShares()).isEmpty();
                assertThat(hawser.list("forger/")).hasSize(hasHistory ? FORGERS : FORGERS / 3);
                assertThat(hawser.open("yard").map("slots", String.class).values(hawser.snapshot()))
                        .containsExactly("MSKU1");
            }
        }
    }

    /** Makes a third of the shares. The first was once closed, as an import has created it. */
    private void forge(int first, TestCluster cluster, Random random) throws IOException, OutcomeUnknownException {
        Hawser hawser = cluster.connect();
        if (first == 0) {
            Path lines = folder.resolve("port.jsonl");
            Files.writeString(lines, "{\"share\":\"forger/0\",\"collection\":\"c\",\"key\":1,\"value\":1}");
            hawser("import", "-c", cluster.addresses(), lines).succeeded();
        }
        for (int number = first; number < first + FORGERS / 3; number++) {
            String name = hawser.create("forger/" + number).name();
            List<Change.Put> puts = new ArrayList<>();
            puts.add(new Change.Put(SLOTS.keyOf("A1"), Fields.NONE));
            puts.add(new Change.Put(IMPORTS.keyOf("whole"), objectOf(loadNote(random))));
            for (int note = 0; note < 3; note++) {
                puts.add(mutated(IMPORTS.keyOf("id" + note), loadNote(random), random));
                puts.add(mutated(KEYS.keyOf("slots"), Map.of("names", Values.ofString("row,bay")), random));
                Key entry = pick(random, SLOTS.keyOf("A1"), SLOTS.keyOf("none"), IMPORTS.keyOf("whole"), SealNote.KEY);
                puts.add(mutated(
                        new LeaseNote(entry, 0, 0).key(),
                        Map.of(
                                "token",
                                Values.ofLong(note),
                                "ttlMs",
                                Values.ofLong(pick(random, -1L, 60_000L, Long.MAX_VALUE))),
                        random));
            }
            if (random.nextBoolean()) {
                puts.add(new Change.Put(SealNote.KEY, Fields.NONE));
            }
            hawser.run(tx -> puts.forEach(((RawTransaction) tx).writer(name)::write));
        }
    }

    private static Map<String, byte[]> loadNote(Random random) {
        return Map.of(
                "loadState", Values.ofString(pick(random, "UNFINISHED", "HELD", "FINISHED")),
                "run", Values.ofLong(pick(random, 0L, 1L, -1L)),
                "filler", Values.ofLong(pick(random, Filling.BY_A_RESTORE, random.nextLong())),
                "next", Values.ofString(""));
    }

    private static Change.Put mutated(Key key, Map<String, byte[]> whole, Random random) {
        var fields = new TreeMap<>(whole);
        String field = List.copyOf(fields.keySet()).get(random.nextInt(fields.size()));
        switch (random.nextInt(5)) {
            case 0 -> fields.remove(field);
            case 1 -> fields.put(field, pick(random, Values.NULL, Values.ofString("done"), Values.ofDouble(0.5)));
            case 2 -> {
                return new Change.Put(key.plus(new byte[] {(byte) random.nextInt()}), objectOf(fields));
            }
            default -> {}
        }
        return new Change.Put(key, objectOf(fields));
    }

    private static byte[] objectOf(Map<String, byte[]> fields) {
        return fields.entrySet().stream()
                .map(field -> Fields.of(field.getKey(), field.getValue()))
                .reduce(Fields.NONE, Fields::merge);
    }

    @SafeVarargs
    private static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    @ParameterizedTest
    @ValueSource(strings = {"64m", "0m"})
    void aClosedShareThatHasAnOperatorsWriteAndNoNoteIsRestoredClosed(String historySize) throws Exception {
        Path file = folder.resolve("port.backup");
        Path continuous = folder.resolve("port");
        boolean hasHistory = !historySize.equals("0m");
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).setting("history.size", historySize));
                var backup = hasHistory ? new RunningBackup(cluster.addresses(), continuous) : null) {
            var filler = (HawserClient) cluster.connect();
            filler.fillAs(7);
            filler.create("yard");
            Hawser operator = cluster.builder().asOperator().connect();
            var slots = operator.open("yard").map("slots", String.class);
            operator.run(tx -> slots.put(tx, "A1", "MSKU1"));
            hawser("backup", "-c", cluster.addresses(), file).succeeded();
            Stream.ofNullable(backup).forEach(RunningBackup::awaitThePresent);
            assertThat(hawser("restore", "-c", cluster.addresses(), file, "--shares", "yard", "--as", "copy")
                            .failed())
                    .contains("only a part");
        }

        for (Path backup : hasHistory ? List.of(file, continuous) : List.of(file)) {
            try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
                hawser("restore", "-c", restored.addresses(), backup).succeeded();

                assertThat(((HawserClient) restored.connect()).closedShares()).hasSize(1);
                assertThat(hawser("get", "-c", restored.addresses(), "--as-operator", "yard")
                                .succeeded())
                        .contains("MSKU1");
            }
        }
    }
}
