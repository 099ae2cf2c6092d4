package dev.hawser.kernel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These files are committed, so that the npm package builds without Java, and the documents can be read without a build. */
class GeneratedFilesTest {
    private static final Path ROOT = Path.of("../..");
    private static final Path GENERATED = Path.of("core/kernel/target/generated-sources/annotations");

    @ParameterizedTest
    @ValueSource(strings = {"client/typescript/src/wire/messages.ts", "docs/wire-messages.md"})
    void theCommittedFileIsWhatTheRecordsGive(String name) throws IOException {
        Path fresh = GENERATED.resolve(Path.of(name).getFileName());

        assertThat(Files.readAllLines(ROOT.resolve(name)))
                .withFailMessage("The file is stale. In the root folder, run: cp %s %s", fresh, name)
                .isEqualTo(Files.readAllLines(ROOT.resolve(fresh)));
    }
}
