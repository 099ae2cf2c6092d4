package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Records are read as they were meant, or refused, whether or not they have gone through PostgreSQL's COPY. */
class CopiedJsonTest {
    private static final String ALPHABET = "\\\\\n\t\"ntUé/ ";

    @Test
    void noTextGainsOrLosesABackslash(@TempDir Path folder) throws IOException {
        int refused = 0;
        int files = Integer.getInteger("import.seeds", 400);
        for (int seed = 0; seed < files; seed++) {
            var random = new SplittableRandom(seed);
            List<String> texts = new ArrayList<>();
            var json = new StringBuilder();
            for (int row = random.nextInt(3); row >= 0; row--) {
                String text = random.ints(random.nextInt(4), 0, ALPHABET.length())
                        .mapToObj(at -> ALPHABET.substring(at, at + 1))
                        .collect(Collectors.joining());
                texts.add(text);
                json.append(JsonNodeFactory.instance
                                .objectNode()
                                .put("key", row)
                                .put("text", text))
                        .append('\n');
            }
            boolean isCopied = random.nextBoolean();
            String written = isCopied ? json.toString().replace("\\", "\\\\") : json.toString();
            var file = new TextFile(Files.writeString(folder.resolve("rows"), written), "rows.json", null);

            assertThat(read(file, "--escapes=" + (isCopied ? "BACKSLASH" : "NONE")))
                    .as(written)
                    .isEqualTo(texts);
            Throwable refusal = catchThrowable(() -> read(file));
            if (refusal == null) {
                assertThat(read(file)).as(written).isEqualTo(texts);
            } else {
                assertThat(refusal)
                        .as(written)
                        .hasMessageMatching(isCopied ? ".*(--escapes|not JSON).*" : ".*--escapes.*");
                refused += isCopied ? 0 : 1;
            }
            Files.writeString(file.path(), CopiedJson.withOneReading(json.toString()));
            assertThat(read(file)).as("%s as an export writes it", json).isEqualTo(texts);
        }
        assertThat(refused).isLessThan(files / 20);
    }

    private static List<String> read(TextFile file, String... options) throws IOException {
        CsvOptions given = CommandLine.populateCommand(new CsvOptions(), options);
        given.share = "yard";
        List<String> texts = new ArrayList<>();
        new JsonRecords(file, given)
                .forEach(line -> texts.add(Values.toString(Objects.requireNonNull(
                        Fields.find(Objects.requireNonNull(line.entry().get().object()), "text")))));
        return texts;
    }
}
