package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports a line whose text has a backslash and an n as it stands, and a line break if PostgreSQL's COPY has written it. */
class CopiedLinesTest {
    private static final TestCluster CLUSTER = TestCluster.start(1);
    private static final String KIND = "\"kind\":\"map\",";
    private static final String DOUBLED = "\"value\":{\"text\":\"a\\\\nb\"}}";

    private final Path file;

    CopiedLinesTest(@TempDir Path folder) {
        file = folder.resolve("lines.jsonl");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void linesThatMayComeFromCopyAreRefused() throws IOException {
        assertThat(load("refused", "").output()).contains("--escapes none or --escapes backslash");
    }

    @Test
    @ExpectedToFail("journal/bugs/copied-json-in-the-form-of-lines-keeps-doubled-backslashes.md")
    void soAreThoseThatLookJustLikeAnExport() throws IOException {
        assertThat(load("alike", KIND).output()).contains("--escapes none or --escapes backslash");
    }

    @Test
    void theOptionChangesOnlyTheBackslashes() throws IOException {
        load("copied", "", "--escapes", "backslash").succeeded();
        load("kind", KIND, "--escapes", "backslash").succeeded();
        load("plain", "", "--escapes", "none").succeeded();

        assertThat(exported("copied")).contains("\"key\":\"a\"," + DOUBLED.replace("\\\\", "\\"));
        assertThat(exported("kind")).contains("\"key\":\"a\"," + DOUBLED.replace("\\\\", "\\"));
        assertThat(exported("plain")).contains("\"key\":\"a\"," + DOUBLED);
    }

    @Test
    void anExportNeedsNoOption() throws IOException {
        load("first", "", "--escapes", "none").succeeded();
        Files.writeString(file, exported("first").replace("first", "second"));

        Ran.hawser("import", "-c", CLUSTER.addresses(), file).succeeded();

        assertThat(exported("second")).contains("\"key\":\"a\"," + DOUBLED);
    }

    private Ran load(String share, String kind, String... options) throws IOException {
        Files.writeString(
                file,
                "{\"share\":\"%s\",\"collection\":\"notes\",%s\"key\":\"a\",%s\n".formatted(share, kind, DOUBLED));
        return Ran.hawser(Stream.concat(Stream.of("import", "-c", CLUSTER.addresses(), file), Stream.of(options))
                .toArray());
    }

    private static String exported(String share) {
        return Ran.hawser("export", "-c", CLUSTER.addresses(), share).succeeded();
    }
}
