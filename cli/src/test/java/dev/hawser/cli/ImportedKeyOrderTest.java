package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/an-import-swaps-the-parts-of-a-key.md. */
@Timeout(120)
class ImportedKeyOrderTest {
    private static final TestCluster CLUSTER = TestCluster.start(1);
    private static final Hawser HAWSER = CLUSTER.connect();
    private static final Slot FIRST = new Slot(1, 1);

    record Slot(int row, int tier) {}

    record Box(String number) {}

    @AfterAll
    static void close() {
        CLUSTER.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "json"})
    void theColumnsOfAKeyMustBeInTheNotedOrder(String kind, @TempDir Path folder) throws Exception {
        SharedMap<Slot, Box> slots = slotsIn(kind);
        Path file = Files.writeString(
                folder.resolve("slots." + kind),
                kind.equals("csv") ? "Tier,Row,number\n7,2,B\n" : "[{\"Tier\": 7, \"Row\": 2, \"number\": \"B\"}]");
        List<String> options =
                List.of("--share", kind, "--type", "Row=integer", "--type", "Tier=integer", "--add", "--key");

        assertThat(importing(file, options, "Tier,Row").output()).contains("[Tier, Row]", "[row, tier]");
        importing(file, options, "Row,Tier").succeeded();

        assertThat(HAWSER.transact(slots::keys)).containsExactly(FIRST, new Slot(2, 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--overwrite", "--keep-existing"})
    void soMustThoseOfAnExport(String rule, @TempDir Path folder) throws Exception {
        SharedMap<Slot, Box> slots = slotsIn(rule.substring(2));

        Ran ran = importing(export(folder, rule.substring(2), "tier, row"), List.of(), rule);

        assertThat(ran.output()).contains("[tier, row]", "[row, tier]");
        assertThat(HAWSER.transact(slots::keys)).containsExactly(FIRST);
    }

    @Test
    void aPartThatWasRenamedIsNoConflict(@TempDir Path folder) throws Exception {
        SharedMap<Slot, Box> slots = slotsIn("renamed");

        importing(export(folder, "renamed", "row, level"), List.of(), "--again").succeeded();

        assertThat(HAWSER.transact(slots::keys)).containsExactly(FIRST, new Slot(7, 2));
    }

    record Turned(int tier, int row) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImportNotesTheOrderForPrograms(boolean exists, @TempDir Path folder) throws Exception {
        String name = "noted-" + exists;
        if (exists) {
            HAWSER.create(name);
        }
        Path file = Files.writeString(folder.resolve("slots.csv"), "ROW,Tier,number\n2,7,B\n");
        List<String> options =
                List.of("--share", name, "--type", "ROW=integer", "--type", "Tier=integer", "--add", "--key");

        importing(file, options, "ROW,Tier").succeeded();

        Share share = HAWSER.open(name);
        assertThat(share.map("slots", Slot.class, Box.class).keys(HAWSER.snapshot()))
                .containsExactly(new Slot(2, 7));
        assertThatThrownBy(() -> share.map("slots", Turned.class, Box.class).keys(HAWSER.snapshot()))
                .hasMessageContaining("[row, tier]");
        assertThat(importing(file, options, "Tier,ROW").failed()).contains("[row, tier]");
    }

    private static SharedMap<Slot, Box> slotsIn(String share) throws Exception {
        SharedMap<Slot, Box> slots = HAWSER.create(share).map("slots", Slot.class, Box.class);
        HAWSER.run(tx -> slots.put(tx, FIRST, new Box("A")));
        return slots;
    }

    private static Path export(Path folder, String share, String names) throws Exception {
        return Files.writeString(folder.resolve("export.jsonl"), """
                {"share":"%1$s","collection":"$keys","key":"slots/map/II","value":{"%2$s":true}}
                {"share":"%1$s","collection":"slots","key":[7,2],"value":{"number":"B"}}
                """.formatted(share, names));
    }

    private static Ran importing(Path file, List<String> options, String last) {
        return hawser(Stream.of(List.of("import", "-c", CLUSTER.addresses(), file), options, List.of(last))
                .flatMap(List::stream)
                .toArray());
    }
}
