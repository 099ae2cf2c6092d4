package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Writes random tables as spreadsheets and databases do. Each must be read back equal, or be refused with an option, and with its options it
 * must be read back equal. The property {@code import.seeds} asks for more seeds.
 */
class DialectsTest {
    private static final List<String> TEXTS = List.of(
            "Ulm",
            "Maersk, Line",
            "\"Maersk, Line\"",
            "\"fragile\"",
            "\"\"",
            "5\" pipe",
            "\"",
            "\"so\" far",
            "O'Brien",
            "two\nlines",
            "a\tb",
            "a|b",
            "a;b",
            "C:\\new",
            "C:\\Plans",
            "\\\\nas",
            "end\\",
            " ",
            "NULL",
            "");

    private enum Writer {
        SPREADSHEET("--quotes double --escapes none --null="),
        POSTGRESQL("--quotes none --escapes backslash --null \\N"),
        CLICKHOUSE("--quotes none --escapes backslash --null \\N"),
        MYSQL("--quotes none --escapes backslash --null \\N"),
        MYSQL_QUOTED("--quotes double --escapes backslash --null \\N");

        final String options;

        Writer(String options) {
            this.options = options;
        }

        String write(@Nullable String cell, String separator) {
            if (cell == null) {
                return this == SPREADSHEET ? "" : "\\N";
            }
            String doubled = cell.replace("\\", "\\\\");
            return switch (this) {
                case SPREADSHEET ->
                    cell.isEmpty() || Stream.of(separator, ",", "\"", "\n").anyMatch(cell::contains)
                            ? '"' + cell.replace("\"", "\"\"") + '"'
                            : cell;
                case POSTGRESQL ->
                    doubled.replace("\n", "\\n").replace("\t", "\\t").replace(separator, "\\" + separator);
                case CLICKHOUSE -> POSTGRESQL.write(cell, separator).replace("'", "\\'");
                case MYSQL -> doubled.replace("\n", "\\\n").replace(separator, "\\" + separator);
                case MYSQL_QUOTED -> '"' + doubled.replace("\"", "\\\"").replace("\n", "\\\n") + '"';
            };
        }
    }

    @Test
    void aTableIsReadBackEqualOrRefusedWithAnOption(@TempDir Path folder) throws IOException {
        int tables = Integer.getInteger("import.seeds", 1_500);
        int needingNoOption = 0;
        for (int seed = 0; seed < tables; seed++) {
            var random = new SplittableRandom(seed);
            Writer writer = Writer.values()[random.nextInt(Writer.values().length)];
            String separator = List.of(",", ";", "\t", "|").get(random.nextInt(4));
            boolean hasHeader = writer != Writer.MYSQL_QUOTED && random.nextInt(4) > 0;
            var text = new StringBuilder(hasHeader ? String.join(separator, "name", "note", "tons") + "\n" : "");
            List<JsonNode> rows = new ArrayList<>();
            for (String name : List.of("Ada", "Bea", "Cid").subList(0, 2 + random.nextInt(2))) {
                String note = random.nextInt(6) == 0 ? null : TEXTS.get(random.nextInt(TEXTS.size()));
                if ("".equals(note) && writer != Writer.SPREADSHEET && text.indexOf("\\N") < 0) {
                    // Without a sign of a dump, an empty cell is documented to be absent.
                    note = null;
                }
                String tons = List.of("2019", "7", "99999999999999.99", "1736512345.1234568")
                        .get(random.nextInt(4));
                text.append(String.join(separator, writer.write(name, separator), writer.write(note, separator), tons))
                        .append('\n');
                ObjectNode row =
                        JsonNodeFactory.instance.objectNode().put("name", name).put("tons", tons);
                rows.add(note == null ? row : row.put("note", note));
            }
            String name = writer == Writer.SPREADSHEET && random.nextBoolean() ? "t.csv" : "input";
            var file = new TextFile(Files.writeString(folder.resolve("table"), text), name, null);
            String columns = hasHeader ? "--header 1" : "--columns name,note,tons";
            String story = "seed %d, %s:%n%s".formatted(seed, writer, text);

            for (String options : List.of("", columns)) {
                try {
                    assertThat(read(file, options)).as(story).isEqualTo(rows);
                    needingNoOption += options.isEmpty() ? 1 : 0;
                } catch (IllegalArgumentException refusal) {
                    assertThat(refusal).as(story).hasMessageContaining(" --");
                }
            }
            assertThat(read(file, columns + " " + writer.options + " --separator " + separator))
                    .as(story)
                    .isEqualTo(rows);
        }
        assertThat(needingNoOption).isGreaterThan(tables / 10);
    }

    /** Returns the records, with each number as the text that an export has. */
    private static List<JsonNode> read(TextFile file, String options) throws IOException {
        var parsed = new CsvOptions();
        new CommandLine(parsed)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(("--share s " + options).split(" ", options.isEmpty() ? 0 : -1));
        List<JsonEntry> entries = new ArrayList<>();
        new CsvEntries(file, parsed).forEach(line -> entries.add(line.entry().get()));
        List<JsonNode> rows = new ArrayList<>();
        for (JsonEntry entry : entries) {
            JsonNode shown = JsonEntry.toJson(
                    "s", Objects.requireNonNull(entry.key()), entry.object(), new TypedJson(Reference::generation));
            var row = (ObjectNode) JsonLines.JSON.readTree(shown.toString()).path("value");
            rows.add(row.put("tons", row.path("tons").asText()));
        }
        return rows;
    }
}
