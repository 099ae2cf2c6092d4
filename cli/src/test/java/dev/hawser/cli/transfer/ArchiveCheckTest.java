package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveCheckTest {
    private static final String LINE =
            "{\"share\":\"call\",\"collection\":\"lifts\",\"kind\":\"counter\",\"value\":7}\n";

    @Test
    void aFileMustHaveExactlyTheSharesObjects(@TempDir Path folder) throws IOException {
        Pages share = Pages.EMPTY.with(List.of(
                new Change.Put(CollectionKey.of("lifts", CollectionKind.COUNTER).prefix(), Counter.holding(7))));
        Path file = folder.resolve("call.jsonl");
        Archive.check(Files.writeString(file, LINE), "call", share);

        for (String wrong : List.of(
                "",
                LINE + LINE,
                LINE.replace("7", "8"),
                LINE.replace("lifts", "gifts"),
                LINE.replace("call", "ball"))) {
            assertThatThrownBy(() -> Archive.check(Files.writeString(file, wrong), "call", share))
                    .hasMessageContaining("was not deleted");
        }
    }
}
